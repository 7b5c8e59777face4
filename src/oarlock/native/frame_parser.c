/* The one parser of frames, for those in memory and those that arrive on a descriptor in pieces.

   A length is believed only after the header's checksum passes, and a payload is COMPLETE only after its own
   does. */
#include "byte_stream.h"
#include "crc.h"
#include "frames.h"
#include "objects.h"
#include <structmember.h>

enum { WRITABLE_BYTES = 4096 };

static Parsed check_header(const Header *header, Expected expected) {
    if (memcmp(header->magic, MAGIC, sizeof header->magic) ||
        header->header_crc != crc(0, header, offsetof(Header, header_crc), NULL))
        return BAD_HEADER;
    if (expected.numbered && header->number != expected.number) return UNEXPECTED;
    if (header->length > expected.most) return expected.numbered ? UNEXPECTED : TOO_LONG;
    return header->length < expected.least ? UNEXPECTED : COMPLETE;
}

Parsed take_header(Cursor *cursor, Header *header, Expected expected) {
    copy_at(cursor, header, sizeof *header, false, NULL);
    return check_header(header, expected);
}

static void copy_past_cache(Cursor *c, char *to, size_t length, uint32_t *sum) {
    for (size_t done = 0, size; done < length; done += size, c->at += size) {
        size = MIN(length - done, c->capacity - c->at % c->capacity);
        *sum = crc_past_cache(*sum, c->data + c->at % c->capacity, size, to + done);
    }
}

Parsed take_payload(Cursor *cursor, const Header *header, char *to, Copy copy) {
    uint32_t sum = 0;
    if (copy == AT_ONCE) copy_at(cursor, to, header->length, false, &sum);
    else copy_past_cache(cursor, to, header->length, &sum);
    return sum == header->payload_crc ? COMPLETE : BAD_PAYLOAD;
}

Parsed receive_frame(int fd, Tls *tls, Progress *progress, Expected expected, char *to) {
    Header *header = &progress->header;
    size_t in_header = MIN(progress->moved, sizeof *header), in_payload = progress->moved - in_header;
    size_t length = in_header == sizeof *header ? header->length : expected.least;
    struct iovec parts[] = {{(char *)header + in_header, sizeof *header - in_header},
                            {length ? to + in_payload : NULL, length - in_payload}};
    ssize_t count = read_link(fd, tls, parts, 2);
    if (count < 0) return errno == EAGAIN || errno == EINTR ? INCOMPLETE : IO_FAILED;
    if (count == 0) return HUNG_UP;
    if ((progress->moved += count) < sizeof *header) return INCOMPLETE;
    Parsed parsed = in_header < sizeof *header ? check_header(header, expected) : COMPLETE;
    if (parsed != COMPLETE) return parsed;
    size_t received = progress->moved - sizeof *header;
    if (received) progress->sum = crc(progress->sum, to + in_payload, received - in_payload, NULL);
    if (received < header->length) return INCOMPLETE;
    return progress->sum == header->payload_crc ? COMPLETE : BAD_PAYLOAD;
}

PyObject *raise_corrupt(Parsed parsed, const Header *header, Expected expected) {
    unsigned long long number = header->number, length = header->length, limit = expected.most;
    if (parsed == TOO_LONG)
        return PyErr_Format(CorruptFrame, "a frame of %llu bytes is over the limit of %llu", length, limit);
    if (parsed == UNEXPECTED)
        return PyErr_Format(CorruptFrame, "frame %llu of %llu bytes is not the one that was due", number,
                            length);
    return PyErr_Format(CorruptFrame, "a frame's %s fails its checksum",
                        parsed == BAD_HEADER ? "header" : "payload");
}

static PyObject *room_for(const Header *h, char **to) {
    bool large = h->kind && h->length >= WRITABLE_BYTES;
    PyObject *payload = (large ? PyByteArray_FromStringAndSize : PyBytes_FromStringAndSize)(NULL, h->length);
    if (payload) *to = large ? PyByteArray_AS_STRING(payload) : PyBytes_AS_STRING(payload);
    return payload;
}

PyObject *take_bytes(Cursor *c, const Header *h) {
    char *to;
    PyObject *payload = room_for(h, &to);
    if (!payload) return NULL;
    PyThreadState *thread = release_gil(h->length);
    Parsed parsed = take_payload(c, h, to, AT_ONCE);
    retake_gil(thread);
    return parsed == COMPLETE ? payload : (Py_DECREF(payload), raise_corrupt(parsed, h, (Expected){0}));
}

/* Takes over `payload`, which may be NULL. */
static PyObject *as_frame(const Header *h, PyObject *payload) {
    if (!payload) return NULL;
    PyObject *fields[] = {PyLong_FromLong(h->kind), PyLong_FromUnsignedLong(h->detail),
                          PyLong_FromUnsignedLongLong(h->number), payload};
    PyObject *frame = fields[1] && fields[2] ? PyTuple_New(4) : NULL;
    for (int i = 0; i < 4; i++) frame ? PyTuple_SET_ITEM(frame, i, fields[i]) : Py_XDECREF(fields[i]);
    return frame;
}

PyObject *take_frames(Cursor *c, uint64_t end, uint64_t enough, uint64_t limit, size_t *lacking) {
    PyObject *frames = PyList_New(0);
    Expected any = {.most = limit};
    for (*lacking = 0; frames && c->at < enough && end - c->at >= sizeof(Header);) {
        Header h;
        Cursor next = *c;
        Parsed parsed = take_header(&next, &h, any);
        if (parsed == COMPLETE && h.length > end - next.at) return *lacking = sizeof h + h.length, frames;
        PyObject *frame =
            parsed == COMPLETE ? as_frame(&h, take_bytes(&next, &h)) : raise_corrupt(parsed, &h, any);
        if (frame && !PyList_Append(frames, frame)) *c = next;
        else Py_CLEAR(frames);
        Py_XDECREF(frame);
    }
    return frames;
}

static PyObject *py_split(PyObject *module, ARGUMENTS) {
    Buffer data = {0};
    uint64_t limit_bytes, enough_bytes;
    PARSE("rnn", &data, &limit_bytes, &enough_bytes);
    Cursor c = {data.buf, SIZE_MAX};
    PyObject *frames = take_frames(&c, data.len, enough_bytes, limit_bytes, &(size_t){0});
    return frames ? Py_BuildValue("NK", frames, c.at) : NULL;
}

typedef struct {
    PyObject_HEAD
    Expected expected;
    Progress progress;
    Py_buffer payload;
    bool closed; /* While a read is under way, and for good once the frame is complete or has failed. */
} FrameReader;

static PyObject *py_read(FrameReader *self, ARGUMENTS) {
    int fd;
    Tls *tls;
    PARSE("dt", &fd, &tls);
    REQUIRE(!self->closed);
    Progress *progress = &self->progress;
    if (!self->payload.obj && progress->moved == sizeof(Header)) {
        PyObject *room = PyByteArray_FromStringAndSize(NULL, progress->header.length);
        bool held = room && !PyObject_GetBuffer(room, &self->payload, PyBUF_WRITABLE);
        Py_XDECREF(room);
        if (!held) return NULL;
    }
    self->closed = true;
    PyThreadState *thread = PyEval_SaveThread();
    Parsed parsed = receive_frame(fd, tls, progress, self->expected, self->payload.buf);
    PyEval_RestoreThread(thread);
    self->closed = parsed != INCOMPLETE;
    if (parsed == COMPLETE || parsed == INCOMPLETE) return PyBool_FromLong(parsed == COMPLETE);
    if (parsed == HUNG_UP) Py_RETURN_NONE;
    if (parsed == IO_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    return raise_corrupt(parsed, &progress->header, self->expected);
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    FrameReader *self = (FrameReader *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    Expected *expected = &self->expected;
    if (!PyArg_ParseTuple(args, "K|w*K", &expected->most, &self->payload, &expected->number))
        return Py_DECREF(self), NULL;
    if ((expected->numbered = self->payload.obj)) expected->least = expected->most = self->payload.len;
    return (PyObject *)self;
}

static void destroy(FrameReader *self) {
    PyBuffer_Release(&self->payload);
    PyObject_Free(self);
}

static PyMemberDef members[] = {{"payload", T_OBJECT, offsetof(FrameReader, payload.obj), READONLY},
                                {"detail", T_UINT, offsetof(FrameReader, progress.header.detail), READONLY},
                                {"moved", T_PYSSIZET, offsetof(FrameReader, progress.moved), READONLY},
                                {NULL}};
static PyMethodDef methods[] = {EXPORT(read), {NULL}};
static PyTypeObject FrameReaderType = {.tp_name = "oarlock._native.FrameReader",
                                       .tp_basicsize = sizeof(FrameReader),
                                       .tp_new = create,
                                       .tp_dealloc = (destructor)destroy,
                                       .tp_members = members,
                                       .tp_methods = methods,
                                       .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

typedef struct {
    PyObject_HEAD
    Expected expected;
    Progress progress; /* Of a frame that has come in part. */
    PyObject *payload;
    char *to;
    unsigned long long received_bytes;
    bool closed; /* While a read is under way, and for good once one has failed. */
} LinkReader;

enum { GLANCE_BYTES = 32 << 10, TURN_BYTES = 512 << 10 };

/* One short read, which keeps the GIL. The frame that it cuts is left in `progress`. */
static Parsed glance(LinkReader *self, int fd, Tls *tls, PyObject *frames) {
    char bytes[GLANCE_BYTES];
    ssize_t count = read_link(fd, tls, &(struct iovec){bytes, sizeof bytes}, 1);
    if (count <= 0) return !count ? HUNG_UP : errno == EAGAIN || errno == EINTR ? INCOMPLETE : IO_FAILED;
    self->received_bytes += count;
    Cursor c = {bytes, SIZE_MAX};
    Owned *whole = take_frames(&c, count, count, self->expected.most, &(size_t){0});
    if (!whole || PyList_SetSlice(frames, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, whole)) return IO_FAILED;
    Progress *progress = &self->progress;
    *progress = (Progress){.moved = count - c.at};
    copy_at(&c, &progress->header, MIN(progress->moved, sizeof(Header)), false, NULL);
    if (progress->moved > sizeof(Header)) {
        if (!(self->payload = room_for(&progress->header, &self->to))) return IO_FAILED;
        copy_at(&c, self->to, count - c.at, false, &progress->sum);
    }
    return count == sizeof bytes ? COMPLETE : INCOMPLETE;
}

/* One read, straight into the payload of the frame that was cut. */
static Parsed read_on(LinkReader *self, int fd, Tls *tls, PyObject *frames) {
    Progress *progress = &self->progress;
    size_t before = progress->moved;
    if (before == sizeof(Header) && !self->payload &&
        !(self->payload = room_for(&progress->header, &self->to)))
        return IO_FAILED;
    PyThreadState *thread = PyEval_SaveThread();
    Parsed parsed = receive_frame(fd, tls, progress, self->expected, self->to);
    PyEval_RestoreThread(thread);
    self->received_bytes += progress->moved - before;
    if (parsed != COMPLETE) return parsed;
    Owned *frame = as_frame(&progress->header, self->payload ?: room_for(&progress->header, &self->to));
    self->payload = NULL, progress->moved = 0;
    return frame && !PyList_Append(frames, frame) ? COMPLETE : IO_FAILED;
}

static PyObject *py_receive(LinkReader *self, ARGUMENTS) {
    int fd;
    Tls *tls;
    PARSE("dt", &fd, &tls);
    REQUIRE(!self->closed);
    Owned *frames = PyList_New(0);
    if (!frames) return NULL;
    self->closed = true;
    Parsed parsed = COMPLETE; /* Here that means that there may be more. */
    for (uint64_t stop = self->received_bytes + TURN_BYTES;
         parsed == COMPLETE && self->received_bytes < stop;)
        parsed = (self->progress.moved ? read_on : glance)(self, fd, tls, frames);
    if (PyErr_Occurred()) return NULL;
    /* The next read finds the end again, so what came before it is not lost. */
    bool has_ended = parsed == HUNG_UP || parsed == IO_FAILED;
    if (parsed == COMPLETE || parsed == INCOMPLETE || (has_ended && PyList_GET_SIZE(frames)))
        return self->closed = false, Py_NewRef(frames);
    if (parsed == HUNG_UP) Py_RETURN_NONE;
    if (parsed == IO_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    return raise_corrupt(parsed, &self->progress.header, self->expected);
}

static PyObject *create_link_reader(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    LinkReader *self = (LinkReader *)type->tp_alloc(type, 0);
    if (self && !PyArg_ParseTuple(args, "K", &self->expected.most)) Py_CLEAR(self);
    return (PyObject *)self;
}

static void destroy_link_reader(LinkReader *self) {
    Py_XDECREF(self->payload);
    PyObject_Free(self);
}

static PyMemberDef link_members[] = {
    {"received_bytes", T_ULONGLONG, offsetof(LinkReader, received_bytes), READONLY},
    {"partial_bytes", T_PYSSIZET, offsetof(LinkReader, progress.moved), READONLY},
    {NULL}};
static PyMethodDef link_methods[] = {EXPORT(receive), {NULL}};
static PyTypeObject LinkReaderType = {.tp_name = "oarlock._native.LinkReader",
                                      .tp_basicsize = sizeof(LinkReader),
                                      .tp_new = create_link_reader,
                                      .tp_dealloc = (destructor)destroy_link_reader,
                                      .tp_members = link_members,
                                      .tp_methods = link_methods,
                                      .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

static PyMethodDef functions[] = {EXPORT(split), {NULL}};
ON_IMPORT(module) {
    return PyModule_AddFunctions(module, functions) || PyModule_AddType(module, &FrameReaderType) ||
           PyModule_AddType(module, &LinkReaderType);
}
