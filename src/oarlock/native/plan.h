/* A collective is a plan: a list of steps, made once and run in order without the GIL. */
#pragma once
#include "native.h"

/* Steps name memory by regions of three buffers, which the plan holds and has checked while they run. */
enum { SOURCE, RESULT, SCRATCH, BUFFERS };
typedef struct {
    size_t buffer, start, size;
} Region;

/* After anything but STEP_DONE the plan tells Python, which may raise, and then calls the step again. The
   culprit is a member's index in its node for STEP_*, and a rank for LINK_*. */
typedef enum {
    STEP_DONE,
    STEP_MOVED, /* The time slice is over, and there was progress in it. */
    STEP_WAITING,
    STEP_MISMATCH,
    STEP_CORRUPT,
    LINK_WAITING,
    LINK_MISMATCH,
    LINK_CORRUPT,
    LINK_CLOSED,
    LINK_BROKEN
} Outcome;

/* One run of a plan. */
typedef struct {
    char *buffers[BUFFERS];
    uint64_t tag;
    bool flag; /* An integer overflowed. Steps pass it on to the other members, and never clear it. */
    bool doubt; /* Some member has failures that the group has yet to compare. It is passed on likewise. */
    uint32_t shortage; /* MAX_MEMBERS less the cores that workers must share. The greatest is passed on. */
    uint32_t distance; /* Of this member's longest link, as in links.py. The greatest is passed on. */
    bool moved; /* A step that is not done sets this if it has made progress. */
    int slices; /* How many have run out while this step waited. */
    int culprit;
    int64_t detail; /* The errno, or the bytes that came before a link closed. */
    int64_t spin_ns, until_ns; /* A wait spins for at most `spin_ns`, and returns at `until_ns`. */
    struct Transfer *transfers; /* Those under way on links, oldest first. */
    size_t transfer_count;
} Call;

/* What a member tells the others with each round and frame. It fits NEWS_BITS. */
enum { NEWS_BITS = 15 };
static inline uint32_t news(Call *call) {
    return call->shortage << 6 | call->distance << 2 | call->doubt << 1 | call->flag;
}
static inline void hear(Call *call, uint64_t news) {
    call->flag |= news & 1, call->doubt |= news >> 1 & 1;
    call->distance = MAX(call->distance, news >> 2 & 15);
    call->shortage = MAX(call->shortage, news % (1 << NEWS_BITS) >> 6);
}

typedef struct Step {
    PyObject_VAR_HEAD Outcome (*advance)(struct Step *, Call *);
    PyObject *owner; /* Kept alive for the step. */
    size_t reach[BUFFERS]; /* The end of its last region in each buffer. */
    struct Planned *planned; /* Its regions, for `fit_steps` and `place_steps`. */
    size_t planned_count;
    _Alignas(16) char arguments[];
} Step;

/* A new Python object with zeroed room for arguments. `owner` may be NULL. */
Step *new_step(Outcome (*advance)(Step *, Call *), PyObject *owner, size_t arguments_bytes);
/* Reads (buffer, start, stop), or raises. Use the second for a region that the step writes. */
bool parse_region(Step *step, PyObject *tuple, Region *region);
bool parse_output_region(Step *step, PyObject *tuple, Region *region);
static inline char *locate(Call *call, Region region) { return call->buffers[region.buffer] + region.start; }
/* How much longer the present step may spin. */
int64_t spin_left_ns(Call *call);
/* Runs all the steps, and calls the method `report` of `owner` as run_steps describes. False if that raised.
 */
bool run_call(PyObject *steps, Py_buffer *buffers[BUFFERS], Call *call, PyObject *owner, const char *report);
