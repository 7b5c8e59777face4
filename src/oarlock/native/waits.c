/* Counters in shared memory, and heartbeats that need no GIL.

   Memory order. A writer fills memory and then stores its counter; a reader loads the counter and then
   reads that memory. A sleeper marks the bell and then loads the counter; a writer stores the counter and
   then loads the bell. The first pair needs release and acquire. The second needs a store to stay ahead of
   a later load, which neither x86 nor ARM gives by default. So every access here is sequentially
   consistent: xchg and mov on x86, stlr and ldar on ARM. One side then always sees the other. */
#include "native.h"
#include <linux/futex.h>
#include <poll.h>
#include <stdatomic.h>
#include <sys/socket.h>
#include <sys/syscall.h>

int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int64_t slice_ns = SLICE_NS;
FUNCTION(slice_ns, "") { return PyLong_FromLongLong(slice_ns); }
FUNCTION(stretch_slice, "n") {
    REQUIRE(n[0] && n[0] < 1000000000 / SLICE_NS);
    slice_ns = n[0] * SLICE_NS;
    Py_RETURN_NONE;
}

/* Whether the last yield let another thread run, which is to say that this core is shared. */
static _Thread_local bool crowded;

/* Yields once and returns true, or returns false when it is time to sleep. */
bool linger(int64_t until_ns) {
    int64_t start = now_ns();
    if (start >= until_ns) return false;
    sched_yield();
    crowded = now_ns() > start + 3000;
    return true;
}

/* The bell's low bits say who sleeps, and the rest count rings, so that none is missed. */
void ring_bell(Counter *c, uint32_t whom) {
    for (uint32_t bell = c->bell; bell & whom;)
        if (atomic_compare_exchange_weak(&c->bell, &bell, (bell | ASLEEP | DOZING) + 1))
            return (void)syscall(SYS_futex, &c->bell, FUTEX_WAKE, bell & ASLEEP ? INT_MAX : FAN_OUT);
}

void publish(Counter *c, int64_t value) {
    c->value = value;
    ring_bell(c, ASLEEP);
}

static void pause_briefly(void) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#endif
}

bool await_one(Counter *c, int64_t target, int64_t yield_until_ns, uint32_t how, int64_t until_ns) {
    do {
        for (int i = 0; i < (crowded ? 0 : 30) && c->value < target; i++) pause_briefly(); /* As long as a yield. */
    } while (c->value < target && linger(yield_until_ns));
    for (int64_t left; c->value < target;) {
        if ((left = until_ns - now_ns()) <= 0) return false;
        uint32_t bell = atomic_fetch_or(&c->bell, how) | how;
        if (c->value < target) syscall(SYS_futex, &c->bell, FUTEX_WAIT, bell, &(struct timespec){0, left});
    }
    return true;
}

static long await_for(Shared *self, int64_t target, int64_t yield_ns, int64_t limit_ns) {
    size_t i = 0;
    /* Loading every counter, rather than stopping at the first that lags, overlaps the cache misses. Many waits
       are over in a microsecond, sooner than the GIL could be let go and taken again. */
    for (int looks = limit_ns && !crowded ? 60 : 1;; pause_briefly()) {
        i = 0;
        for (size_t j = 0; j < self->count; j++) i += (counter(self, j)->value >= target) & (i == j);
        if (i == self->count || !--looks) break;
    }
    if (i < self->count && limit_ns) {
        Py_BEGIN_ALLOW_THREADS
        int64_t start = now_ns();
        while (i < self->count && await_one(counter(self, i), target, start + yield_ns, ASLEEP, start + limit_ns)) i++;
        Py_END_ALLOW_THREADS
    }
    return i < self->count ? (long)i : -1;
}

int64_t patience_ns = PATIENCE_NS;

FUNCTION(set_patience, "n") {
    patience_ns = n[0];
    Py_RETURN_NONE;
}

long await_all(Shared *self, int64_t target) {
    long lagging = await_for(self, target, self->overdue == target ? 0 : patience_ns, slice_ns);
    if (lagging >= 0) self->overdue = target;
    return lagging;
}

FUNCTION(reached, "nn") {
    REQUIRE(n[1] <= SLICE_NS);
    return PyBool_FromLong(await_for(self, n[0], n[1], n[1]) < 0);
}

FUNCTION(reached_by, "nnn") {
    REQUIRE(n[0] < self->count && n[2] <= SLICE_NS);
    Shared one = {.memory.buf = counter(self, n[0]), .count = 1};
    return PyBool_FromLong(await_for(&one, n[1], n[2], n[2]) < 0);
}

static bool holds(Py_buffer *lease) { return *(_Atomic int64_t *)lease->buf > now_ns(); }

FUNCTION(finish, "n") {
    if (!holds(&self->lease) || self->forks != forks) Py_RETURN_FALSE;
    publish(counter(self, self->index), n[0]);
    Py_RETURN_TRUE;
}

FUNCTION(leased, "") { return PyBool_FromLong(holds(&self->lease)); }

FUNCTION(values, "") {
    atomic_thread_fence(memory_order_seq_cst);
    PyObject *list = PyList_New(self->count);
    for (size_t i = 0; list && i < self->count; i++) PyList_SET_ITEM(list, i, PyLong_FromLongLong(counter(self, i)->value));
    return list;
}

PyMethodDef counters_methods[] = {EXPORT(reached), EXPORT(reached_by), EXPORT(finish), EXPORT(leased), EXPORT(values), {NULL}};

FUNCTION(relax, "n") {
    PyThreadState *thread = PyEval_SaveThread();
    bool yielded = linger(n[0] + YIELD_NS);
    PyEval_RestoreThread(thread);
    return PyBool_FromLong(yielded);
}

FUNCTION(beat, "wrnn") {
    PyEval_SaveThread();
    for (int64_t held_until = now_ns(); now_ns() < held_until + (int64_t)n[1]; poll(NULL, 0, n[0])) {
        *(_Atomic int64_t *)buffer[0].buf = now_ns();
        int64_t until = *(_Atomic int64_t *)buffer[1].buf;
        if (until > held_until) held_until = until;
    }
    _exit(1);
}

FUNCTION(ping, "nrn") {
    struct pollfd link = {.fd = n[0], .events = POLLIN};
    Py_BEGIN_ALLOW_THREADS
    while (send(link.fd, buffer->buf, buffer->len, MSG_NOSIGNAL) == buffer->len && poll(&link, 1, n[1]) <= 0) {}
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

PyMethodDef wait_functions[] = {EXPORT(slice_ns), EXPORT(stretch_slice), EXPORT(set_patience), EXPORT(relax), EXPORT(beat), EXPORT(ping), {NULL}};
