/* Moves a letter's bytes through a bounded ring as whole frames, straight from and to the caller's memory.

   Each side loads the other's counter before it touches the bytes, and stores its own after. Both are
   sequentially consistent (see waits.c), which gives the acquire and the release on x86 and ARM alike. */
#include "native.h"

/* Frames grow as a letter goes on: the reader starts early, and a long letter pays for few counters. */
enum { LEAST_BYTES = 8 << 10, MOST_BYTES = 64 << 10, GIL_BYTES = 512 << 10 };

/* One call's work on a ring. `thread` is set once it has given up the GIL. */
typedef struct { Shared *ring; Cursor cursor; int64_t until_ns; PyThreadState *thread; } Shift;

static bool begin(Shift *s, PyObject *object, size_t size, size_t head) {
    Shared *ring = (Shared *)object;
    if (Py_TYPE(object)->tp_methods != ring_methods || ring->count != 2 || cursor(ring).capacity < head + 2 * MOST_BYTES) return false;
    *s = (Shift){ring, cursor(ring), now_ns() + SLICE_NS, size >= GIL_BYTES ? PyEval_SaveThread() : NULL};
    return true;
}

/* Whether the other side's counter reaches `target` within the shift. It is loaded only when that is in doubt. */
static bool reaches(Shift *s, size_t side, int64_t target) {
    Counter *other = counter(s->ring, side);
    if (s->ring->seen >= target) return true;
    if (s->thread && now_ns() > s->until_ns) return false;
    if ((s->ring->seen = other->value) >= target) return true;
    s->thread = s->thread ?: PyEval_SaveThread();
    return await_one(other, target, now_ns() + YIELD_NS, ASLEEP, s->until_ns);
}

static PyObject *end(Shift *s, size_t at, const char *fault) {
    if (s->thread) PyEval_RestoreThread(s->thread);
    return fault ? PyErr_Format(CorruptFrame, "%s", fault) : PyLong_FromSize_t(at);
}

static bool put(Shift *s, uint8_t kind, uint32_t detail, uint64_t number, char *data, size_t size) {
    if (!reaches(s, 1, s->cursor.at + sizeof(Header) + size - s->cursor.capacity)) return false;
    Header header = make_header(kind, detail, number, size, crc(0, data, size, NULL));
    copy_at(&s->cursor, &header, sizeof header, true, NULL);
    copy_at(&s->cursor, data, size, true, NULL);
    publish(counter(s->ring, 0), s->ring->position = s->cursor.at);
    return true;
}

FUNCTION(pour, "orrnnnn") {
    Shift s;
    size_t at = n[0], head = buffer[0].len, length = head + buffer[1].len;
    REQUIRE((!at || at >= head) && at <= length && begin(&s, object, length - at, head));
    if (at < head && put(&s, 0, n[2], n[3], buffer[0].buf, head)) at = head;
    for (size_t size; at >= head && (size = MIN(length - at, MIN(MAX(at - head, LEAST_BYTES), MOST_BYTES))); at += size)
        if (!put(&s, n[1], 0, n[3], (char *)buffer[1].buf + at - head, size)) break;
    return end(&s, at, NULL);
}

FUNCTION(drain, "ownn") {
    Shift s;
    size_t at = n[0], length = buffer->len;
    REQUIRE(at <= length && begin(&s, object, length - at, 0));
    for (Header h; at < length && reaches(&s, 0, s.cursor.at + sizeof h); at += h.length) {
        uint32_t sum = 0;
        copy_at(&s.cursor, &h, sizeof h, false, NULL);
        if (!is_sound(&h)) return end(&s, at, "a frame's header fails its checksum");
        if (h.number != n[1] || h.length > length - at) return end(&s, at, "a frame is not the one that was due");
        char *from = s.cursor.data + s.cursor.at % s.cursor.capacity, *to = (char *)buffer->buf + at, strip[STRIP];
        for (size_t done = 0, asked = 0, size; (size = MIN(STRIP, h.length - done)); done += size) {
            for (; asked < done + STRIPS_AHEAD * STRIP; asked += STRIP) prefetch(from, asked, h.length);
            copy_at(&s.cursor, length >= HUGE_BYTES ? strip : to + done, size, false, &sum);
            if (length >= HUGE_BYTES) copy_past_cache(to + done, strip, size);
        }
        if (sum != h.payload_crc) return end(&s, at, "a frame's payload fails its checksum");
        publish(counter(s.ring, 1), s.ring->position = s.cursor.at);
    }
    return end(&s, at, NULL);
}

PyMethodDef chute_functions[] = {EXPORT(pour), EXPORT(drain), {NULL}};
