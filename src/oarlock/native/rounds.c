/* The steps of collectives among workers that share memory. _collectives/intra_node.py plans them.

   Members go through numbered rounds. In each, a member writes pieces to one of its two slots, with a
   checksum for each, and then stores its counter (see waiting.c), so one that dies part-way has posted
   nothing. A member fills a slot for round r + 2 only after all have posted r + 1, which each does only after
   its last read of round r.

   Checksums start from a serial number that the writer never repeats within 2**32 posts. CRCs of the same
   bytes from different starts always differ, so a slot that is left from another round always fails. */
#include "crc.h"
#include "kernels.h"
#include "plan.h"
#include "waiting.h"
#include <stdatomic.h>

typedef struct {
    Counter round;
    uint64_t tags[4]; /* By round, above the member's news. */
    struct {
        uint32_t serial, line; /* Where in `slots` the slot starts, in cache lines. */
    } posts[2];
    _Alignas(64) Barrier barrier; /* Only the first member's is used. */
} Member;

typedef struct {
    uint32_t sums[MAX_MEMBERS];
    char data[];
} Slot;

/* How much of each member's piece is checked, and then reduced while it is still in cache. */
enum { STRIP_BYTES = 32 << 10 };

typedef struct {
    PyObject_HEAD
    Py_buffer memory, slots;
    CounterArray members;
    size_t index, slot_bytes, slots_offset;
    int64_t round; /* The last that this member posted. */
    int unread; /* How many it has posted since it last waited for the others. */
} Rounds;

/* A step's arguments. Piece i of a slot starts at `i * stride`. */
typedef struct {
    size_t member, piece;
    Region region;
} Part;
typedef struct {
    uint64_t kernel;
    size_t stride, count;
    long leader; /* Who waits for the round on this member's behalf, or -1. It may be this member. */
    Part parts[];
} Arguments;

static Member *member(Rounds *self, size_t index) { return (Member *)counter(self->members, index); }

static Slot *slot_at(Rounds *self, size_t line) {
    return (Slot *)((char *)self->slots.buf + MIN(line * 64, self->slots.len - self->slot_bytes));
}

/* Waits until all have posted this member's last round, with its tag. */
static Outcome arrive(Rounds *self, long leader, Call *call) {
    if (!self->unread) return STEP_DONE;
    call->culprit = leader < 0 || leader == (long)self->index
                        ? await_round(self->members, self->round, &member(self, 0)->barrier,
                                      spin_left_ns(call), call->until_ns)
                        : follow(self->members, self->round, leader, call->until_ns);
    if (call->culprit >= 0) return STEP_WAITING;
    if (leader == (long)self->index) wake_sleepers(&member(self, leader)->round, ASLEEP);
    for (size_t m = 0; m < self->members.count; m++) {
        uint64_t tag = member(self, m)->tags[self->round & 3];
        if ((tag ^ call->tag << NEWS_BITS) >> NEWS_BITS) return call->culprit = m, STEP_MISMATCH;
        hear(call, tag);
    }
    return self->unread = 0, STEP_DONE;
}

/* Other cores hold a slot's lines from an earlier round, and taking each back costs more than writing it to
   memory does. Readers stream it faster from there too. journal/slots-through-memory.md has the measurements.
   Only a piece for a reader on this same core is better left in its cache. */
static bool stays_in_cache(Rounds *self, size_t reader) {
    return reader != self->index && member(self, reader)->round.processor == sched_getcpu() + 1;
}

/* A member with nothing to write may be two rounds ahead of its last wait, which spares it a wake-up. */
static Outcome advance_post(Step *step, Call *call) {
    static _Atomic uint32_t posts;
    Rounds *self = (Rounds *)step->owner;
    Arguments *args = (Arguments *)step->arguments;
    Outcome outcome = args->count || self->unread > 1 ? arrive(self, -1, call) : STEP_DONE;
    if (outcome != STEP_DONE) return outcome;
    Member *own = member(self, self->index);
    int64_t round = self->round = own->round.value + 1;
    size_t line = (self->slots_offset + (round & 1) * self->slot_bytes) / 64;
    Slot *to = slot_at(self, line);
    uint32_t serial = ++posts;
    for (Part *part = args->parts; part < args->parts + args->count; part++)
        to->sums[part->piece] = (stays_in_cache(self, part->member) ? crc : crc_past_cache)(
            serial, locate(call, part->region), part->region.size, to->data + part->piece * args->stride);
    atomic_thread_fence(memory_order_seq_cst);
    if (args->count) own->posts[round & 1].serial = serial, own->posts[round & 1].line = line;
    own->tags[round & 3] = call->tag << NEWS_BITS | news(call);
    publish_round(self->members, self->index, round, &member(self, 0)->barrier);
    return self->unread++, STEP_DONE;
}

/* The start of every piece is asked for at once, so that the first misses overlap. The sums are compared
 * last. */
typedef struct {
    const char *data;
    size_t size, member;
    const uint32_t *expected;
    uint32_t sum;
} Reader;

static Reader begin_reading(Slot *from, uint32_t serial, size_t stride, Part part) {
    prefetch(from->data + part.piece * stride, 0, part.region.size);
    __builtin_prefetch(&from->sums[part.piece]);
    return (Reader){from->data + part.piece * stride, part.region.size, part.member, &from->sums[part.piece],
                    serial};
}

static Reader read_member(Rounds *self, size_t stride, Part part) {
    __auto_type post = member(self, part.member)->posts[self->round & 1];
    return begin_reading(slot_at(self, post.line), post.serial, stride, part);
}

static Outcome verify(Reader *readers, size_t count, Call *call) {
    for (Reader *each = readers; each < readers + count; each++)
        if (each->size && each->sum != *each->expected) return call->culprit = each->member, STEP_CORRUPT;
    return STEP_DONE;
}

/* Reduces one piece of every member into `out`. This member's is at `own`, unless that is NULL. */
static Outcome reduce_piece(Rounds *self, Arguments *args, Part out, const char *own, Call *call) {
    Reader readers[MAX_MEMBERS];
    const char *strips[MAX_MEMBERS];
    size_t count = self->members.count, in_bytes = item_bytes(args->kernel, false),
           out_bytes = item_bytes(args->kernel, true);
    size_t size = out.region.size / out_bytes * in_bytes;
    for (size_t m = 0; m < count; m++)
        readers[m] = own && m == self->index
                         ? (Reader){own}
                         : read_member(self, args->stride, (Part){m, out.piece, {.size = size}});
    uint32_t sums[MAX_MEMBERS];
    for (size_t m = 0; m < count; m++) strips[m] = readers[m].data, sums[m] = readers[m].sum;
    size_t at = add_and_check(args->kernel, locate(call, out.region), strips, sums, count, size);
    for (size_t m = 0; m < count; m++) readers[m].sum = sums[m];
    for (size_t length; (length = MIN(STRIP_BYTES, size - at)); at += length) {
        for (size_t m = 0; m < count; m++) {
            strips[m] = readers[m].data + at;
            if (readers[m].size) readers[m].sum = crc(readers[m].sum, strips[m], length, NULL);
        }
        char *to = locate(call, out.region) + at / in_bytes * out_bytes;
        call->flag |= reduce_sources(args->kernel, to, strips, count, length / in_bytes);
    }
    return verify(readers, count, call);
}

/* The parts are the result and, if this member did not post its own input, that too. */
static Outcome advance_reduce(Step *step, Call *call) {
    Arguments *args = (Arguments *)step->arguments;
    const char *own = args->count > 1 ? locate(call, args->parts[1].region) : NULL;
    return arrive((Rounds *)step->owner, -1, call)
               ?: reduce_piece((Rounds *)step->owner, args, args->parts[0], own, call);
}

static Outcome copy_out(Reader *readers, Arguments *args, Call *call) {
    bool apart = call->buffers[SOURCE] != call->buffers[RESULT], streamed = false;
    for (size_t i = 0; i < args->count; i++) {
        Region to = args->parts[i].region;
        bool huge = apart && to.buffer == RESULT && to.start >= HUGE_BYTES;
        readers[i].sum =
            (huge ? crc_past_cache : crc)(readers[i].sum, readers[i].data, to.size, locate(call, to));
        streamed |= huge;
    }
    if (streamed) atomic_thread_fence(memory_order_seq_cst);
    return verify(readers, args->count, call);
}

static Outcome advance_collect(Step *step, Call *call) {
    Rounds *self = (Rounds *)step->owner;
    Arguments *args = (Arguments *)step->arguments;
    Reader readers[MAX_MEMBERS];
    Outcome outcome = arrive(self, args->leader, call);
    if (outcome != STEP_DONE) return outcome;
    for (size_t i = 0; i < args->count; i++) readers[i] = read_member(self, args->stride, args->parts[i]);
    return copy_out(readers, args, call);
}

/* Parts arrive as (member, piece, region). The first `outputs` are written, in units of the kernel if there
 * is one. */
static PyObject *make_step(Rounds *self, Outcome (*advance)(Step *, Call *), uint64_t kernel, size_t stride,
                           PyObject *parts, size_t outputs, long leader) {
    size_t in_bytes = kernel ? item_bytes(kernel, false) : 1,
           out_bytes = kernel ? item_bytes(kernel, true) : 1;
    size_t room = self->slot_bytes - sizeof(Slot),
           count = PyList_Check(parts) ? (size_t)PyList_GET_SIZE(parts) : SIZE_MAX;
    REQUIRE(count <= MAX_MEMBERS && in_bytes && stride <= room && stride % in_bytes == 0);
    Step *step = new_step(advance, (PyObject *)self, sizeof(Arguments) + count * sizeof(Part));
    if (!step) return NULL;
    Arguments *args = (Arguments *)step->arguments;
    *args = (Arguments){kernel, stride, count, leader};
    for (size_t i = 0, first_size = 0; step && i < count; i++) {
        Part *part = &args->parts[i];
        PyObject *region;
        bool valid = PyArg_Parse(PyList_GET_ITEM(parts, i), "(nnO)", &part->member, &part->piece, &region) &&
                     (i < outputs ? parse_output_region : parse_region)(step, region, &part->region);
        size_t size = i < outputs ? part->region.size / out_bytes * in_bytes : part->region.size,
               end = part->piece * stride + size;
        bool fits =
            part->member < self->members.count && part->piece < MAX_MEMBERS && size <= stride && end <= room;
        if (!i) first_size = size;
        if (advance == advance_reduce) fits &= size == first_size;
        if (valid && !fits) valid = PyErr_Format(PyExc_ValueError, "part %zu does not fit a slot", i);
        if (!valid) Py_CLEAR(step);
    }
    return (PyObject *)step;
}

static PyObject *py_post(Rounds *self, ARGUMENTS) {
    PyObject *parts;
    uint64_t stride;
    PARSE("on", &parts, &stride);
    return make_step(self, advance_post, 0, stride, parts, 0, -1);
}

static PyObject *py_collect(Rounds *self, ARGUMENTS) {
    PyObject *parts, *leader;
    uint64_t stride;
    PARSE("ono", &parts, &stride, &leader);
    long index = leader == Py_None ? -1 : PyLong_AsLong(leader);
    REQUIRE(leader == Py_None || (size_t)index < self->members.count);
    return make_step(self, advance_collect, 0, stride, parts, MAX_MEMBERS, index);
}

static PyObject *py_reduce(Rounds *self, ARGUMENTS) {
    PyObject *parts;
    uint64_t kernel, stride;
    PARSE("non", &kernel, &parts, &stride);
    REQUIRE(kernel && PyObject_Length(parts) > 0);
    return make_step(self, advance_reduce, kernel, stride, parts, 1, -1);
}

static PyObject *py_use_slots(Rounds *self, ARGUMENTS) {
    uint64_t offset;
    PARSE("n", &offset);
    REQUIRE(offset % 64 == 0 && offset <= self->slots.len - 2 * self->slot_bytes && offset < 1ULL << 37);
    self->slots_offset = offset;
    Py_RETURN_NONE;
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Rounds *self = (Rounds *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->members.stride = sizeof(Member);
    if (PyArg_ParseTuple(args, "w*nnw*n", &self->memory, &self->members.count, &self->index, &self->slots,
                         &self->slot_bytes) &&
        place_counters(&self->members, &self->memory, self->index)) {
        if (self->slot_bytes % 64 == 0 && self->slot_bytes >= sizeof(Slot) &&
            self->slot_bytes <= (size_t)self->slots.len / 2)
            return (PyObject *)self;
        PyErr_SetString(PyExc_ValueError, "the slots do not fit their memory");
    }
    Py_DECREF(self);
    return NULL;
}

static void destroy(Rounds *self) {
    PyBuffer_Release(&self->memory);
    PyBuffer_Release(&self->slots);
    PyObject_Free(self);
}

static PyMethodDef methods[] = {EXPORT(use_slots), EXPORT(post), EXPORT(collect), EXPORT(reduce), {NULL}};
static PyTypeObject RoundsType = {.tp_name = "oarlock._native.Rounds",
                                  .tp_basicsize = sizeof(Rounds),
                                  .tp_new = create,
                                  .tp_dealloc = (destructor)destroy,
                                  .tp_methods = methods,
                                  .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};
enum { MEMBER_BYTES = sizeof(Member), CHECKSUMS_BYTES = sizeof(Slot) };
ON_IMPORT(module) {
    return PyModule_AddType(module, &RoundsType) || ADD_NUMBER(module, MEMBER_BYTES) ||
           ADD_NUMBER(module, CHECKSUMS_BYTES);
}
