/* Rings of bytes in shared memory, and the numbering of the commands that are written to one or to a queue.

   A ring is its counters and then its bytes. Counter 0 is the writer's position. If there is a counter 1, it
   is the one reader's, and bounds the writer; otherwise the writer must know that there is room. Each side
   loads the other's counter before it touches the bytes, and stores its own after: waiting.c has the memory
   order. */
#include "ring.h"
#include "timeline.h"
#include <linux/futex.h>
#include <stdatomic.h>
#include <structmember.h>
#include <sys/mman.h>
#include <sys/syscall.h>

/* How far the writer had come when it last called `wake`. Pollers watch this, on a cache line of its own:
   were they to follow the writer's counter, each command would cost the writer two cache misses. */
static Counter *wake_mark(Ring *self) { return (Counter *)((char *)counter(self->counters, 0) + 64); }

/* Each wake-up costs its waker about 8 us, so one wakes only a few pollers, and those wake the rest. This is
   the mark that they are being woken for, or 0 once all have been. It is only for speed: a poller that is
   missed looks by itself when its poll ends. */
static _Atomic int64_t *waking(Ring *self) { return (_Atomic int64_t *)(wake_mark(self) + 1); }

static void wake_others(Ring *self) {
    int64_t mark = *waking(self);
    if (mark && syscall(SYS_futex, &wake_mark(self)->futex, FUTEX_WAKE, FAN_OUT) < FAN_OUT)
        atomic_compare_exchange_strong(waking(self), &mark, 0);
}

Cursor cursor(Ring *self) {
    return (Cursor){(char *)counter(self->counters, self->counters.count),
                    self->memory.len - self->counters.count * self->counters.stride, self->position};
}

/* A cache line that changes hands costs as much as several Python calls, unless it is asked for early. */
static void read_ahead(Cursor c, size_t size) {
    for (size_t ahead = 0; ahead < size; ahead += 64)
        __builtin_prefetch(c.data + (c.at + ahead) % c.capacity);
}

#if defined(__x86_64__)
__attribute__((target("prfchw")))
#endif
void wrote(Ring *self, Cursor *c) {
    publish(counter(self->counters, 0), self->position = c->at);
    for (size_t ahead = 256; ahead < 384; ahead += 64)
        __builtin_prefetch(c->data + (c->at + ahead) % c->capacity, 1);
}

/* Loads the reader's counter only if the last load, kept in `seen`, leaves too little. An old load is as good
   an acquire as a new one, for the bytes that it covered. The same goes for a reader's last load. */
static size_t room(Ring *self, Cursor *c, size_t size) {
    if (self->counters.count == 1) return c->capacity;
    if (c->at + size > self->seen + c->capacity) self->seen = counter(self->counters, 1)->value;
    return self->seen + c->capacity - c->at;
}

void consumed(Ring *self, Cursor *c) {
    if (self->counters.count > 1 && (int64_t)c->at > self->position)
        publish(counter(self->counters, 1), c->at);
    self->position = c->at;
}

static PyObject *py_write(Ring *self, ARGUMENTS) {
    Buffer data = {0};
    PARSE("r", &data);
    Cursor c = cursor(self);
    size_t most = room(self, &c, data.len), size = MIN((size_t)data.len, most);
    copy_at(&c, data.buf, size, true, NULL);
    wrote(self, &c);
    return PyLong_FromSize_t(size);
}

static PyObject *py_write_frame(Ring *self, ARGUMENTS) {
    uint64_t kind, detail, number;
    PyObject *parts;
    PARSE("nnno", &kind, &detail, &number, &parts);
    Payload payload;
    if (!borrow(&payload, parts)) return NULL;
    Cursor c = cursor(self);
    size_t size = sizeof(Header) + payload.size;
    bool fits = room(self, &c, size) >= size;
    if (fits) lay(&c, kind, detail, number, &payload), wrote(self, &c);
    release(&payload);
    return PyBool_FromLong(fits);
}

static PyObject *py_read(Ring *self, ARGUMENTS) {
    uint64_t limit_bytes;
    PARSE("n", &limit_bytes);
    Cursor c = cursor(self);
    size_t waiting = counter(self->counters, 0)->value - c.at, size = MIN(waiting, limit_bytes);
    PyObject *bytes = size ? PyBytes_FromStringAndSize(NULL, size) : Py_NewRef(Py_None);
    if (size && bytes) copy_at(&c, PyBytes_AS_STRING(bytes), size, false, NULL);
    consumed(self, &c);
    return bytes;
}

/* A reader that is far behind leaves the writer's counter, and so its cache line, alone. */
void look_for_more(Ring *self, size_t enough) {
    if (self->seen < MAX((int64_t)(self->position + enough), self->wanted))
        self->seen = counter(self->counters, 0)->value;
    read_ahead(cursor(self), MIN((size_t)(self->seen - self->position), MIN(enough, 1024)));
}

Parsed next_header(Ring *self, Header *header, Cursor *c) {
    *c = cursor(self), self->wanted = c->at + sizeof *header;
    if (self->seen < self->wanted) return INCOMPLETE;
    Expected any = {.most = c->capacity - sizeof *header};
    Parsed parsed = take_header(c, header, any);
    if (parsed != COMPLETE) return raise_corrupt(parsed, header, any), parsed;
    self->wanted += header->length;
    read_ahead((Cursor){c->data, c->capacity, c->at + 512}, self->seen > (int64_t)c->at + 640 ? 128 : 0);
    return self->seen < self->wanted ? INCOMPLETE : COMPLETE;
}

static PyObject *take(Ring *self, uint64_t enough) {
    look_for_more(self, enough);
    Cursor c = cursor(self);
    size_t lacking;
    PyObject *frames = take_frames(&c, self->seen, c.at + enough, c.capacity - sizeof(Header), &lacking);
    if (frames) consumed(self, &c), self->wanted = c.at + (lacking ?: sizeof(Header));
    return frames;
}

static PyObject *py_frames(Ring *self, ARGUMENTS) {
    uint64_t enough_bytes;
    PARSE("n", &enough_bytes);
    return take(self, enough_bytes);
}

static bool are_rings(Ring *self, PyObject *rings) {
    bool all = PyTuple_CheckExact(rings);
    for (Py_ssize_t i = 0; all && i < PyTuple_GET_SIZE(rings); i++)
        all = Py_IS_TYPE(PyTuple_GET_ITEM(rings, i), Py_TYPE(self));
    return all || PyErr_Format(PyExc_TypeError, "expected a tuple of rings");
}

static bool has_news(PyObject *ring) {
    return counter(((Ring *)ring)->counters, 0)->value != ((Ring *)ring)->seen;
}

static PyObject *py_gather(Ring *self, ARGUMENTS) {
    PyObject *rings;
    PARSE("o", &rings);
    if (!are_rings(self, rings)) return NULL;
    PyObject *all = PyList_New(0);
    for (Py_ssize_t i = 0; all && i < PyTuple_GET_SIZE(rings); i++) {
        Ring *ring = (Ring *)PyTuple_GET_ITEM(rings, i);
        if (!has_news((PyObject *)ring)) continue;
        PyObject *frames = take(ring, cursor(ring).capacity);
        if (!frames || PyList_SetSlice(all, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, frames)) Py_CLEAR(all);
        Py_XDECREF(frames);
    }
    return all;
}

bool find_whole_frames(Ring *self, uint64_t *room_bytes, bool *is_cut) {
    Cursor c = cursor(self);
    uint64_t end = self->seen;
    Expected any = {.most = c.capacity - sizeof(Header)};
    for (Header header; end - c.at >= sizeof header; c.at += sizeof header + header.length) {
        Parsed parsed = take_header(&(Cursor){c.data, c.capacity, c.at}, &header, any);
        if (parsed != COMPLETE) return raise_corrupt(parsed, &header, any);
        if (header.length > end - c.at - sizeof header || (*is_cut = !*room_bytes)) break;
        *room_bytes -= MIN(*room_bytes, sizeof header + header.length);
    }
    return self->wanted = c.at, true;
}

/* Appends views of those. */
static bool peek(Ring *self, PyObject *views, uint64_t *room_bytes, bool *is_cut) {
    if (!find_whole_frames(self, room_bytes, is_cut)) return false;
    Cursor c = cursor(self);
    c.at = self->wanted;
    for (uint64_t at = self->position, size; at < c.at; at += size) {
        size = MIN(c.at - at, c.capacity - at % c.capacity);
        PyObject *view = PyMemoryView_FromMemory(c.data + at % c.capacity, size, PyBUF_READ);
        bool added = view && !PyList_Append(views, view);
        Py_XDECREF(view);
        if (!added) return false;
    }
    return true;
}

static PyObject *py_peek(Ring *self, ARGUMENTS) {
    PyObject *rings;
    uint64_t room_bytes, resumes;
    PARSE("onn", &rings, &room_bytes, &resumes);
    bool is_cut = false;
    PyObject *views = are_rings(self, rings) ? PyList_New(0) : NULL;
    for (Py_ssize_t i = 0; views && i < PyTuple_GET_SIZE(rings); i++) {
        Ring *ring = (Ring *)PyTuple_GET_ITEM(rings, i);
        if (!resumes) ring->seen = counter(ring->counters, 0)->value;
        if (!peek(ring, views, &room_bytes, &is_cut)) Py_CLEAR(views);
    }
    return views ? Py_BuildValue("NN", views, PyBool_FromLong(is_cut)) : NULL;
}

static PyObject *py_release(Ring *self, ARGUMENTS) {
    PyObject *rings;
    PARSE("o", &rings);
    if (!are_rings(self, rings)) return NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(rings); i++) {
        Ring *ring = (Ring *)PyTuple_GET_ITEM(rings, i);
        consumed(ring, &(Cursor){.at = ring->wanted});
    }
    Py_RETURN_NONE;
}

/* In a ring's first lap, each reader would take a page fault for every 64 KiB of a command. */
static void map_ahead(Ring *self) {
    enum { STEP_BYTES = 256 << 10, AHEAD_BYTES = 2 * STEP_BYTES, POPULATE_READ = 22 };
    size_t start = MAX(self->mapped_bytes, (size_t)self->position / STEP_BYTES * STEP_BYTES);
    if (start >= MIN((size_t)self->position + AHEAD_BYTES, (size_t)self->memory.len)) return;
    self->mapped_bytes = MIN(start + STEP_BYTES, (size_t)self->memory.len);
    madvise((char *)self->memory.buf + start, self->mapped_bytes - start, POPULATE_READ);
}

static PyObject *py_wait(Ring *self, ARGUMENTS) {
    uint64_t room_bytes, spin_ns, poll_ns, sleep_ns;
    PARSE("nnnn", &room_bytes, &spin_ns, &poll_ns, &sleep_ns);
    bool for_room = room_bytes;
    REQUIRE(self->counters.stride >= 128 && for_room < self->counters.count &&
            poll_ns + sleep_ns < 1000000000);
    Counter *c = counter(self->counters, for_room);
    int64_t target = for_room ? self->position + (int64_t)room_bytes - (int64_t)cursor(self).capacity
                              : MAX(self->position + 1, self->wanted);
    bool polls_anyway = poll_ns && !spin_ns;
    if ((!for_room && self->seen >= target) || (!polls_anyway && c->value >= target)) Py_RETURN_TRUE;
    PyThreadState *thread = PyEval_SaveThread();
    if (self->counters.count == 1) map_ahead(self);
    int64_t start = now_ns();
    bool ready = spin_ns && await_one(c, target, start + spin_ns, 0, 0);
    if (!ready && poll_ns && await_one(wake_mark(self), target, 0, POLLING, start + poll_ns))
        wake_others(self);
    ready = c->value >= target || (sleep_ns && await_one(c, target, 0, ASLEEP, now_ns() + sleep_ns));
    read_ahead(cursor(self), 128);
    PyEval_RestoreThread(thread);
    return PyBool_FromLong(ready);
}

static void wake(Ring *self) {
    wake_mark(self)->value = self->position;
    if (wake_mark(self)->futex & POLLING) *waking(self) = self->position;
    wake_sleepers(wake_mark(self), POLLING);
}

void wake_for_news(Ring *self) {
    if (self->counters.stride >= 128 && wake_mark(self)->value != self->position) wake(self);
}

static PyObject *py_wake(Ring *self, ARGUMENTS) {
    REQUIRE(self->counters.stride >= 128);
    return wake(self), Py_NewRef(Py_None);
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Ring *self = (Ring *)type->tp_alloc(type, 0);
    size_t index;
    if (self && !(PyArg_ParseTuple(args, "w*nnn", &self->memory, &self->counters.stride,
                                   &self->counters.count, &index) &&
                  place_counters(&self->counters, &self->memory, index)))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void destroy(Ring *self) {
    PyBuffer_Release(&self->memory);
    PyObject_Free(self);
}

static PyMethodDef methods[] = {
    EXPORT(write), EXPORT(write_frame), EXPORT(read), EXPORT(frames),  EXPORT(gather),
    EXPORT(wait),  EXPORT(wake),        EXPORT(peek), EXPORT(release), {NULL}};
PyTypeObject RingType = {.tp_name = "oarlock._native.Ring",
                         .tp_basicsize = sizeof(Ring),
                         .tp_new = create,
                         .tp_dealloc = (destructor)destroy,
                         .tp_methods = methods,
                         .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

typedef struct {
    PyObject_HEAD
    long long number, spent, limit, least_cost, barred;
    PyObject *generation, *timeline;
} Numbering;

static PyObject *last_name, *cause_name, *mask_name;

static void drop(PyObject **object) { Py_XDECREF(*object); }

/* Holds the GIL throughout and runs no Python, so no thread, signal handler or finalizer can come between the
   look at the generation's end, a number being taken and its frame being written. A ring's `write` is not
   called: the frame is laid in place. */
static PyObject *py_post(Numbering *self, ARGUMENTS) {
    REQUIRE(arg_count == 6);
    PyObject *write = args[0], *result = NULL;
    long kind = PyLong_AsLong(args[1]), detail = PyLong_AsLong(args[2]);
    long long limit = args[5] == Py_None ? self->limit : PyLong_AsLongLong(args[5]);
    Payload payload;
    if (PyErr_Occurred() || !borrow(&payload, args[3])) return NULL;
    long long cost = MAX(self->least_cost, (long long)(sizeof(Header) + payload.size));
    bool barred = args[5] == Py_None && (long long)PyThread_get_thread_ident() == self->barred;
    PyObject *cause = self->generation ? PyObject_GetAttr(self->generation, cause_name) : Py_NewRef(Py_None);
    if (!cause) return release(&payload), NULL;
    barred |= cause != Py_None;
    Py_DECREF(cause);
    if (barred || self->spent + cost > limit) return release(&payload), PyLong_FromLongLong(-cost);
    __attribute__((cleanup(drop))) PyObject *mask = NULL;
    if (self->timeline && args[4] != Py_None &&
        !((mask = PyObject_GetAttr(args[4], mask_name)) && timeline_reserve(self->timeline)))
        return release(&payload), NULL;
    if (PyCFunction_Check(write) && PyCFunction_GET_FUNCTION(write) == (PyCFunction)py_write) {
        Ring *ring = (Ring *)PyCFunction_GET_SELF(write);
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
    if (mask && PyBytes_CheckExact(mask)) timeline_add(self->timeline, self->number + 1, mask);
    result = PyLong_FromLongLong(++self->number);
    if (result && args[4] != Py_None && PyObject_SetAttr(args[4], last_name, result)) Py_CLEAR(result);
    release(&payload);
    return result;
}

static int visit_generation(Numbering *self, visitproc visit, void *arg) {
    Py_VISIT(self->generation);
    return 0;
}

static void destroy_numbering(Numbering *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->generation), Py_XDECREF(self->timeline);
    PyObject_GC_Del(self);
}

#define MEMBER(name) {#name, T_LONGLONG, offsetof(Numbering, name)}
static PyMemberDef members[] = {MEMBER(number),
                                MEMBER(spent),
                                MEMBER(limit),
                                MEMBER(least_cost),
                                MEMBER(barred),
                                {"generation", T_OBJECT, offsetof(Numbering, generation)},
                                {"timeline", T_OBJECT, offsetof(Numbering, timeline)},
                                {NULL}};
static PyMethodDef numbering_methods[] = {EXPORT(post), {NULL}};
static PyTypeObject NumberingType = {.tp_name = "oarlock._native.Numbering",
                                     .tp_basicsize = sizeof(Numbering),
                                     .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC,
                                     .tp_traverse = (traverseproc)visit_generation,
                                     .tp_dealloc = (destructor)destroy_numbering,
                                     .tp_new = PyType_GenericNew,
                                     .tp_members = members,
                                     .tp_methods = numbering_methods,
                                     .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

ON_IMPORT(module) {
    return !(last_name = PyUnicode_InternFromString("last")) ||
           !(mask_name = PyUnicode_InternFromString("mask")) ||
           !(cause_name = PyUnicode_InternFromString("cause")) || PyModule_AddType(module, &RingType) ||
           PyModule_AddType(module, &NumberingType);
}
