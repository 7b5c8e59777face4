/* Rings of bytes in shared memory, and the numbering of the commands that are written to one or to a queue.

   A ring is its counters and then its bytes. Counter 0 is the writer's position. If there is a counter 1, it is
   the one reader's, and bounds the writer; otherwise the writer must know that there is room. Each side loads the
   other's counter before it touches the bytes, and stores its own after: waits.c has the memory order. */
#include "native.h"
#include <linux/futex.h>
#include <structmember.h>
#include <sys/syscall.h>

/* How far the writer had come when it last asked for haste. Dozers watch this, on a cache line of its own: were
   they to follow the writer's counter, each command would cost the writer two cache misses. */
static Counter *haste(Shared *self) { return (Counter *)((char *)counter(self, 0) + 64); }

/* Each wake-up costs its waker about 8 us, so one wakes only a few dozers, and leaves a baton for them to wake
   the rest. Both are only for speed: a dozer that is missed soon looks by itself. */
static _Atomic uint64_t *baton(Shared *self) { return (_Atomic uint64_t *)haste(self)->tags; }

Cursor cursor(Shared *self) {
    return (Cursor){(char *)counter(self, self->count), self->memory.len - self->count * self->stride, self->position};
}

/* Until when the writer expects to want haste, so that readers who wake meanwhile stay awake. Only for speed. */
static _Atomic int64_t *expected(Shared *self) { return &haste(self)->processor; }

/* A cache line that changes hands costs as much as several Python calls, unless it is asked for early. */
static void read_ahead(Cursor c, size_t size) {
    for (size_t ahead = 0; ahead < size; ahead += 64) __builtin_prefetch(c.data + (c.at + ahead) % c.capacity);
}

#if defined(__x86_64__)
__attribute__((target("prfchw")))
#endif
static void wrote(Shared *self, Cursor *c) {
    publish(counter(self, 0), self->position = c->at);
    for (size_t ahead = 256; ahead < 384; ahead += 64) __builtin_prefetch(c->data + (c->at + ahead) % c->capacity, 1);
}

/* Loads the reader's counter only if the last load, kept in `posted`, leaves too little. An old load is as good an
   acquire as a new one, for the bytes that it covered. The same goes for `seen`, a reader's last load. */
static size_t room(Shared *self, Cursor *c, size_t size) {
    if (self->count == 1) return c->capacity;
    if (c->at + size > self->posted + c->capacity) self->posted = counter(self, 1)->value;
    return self->posted + c->capacity - c->at;
}

static void consumed(Shared *self, Cursor *c) {
    if (self->count > 1 && (int64_t)c->at > self->position) publish(counter(self, 1), c->at);
    self->position = c->at;
}

FUNCTION(write, "r") {
    Cursor c = cursor(self);
    size_t most = room(self, &c, buffer->len), size = MIN((size_t)buffer->len, most);
    copy_at(&c, buffer->buf, size, true, NULL);
    wrote(self, &c);
    return PyLong_FromSize_t(size);
}

FUNCTION(read, "n") {
    Cursor c = cursor(self);
    size_t waiting = counter(self, 0)->value - c.at, size = MIN(waiting, n[0]);
    PyObject *bytes = size ? PyBytes_FromStringAndSize(NULL, size) : Py_NewRef(Py_None);
    if (size && bytes) copy_at(&c, PyBytes_AS_STRING(bytes), size, false, NULL);
    consumed(self, &c);
    return bytes;
}

static PyObject *take(Shared *self, uint64_t enough, uint64_t marshalled) {
    Cursor c = cursor(self);
    /* A reader that is far behind leaves the writer's counter, and so its cache line, alone. */
    uint64_t end = self->seen >= MAX((int64_t)(c.at + enough), self->wanted) ? self->seen : counter(self, 0)->value;
    size_t lacking;
    read_ahead(c, MIN(end - c.at, MIN(enough, 1024)));
    PyObject *frames = take_frames(&c, end, c.at + enough, c.capacity - sizeof(Header), marshalled, &lacking);
    if (frames) consumed(self, &c), self->seen = end, self->wanted = c.at + (lacking ?: sizeof(Header));
    return frames;
}

FUNCTION(frames, "n") { return take(self, n[0], 0); }
FUNCTION(commands, "nn") { return take(self, n[0], n[1]); }

static bool are_rings(Shared *self, PyObject *rings) {
    bool all = PyTuple_CheckExact(rings);
    for (Py_ssize_t i = 0; all && i < PyTuple_GET_SIZE(rings); i++) all = Py_IS_TYPE(PyTuple_GET_ITEM(rings, i), Py_TYPE(self));
    return all || PyErr_Format(PyExc_TypeError, "expected a tuple of rings");
}

static bool has_news(PyObject *ring) { return counter((Shared *)ring, 0)->value != ((Shared *)ring)->seen; }

FUNCTION(drained, "o") {
    if (!are_rings(self, object)) return NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(object); i++)
        if (has_news(PyTuple_GET_ITEM(object, i))) Py_RETURN_FALSE;
    Py_RETURN_TRUE;
}

FUNCTION(gather, "o") {
    if (!are_rings(self, object)) return NULL;
    PyObject *all = PyList_New(0);
    for (Py_ssize_t i = 0; all && i < PyTuple_GET_SIZE(object); i++) {
        Shared *ring = (Shared *)PyTuple_GET_ITEM(object, i);
        if (!has_news((PyObject *)ring)) continue;
        PyObject *frames = take(ring, cursor(ring).capacity, 0);
        if (!frames || PyList_SetSlice(all, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, frames)) Py_CLEAR(all);
        Py_XDECREF(frames);
    }
    return all;
}

FUNCTION(wait, "nnnn") {
    REQUIRE(self->stride >= 128 && n[0] < self->count && n[2] + n[3] < 1000000000);
    Counter *c = counter(self, n[0]);
    int64_t target = n[0] ? self->position + 1 - (int64_t)cursor(self).capacity : MAX(self->position + 1, self->wanted);
    bool dozes_anyway = n[2] && !n[1];
    if ((!n[0] && self->seen >= target) || (!dozes_anyway && c->value >= target)) Py_RETURN_TRUE;
    PyThreadState *thread = PyEval_SaveThread();
    int64_t start = now_ns(), awake_until = n[1] ? start + (int64_t)n[1] : MIN(*expected(self), start + YIELD_NS);
    bool ready = awake_until > start && await_one(c, target, awake_until, 0, 0);
    if (!ready && n[2] && await_one(haste(self), target, 0, DOZING, start + n[2]) && *baton(self))
        if (syscall(SYS_futex, &haste(self)->bell, FUTEX_WAKE, FAN_OUT) < FAN_OUT) *baton(self) = false;
    ready = c->value >= target || (n[3] && await_one(c, target, 0, ASLEEP, now_ns() + n[3]));
    read_ahead(cursor(self), 128);
    PyEval_RestoreThread(thread);
    return PyBool_FromLong(ready);
}

FUNCTION(wake, "") {
    REQUIRE(self->stride >= 128);
    haste(self)->value = self->position;
    if (haste(self)->bell & DOZING) *baton(self) = true;
    ring_bell(haste(self), DOZING);
    Py_RETURN_NONE;
}

FUNCTION(expect, "n") {
    REQUIRE(self->stride >= 128 && n[0] <= YIELD_NS);
    *expected(self) = now_ns() + n[0];
    Py_RETURN_NONE;
}

PyMethodDef ring_methods[] = {EXPORT(write),  EXPORT(drained), EXPORT(read), EXPORT(frames), EXPORT(commands),
                              EXPORT(gather), EXPORT(wait), EXPORT(wake), EXPORT(expect), {NULL}};

typedef struct {
    PyObject_HEAD
    long long number, spent, limit, least_cost, barred;
} Numbering;

/* Holds the GIL throughout and runs no Python, so no thread, signal handler or finalizer can come between a
   number being taken and its frame being written. A ring's `write` is not called: the frame is laid in place. */
static PyObject *post(Numbering *self, PyObject *const *args, Py_ssize_t count) {
    static PyObject *last;
    REQUIRE(count == 6 && (last || (last = PyUnicode_InternFromString("last"))));
    PyObject *write = args[0], *result = NULL;
    long kind = PyLong_AsLong(args[1]), detail = PyLong_AsLong(args[2]);
    Payload payload;
    if (PyErr_Occurred() || !borrow(&payload, args[3])) return NULL;
    long long cost = MAX(self->least_cost, (long long)(sizeof(Header) + payload.size));
    bool refused = self->spent + cost > self->limit || (long long)PyThread_get_thread_ident() == self->barred;
    if (refused && args[5] != Py_True) return release(&payload), PyLong_FromLongLong(-cost);
    if (PyCFunction_Check(write) && PyCFunction_GET_FUNCTION(write) == (PyCFunction)py_write) {
        Shared *ring = (Shared *)PyCFunction_GET_SELF(write);
        Cursor c = cursor(ring);
        lay(&c, kind, detail, self->number + 1, &payload);
        wrote(ring, &c);
    } else {
        PyObject *frame = build(kind, detail, self->number + 1, &payload, false);
        result = frame ? PyObject_CallOneArg(write, frame) : NULL;
        Py_XDECREF(frame);
        if (!result) return release(&payload), NULL;
        Py_DECREF(result);
    }
    self->spent += cost;
    result = PyLong_FromLongLong(++self->number);
    if (result && args[4] != Py_None && PyObject_SetAttr(args[4], last, result)) Py_CLEAR(result);
    release(&payload);
    return result;
}

#define MEMBER(name) {#name, T_LONGLONG, offsetof(Numbering, name)}
static PyMemberDef members[] = {MEMBER(number), MEMBER(spent), MEMBER(limit), MEMBER(least_cost), MEMBER(barred), {NULL}};
static PyMethodDef methods[] = {{"post", (PyCFunction)post, METH_FASTCALL}, {NULL}};
static PyType_Slot slots[] = {{Py_tp_members, members}, {Py_tp_methods, methods}, {0}};
PyType_Spec numbering_spec = {"oarlock._native.Numbering", sizeof(Numbering), 0, Py_TPFLAGS_DEFAULT, slots};
