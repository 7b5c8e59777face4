/* Both ends of a link's commands: the controller writes batches, and a relay passes them on to its rings. */
#include "byte_stream.h"
#include "crew.h"
#include "objects.h"
#include "parcels.h"
#include "ring.h"
#include <structmember.h>
#include <sys/timerfd.h>

enum { BATCH = 15, MAX_STREAMS = 16 }; /* As in _protocol/commands.py. */
enum { MOST_FRAMES = MOST_PARTS / MAX_STREAMS - 2 }; /* More of one stream's are joined first. */
enum { SHORT_BYTES = 32 << 10 }; /* A write of up to this keeps the GIL, which may be slow to come back. */
enum { SHARED_BYTES = 48 << 10 }; /* To encrypt and send this takes longer than to wake a thread. */
enum { GLANCE_BYTES = 16 << 10, TURN_BYTES = 1 << 20, WAKE_GAP_NS = 500000 };

static PyObject *join_name, *no_bytes;

typedef struct {
    Header headers[MAX_STREAMS];
    size_t batches, frames;
    Parts parts;
} Batches;

typedef struct {
    PyObject_HEAD
    long long posted_bytes, shared_writes;
    int64_t forks;
    Crew crew;
    Parcel parcel;
} BatchWriter;

/* Moves the stream's frames to `kept`, and adds them to `all`. */
static bool take_batch(Batches *all, PyObject *stream, PyObject *frames, PyObject *kept) {
    REQUIRE(PyList_CheckExact(frames) && all->batches < MAX_STREAMS);
    Py_ssize_t count = PyList_GET_SIZE(frames), first = PyList_GET_SIZE(kept);
    if (!count) return true;
    all->frames += count;
    Owned *joined = count > MOST_FRAMES ? CALL_METHOD(join, no_bytes, frames) : NULL;
    if (PyErr_Occurred() ||
        (joined ? PyList_Append(kept, joined) : PyList_SetSlice(kept, first, first, frames)))
        return false;
    Header *header = &all->headers[all->batches++];
    add_part(&all->parts, header, sizeof *header);
    size_t before = all->parts.size;
    for (Py_ssize_t i = first; i < PyList_GET_SIZE(kept); i++) {
        PyObject *part = PyList_GET_ITEM(kept, i);
        REQUIRE(PyBytes_CheckExact(part));
        add_part(&all->parts, PyBytes_AS_STRING(part), PyBytes_GET_SIZE(part));
    }
    *header = make_header(BATCH, PyLong_AsLong(stream), all->parts.size - before, 0, 0);
    return !PyList_SetSlice(frames, 0, count, NULL);
}

static PyObject *py_take_back(BatchWriter *self, ARGUMENTS) {
    int has_rest = take_parcel_back(&self->parcel);
    return has_rest < 0 ? NULL : PyBool_FromLong(has_rest);
}

static PyObject *py_write(BatchWriter *self, ARGUMENTS) {
    PyObject *pending, *links, *stream, *frames;
    PARSE("oo", &pending, &links);
    REQUIRE(PyDict_CheckExact(pending) && PyTuple_CheckExact(links) &&
            PyTuple_GET_SIZE(links) <= MAX_MEMBERS);
    Owned *kept = PyList_New(0);
    if (!kept) return NULL;
    Batches all;
    all.batches = all.frames = all.parts.count = all.parts.size = 0;
    for (Py_ssize_t at = 0; PyDict_Next(pending, &at, &stream, &frames);)
        if (!take_batch(&all, stream, frames, kept)) return NULL;
    if (!all.batches) return self->parcel.is_stuck ? py_take_back(self, NULL, 0) : Py_NewRef(Py_False);
    size_t count = PyTuple_GET_SIZE(links);
    Outlet outlets[count + 1];
    for (size_t i = 0; i < count; i++)
        if (!parse_outlet(PyTuple_GET_ITEM(links, i), outlets + i)) return NULL;
    if (all.parts.size <= SHORT_BYTES && leave_parcel(&self->parcel, links, outlets, &all.parts, all.frames))
        return self->posted_bytes += all.parts.size, Py_NewRef(Py_False);
    int has_rest = take_parcel_back(&self->parcel);
    if (has_rest < 0) return NULL;
    for (size_t i = 0; has_rest && i < count; i++) outlets[i].is_clear = false;
    PyThreadState *thread = all.parts.size > SHORT_BYTES ? PyEval_SaveThread() : NULL;
    bool is_shared = all.parts.size > SHARED_BYTES && count > 1 && self->forks == forks;
    if (is_shared) write_together(&self->crew, outlets, count, &all.parts);
    for (size_t i = 0; !is_shared && i < count; i++) write_to(outlets + i, &all.parts);
    retake_gil(thread);
    self->shared_writes += is_shared;
    for (size_t i = 0; i < count; i++) {
        if (!queue_rest(outlets + i, &all.parts)) return NULL;
        has_rest |= outlets[i].written < all.parts.size;
    }
    self->posted_bytes += all.parts.size;
    return PyBool_FromLong(has_rest);
}

static PyObject *py_help(BatchWriter *self, ARGUMENTS) {
    Py_BEGIN_ALLOW_THREADS
    serve(&self->crew);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *py_dismiss(BatchWriter *self, ARGUMENTS) {
    if (self->forks == forks) dismiss(&self->crew);
    Py_RETURN_NONE;
}

static PyObject *create_writer(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    BatchWriter *self = (BatchWriter *)type->tp_alloc(type, 0);
    if (self) self->crew = NEW_CREW, self->parcel.timer = -1, self->forks = forks;
    return (PyObject *)self;
}

static void destroy_writer(BatchWriter *self) { drop_parcel(&self->parcel), PyObject_Free(self); }

static PyMemberDef writer_members[] = {
    {"timer", T_INT, offsetof(BatchWriter, parcel.timer)},
    {"is_stuck", T_BOOL, offsetof(BatchWriter, parcel.is_stuck), READONLY},
    {"posted_bytes", T_LONGLONG, offsetof(BatchWriter, posted_bytes), READONLY},
    {"shared_writes", T_LONGLONG, offsetof(BatchWriter, shared_writes), READONLY},
    {NULL}};
static PyMethodDef writer_methods[] = {
    EXPORT(write), EXPORT(take_back), EXPORT(help), EXPORT(dismiss), {NULL}};
static PyTypeObject BatchWriterType = {.tp_name = "oarlock._native.BatchWriter",
                                       .tp_basicsize = sizeof(BatchWriter),
                                       .tp_new = create_writer,
                                       .tp_dealloc = (destructor)destroy_writer,
                                       .tp_members = writer_members,
                                       .tp_methods = writer_methods,
                                       .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

static PyObject *py_open_timer(PyObject *module, ARGUMENTS) {
    int fd = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC);
    return fd < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(fd);
}

static PyObject *py_set_timer(PyObject *module, ARGUMENTS) {
    int fd;
    uint64_t delay_ns;
    PARSE("dn", &fd, &delay_ns);
    if (fd >= 0 && timerfd_settime(fd, 0, &(struct itimerspec){.it_value.tv_nsec = delay_ns}, NULL))
        return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

typedef struct {
    PyObject_HEAD
    Py_buffer fed_ns;
    Header header;
    size_t header_bytes, stream, left_bytes; /* Of the next header, and of the batch that is arriving. */
    unsigned long long received_bytes;
    size_t ended; /* How many batches have. */
    int64_t woke_at_ns;
} BatchReader;

/* Where a stream's commands go, or NULL if it is not open. Borrowed. */
static PyObject *sink_of(PyObject *sinks, size_t stream) {
    PyObject *sink = stream < (size_t)PyList_GET_SIZE(sinks) ? PyList_GET_ITEM(sinks, stream) : Py_None;
    return sink == Py_None ? NULL : sink;
}

static void count_passed(BatchReader *self, size_t size) {
    self->left_bytes -= size, self->received_bytes += size, self->ended += !self->left_bytes;
    ((volatile int64_t *)self->fed_ns.buf)[self->stream] = now_ns();
}

static bool pass_on(BatchReader *self, PyObject *sink, char *bytes, size_t size) {
    count_passed(self, size);
    if (Py_IS_TYPE(sink, &RingType)) {
        Cursor c = cursor((Ring *)sink);
        return copy_at(&c, bytes, size, true, NULL), wrote((Ring *)sink, &c), true;
    }
    Owned *result = PyObject_CallFunction(sink, "y#", bytes, size);
    return result;
}

static bool take_batch_header(BatchReader *self, PyObject *sinks, PyObject *on_header) {
    Header h;
    Parsed parsed = take_header(&(Cursor){(char *)&self->header, SIZE_MAX}, &h, (Expected){0});
    if (parsed != COMPLETE) return raise_corrupt(parsed, &h, (Expected){0});
    if (h.kind != BATCH || !sink_of(sinks, h.detail)) {
        Owned *result = PyObject_CallFunction(on_header, "iIK", h.kind, h.detail, h.number);
        if (!result || h.kind != BATCH) return result;
        REQUIRE(h.detail < MAX_STREAMS && sink_of(sinks, h.detail));
    }
    self->stream = h.detail, self->left_bytes = h.number, self->received_bytes += sizeof h;
    return true;
}

static bool fan_out(BatchReader *self, char *at, char *end, PyObject *sinks, PyObject *on_header) {
    for (size_t size; at < end; at += size) {
        size = MIN((size_t)(end - at), self->left_bytes ?: sizeof(Header) - self->header_bytes);
        if (self->left_bytes) {
            if (!pass_on(self, sink_of(sinks, self->stream), at, size)) return false;
            continue;
        }
        memcpy((char *)&self->header + self->header_bytes, at, size);
        self->header_bytes = (self->header_bytes + size) % sizeof(Header);
        if (!self->header_bytes && !take_batch_header(self, sinks, on_header)) return false;
    }
    return true;
}

/* At a batch's end, and now and then in a long one, whose first commands can run meanwhile. */
static void wake_readers(BatchReader *self, PyObject *sinks, bool has_ended_one) {
    int64_t now = now_ns();
    if (!has_ended_one && now < self->woke_at_ns + WAKE_GAP_NS) return;
    self->woke_at_ns = now;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(sinks); i++)
        if (Py_IS_TYPE(PyList_GET_ITEM(sinks, i), &RingType))
            wake_for_news((Ring *)PyList_GET_ITEM(sinks, i));
}

/* The rest of a large batch goes straight into its ring. */
static PyObject *py_pass_batches_on(BatchReader *self, ARGUMENTS) {
    int fd;
    Tls *tls;
    PyObject *sinks, *on_header;
    PARSE("dtoo", &fd, &tls, &sinks, &on_header);
    REQUIRE(PyList_CheckExact(sinks) && PyList_GET_SIZE(sinks) == MAX_STREAMS);
    char bytes[GLANCE_BYTES];
    size_t total = 0;
    for (bool may_have_more = true; may_have_more && total < TURN_BYTES;) {
        PyObject *sink = self->left_bytes ? sink_of(sinks, self->stream) : Py_None;
        REQUIRE(sink);
        Cursor c = Py_IS_TYPE(sink, &RingType) ? cursor((Ring *)sink) : (Cursor){bytes, 1};
        size_t start = c.at % c.capacity;
        size_t room = c.data == bytes ? 0 : MIN(MIN(self->left_bytes, TURN_BYTES), c.capacity - start);
        struct iovec parts[] = {{c.data + start, room}, {bytes, sizeof bytes}};
        ssize_t count = read_link(fd, tls, parts, 2);
        /* The next call finds a hangup or a failure again. */
        if (count <= 0 && total) break;
        if (count < 0)
            return errno == EAGAIN || errno == EINTR ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
        size_t ended = self->ended, in_place = MIN((size_t)count, room);
        if (in_place) count_passed(self, in_place), c.at += in_place, wrote((Ring *)sink, &c);
        if (!fan_out(self, bytes, bytes + count - in_place, sinks, on_header)) return NULL;
        wake_readers(self, sinks, self->ended != ended);
        total += count, may_have_more = count && ((size_t)count == room + sizeof bytes || self->left_bytes);
    }
    return PyLong_FromSize_t(total);
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Owned *made = type->tp_alloc(type, 0);
    if (!made || !PyArg_ParseTuple(args, "w*", &((BatchReader *)made)->fed_ns)) return NULL;
    REQUIRE(((BatchReader *)made)->fed_ns.len >= MAX_STREAMS * 8);
    return Py_NewRef(made);
}

static void destroy(BatchReader *self) {
    PyBuffer_Release(&self->fed_ns);
    PyObject_Free(self);
}

static PyMemberDef members[] = {
    {"received_bytes", T_ULONGLONG, offsetof(BatchReader, received_bytes), READONLY}, {NULL}};
static PyMethodDef methods[] = {EXPORT(pass_batches_on), {NULL}};
static PyTypeObject BatchReaderType = {.tp_name = "oarlock._native.BatchReader",
                                       .tp_basicsize = sizeof(BatchReader),
                                       .tp_new = create,
                                       .tp_dealloc = (destructor)destroy,
                                       .tp_members = members,
                                       .tp_methods = methods,
                                       .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

static PyMethodDef functions[] = {EXPORT(open_timer), EXPORT(set_timer), {NULL}};
ON_IMPORT(module) {
    return INTERN(join) || !(no_bytes = PyBytes_FromString("")) || PyModule_AddFunctions(module, functions) ||
           PyModule_AddType(module, &BatchWriterType) || PyModule_AddType(module, &BatchReaderType);
}
