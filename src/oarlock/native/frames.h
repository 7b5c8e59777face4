#pragma once
#include "native.h"

#define MAGIC "OL\2" /* The last byte is the format's version. */
typedef struct {
    char magic[3];
    uint8_t kind; /* 0 holds one MessagePack message. Each channel defines its other kinds. */
    uint32_t detail; /* Its meaning depends on the kind. */
    uint64_t number, length;
    uint32_t payload_crc, header_crc;
} Header;
_Static_assert(sizeof(Header) == 32 && __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__,
               "the wire is little-endian");
Header make_header(uint8_t kind, uint32_t detail, uint64_t number, uint64_t length, uint32_t payload_crc);

/* Taking the GIL back can cost milliseconds, so short inputs keep it. */
static inline PyThreadState *release_gil(size_t size) { return size >= 1 << 19 ? PyEval_SaveThread() : NULL; }
static inline void retake_gil(PyThreadState *thread) {
    if (thread) PyEval_RestoreThread(thread);
}

/* A place in a ring. A plain buffer is a ring that never wraps. */
typedef struct {
    char *data;
    size_t capacity;
    uint64_t at;
} Cursor;
/* Copies to or from the cursor, advances it, and continues `sum` unless that is NULL. */
void copy_at(Cursor *cursor, void *outside, size_t size, bool inward, uint32_t *sum);

/* A frame's payload, borrowed from one buffer or a list of them. */
enum { MAX_PARTS = 32 };
typedef struct {
    Py_buffer parts[MAX_PARTS];
    size_t count, size;
} Payload;
bool borrow(Payload *payload, PyObject *object);
void release(Payload *payload);

/* Writes a frame at the cursor, or into new bytes. */
void lay(Cursor *cursor, uint8_t kind, uint32_t detail, uint64_t number, Payload *payload);
PyObject *build(uint8_t kind, uint32_t detail, uint64_t number, Payload *payload, bool may_release_gil);

/* The parser, in frame_parser.c. It needs no GIL, except in the last three functions. */
typedef enum {
    COMPLETE,
    INCOMPLETE,
    BAD_HEADER,
    BAD_PAYLOAD,
    TOO_LONG,
    UNEXPECTED,
    HUNG_UP,
    IO_FAILED
} Parsed;

/* What a reader accepts: a payload of `least` to `most` bytes, and if `numbered`, only that `number`. */
typedef struct {
    uint64_t most, least, number;
    bool numbered;
} Expected;

/* For a frame in memory. Each advances the cursor. A huge message is best copied past the cache: see crc.h.
 */
typedef enum { AT_ONCE, PAST_CACHE } Copy;
Parsed take_header(Cursor *cursor, Header *header, Expected expected);
Parsed take_payload(Cursor *cursor, const Header *header, char *to, Copy copy);

/* For a frame that arrives in pieces: one read, which never passes the frame's end. `to` is not touched
   before the header has been accepted, unless the length is known. IO_FAILED leaves `errno` set. */
typedef struct {
    Header header;
    size_t moved;
    uint32_t sum;
} Progress;
Parsed receive_frame(int fd, Tls *tls, Progress *progress, Expected expected, char *to);

/* Raises `CorruptFrame` for BAD_HEADER, BAD_PAYLOAD, TOO_LONG or UNEXPECTED, and returns NULL. */
PyObject *raise_corrupt(Parsed parsed, const Header *header, Expected expected);
/* The verified payload that follows `header`, as `Payload` in _io/frames.py describes it. */
PyObject *take_bytes(Cursor *cursor, const Header *header);
/* The verified frames that start before `enough` and stop by `end`. `lacking` is the size of one that does
   not. */
PyObject *take_frames(Cursor *cursor, uint64_t end, uint64_t enough, uint64_t limit, size_t *lacking);
