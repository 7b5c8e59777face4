/* Rounds of exchange among workers that share memory. collectives/reduce.py says how they are used.

   Each member has a counter and two slots, used in turn. A slot holds pieces, each behind its checksum.
   A member posts round r + 2 only after all have posted r + 1, which each does only after it has read
   round r, so no slot is overwritten while it is read. The counter is stored last (see waits.c), so a
   member that dies part-way has posted nothing. Checksums start from the round's number and its tag, so
   bytes left from another round fail them. */
#include "native.h"

typedef struct { uint32_t crc; _Alignas(64) char data[]; } Piece;
enum { OK = -1, OVERFLOWED = -2 };

static size_t room(Shared *self) { return (self->stride - LINE_BYTES) / 2; }
static size_t span(size_t piece_bytes) { return sizeof(Piece) + (piece_bytes + 63) / 64 * 64; }
static uint32_t seed(int64_t round, uint64_t tag) { return tag ^ tag >> 32 ^ round; }

static Piece *piece(Shared *self, size_t member, int64_t round, size_t index, size_t piece_bytes) {
    return (Piece *)((char *)counter(self, member) + LINE_BYTES + (round & 1) * room(self) + index * span(piece_bytes));
}

/* A round's tag has its lowest bit replaced by a flag, which readers get or-ed over all members. */
static void commit(Shared *self, uint64_t tag, bool flag) {
    counter(self, self->index)->tags[++self->position & 1] = (tag & ~1ULL) | flag;
    publish(counter(self, self->index), self->position);
}

/* Returns a member that lags, `count` plus a member whose tag differs, or a negative status. */
static long arrive(Shared *self, uint64_t *tag) {
    long status = await_all(self, self->position);
    *tag = counter(self, self->index)->tags[self->position & 1] & ~1ULL;
    for (size_t m = 0; status < 0 && m < self->count; m++) {
        uint64_t difference = counter(self, m)->tags[self->position & 1] ^ *tag;
        if (difference) status = difference > 1 ? (long)(self->count + m) : OVERFLOWED;
    }
    return status;
}

static void prefetch(Piece *p, size_t size) {
    for (size_t at = 0; at < MIN(span(size), 2112); at += 64) __builtin_prefetch((char *)p + at);
}

static PyObject *damaged(size_t member) {
    return PyErr_Format(CorruptFrame, "bytes in shared memory from this host's member %zu fail their checksum", member);
}

/* Other cores hold these lines from an earlier round. Ordinary stores fetch each line before changing it;
   a string move overwrites whole lines without doing so, and measured three times as fast. */
static void fill(Piece *p, uint32_t seed, const char *from, size_t size) {
    char *to = p->data;
    p->crc = crc(seed, from, size, NULL);
#if defined(__x86_64__)
    if (size > 256) __asm__ volatile("rep movsb" : "+S"(from), "+D"(to), "+c"(size) : : "memory");
#endif
    if (size) memcpy(to, from, size);
}

FUNCTION(post, "rnnnnnn") {
    size_t start = n[0], stop = n[1], piece_bytes = n[2], step = n[5] ?: n[2];
    REQUIRE(start <= stop && stop <= (size_t)buffer->len && piece_bytes && step >= piece_bytes);
    REQUIRE((stop - start + step - 1) / step * span(piece_bytes) <= room(self));
    for (size_t at = start, index = 0; at < stop; at += step, index++) {
        Piece *p = piece(self, self->index, self->position + 1, index, piece_bytes);
        fill(p, seed(self->position + 1, n[3] & ~1ULL), (char *)buffer->buf + at, MIN(piece_bytes, stop - at));
    }
    commit(self, n[3], n[4]);
    Py_RETURN_NONE;
}

/* Folds one piece of every member's round into `out`, or `onward` into this member's next round. */
static PyObject *fold_piece(Shared *self, uint64_t *n, char *out, bool onward) {
    uint64_t recipe = n[0], index = n[1], piece_bytes = n[2], items = n[3], tag;
    size_t size = items * item_bytes(recipe, false), out_size = items * item_bytes(recipe, true);
    REQUIRE(item_bytes(recipe, false) && size <= piece_bytes && (!onward || span(out_size) <= room(self)));
    REQUIRE(!items || (index + 1) * span(piece_bytes) <= room(self));
    long status = arrive(self, &tag);
    if (status >= 0) return PyLong_FromLong(status);
    const char *sources[MAX_SOURCES];
    for (size_t m = 0; items && m < self->count; m++) {
        Piece *p = piece(self, m, self->position, index, piece_bytes);
        if (m + 1 < self->count) prefetch(piece(self, m + 1, self->position, index, piece_bytes), size);
        if (crc(seed(self->position, tag), sources[m] = p->data, size, NULL) != p->crc) return damaged(m);
    }
    static _Alignas(64) char folded[1 << 19]; /* The GIL is held, so there is one user. */
    REQUIRE(!onward || out_size <= sizeof folded);
    bool lost = fold_sources(recipe, onward ? folded : out, sources, self->count, items);
    if (onward) {
        fill(piece(self, self->index, self->position + 1, 0, 0), seed(self->position + 1, tag), folded, out_size);
        commit(self, tag, lost);
    }
    return PyLong_FromLong(lost ? OVERFLOWED : OK);
}

FUNCTION(fold_and_post, "nnnn") { return fold_piece(self, n, NULL, true); }

FUNCTION(fold_into, "nnnnwn") {
    REQUIRE(n[4] + n[3] * item_bytes(n[0], true) <= (size_t)buffer->len);
    return fold_piece(self, n, (char *)buffer->buf + n[4], false);
}

FUNCTION(collect, "wnnnnnn") {
    uint64_t start = n[0], stop = n[1], piece_bytes = n[2], index = n[3], first = n[4], step = n[5], tag;
    REQUIRE(start <= stop && stop <= (size_t)buffer->len && step >= piece_bytes && piece_bytes);
    size_t members = (stop - start + step - 1) / step;
    REQUIRE(first + members <= self->count && (!members || (index + 1) * span(piece_bytes) <= room(self)));
    long status = arrive(self, &tag);
    for (size_t turn = 0; status < 0 && turn < members; turn++) {
        /* Each starts at a different member, so that they do not all pull on one core's cache. */
        size_t m = (self->index + turn) % members, at = start + m * step;
        Piece *p = piece(self, first + m, self->position, index, piece_bytes);
        prefetch(piece(self, first + (m + 1) % members, self->position, index, piece_bytes), piece_bytes);
        if (crc(seed(self->position, tag), p->data, MIN(piece_bytes, stop - at), (char *)buffer->buf + at) != p->crc)
            return damaged(first + m);
    }
    return PyLong_FromLong(status);
}

FUNCTION(resume, "") {
    self->position = counter(self, self->index)->value, self->overdue = 0;
    Py_RETURN_NONE;
}

PyMethodDef island_methods[] = {EXPORT(resume), EXPORT(post), EXPORT(fold_and_post), EXPORT(fold_into), EXPORT(collect), {NULL}};
