/* Moves a message's bytes through a bounded ring as whole frames, straight from and to the caller's memory.

   Each side loads the other's counter before it touches the bytes, and stores its own after. Both are
   sequentially consistent (see waiting.c), which gives the acquire and the release on x86 and ARM alike. */
#include "p2p_ring.h"
#include <stdatomic.h>

/* Frames grow as a message goes on: the reader starts early, and a long message pays for few counters. */
enum { LEAST_BYTES = 16 << 10, MOST_BYTES = 64 << 10 };
enum { CHUNK = 33, PAST_CACHE_BYTES = 4 << 10, LATE_NS = 50000 };

static size_t next_chunk_bytes(size_t at, size_t size) {
    return MIN(size - at, MIN(MAX(at, LEAST_BYTES), MOST_BYTES));
}

/* As with a slot (rounds.c), taking many lines back from the reader costs more than writing to memory. */
static void lay_frame(Cursor *c, uint8_t kind, uint32_t detail, uint64_t number, char *data, size_t size) {
    Cursor start = *c;
    uint32_t sum = 0;
    bool past_cache = size >= PAST_CACHE_BYTES;
    c->at += sizeof(Header);
    if (!past_cache) sum = crc(0, data, size, NULL), copy_at(c, data, size, true, NULL);
    for (size_t done = 0, part; past_cache && done < size; done += part, c->at += part) {
        part = MIN(size - done, c->capacity - c->at % c->capacity);
        sum = crc_past_cache(sum, data + done, part, c->data + c->at % c->capacity);
    }
    Header header = make_header(kind, detail, number, size, sum);
    copy_at(&start, &header, sizeof header, true, NULL);
    if (past_cache) atomic_thread_fence(memory_order_seq_cst);
}

bool has_room(Ring *ring, size_t size) {
    int64_t read = ring->position + size + (size / LEAST_BYTES + 2) * sizeof(Header) - cursor(ring).capacity;
    return ring->seen >= read || (ring->seen = counter(ring->counters, 1)->value) >= read;
}

void put_whole(Ring *ring, char *envelope, size_t head, char *data, size_t size, uint32_t detail,
               uint64_t number) {
    Cursor to = cursor(ring);
    lay_frame(&to, 0, detail, number, envelope, head);
    /* A reader that spins checks the envelope meanwhile. One that sleeps can wait for the first chunk. */
    if (size) atomic_store_explicit(&counter(ring->counters, 0)->value, to.at, memory_order_release);
    else publish(counter(ring->counters, 0), ring->position = to.at);
    for (size_t at = 0, part; (part = next_chunk_bytes(at, size)); at += part) {
        lay_frame(&to, CHUNK, 0, number, data + at, part);
        publish(counter(ring->counters, 0), ring->position = to.at);
    }
}

bool take_whole(Ring *ring, Cursor *from, char *to, size_t size, uint64_t number) {
    Header header;
    for (size_t at = 0; at < size; at += header.length) {
        Counter *written = counter(ring->counters, 0);
        Expected due = {.most = size - at, .number = number, .numbered = true};
        if (written->value <= (int64_t)from->at &&
            !await_one(written, from->at + 1, now_ns() + LATE_NS, 0, 0))
            return false;
        prefetch_frame(from, size - at);
        if (take_header(from, &header, due) != COMPLETE ||
            take_payload(from, &header, to + at, AT_ONCE) != COMPLETE)
            return false;
    }
    return true;
}

/* One call's work on a ring. `thread` is set once it has given up the GIL. */
typedef struct {
    Ring *ring;
    Cursor cursor;
    int64_t until_ns;
    PyThreadState *thread;
} Access;

static bool begin(Access *s, PyObject *object, size_t size, size_t head) {
    Ring *ring = (Ring *)object;
    if (!Py_IS_TYPE(object, &RingType) || ring->counters.count != 2 ||
        cursor(ring).capacity < head + 2 * MOST_BYTES)
        return false;
    *s = (Access){ring, cursor(ring), now_ns() + SLICE_NS, release_gil(size)};
    return true;
}

/* Whether the other side's counter reaches `target` within the time slice. It is loaded only when that is in
 * doubt. */
static bool reaches(Access *s, size_t side, int64_t target) {
    Counter *other = counter(s->ring->counters, side);
    if (s->ring->seen >= target) return true;
    if (s->thread && now_ns() > s->until_ns) return false;
    if ((s->ring->seen = other->value) >= target) return true;
    s->thread = s->thread ?: PyEval_SaveThread();
    return await_one(other, target, now_ns() + SPIN_NS, ASLEEP, s->until_ns);
}

static bool put(Access *s, uint8_t kind, uint32_t detail, uint64_t number, char *data, size_t size) {
    if (!reaches(s, 1, s->cursor.at + sizeof(Header) + size - s->cursor.capacity)) return false;
    lay_frame(&s->cursor, kind, detail, number, data, size);
    publish(counter(s->ring->counters, 0), s->ring->position = s->cursor.at);
    return true;
}

static PyObject *py_write_message(PyObject *module, ARGUMENTS) {
    Buffer envelope = {0}, data = {0};
    uint64_t at, detail, number;
    PyObject *ring;
    PARSE("orrnnn", &ring, &envelope, &data, &at, &detail, &number);
    Access s;
    size_t head = envelope.len, length = head + data.len;
    REQUIRE((!at || at >= head) && at <= length && begin(&s, ring, length - at, head));
    if (at < head && put(&s, 0, detail, number, envelope.buf, head)) at = head;
    for (size_t size; at >= head && (size = next_chunk_bytes(at - head, data.len)); at += size)
        if (!put(&s, CHUNK, 0, number, (char *)data.buf + at - head, size)) break;
    return retake_gil(s.thread), PyLong_FromSize_t(at);
}

static PyObject *py_read_chunks(PyObject *module, ARGUMENTS) {
    Buffer into = {0};
    uint64_t at, number;
    PyObject *ring;
    PARSE("ownn", &ring, &into, &at, &number);
    Access s;
    size_t length = into.len;
    REQUIRE(at <= length && begin(&s, ring, length - at, 0));
    for (Header h; at < length && reaches(&s, 0, s.cursor.at + sizeof h); at += h.length) {
        Expected due = {.most = length - at, .number = number, .numbered = true};
        Parsed parsed = take_header(&s.cursor, &h, due);
        if (parsed == COMPLETE)
            parsed = take_payload(&s.cursor, &h, (char *)into.buf + at,
                                  length >= HUGE_BYTES ? PAST_CACHE : AT_ONCE);
        if (parsed != COMPLETE) return retake_gil(s.thread), raise_corrupt(parsed, &h, due);
        publish(counter(s.ring->counters, 1), s.ring->position = s.cursor.at);
    }
    return retake_gil(s.thread), PyLong_FromSize_t(at);
}

static PyMethodDef functions[] = {EXPORT(write_message), EXPORT(read_chunks), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
