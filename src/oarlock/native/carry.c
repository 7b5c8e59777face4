/* Moves one end of a span of a push, checksumming each piece while it is in cache. See wire/spans.py. */
#include "native.h"
#include <poll.h>
#include <sys/uio.h>

typedef struct { uint64_t moved, summed, crc, refused; } State;
enum { PIECE_BYTES = 1 << 20 };

/* Returns what read or write would. With a lender only a byte crosses, each way, for each piece: since
   at most one is in flight, failing to write it means that the lane has broken. */
static ssize_t step(State *s, char *data, size_t size, int fd, bool sending, pid_t lender, uintptr_t address) {
    struct iovec ours = {data + s->moved, MIN(PIECE_BYTES, size - s->moved)};
    struct iovec theirs = {(char *)address + s->moved, ours.iov_len};
    char token = 0;
    if (sending && s->summed == s->moved) {
        s->crc = crc(s->crc, ours.iov_base, ours.iov_len, NULL);
        s->summed += ours.iov_len;
        if (lender && write(fd, &token, 1) < 0) return errno = EPIPE, -1;
    }
    if (sending && !lender) return write(fd, ours.iov_base, s->summed - s->moved);
    ssize_t count = lender ? read(fd, &token, 1) : read(fd, ours.iov_base, ours.iov_len);
    if (count > 0 && lender) count = ours.iov_len;
    if (count <= 0 || sending) return count;
    if (lender) s->refused = s->refused || process_vm_readv(lender, &ours, 1, &theirs, 1, 0) != count;
    s->crc = crc(s->crc, ours.iov_base, count, NULL);
    return lender && write(fd, &token, 1) < 0 ? (errno = EPIPE, -1) : count;
}

FUNCTION(carry, "wrnnnn") {
    REQUIRE(buffer[0].len == sizeof(State) && (n[1] || !buffer[1].readonly));
    State *s = buffer[0].buf;
    struct pollfd link = {n[0], n[1] && !n[2] ? POLLOUT : POLLIN};
    int error = 0;
    Py_BEGIN_ALLOW_THREADS
    for (int64_t until_ns = now_ns() + SLICE_NS; !error && s->moved < (size_t)buffer[1].len && now_ns() < until_ns;) {
        ssize_t count = step(s, buffer[1].buf, buffer[1].len, n[0], n[1], n[2], n[3]);
        if (count > 0) s->moved += count;
        else if (count && (errno == EAGAIN || errno == EINTR)) poll(&link, 1, SLICE_NS / 1000000);
        else error = count ? errno : -1;
    }
    Py_END_ALLOW_THREADS
    return PyLong_FromLong(error);
}

PyMethodDef carry_functions[] = {EXPORT(carry), {NULL}};
