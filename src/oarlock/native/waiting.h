#pragma once
#include "native.h"
#include <poll.h>

/* A wait spins for up to SPIN_NS before it sleeps. Inside a collective it spins for up to
   COLLECTIVE_SPIN_NS: one sleeper's slow wake-up would send the others to sleep too, round after round. */
enum { SPIN_NS = 1000000, COLLECTIVE_SPIN_NS = 15000000, SLICE_NS = 20000000 };
extern int64_t slice_ns;

/* A value that only grows, with one writer, and the futex on which its readers sleep. */
typedef struct {
    _Atomic int64_t value;
    _Atomic uint32_t futex;
    _Atomic int32_t processor; /* One more than where its writer ran last. Only a hint. */
} Counter;
enum { ASLEEP = 1, POLLING = 2 };

/* `count` counters in shared memory, `stride` bytes apart. */
typedef struct {
    char *first;
    size_t stride, count;
} CounterArray;
static inline Counter *counter(CounterArray array, size_t i) {
    return (Counter *)(array.first + i * array.stride);
}
/* Points `array` at the start of `memory`. Raises unless it fits there, and has a counter number `index`. */
bool place_counters(CounterArray *array, Py_buffer *memory, size_t index);

int64_t now_ns(void);
bool ask_for_short_turns(void);
void publish(Counter *counter, int64_t value);
/* Wakes all who sleep. If all only poll, it wakes FAN_OUT of them: see ring.c. */
enum { FAN_OUT = 8 };
void wake_sleepers(Counter *counter, uint32_t whom);
/* Spins and then sleeps, marked as `how`. Returns whether the counter has reached `target`. */
bool await_one(Counter *counter, int64_t target, int64_t spin_until_ns, uint32_t how, int64_t until_ns);
/* Releases the GIL if it has to wait. Returns the first counter that is short of `target`, or -1. */
long await_all(CounterArray array, int64_t target, int64_t spin_ns, int64_t limit_ns);
/* Needs no GIL. Returns what poll does: 0 if nothing was ready by `until_ns`. */
int await_sockets(struct pollfd *sockets, size_t count, int64_t spin_until_ns, int64_t until_ns);

/* Returns `spin_ns`, or longer while a hypervisor makes wake-ups slow. */
int64_t outlast_wake_ups(int64_t spin_ns);
/* For a thread whose last collective ended `computed_ns` ago. Returns how many cores this machine's workers
   have if they must share them, and otherwise MAX_MEMBERS. */
size_t begin_collective(int64_t now, int64_t computed_ns);

/* What a group shares, to wait for rounds that all must reach. Neither function below needs the GIL. */
typedef struct {
    Counter sleepers[2]; /* By round. Only their futexes are used. */
    _Atomic int64_t contended_until_ns;
} Barrier;
/* Whoever arrives last wakes the others. */
void publish_round(CounterArray members, size_t index, int64_t round, Barrier *barrier);
/* As `await_round`, but it sleeps until the member `leader` wakes the sleepers on its own counter. */
long follow(CounterArray members, int64_t round, size_t leader, int64_t until_ns);
/* Returns the first member that is short of `round` at `until_ns`, or -1. */
long await_round(CounterArray members, int64_t round, Barrier *barrier, int64_t spin_ns, int64_t until_ns);
