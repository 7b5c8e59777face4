/* Rounds of exchange among workers that share memory. collectives/reduce.py says how they are used.

   Each member has a counter and two slots, used in turn. A slot holds checksums, and then a piece for each.
   A member posts round r + 2 only after all have posted r + 1, which each does only after it has read
   round r, so no slot is overwritten while it is read. The counter is stored last (see waits.c), so a
   member that dies part-way has posted nothing. Checksums start from the round's number and its tag, so
   bytes left from another round fail them. */
#include "native.h"
#include <sched.h>
#include <stdatomic.h>

typedef struct { uint32_t sums[MAX_SOURCES]; char data[]; } Slot;
enum { OK = -1, OVERFLOWED = -2, DAMAGED = -3, NOBODY = MAX_SOURCES, POOL = MAX_SOURCES, HANDED_BACK = MAX_SOURCES };
enum { LENT_BYTES = 16384 }; /* The least piece that gains from `hand_back`. */
enum { FIRST_HALF = 1, SECOND_HALF };
enum { POOL_COUNTS = 4 * MAX_SOURCES }; /* A round's claims: one for each piece, and one too many for each member. */

static size_t room(Shared *self) { return ((self->berth_bytes ?: self->stride) - LINE_BYTES) / 2 - sizeof(Slot); }
static size_t span(size_t piece_bytes) { return (piece_bytes + 63) / 64 * 64; }
static uint32_t seed(int64_t round, uint64_t tag) { return tag ^ tag >> 32 ^ round; }

/* A member's slots follow its counter, or else are in the berth that it named before it stored that counter. */
static Slot *slot(Shared *self, size_t member, int64_t round) {
    Counter *c = counter(self, member);
    char *base = self->berth_bytes ? (char *)self->berths.buf + (MIN(c->berth, self->berths.len - self->berth_bytes) & -64) : (char *)c;
    return (Slot *)(base + LINE_BYTES + (round & 1) * (sizeof(Slot) + room(self)));
}

/* After the last member comes the pool: a counter of folded pieces, a slot for them, and a counter of claimed ones. */
static Slot *pool(Shared *self) { return slot(self, self->count, 0); }

/* A round's tag has its lowest bit replaced by a flag, which readers get or-ed over all members. */
static void commit(Shared *self, uint64_t tag, bool flag) {
    counter(self, self->index)->tags[++self->position & 1] = (tag & ~1ULL) | flag;
    atomic_store_explicit(&counter(self, self->index)->processor, sched_getcpu(), memory_order_relaxed); /* Only a hint. */
    publish(counter(self, self->index), self->position);
}

static uint64_t own_tag(Shared *self) { return counter(self, self->index)->tags[self->position & 1] & ~1ULL; }

/* Returns a member that lags, `count` plus a member whose tag differs, or a negative status. */
static long arrive(Shared *self) {
    long status = await_all(self, self->position);
    uint64_t tag = own_tag(self);
    for (size_t m = 0; status < 0 && m < self->count; m++) {
        uint64_t difference = counter(self, m)->tags[self->position & 1] ^ tag;
        if (difference) status = difference > 1 ? (long)(self->count + m) : OVERFLOWED;
    }
    return status;
}

/* Asks for a strip. To `take` it is to get the right to overwrite it as well, in the same trip between cores. */
static void ask(const char *data, size_t at, size_t size, bool take) {
#if defined(__x86_64__) /* The builtin needs a compiler flag for this. Processors that lack it ignore it. */
    for (size_t end = MIN(size, at + STRIP); take && at < end; at += 64) __asm__("prefetchw %0" : : "m"(data[at]));
    if (take) return;
#endif
    prefetch(data, at, size);
}

/* One core draws twice as much from several others at once as from each in turn. So pieces are read side by side. */
typedef struct { const char *data; size_t size; const uint32_t *expected; uint32_t sum; bool take; } Piece;

static Piece approach(Shared *self, const char *data, size_t size, const uint32_t *expected, bool take) {
    __builtin_prefetch(expected);
    ask(data, 0, size, take);
    return (Piece){data, size, expected, seed(self->position, own_tag(self)), take};
}

static void read_strip(Piece *p, size_t at, char *to, size_t ahead) {
    ask(p->data, at + ahead, p->size, p->take);
    if (at < p->size) p->sum = crc(p->sum, p->data + at, MIN(STRIP, p->size - at), to ? to + at : NULL);
}

static long damaged(size_t member) {
    if (member >= POOL) PyErr_SetString(CorruptFrame, "a result in shared memory fails its checksum");
    else PyErr_Format(CorruptFrame, "bytes in shared memory from this host's member %zu fail their checksum", member);
    return DAMAGED;
}

static PyObject *report(long status) { return status == DAMAGED ? NULL : PyLong_FromLong(status); }

/* Other cores hold these lines from an earlier round. Ordinary stores fetch each line before changing it;
   a string move overwrites whole lines without doing so, and measured three times as fast. */
static void overwrite(char *to, const char *from, size_t size) {
#if defined(__x86_64__)
    if (size > 256) __asm__ volatile("rep movsb" : "+S"(from), "+D"(to), "+c"(size) : : "memory");
#endif
    if (size) memcpy(to, from, size);
}

/* Runs of `width` bytes, `step` apart from `data`, of which the last may be cut short by `size`. */
typedef struct { char *data; size_t size, width, step; } Runs;
static size_t count_of(Runs r) { return (r.size + r.step - 1) / r.step; }
static size_t size_of(Runs r, size_t i) { return i * r.step < r.size ? MIN(r.width, r.size - i * r.step) : 0; }

/* Each string move waits for the last to land, so runs that adjoin go in one. */
static void post_runs(Shared *self, Runs runs, size_t kept, uint64_t tag, bool flag) {
    Slot *to = slot(self, self->index, self->position + 1);
    for (size_t i = 0, first = 0, count = count_of(runs); i < count; i++) {
        if (i == kept) { first = i + 1; continue; }
        to->sums[i] = crc(seed(self->position + 1, tag & ~1ULL), runs.data + i * runs.step, size_of(runs, i), NULL);
        if (runs.step == span(runs.width) && i + 1 != kept && i + 1 < count) continue;
        overwrite(to->data + first * span(runs.width), runs.data + first * runs.step, (i - first) * runs.step + size_of(runs, i));
        first = i + 1;
    }
    commit(self, tag, flag);
}

/* Folds one piece of every member's round into `out`, with `own`, if given, for this one's. The sums are compared last. */
static long fold_pieces(Shared *self, uint64_t recipe, size_t index, size_t width, size_t size, const char *own, char *out) {
    long status = arrive(self);
    if (status >= 0 || !size) return MAX(status, OK);
    Piece pieces[MAX_SOURCES];
    const char *strips[MAX_SOURCES];
    size_t in_bytes = item_bytes(recipe, false), out_bytes = item_bytes(recipe, true), kept = own ? self->index : NOBODY, lost = 0;
    for (size_t m = 0; m < self->count; m++) {
        Slot *from = slot(self, m, self->position);
        pieces[m] = m == kept ? (Piece){own} : approach(self, from->data + index * span(width), size, &from->sums[index], own && self->lent_width);
    }
    for (size_t at = 0; at < size; at += STRIP) {
        for (size_t m = 0; m < self->count; m++) read_strip(&pieces[m], at, NULL, STRIP), strips[m] = pieces[m].data + at;
        lost |= fold_sources(recipe, out + at / in_bytes * out_bytes, strips, self->count, MIN(STRIP, size - at) / in_bytes);
    }
    for (size_t m = 0; m < self->count; m++)
        if (m != kept && pieces[m].sum != *pieces[m].expected) return damaged(m);
    return lost ? OVERFLOWED : OK;
}

/* Fills `runs`, but for run `kept`: with piece `index` of the members from `first` on, or from the POOL, or with
   what each member has HANDED_BACK. */
static long collect_runs(Shared *self, Runs runs, size_t index, size_t first, size_t kept, bool huge) {
    long status = first == POOL ? OK : arrive(self);
    if (status >= 0) return status;
    Piece pieces[MAX_SOURCES];
    size_t count = count_of(runs), ahead = count == 1 ? STRIPS_AHEAD * STRIP : STRIP;
    bool back = index == HANDED_BACK;
    for (size_t i = 0; i < count; i++) {
        Slot *from = first == POOL ? pool(self) : slot(self, first + i, self->position);
        size_t which = first == POOL || back ? i : index;
        char *data = (back ? slot(self, self->index, self->position - 1) : from)->data + which * span(runs.width);
        pieces[i] = approach(self, data, i == kept ? 0 : size_of(runs, i), &from->sums[which], back);
        for (size_t at = STRIP; at < ahead; at += STRIP) ask(data, at, pieces[i].size, back);
    }
    for (size_t at = 0; at < size_of(runs, 0); at += STRIP)
        for (size_t i = 0; i < count; i++) {
            char *to = runs.data + i * runs.step;
            read_strip(&pieces[i], at, huge ? NULL : to, ahead);
            if (huge && at < pieces[i].size) copy_past_cache(to + at, pieces[i].data + at, MIN(STRIP, pieces[i].size - at));
        }
    if (huge) atomic_thread_fence(memory_order_seq_cst);
    for (size_t i = 0; i < count; i++)
        if (i != kept && pieces[i].sum != *pieces[i].expected) return damaged(first + i);
    return status;
}

FUNCTION(post, "rnnnnnn") {
    Runs runs = {(char *)buffer->buf + n[0], n[1] - n[0], n[2], n[5] ?: n[2]};
    REQUIRE(n[0] <= n[1] && n[1] <= (size_t)buffer->len && runs.width && runs.step >= runs.width);
    REQUIRE(count_of(runs) <= MAX_SOURCES && count_of(runs) * span(runs.width) <= room(self));
    post_runs(self, runs, NOBODY, n[3], n[4]);
    Py_RETURN_NONE;
}

FUNCTION(fold_into, "nnnnwn") {
    size_t size = n[3] * item_bytes(n[0], false);
    REQUIRE(item_bytes(n[0], false) && n[1] < MAX_SOURCES && size <= n[2] && (!size || (n[1] + 1) * span(n[2]) <= room(self)));
    REQUIRE(n[4] + n[3] * item_bytes(n[0], true) <= (size_t)buffer->len);
    return report(fold_pieces(self, n[0], n[1], n[2], size, NULL, (char *)buffer->buf + n[4]));
}

FUNCTION(collect, "wnnnnnn") {
    Runs runs = {(char *)buffer->buf + n[0], n[1] - n[0], n[2], n[5]};
    REQUIRE(n[0] <= n[1] && n[1] <= (size_t)buffer->len && runs.width && runs.step >= runs.width);
    REQUIRE(n[3] < MAX_SOURCES && n[4] + count_of(runs) <= self->count && (!runs.size || (n[3] + 1) * span(runs.width) <= room(self)));
    return report(collect_runs(self, runs, n[3], n[4], NOBODY, buffer->len >= HUGE_BYTES));
}

FUNCTION(meet, "n") {
    if (!self->posted) commit(self, n[0], false);
    long status = arrive(self);
    self->posted = status >= 0;
    return report(status);
}

FUNCTION(resume, "") {
    self->position = counter(self, self->index)->value, self->overdue = 0;
    Py_RETURN_NONE;
}

/* The halves of an allreduce. Each posts once, however often it is called before its round is complete.
   A member's own piece stays out of shared memory, and what it posts is not read back. */
static long fold_mine(Shared *self, uint64_t tag, uint64_t recipe, Runs in, char *out) {
    if (!self->posted) post_runs(self, in, self->index, tag, false);
    self->lent_round = self->position, self->lent_width = in.width >= LENT_BYTES ? in.width : 0;
    long status = fold_pieces(self, recipe, self->index, in.width, size_of(in, self->index), in.data + self->index * in.step, out);
    self->posted = status >= 0 ? FIRST_HALF : 0;
    return status;
}

/* Writes a result over each piece that it was folded from. Nobody else touches those until this round is posted. Each
   line then travels there and back with the right to write it, and no post has to take lines from other cores. */
static void hand_back(Shared *self, const char *mine, size_t size, uint64_t tag, bool flag) {
    for (size_t m = 0; m < self->count; m++)
        if (m != self->index) overwrite(slot(self, m, self->position)->data + self->index * self->lent_width, mine, size);
    slot(self, self->index, self->position + 1)->sums[self->index] = crc(seed(self->position + 1, tag & ~1ULL), mine, size, NULL);
    commit(self, tag, flag);
}

static long share_mine(Shared *self, uint64_t tag, bool flag, char *mine, Runs out) {
    size_t size = size_of(out, self->index);
    bool back = self->lent_width == (int64_t)out.width && self->lent_round == self->position - !!self->posted;
    if (!self->posted) {
        if (back) hand_back(self, mine, size, tag, flag);
        else post_runs(self, (Runs){mine, size, out.width, out.step}, NOBODY, tag, flag);
        if (size && mine != out.data + self->index * out.step) memcpy(out.data + self->index * out.step, mine, size);
    }
    long status = collect_runs(self, out, back ? HANDED_BACK : 0, 0, self->index, false);
    self->posted = status >= 0 ? SECOND_HALF : 0;
    return status;
}

/* Elements n[0] to n[1] of an array, in pieces of n[2], one for each member at most. Returns whether they fit. */
static bool cut(Shared *self, Runs *runs, Py_buffer *array, uint64_t *n, size_t size) {
    *runs = (Runs){(char *)array->buf + n[0] * size, (n[1] - n[0]) * size, n[2] * size, n[2] * size};
    return n[0] <= n[1] && n[1] * size <= (size_t)array->len && runs->width && runs->width % 64 == 0 &&
           runs->size <= room(self) && count_of(*runs) <= self->count;
}

FUNCTION(reduce, "rwnnnnn") {
    Runs in, out;
    REQUIRE(cut(self, &in, buffer, n + 2, item_bytes(n[1], false)) && cut(self, &out, buffer + 1, n + 2, item_bytes(n[1], true)));
    char *mine = out.data + self->index * out.step;
    long status = self->posted == SECOND_HALF ? OK : fold_mine(self, n[0], n[1], in, mine);
    return report(status >= 0 || status == DAMAGED ? status : share_mine(self, n[0], status == OVERFLOWED, mine, out));
}

/* Adds to a count that starts afresh in each round, and returns what it was. Sequentially consistent, as in waits.c. */
static size_t count_up(_Atomic int64_t *total, int64_t round, size_t more) {
    int64_t before = *total, zero = round * POOL_COUNTS;
    while (!atomic_compare_exchange_weak(total, &before, MAX(before, zero) + more)) {}
    return MAX(before, zero) - zero;
}

/* Whoever is running claims the pieces, one at a time. A member fills the pool only after all have posted, and so
   have finished with it. It counts its pieces last, so one that dies part-way leaves the pool short for good.

   A full pool shows that the tags agreed and that no slot is still being read. So the next pooled round skips a
   number, to use the slot that is still in cache. A slow member may then see its tag, which it must overlook. */
static long fold_any(Shared *self, uint64_t tag, uint64_t recipe, Runs in, Runs out) {
    Counter *folded = counter(self, self->count);
    if (!self->posted) {
        self->position += self->position && folded->value / POOL_COUNTS == self->position, self->posted = FIRST_HALF;
        post_runs(self, in, NOBODY, tag, false);
    }
    long status = arrive(self);
    if (status >= 0) {
        atomic_thread_fence(memory_order_acquire); /* Or ARM could pair a later round's tag with an earlier count. */
        return folded->value >= self->position * POOL_COUNTS + (int64_t)count_of(in) ? OK : status;
    }
    _Atomic int64_t *claimed = (void *)slot(self, self->count, 1);
    size_t mine = 0, pieces = count_of(in);
    for (size_t i; *claimed < self->position * POOL_COUNTS + (int64_t)pieces && (i = count_up(claimed, self->position, 1)) < pieces; mine++) {
        char *result = out.data + i * out.step;
        status = fold_pieces(self, recipe, i, in.width, size_of(in, i), NULL, result);
        if (status >= 0 || status == DAMAGED) return status;
        if (status == OVERFLOWED) folded->processor = self->position; /* The pool runs nowhere, so the word is free. */
        pool(self)->sums[i] = crc(seed(self->position, own_tag(self)), result, size_of(out, i), NULL);
        overwrite(pool(self)->data + i * span(out.width), result, size_of(out, i));
    }
    if (mine && count_up(&folded->value, self->position, mine) + mine == pieces) ring_bell(folded, ASLEEP);
    return OK;
}

FUNCTION(reduce_pooled, "rwnnnnn") {
    Runs in, out;
    REQUIRE(cut(self, &in, buffer, n + 2, item_bytes(n[1], false)) && cut(self, &out, buffer + 1, n + 2, item_bytes(n[1], true)));
    REQUIRE(!self->berth_bytes && (self->count + 1) * self->stride <= (size_t)self->memory.len);
    long status = self->posted == SECOND_HALF ? OK : fold_any(self, n[0], n[1], in, out);
    if (status != OK) return report(status);
    Shared filled = {.memory.buf = counter(self, self->count), .count = 1, .overdue = self->overdue};
    self->posted = await_all(&filled, self->position * POOL_COUNTS + count_of(in)) < 0 ? 0 : SECOND_HALF;
    if (self->posted) return self->overdue = filled.overdue, report(self->index);
    status = collect_runs(self, out, 0, POOL, NOBODY, false);
    return report(status == OK && counter(self, self->count)->processor == self->position ? OVERFLOWED : status);
}

FUNCTION(fold_mine, "rwnnnnn") {
    Runs in;
    REQUIRE(cut(self, &in, buffer, n + 2, item_bytes(n[1], false)));
    REQUIRE(size_of(in, self->index) / item_bytes(n[1], false) * item_bytes(n[1], true) <= (size_t)buffer[1].len);
    return report(fold_mine(self, n[0], n[1], in, buffer[1].buf));
}

FUNCTION(share_mine, "rwnnnnnn") {
    Runs out;
    REQUIRE(cut(self, &out, buffer + 1, n + 3, n[2]) && size_of(out, self->index) <= (size_t)buffer[0].len);
    return report(share_mine(self, n[0], n[1], buffer[0].buf, out));
}

PyMethodDef island_methods[] = {EXPORT(resume), EXPORT(post),      EXPORT(fold_into),  EXPORT(collect),
                                EXPORT(reduce), EXPORT(reduce_pooled), EXPORT(fold_mine), EXPORT(share_mine), EXPORT(meet), {NULL}};
