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

/* One collective runs at a time in a process, under a lock. Its thread has the first swap, and each of its senders another. */
typedef struct {
    size_t flying;
    uint64_t tag, flags;
    uint8_t kind;
    int64_t yield_until_ns;
    Flight sealed, flights[2 * MAX_SOURCES];
} Swap;
static Swap swaps[1 + SENDERS];

/* Left until the bytes are about to go, so that they are in cache for the copy. Equal frames share a header. */
static void seal(Swap *s, Flight *f) {
    bool same = s->sealed.data == f->data && s->sealed.size == f->size && s->sealed.header.magic[0];
    f->header = same ? s->sealed.header : make_header(s->kind, s->flags, s->tag, f->size, crc(0, f->data, f->size, NULL));
    s->sealed = *f;
}

static int advance(Swap *s, Flight *f) {
    if (!f->reading && !f->header.magic[0]) seal(s, f);
    size_t in_header = MIN(f->moved, sizeof(Header)), in_data = f->moved - in_header;
    struct iovec parts[] = {{(char *)&f->header + in_header, sizeof(Header) - in_header}, {f->data + in_data, f->size - in_data}};
    ssize_t count = (f->reading ? readv : writev)(f->fd, parts, 2);
    if (count < 0) return (f->error = errno) == EAGAIN || errno == EINTR ? GOING : BROKEN;
    if (count == 0) return HUNG_UP;
    f->moved += count, *f->total += count;
    if (f->reading && f->moved >= sizeof(Header)) {
        if (!is_sound(&f->header)) return DAMAGED;
        if (f->header.number != s->tag || f->header.length != f->size) return UNEXPECTED;
    }
    if (f->moved < sizeof(Header) + f->size) return GOING;
    s->flags |= f->header.detail;
    return !f->reading || crc(0, f->data, f->size, NULL) == f->header.payload_crc ? LANDED : DAMAGED;
}

static bool board(Swap *s, PyObject *views, bool reading, Py_buffer *fds, Py_buffer *totals, int64_t began_ns) {
    PyObject *key, *value;
    for (Py_ssize_t at = 0; PyDict_Next(views, &at, &key, &value);) {
        size_t peer = PyLong_AsSize_t(key);
        Py_buffer *view = PyMemoryView_Check(value) ? PyMemoryView_GET_BUFFER(value) : NULL;
        if (peer >= MIN(fds->len / sizeof(int), totals->len / sizeof(int64_t)) / 2 || !view || (reading && view->readonly) || s->flying == 2 * MAX_SOURCES) return false;
        Flight *f = &s->flights[s->flying++];
        *f = (Flight){.data = view->buf, .size = view->len, .moved_ns = began_ns, .peer = peer, .fd = ((int *)fds->buf)[2 * peer + !reading], .reading = reading};
        f->total = (int64_t *)totals->buf + 2 * peer + !reading;
    }
    return true;
}

FUNCTION(resume_swap, "n") {
    struct pollfd ready[2 * MAX_SOURCES];
    REQUIRE(n[0] <= SENDERS);
    Swap *s = &swaps[n[0]];
    Flight *flights = s->flights;
    int outcome = GOING;
    bool moved = false;
    int64_t patience = n[0] ? 0 : patience_ns;
    size_t i = 0;
    PyThreadState *thread = PyEval_SaveThread();
    int64_t start = now_ns();
    for (bool first = true; s->flying && outcome <= LANDED && (first || now_ns() < start + SLICE_NS); first = false) {
        for (i = 0; i < s->flying; i++) ready[i] = (struct pollfd){flights[i].fd, flights[i].reading ? POLLIN : POLLOUT, first};
        if (!first && !poll(ready, s->flying, 0) && !linger(s->yield_until_ns)) poll(ready, s->flying, SLICE_NS / 1000000);
        size_t kept = 0;
        for (i = 0; i < s->flying; i++) {
            size_t before = flights[i].moved;
            if ((outcome = ready[i].revents ? advance(s, &flights[i]) : GOING) > LANDED) break;
            if (flights[i].moved > before) moved = true, flights[i].moved_ns = now_ns(), s->yield_until_ns = MAX(s->yield_until_ns, flights[i].moved_ns + MIN(YIELD_NS, patience));
            if (outcome == GOING) flights[kept++] = flights[i];
        }
        if (outcome <= LANDED) s->flying = kept;
    }
    PyEval_RestoreThread(thread);
    if (outcome > LANDED)
        return Py_BuildValue("iin", outcome, flights[i].peer, outcome == BROKEN ? (size_t)flights[i].error : flights[i].moved);
    if (!s->flying) return PyLong_FromUnsignedLongLong(s->flags);
    PyObject *peers = PyList_New(moved ? 0 : s->flying);
    for (i = 0; peers && !moved && i < s->flying; i++) PyList_SET_ITEM(peers, i, Py_BuildValue("iL", flights[i].peer, (long long)flights[i].moved_ns * flights[i].reading));
    return peers;
}

FUNCTION(swap, "orwnnnn") {
    PyObject *sends, *receives;
    if (!PyArg_ParseTuple(object, "O!O!", &PyDict_Type, &sends, &PyDict_Type, &receives)) return NULL;
    REQUIRE(n[3] <= SENDERS);
    Swap *s = &swaps[n[3]];
    int64_t began_ns = now_ns();
    s->flying = 0, s->kind = n[0], s->tag = n[1], s->flags = n[2], s->sealed = (Flight){0};
    s->yield_until_ns = began_ns + (n[3] ? 0 : patience_ns);
    REQUIRE(board(s, sends, false, buffer, buffer + 1, began_ns) && board(s, receives, true, buffer, buffer + 1, began_ns));
    return resume_swap_body(self, buffer, n + 3, object);
}

PyMethodDef swap_functions[] = {EXPORT(swap), EXPORT(resume_swap), {NULL}};
