/* The measured hot spots: checksums, frames, folds and waiting. _native.pyi documents what Python sees. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define MAX_SOURCES 512
#define SENDERS 2
/* A wait yields for YIELD_NS before it sleeps. Inside a collective it first yields for up to PATIENCE_NS:
   one sleeper's slow wake-up would send the others to sleep too, round after round. */
enum { YIELD_NS = 1000000, PATIENCE_NS = 15000000, SLICE_NS = 20000000 };

typedef struct {
    char magic[3];
    uint8_t kind;
    uint32_t detail;
    uint64_t number, length;
    uint32_t payload_crc, header_crc;
} Header;
_Static_assert(sizeof(Header) == 32 && __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "the wire is little-endian");

/* A place in a ring. A plain buffer is a ring that never wraps. */
typedef struct { char *data; size_t capacity; uint64_t at; } Cursor;
/* A frame's payload, borrowed from one buffer or a list of them. */
enum { MAX_PARTS = 32, WRITABLE_BYTES = 4096 };
enum { MARSHAL_VERSION = 2 }; /* The last that keeps no table of repeated objects. */
typedef struct { Py_buffer parts[MAX_PARTS]; size_t count, size; } Payload;

/* A value that only grows, with one writer, and the futex on which its readers sleep. */
typedef struct {
    _Atomic int64_t value;
    _Atomic uint32_t bell;
    uint64_t tags[2];
    _Atomic int64_t processor;
    uint64_t berth;
} Counter;
enum { ASLEEP = 1, DOZING = 2, LINE_BYTES = 128 };

/* `count` counters in shared memory, `stride` bytes apart, of which this process writes number `index`. */
typedef struct {
    PyObject_HEAD
    Py_buffer memory;
    union { Py_buffer lease, berths; };
    size_t stride, count, index, berth_bytes;
    int64_t position, seen, wanted, forks, overdue, posted, lent_round, lent_width;
} Shared;

static inline Counter *counter(Shared *self, size_t i) { return (Counter *)((char *)self->memory.buf + i * self->stride); }

/* Bytes that another core wrote are read a strip at a time, and each strip asks for a later one. */
enum { STRIP = 1024, STRIPS_AHEAD = 4 };
static inline void prefetch(const char *data, size_t at, size_t size) {
    for (size = MIN(size, at + STRIP); at < size; at += 64) __builtin_prefetch(data + at);
}

/* Defines a function whose arguments arrive as buffers (r, w), integers (n) and an object (o). */
typedef PyObject *Body(Shared *self, Py_buffer *buffer, uint64_t *n, PyObject *object);
PyObject *invoke(Body *body, const char *format, PyObject *self, PyObject *const *args, Py_ssize_t count);
#define FUNCTION(name, format)                                                           \
    static Body name##_body;                                                             \
    static PyObject *py_##name(PyObject *self, PyObject *const *args, Py_ssize_t count) { \
        return invoke(name##_body, format, self, args, count);                           \
    }                                                                                    \
    static PyObject *name##_body(Shared *self, Py_buffer *buffer, uint64_t *n, PyObject *object)
#define EXPORT(name) {#name, (PyCFunction)py_##name, METH_FASTCALL}
#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "out of range: " #condition)

extern PyObject *CorruptFrame;
extern int64_t patience_ns; /* Of the collective under way. Only its own thread uses it. */
extern int64_t forks; /* Between the first process and this one. A child must not answer for its parent. */
extern PyMethodDef frame_functions[], fold_functions[], wait_functions[], swap_functions[], carry_functions[], chute_functions[];
extern PyMethodDef counters_methods[], ring_methods[], island_methods[];
extern PyType_Spec numbering_spec;

void crc_init(void);
/* CRC32C of `from`, continuing from `seed`. Also copies it, in the same pass, unless `to` is NULL. */
uint32_t crc(uint32_t seed, const void *from, size_t size, void *to);
/* For a result of HUGE_BYTES or more, which will not stay in cache: it saves fetching the lines that it fills.
   On x86 its stores are not ordered with later ones until a sequentially consistent fence or store. */
enum { HUGE_BYTES = 8 << 20 };
void copy_past_cache(char *to, const char *from, size_t size);
/* Returns whether an integer did not fit. folds.py makes the recipe. */
bool fold_sources(uint64_t recipe, char *out, const char **sources, size_t source_count, size_t items);
size_t item_bytes(uint64_t recipe, bool of_output);
Header make_header(uint8_t kind, uint32_t detail, uint64_t number, uint64_t length, uint32_t payload_crc);
bool is_sound(const Header *header);
/* Where this process has got to in a ring. */
Cursor cursor(Shared *ring);
/* Copies to or from the cursor, advances it, and continues `sum` unless that is NULL. */
void copy_at(Cursor *cursor, void *outside, size_t size, bool inward, uint32_t *sum);
bool borrow(Payload *payload, PyObject *object);
void release(Payload *payload);
/* Writes a frame at the cursor, or into new bytes. */
void lay(Cursor *cursor, uint8_t kind, uint32_t detail, uint64_t number, Payload *payload);
PyObject *build(uint8_t kind, uint32_t detail, uint64_t number, Payload *payload, bool may_step_aside);
/* The verified frames that start before `enough` and stop by `end`. `lacking` is the size of one that does not.
   `marshalled` has a bit for each kind whose payload, if it is brief and its detail is 0, is to be unmarshalled. */
PyObject *take_frames(Cursor *cursor, uint64_t end, uint64_t enough, uint64_t limit, uint64_t marshalled, size_t *lacking);
int64_t now_ns(void);
bool linger(int64_t until_ns);
void publish(Counter *counter, int64_t value);
/* Wakes all who sleep. If all only doze, it wakes FAN_OUT of them: see rings.c. */
enum { FAN_OUT = 8 };
void ring_bell(Counter *counter, uint32_t whom);
/* Yields and then sleeps, marked as `how`. Returns whether the counter has reached `target`. */
bool await_one(Counter *counter, int64_t target, int64_t yield_until_ns, uint32_t how, int64_t until_ns);
/* Waits for one slice, without the GIL. Returns the first counter that is short of `target`, or -1. */
long await_all(Shared *self, int64_t target);
