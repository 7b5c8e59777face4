/* The layout of a frame. wire/frames.py has the rules, and docs/wire-format.md the picture. */
#include "native.h"
#include <marshal.h>

Header make_header(uint8_t kind, uint32_t detail, uint64_t number, uint64_t length, uint32_t payload_crc) {
    Header header = {{'O', 'L', 2}, kind, detail, number, length, payload_crc};
    header.header_crc = crc(0, &header, offsetof(Header, header_crc), NULL);
    return header;
}

bool is_sound(const Header *header) {
    return !memcmp(header->magic, "OL\2", 3) && header->header_crc == crc(0, header, offsetof(Header, header_crc), NULL);
}

/* Taking the GIL back can cost milliseconds, so short inputs keep it. */
static PyThreadState *step_aside(size_t size) { return size >= 1 << 19 ? PyEval_SaveThread() : NULL; }
static void step_back(PyThreadState *thread) { if (thread) PyEval_RestoreThread(thread); }

static uint32_t sum(Py_buffer *bytes) {
    PyThreadState *thread = step_aside(bytes->len);
    uint32_t result = crc(0, bytes->buf, bytes->len, NULL);
    step_back(thread);
    return result;
}

/* A checksum is of the copy, so that a source that changes meanwhile cannot make the two disagree. */
void copy_at(Cursor *c, void *outside, size_t size, bool inward, uint32_t *sum) {
    for (size_t part; size; size -= part, outside = (char *)outside + part, c->at += part) {
        char *inside = c->data + c->at % c->capacity;
        part = MIN(size, c->capacity - c->at % c->capacity);
        if (inward || !sum) memcpy(inward ? inside : outside, inward ? outside : inside, part);
        if (sum) *sum = crc(*sum, inside, part, inward ? NULL : outside);
    }
}

void release(Payload *p) { while (p->count) PyBuffer_Release(&p->parts[--p->count]); }

bool borrow(Payload *p, PyObject *object) {
    bool many = PyList_CheckExact(object);
    size_t count = many ? PyList_GET_SIZE(object) : 1;
    if (count > MAX_PARTS) return PyErr_Format(PyExc_ValueError, "a payload has too many parts");
    for (p->count = p->size = 0; p->count < count; p->size += p->parts[p->count++].len)
        if (PyObject_GetBuffer(many ? PyList_GET_ITEM(object, p->count) : object, &p->parts[p->count], PyBUF_SIMPLE)) return release(p), false;
    return true;
}

void lay(Cursor *c, uint8_t kind, uint32_t detail, uint64_t number, Payload *p) {
    Cursor start = *c;
    uint32_t sum = 0;
    c->at += sizeof(Header);
    for (size_t i = 0; i < p->count; i++) copy_at(c, p->parts[i].buf, p->parts[i].len, true, &sum);
    Header header = make_header(kind, detail, number, p->size, sum);
    copy_at(&start, &header, sizeof header, true, NULL);
}

PyObject *build(uint8_t kind, uint32_t detail, uint64_t number, Payload *p, bool may_step_aside) {
    PyObject *frame = PyBytes_FromStringAndSize(NULL, sizeof(Header) + p->size);
    PyThreadState *thread = step_aside(may_step_aside * p->size);
    if (frame) lay(&(Cursor){PyBytes_AS_STRING(frame), SIZE_MAX}, kind, detail, number, p);
    step_back(thread);
    return frame;
}

static bool accept_header(const Header *header, unsigned long long limit) {
    if (!is_sound(header)) return PyErr_Format(CorruptFrame, "a frame's header fails its checksum");
    if (header->length <= limit) return true;
    return PyErr_Format(CorruptFrame, "a frame of %llu bytes is over the limit of %llu", (unsigned long long)header->length, limit);
}

static PyObject *damaged(void) { return PyErr_Format(CorruptFrame, "a frame's payload fails its checksum"); }

FUNCTION(checksum, "r") { return PyLong_FromUnsignedLong(sum(buffer)); }
FUNCTION(verify, "rn") { return sum(buffer) == n[0] ? Py_NewRef(Py_None) : damaged(); }

FUNCTION(encode, "nnno") {
    Payload payload;
    REQUIRE(n[0] <= UINT8_MAX && n[1] <= UINT32_MAX);
    if (!borrow(&payload, object)) return NULL;
    PyObject *frame = build(n[0], n[1], n[2], &payload, true);
    release(&payload);
    return frame;
}

FUNCTION(encode_header, "nnnr") {
    REQUIRE(n[0] <= UINT8_MAX && n[1] <= UINT32_MAX);
    Header header = make_header(n[0], n[1], n[2], buffer->len, sum(buffer));
    return PyBytes_FromStringAndSize((char *)&header, sizeof header);
}

FUNCTION(decode_header, "rn") {
    Header h;
    REQUIRE(buffer->len == sizeof h);
    return accept_header(memcpy(&h, buffer->buf, sizeof h), n[0]) ? Py_BuildValue("BIKKI", h.kind, h.detail, h.number, h.length, h.payload_crc) : NULL;
}

static PyObject *take_frame(Cursor *c, Header *h, uint64_t marshalled) {
    char brief[256];
    bool large = h->kind && h->length >= WRITABLE_BYTES;
    bool opened = h->kind < 64 && marshalled >> h->kind & 1 && !h->detail && h->length <= sizeof brief;
    PyObject *payload = opened ? NULL : (large ? PyByteArray_FromStringAndSize : PyBytes_FromStringAndSize)(NULL, h->length);
    if (!payload && !opened) return NULL;
    uint32_t sum = 0;
    char *to = opened ? brief : large ? PyByteArray_AS_STRING(payload) : PyBytes_AS_STRING(payload);
    PyThreadState *thread = step_aside(h->length);
    copy_at(c, to, h->length, false, &sum);
    step_back(thread);
    if (sum != h->payload_crc) return Py_XDECREF(payload), damaged();
    if (opened) payload = PyMarshal_ReadObjectFromString(brief, h->length);
    PyObject *fields[] = {PyLong_FromLong(h->kind), PyLong_FromUnsignedLong(h->detail), PyLong_FromUnsignedLongLong(h->number), payload};
    PyObject *frame = fields[1] && fields[2] && payload ? PyTuple_New(4) : NULL;
    for (int i = 0; i < 4; i++) frame ? PyTuple_SET_ITEM(frame, i, fields[i]) : Py_XDECREF(fields[i]);
    return frame;
}

PyObject *take_frames(Cursor *c, uint64_t end, uint64_t enough, uint64_t limit, uint64_t marshalled, size_t *lacking) {
    PyObject *frames = PyList_New(0);
    for (*lacking = 0; frames && c->at < enough && end - c->at >= sizeof(Header);) {
        Header h;
        Cursor next = *c;
        copy_at(&next, &h, sizeof h, false, NULL);
        bool sound = accept_header(&h, limit);
        if (sound && h.length > end - next.at) return *lacking = sizeof h + h.length, frames;
        PyObject *frame = sound ? take_frame(&next, &h, marshalled) : NULL;
        if (frame && !PyList_Append(frames, frame)) *c = next;
        else Py_CLEAR(frames);
        Py_XDECREF(frame);
    }
    return frames;
}

FUNCTION(split, "rn") {
    Cursor c = {buffer->buf, SIZE_MAX};
    PyObject *frames = take_frames(&c, buffer->len, buffer->len, n[0], 0, &(size_t){0});
    return frames ? Py_BuildValue("NK", frames, c.at) : NULL;
}

/* The values that marshal carries faithfully, and that nothing can alter. Subclasses are neither. */
static bool plain(PyObject *value) {
    if (PyLong_CheckExact(value) || PyFloat_CheckExact(value) || PyBool_Check(value) || value == Py_None) return true;
    return (PyUnicode_CheckExact(value) || PyBytes_CheckExact(value)) && PyObject_Length(value) <= 1 << 16;
}

FUNCTION(is_plain, "o") { return PyBool_FromLong(plain(object)); }

static PyObject *marshal_within(PyObject *value, uint64_t limit) {
    PyObject *bytes = PyMarshal_WriteObjectToString(value, MARSHAL_VERSION);
    if (bytes && (uint64_t)PyBytes_GET_SIZE(bytes) > limit) Py_SETREF(bytes, Py_NewRef(Py_None));
    return bytes;
}

FUNCTION(marshal_value, "on") { return plain(object) ? marshal_within(object, n[0]) : Py_NewRef(Py_None); }

/* A note is one frame, overwritten in place. Its writer stores a counter next, and its reader loads that first.
   A read that a later note tears fails its checksum. */
FUNCTION(pin, "wnno") {
    REQUIRE((size_t)buffer->len >= sizeof(Header) && n[0] <= UINT8_MAX);
    PyObject *bytes = marshal_value_body(NULL, NULL, &(uint64_t){buffer->len - sizeof(Header)}, object);
    Payload payload;
    bool fits = bytes && bytes != Py_None && borrow(&payload, bytes);
    if (fits) lay(&(Cursor){buffer->buf, SIZE_MAX}, n[0], 0, n[1], &payload), release(&payload);
    Py_XDECREF(bytes);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(fits);
}

FUNCTION(unpin, "rn") {
    Header h;
    REQUIRE((size_t)buffer->len >= sizeof h);
    memcpy(&h, buffer->buf, sizeof h);
    if (h.number != n[0] || !is_sound(&h) || h.length > buffer->len - sizeof h) Py_RETURN_NONE;
    PyObject *frame = take_frame(&(Cursor){buffer->buf, SIZE_MAX, sizeof h}, &h, UINT64_MAX);
    return !frame && PyErr_ExceptionMatches(CorruptFrame) ? PyErr_Clear(), Py_NewRef(Py_None) : frame;
}

/* Whether each getter still returns the object that it did. functions.py makes the guards. */
static bool hold(PyObject *guards) {
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(guards); i++) {
        PyObject **guard = &PyTuple_GET_ITEM(PyTuple_GET_ITEM(guards, i), 0), *now = PyObject_Call(guard[0], guard[1], NULL);
        bool same = now == guard[2];
        Py_XDECREF(now);
        if (!same) return false;
    }
    return true;
}

static PyObject *py_marshal_call(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    REQUIRE(count == 5 && PyDict_CheckExact(args[0]) && PyTuple_CheckExact(args[2]) && PyDict_CheckExact(args[3]));
    PyObject *entry = Py_XNewRef(PyDict_GetItemWithError(args[0], args[1]));
    bool known = entry && hold(PyTuple_GET_ITEM(entry, 2)), simple = known && !PyDict_GET_SIZE(args[3]);
    /* An unhashable function, or a cell that has been emptied. */
    if (!known && (PyErr_ExceptionMatches(PyExc_TypeError) || PyErr_ExceptionMatches(PyExc_ValueError))) PyErr_Clear();
    for (Py_ssize_t i = 0; simple && i < PyTuple_GET_SIZE(args[2]); i++) simple = plain(PyTuple_GET_ITEM(args[2], i));
    PyObject *call = simple ? PyTuple_Pack(2, PyTuple_GET_ITEM(entry, 1), args[2]) : NULL;
    PyObject *payload = call ? marshal_within(call, PyLong_AsSize_t(args[4])) : Py_NewRef(Py_None);
    PyObject *pair = PyErr_Occurred() ? NULL : PyTuple_Pack(2, known ? PyTuple_GET_ITEM(entry, 0) : Py_None, payload);
    Py_XDECREF(entry), Py_XDECREF(call), Py_XDECREF(payload);
    return pair;
}

PyMethodDef frame_functions[] = {EXPORT(checksum), EXPORT(verify),   EXPORT(encode),        EXPORT(encode_header), EXPORT(decode_header),
                                 EXPORT(split),    EXPORT(is_plain), EXPORT(marshal_value), EXPORT(marshal_call),
                                 EXPORT(pin),      EXPORT(unpin),    {NULL}};
