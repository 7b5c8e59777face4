/* Moves bulk bytes without the GIL, and checksums each piece while it is in cache. See _io/chunks.py. */
#include "crc.h"
#include "byte_stream.h"
#include "waiting.h"
#include <poll.h>

enum { PIECE_BYTES = 1 << 20, SENT_BYTES = 256 << 10, MAX_BUFFERS = 512 };

/* Moves and sums up to one piece, and advances `*rest` past it. Returns what readv or writev does.
   A sender sums first, so that the kernel copies from cache. `*ahead` bytes are summed but not yet sent. */
static ssize_t step(int fd, Tls *tls, bool sending, struct iovec **rest, struct iovec *end, uint32_t *sum,
                    size_t *ahead) {
    struct iovec piece[MAX_BUFFERS];
    int count = 0;
    size_t room = !sending ? PIECE_BYTES : *ahead ? *ahead : SENT_BYTES;
    for (; room && *rest + count < end; room -= piece[count++].iov_len)
        piece[count] = (struct iovec){(*rest)[count].iov_base, MIN(room, (*rest)[count].iov_len)};
    if (sending && !*ahead)
        for (int i = 0; i < count; *ahead += piece[i++].iov_len)
            *sum = crc(*sum, piece[i].iov_base, piece[i].iov_len, NULL);
    ssize_t moved = (sending ? write_link : read_link)(fd, tls, piece, count);
    for (ssize_t left = moved, size; left > 0; left -= size, *rest += !(*rest)->iov_len) {
        size = MIN((size_t)left, (*rest)->iov_len);
        if (sending) *ahead -= size;
        else *sum = crc(*sum, (*rest)->iov_base, size, NULL);
        **rest = (struct iovec){(char *)(*rest)->iov_base + size, (*rest)->iov_len - size};
    }
    return moved;
}

static PyObject *py_move_buffers(PyObject *module, ARGUMENTS) {
    int fd;
    Tls *tls;
    uint64_t sending, seed;
    PyObject *buffers, *on_slice, *answer;
    PARSE("dtnono", &fd, &tls, &sending, &buffers, &seed, &on_slice);
    REQUIRE(PyTuple_Check(buffers) && PyTuple_GET_SIZE(buffers) <= MAX_BUFFERS);
    Py_buffer views[MAX_BUFFERS];
    struct iovec all[MAX_BUFFERS], *rest = all, *end = all;
    size_t ahead = 0;
    uint32_t sum = seed, held = 0, flags = sending ? PyBUF_SIMPLE : PyBUF_WRITABLE;
    for (;
         held < Py_SIZE(buffers) && !PyObject_GetBuffer(PyTuple_GET_ITEM(buffers, held), views + held, flags);
         held++)
        if (views[held].len) *end++ = (struct iovec){views[held].buf, views[held].len};
    while (rest < end && !PyErr_Occurred()) {
        int error = 0, moved = 0;
        Py_BEGIN_ALLOW_THREADS
        for (int64_t until_ns = now_ns() + SLICE_NS; !error && rest < end && now_ns() < until_ns;) {
            ssize_t count = step(fd, tls, sending, &rest, end, &sum, &ahead);
            if (count > 0) moved = 1;
            else if (!count || (errno != EAGAIN && errno != EINTR)) error = count ? errno : ENODATA;
            else if (poll(&(struct pollfd){fd, sending ? POLLOUT : POLLIN}, 1, SLICE_NS / 1000000) > 0)
                moved |= tls && !sending; /* Part of a record gives nothing to read. */
        }
        Py_END_ALLOW_THREADS
        if ((errno = error)) PyErr_SetFromErrno(PyExc_OSError);
        else if ((answer = PyObject_CallOneArg(on_slice, moved ? Py_True : Py_False))) Py_DECREF(answer);
    }
    while (held) PyBuffer_Release(views + --held);
    return PyErr_Occurred() ? NULL : PyLong_FromUnsignedLong(sum);
}

static PyMethodDef functions[] = {EXPORT(move_buffers), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
