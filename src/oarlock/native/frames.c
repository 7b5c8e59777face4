/* The layout of a frame. wire/frames.py has the rules, and docs/wire-format.md the picture. */
#include "native.h"

Header make_header(uint8_t kind, uint32_t detail, uint64_t number, uint64_t length, uint32_t payload_crc) {
    Header header = {{'O', 'L', 2}, kind, detail, number, length, payload_crc};
    header.header_crc = crc(0, &header, offsetof(Header, header_crc), NULL);
    return header;
}

bool is_sound(const Header *header) {
    return !memcmp(header->magic, "OL\2", 3) && header->header_crc == crc(0, header, offsetof(Header, header_crc), NULL);
}

static uint32_t sum(const void *from, size_t size, void *to) {
    /* Taking the GIL back can cost milliseconds, so short inputs keep it. */
    PyThreadState *thread = size >= 1 << 19 ? PyEval_SaveThread() : NULL;
    uint32_t result = crc(0, from, size, to);
    if (thread) PyEval_RestoreThread(thread);
    return result;
}

static PyObject *build(Py_buffer *payload, uint64_t *n, bool with_payload) {
    REQUIRE(n[0] <= UINT8_MAX && n[1] <= UINT32_MAX);
    PyObject *frame = PyBytes_FromStringAndSize(NULL, sizeof(Header) + (with_payload ? payload->len : 0));
    if (!frame) return NULL;
    char *bytes = PyBytes_AS_STRING(frame), *body = with_payload ? bytes + sizeof(Header) : NULL;
    Header header = make_header(n[0], n[1], n[2], payload->len, sum(payload->buf, payload->len, body));
    memcpy(bytes, &header, sizeof header);
    return frame;
}

static bool parse(Header *header, const char *bytes, unsigned long long limit) {
    memcpy(header, bytes, sizeof *header);
    if (!is_sound(header)) return PyErr_Format(CorruptFrame, "a frame's header fails its checksum");
    if (header->length <= limit) return true;
    return PyErr_Format(CorruptFrame, "a frame of %llu bytes is over the limit of %llu", (unsigned long long)header->length, limit);
}

static PyObject *damaged(void) { return PyErr_Format(CorruptFrame, "a frame's payload fails its checksum"); }

FUNCTION(checksum, "r") { return PyLong_FromUnsignedLong(sum(buffer->buf, buffer->len, NULL)); }
FUNCTION(verify, "rn") { return sum(buffer->buf, buffer->len, NULL) == n[0] ? Py_NewRef(Py_None) : damaged(); }
FUNCTION(encode, "nnnr") { return build(buffer, n, true); }
FUNCTION(encode_header, "nnnr") { return build(buffer, n, false); }

FUNCTION(decode_header, "rn") {
    Header h;
    REQUIRE(buffer->len == sizeof h);
    return parse(&h, buffer->buf, n[0]) ? Py_BuildValue("BIKKI", h.kind, h.detail, h.number, h.length, h.payload_crc) : NULL;
}

FUNCTION(split, "rn") {
    PyObject *frames = PyList_New(0);
    size_t at = 0;
    for (Header h; frames && buffer->len - at >= sizeof h; at += sizeof h + h.length) {
        const char *start = (char *)buffer->buf + at;
        if (!parse(&h, start, n[0]) || h.length > buffer->len - at - sizeof h) break;
        PyObject *payload = PyBytes_FromStringAndSize(NULL, h.length);
        if (payload && sum(start + sizeof h, h.length, PyBytes_AS_STRING(payload)) != h.payload_crc) Py_SETREF(payload, damaged());
        PyObject *frame = payload ? Py_BuildValue("BIKN", h.kind, h.detail, h.number, payload) : NULL;
        bool kept = frame && !PyList_Append(frames, frame);
        Py_XDECREF(frame);
        if (!kept) break;
    }
    if (PyErr_Occurred()) Py_CLEAR(frames);
    return frames ? Py_BuildValue("Nn", frames, at) : NULL;
}

PyMethodDef frame_functions[] = {EXPORT(checksum),      EXPORT(verify), EXPORT(encode), EXPORT(encode_header),
                                 EXPORT(decode_header), EXPORT(split),  {NULL}};
