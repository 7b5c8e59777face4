/* Moves one frame to or from each of several peers at once: the inner loop of every collective between
   islands. It can be resumed, and reports whatever goes wrong to collectives/meeting.py, which decides. */
#include "native.h"
#include <poll.h>
#include <sys/uio.h>

typedef struct {
    Header header;
    char *data;
    size_t size, moved;
    int64_t moved_ns, *total; /* The relay reads `total` with no ordering: the monitor acts only on values that last. */
    int peer, fd, error;
    bool reading;
} Flight;
enum { GOING, LANDED, HUNG_UP, BROKEN, DAMAGED, UNEXPECTED };

/* One collective runs at a time in a process, under a lock. */
static Flight flights[2 * MAX_SOURCES];
static size_t flying;
static uint64_t tag, flags;
static int64_t began_ns, yield_until_ns;

static int advance(Flight *f) {
    size_t in_header = MIN(f->moved, sizeof(Header)), in_data = f->moved - in_header;
    struct iovec parts[] = {{(char *)&f->header + in_header, sizeof(Header) - in_header}, {f->data + in_data, f->size - in_data}};
    ssize_t count = (f->reading ? readv : writev)(f->fd, parts, 2);
    if (count < 0) return (f->error = errno) == EAGAIN || errno == EINTR ? GOING : BROKEN;
    if (count == 0) return HUNG_UP;
    f->moved += count, *f->total += count;
    if (f->reading && f->moved >= sizeof(Header)) {
        if (!is_sound(&f->header)) return DAMAGED;
        if (f->header.number != tag || f->header.length != f->size) return UNEXPECTED;
    }
    if (f->moved < sizeof(Header) + f->size) return GOING;
    flags |= f->header.detail;
    return !f->reading || crc(0, f->data, f->size, NULL) == f->header.payload_crc ? LANDED : DAMAGED;
}

static bool board(PyObject *views, bool reading, Py_buffer *fds, Py_buffer *totals, uint8_t kind) {
    PyObject *key, *value;
    for (Py_ssize_t at = 0; PyDict_Next(views, &at, &key, &value);) {
        size_t peer = PyLong_AsSize_t(key);
        Py_buffer *view = PyMemoryView_Check(value) ? PyMemoryView_GET_BUFFER(value) : NULL;
        if (peer >= MIN(fds->len / sizeof(int), totals->len / sizeof(int64_t)) / 2 || !view || (reading && view->readonly) || flying == 2 * MAX_SOURCES) return false;
        Flight *f = &flights[flying++], *last = flying > 1 ? f - 1 : NULL;
        *f = (Flight){.data = view->buf, .size = view->len, .moved_ns = began_ns, .peer = peer, .fd = ((int *)fds->buf)[2 * peer + !reading], .reading = reading};
        f->total = (int64_t *)totals->buf + 2 * peer + !reading;
        if (reading) continue;
        bool same = last && last->data == f->data && last->size == f->size;
        f->header = same ? last->header : make_header(kind, flags, tag, f->size, crc(0, f->data, f->size, NULL));
    }
    return true;
}

FUNCTION(resume_swap, "n") {
    static struct pollfd ready[2 * MAX_SOURCES];
    int outcome = GOING;
    bool may_wait = n[0], moved = !may_wait;
    size_t i = 0;
    PyThreadState *thread = PyEval_SaveThread();
    int64_t start = now_ns();
    for (bool first = true; flying && outcome <= LANDED && (first || (may_wait && now_ns() < start + SLICE_NS)); first = false) {
        for (i = 0; i < flying; i++) ready[i] = (struct pollfd){flights[i].fd, flights[i].reading ? POLLIN : POLLOUT, first};
        if (!first && !poll(ready, flying, 0) && !linger(yield_until_ns)) poll(ready, flying, SLICE_NS / 1000000);
        size_t kept = 0;
        for (i = 0; i < flying; i++) {
            size_t before = flights[i].moved;
            if ((outcome = ready[i].revents ? advance(&flights[i]) : GOING) > LANDED) break;
            if (flights[i].moved > before) moved = true, flights[i].moved_ns = now_ns(), yield_until_ns = MAX(yield_until_ns, flights[i].moved_ns + YIELD_NS);
            if (outcome == GOING) flights[kept++] = flights[i];
        }
        if (outcome <= LANDED) flying = kept;
    }
    PyEval_RestoreThread(thread);
    if (outcome > LANDED)
        return Py_BuildValue("iin", outcome, flights[i].peer, outcome == BROKEN ? (size_t)flights[i].error : flights[i].moved);
    if (!flying) return PyLong_FromUnsignedLongLong(flags);
    PyObject *peers = PyList_New(moved ? 0 : flying);
    for (i = 0; peers && !moved && i < flying; i++) PyList_SET_ITEM(peers, i, Py_BuildValue("iL", flights[i].peer, (long long)flights[i].moved_ns * flights[i].reading));
    return peers;
}

FUNCTION(swap, "orwnnnn") {
    PyObject *sends, *receives;
    if (!PyArg_ParseTuple(object, "O!O!", &PyDict_Type, &sends, &PyDict_Type, &receives)) return NULL;
    flying = 0, tag = n[1], flags = n[2], began_ns = now_ns(), yield_until_ns = began_ns + PATIENCE_NS;
    REQUIRE(board(sends, false, buffer, buffer + 1, n[0]) && board(receives, true, buffer, buffer + 1, n[0]));
    return resume_swap_body(self, buffer, n + 3, object);
}

PyMethodDef swap_functions[] = {EXPORT(swap), EXPORT(resume_swap), {NULL}};
