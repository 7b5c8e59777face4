/* The one way in which a thread waits, for counters in shared memory or for sockets: it spins, and then
   sleeps.

   Sleeping and waking cost far more than a round of a collective. So a thread spins, and yields whenever
   another may want its core, which gives any other waiter a turn at once. But a thread that only computes
   would keep the core for milliseconds after each yield. Once that is seen to happen the core is *contended*:
   for a while, waits do not yield, and sleep after a short spin. journal/sharing-cores.md has the
   measurements.

   Under a CPU quota, spinning on an idle core takes time from those that work. So it is rationed, but for a
   start that costs no more than sleeping would.

   Memory order. A writer fills memory and then stores its counter; a reader loads the counter and then reads
   that memory. A sleeper marks the futex and then loads the counter; a writer stores the counter and then
   loads the futex. The first pair needs release and acquire. The second needs a store to stay ahead of a
   later load, which neither x86 nor ARM gives by default. So every access here is sequentially consistent:
   xchg and mov on x86, stlr and ldar on ARM. One side then always sees the other. */
#include "waiting.h"
#include <linux/futex.h>
#include <stdatomic.h>
#include <sys/syscall.h>

enum {
    SWITCH_NS = 3000, /* A yield that takes this long has let another thread run. */
    YIELD_GAP_NS = 50000, /* Between yields that find nobody. */
    LONG_YIELD_NS = 1500000,
    /* Long yields must fill most of the time until they add up to this. A false alarm costs a hundredfold. */
    CONTENDED_AFTER_NS = 24000000,
    STILL_CONTENDED_AFTER_NS = 6000000,
    LEAST_CONTENDED_NS = 1 << 24,
    MOST_CONTENDED_NS = 1 << 28,
    CONTENDED_SPIN_NS = 200000,
    SHARED_YIELDS = 3, /* So many in a row that let another thread run show that it is no passer-by. */
    HOMING_GAP_NS = 500000,
    HOME_TRIAL_NS = 8000000,
    HOME_LOST_AFTER_NS = 7000000,
    LEAST_AVOIDED_NS = 1 << 25,
    MOST_AVOIDED_NS = 1 << 30,
    LOST_AGAIN_WITHIN_NS = 200000000,
    RECOUNT_NS = 20000000,
    LONG_COMPUTE_NS = 300000,
    FREE_SPIN_NS = 20000,
    QUOTA_PERIOD_NS = 100000000,
    STOLEN_SPIN_NS = 100000000,
    LINGER_NS = 50000000, /* Long enough to keep a core from one step of a model to the next. */
    WANTED_AFTER_NS = 6000000,
    WANTED_AGAIN_WITHIN_S = 10,
    LONGEST_REST_S = 1024,
};

int64_t slice_ns = SLICE_NS;
/* OARLOCK_WAIT=sleep turns spinning off. That saves the CPU time of waiting, but makes a small sum 10 to 50
   times slower on idle cores. It is the baseline in journal/sharing-cores.md, and suits a host that must not
   spin. */
static bool never_spin;

/* See set_home's stub. The relay keeps it up to date. */
static const volatile struct Allowance {
    int64_t cores, spin_price, is_stolen;
} *allowance;

/* What this thread has learned about the core that it runs on. */
static _Thread_local struct {
    bool has_short_turns;
    bool stays; /* Linux evens out long work better than homes do, since they take no account of it. */
    size_t shared; /* How many of the latest yields let another thread run. */
    size_t first, place, workers; /* See set_home's stub. No workers means no home. */
    size_t allowed_count, refuges_lost;
    int home;
    int64_t yielded_at_ns, lost_ns, lost_at_ns, contended_since_ns, contended_until_ns;
    int64_t counted_at_ns, sought_home_at_ns, moved_at_ns, avoided_ns, home_avoided_until_ns, charged_at_ns;
} core;

/* What decides whether this thread keeps its core between commands. */
static _Thread_local struct {
    size_t most_allowed;
    int64_t collective_ns, looked_ns, given_ns, wanted_ns, rest_s, rests_until_ns;
} lingering;

int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static struct timespec *as_timespec(struct timespec *to, int64_t ns) {
    return *to = (struct timespec){ns / 1000000000, ns % 1000000000}, to;
}

/* Since Linux 6.12 a thread that asks for short turns runs sooner after it wakes. Its share stays the same.
 */
bool ask_for_short_turns(void) {
    struct {
        uint32_t size, policy;
        uint64_t flags, priorities, turn_ns, deadline_ns, period_ns;
    } settings;
    if (syscall(SYS_sched_getattr, 0, &settings, sizeof settings, 0) || settings.policy != SCHED_OTHER)
        return false;
    settings.turn_ns = 100000;
    return syscall(SYS_sched_setattr, 0, &settings, 0), true;
}

/* With no end given, it lasts about as long again as it has so far. It then ends at a multiple of that time,
   so that all threads try yielding again together. */
static void set_contended(int64_t now, int64_t until_ns) {
    if (now > core.contended_until_ns + CONTENDED_AFTER_NS) core.contended_since_ns = now;
    int64_t period_ns = LEAST_CONTENDED_NS;
    while (period_ns < MIN(now - core.contended_since_ns, MOST_CONTENDED_NS)) period_ns *= 2;
    until_ns = until_ns ?: (now / period_ns + 1) * period_ns;
    core.lost_at_ns = core.contended_until_ns = until_ns;
    core.lost_ns = CONTENDED_AFTER_NS - STILL_CONTENDED_AFTER_NS;
    if (!core.has_short_turns) core.has_short_turns = ask_for_short_turns();
}

/* Workers get consecutive cores, or consecutive workers one core. _collectives/topology.py relies on that.
   While its own is avoided, a thread's home is a *refuge*: another team's, and not the same as its
   teammates'. */
static bool find_home(cpu_set_t *allowed, int64_t now) {
    core.counted_at_ns = now;
    if (!core.workers || sched_getaffinity(0, sizeof *allowed, allowed)) return false;
    size_t count = core.allowed_count = CPU_COUNT(allowed);
    size_t homes = MIN(count, core.workers), index = core.place * homes / core.workers;
    if (homes > 1 && core.contended_until_ns < now && now < core.home_avoided_until_ns)
        index = (index + 1 + (core.place + core.refuges_lost) % (homes - 1)) % homes;
    size_t before = (core.first + index) % count;
    for (core.home = 0; !CPU_ISSET(core.home, allowed) || before--;) core.home++;
    return true;
}

/* Linux often wakes two waiters on one core while others are idle, and is slow to part threads that both run.
   A round lasts as long as the fullest core takes. So a thread that keeps meeting another moves to its home.
   Its affinity stays as it was, so nothing that it starts is pinned, and Linux can still even out long work.
 */
static void go_home(int64_t now) {
    cpu_set_t allowed, chosen = {0};
    /* Just after contention, no home is likely to be free. */
    bool has_none = core.contended_until_ns < now && now < core.contended_until_ns + LOST_AGAIN_WITHIN_NS;
    if (core.stays || has_none || now < core.sought_home_at_ns + HOMING_GAP_NS ||
        !find_home(&allowed, core.sought_home_at_ns = now))
        return;
    CPU_SET(core.home, &chosen);
    if (core.home == sched_getcpu() || sched_setaffinity(0, sizeof chosen, &chosen)) return;
    sched_setaffinity(0, sizeof allowed, &allowed);
    /* The wait for the new core must not count as a time without long yields. */
    core.lost_at_ns += now_ns() - (core.moved_at_ns = now);
}

size_t begin_collective(int64_t now, int64_t computed_ns) {
    if (now > core.counted_at_ns + RECOUNT_NS) find_home(&(cpu_set_t){0}, now);
    lingering.collective_ns = now, lingering.most_allowed = MAX(lingering.most_allowed, core.allowed_count);
    core.stays = computed_ns > LONG_COMPUTE_NS && core.allowed_count < core.workers;
    size_t cores = allowance ? MIN(core.allowed_count, (size_t)allowance->cores) : 0;
    return cores && cores < core.workers ? cores : MAX_MEMBERS;
}

/* One stall sends all who wait to sleep. If the slowest then takes longer to wake than the others spin, they
   sleep again, and so on in every round. See journal/sleeps-that-cause-more-sleeps.md. */
int64_t outlast_wake_ups(int64_t spin_ns) {
    return allowance && allowance->is_stolen ? STOLEN_SPIN_NS : spin_ns;
}

/* The first absence is short, since the cause may have been a teammate or a hypervisor. Each ends at a
   multiple of its length, so that teammates try their home again together. See
   journal/leaving-a-taken-core.md. */
static void avoid_home(int64_t now) {
    if (now < core.home_avoided_until_ns) return (void)core.refuges_lost++;
    bool again = now < core.home_avoided_until_ns + LOST_AGAIN_WITHIN_NS;
    core.avoided_ns = again ? MIN(8 * core.avoided_ns, MOST_AVOIDED_NS) : LEAST_AVOIDED_NS;
    core.home_avoided_until_ns = (now + core.avoided_ns / 2) | (core.avoided_ns - 1);
}

/* One pause, however long, counts as no more than a time slice. Time between long yields counts against them.
 */
static void yield(int64_t start_ns) {
    sched_yield();
    int64_t end_ns = core.yielded_at_ns = now_ns(), took_ns = end_ns - start_ns;
    core.shared = took_ns > SWITCH_NS ? core.shared + 1 : 0;
    if (core.shared) lingering.given_ns += MIN(took_ns, 4000000);
    if (took_ns < LONG_YIELD_NS) {
        if (core.shared >= SHARED_YIELDS) go_home(end_ns);
        return;
    }
    core.lost_ns = MAX(0, core.lost_ns - 4 * MAX(0, start_ns - core.lost_at_ns)) + MIN(took_ns, 4000000);
    core.lost_at_ns = end_ns;
    /* Linux was keeping the home clear for a thread that computes. In a team, one long yield may be only a
       teammate's backlog. */
    bool is_on_trial = core.allowed_count >= core.workers && start_ns < core.moved_at_ns + HOME_TRIAL_NS;
    if (!is_on_trial && core.lost_ns < HOME_LOST_AFTER_NS) return;
    if (sched_getcpu() == core.home) avoid_home(end_ns);
    /* Past that, moving has not helped. */
    if (core.lost_ns < CONTENDED_AFTER_NS - STILL_CONTENDED_AFTER_NS) go_home(end_ns);
    if (core.lost_ns >= CONTENDED_AFTER_NS) set_contended(end_ns, 0);
}

/* Charges the process for the time since the last call. A long gap was a sleep, or another thread's turn. */
static bool may_spin(int64_t now, int64_t spun_ns) {
    static _Atomic int64_t in_debt_until_ns;
    if (spun_ns < FREE_SPIN_NS || !allowance || !allowance->spin_price) return true;
    int64_t until_ns = in_debt_until_ns, unpaid_ns = MIN(now - core.charged_at_ns, spun_ns - FREE_SPIN_NS);
    if (until_ns > now) return false;
    in_debt_until_ns =
        MAX(until_ns, now - QUOTA_PERIOD_NS) + MIN(unpaid_ns, FREE_SPIN_NS) * allowance->spin_price;
    return core.charged_at_ns = now, true;
}

typedef enum { READY, PENDING, PENDING_ON_THIS_CORE } State;

/* Returns whether `look` found it ready. Otherwise it is time to sleep. */
static bool spin(State (*look)(void *), void *what, int64_t spin_ns) {
    if (spin_ns <= 0 || never_spin) return look(what) == READY;
    for (int64_t began_ns = 0;;) {
        State state;
        for (int looks = core.shared ? 1 : 16; (state = look(what)) == PENDING && --looks;) {
#if defined(__x86_64__)
            __builtin_ia32_pause();
#endif
        }
        if (state == READY) return true;
        int64_t now = now_ns(), spun_ns = now - (began_ns = began_ns ?: now);
        bool contended = now < core.contended_until_ns, in_the_way = state == PENDING_ON_THIS_CORE;
        if (spun_ns >= spin_ns || (contended && (in_the_way || spun_ns > CONTENDED_SPIN_NS))) return false;
        if (!may_spin(now, spun_ns)) return false;
        if (!contended && (in_the_way || core.shared || now > core.yielded_at_ns + YIELD_GAP_NS)) yield(now);
    }
}

typedef struct {
    CounterArray array;
    int64_t target;
    long late; /* The first counter that was short at the last look, or -1. */
} Goal;

/* Loading every counter, rather than stopping at the first that lags, overlaps the cache misses. */
static State look_at_counters(void *what) {
    Goal *goal = what;
    bool here = false;
    goal->late = -1;
    for (long i = goal->array.count, processor = sched_getcpu() + 1; i--;) {
        Counter *each = counter(goal->array, i);
        if (each->value < goal->target) goal->late = i, here |= each->processor == processor;
    }
    return goal->late < 0 ? READY : here ? PENDING_ON_THIS_CORE : PENDING;
}

static bool sleep_for(Goal *goal, Counter *on, uint32_t how, int64_t until_ns) {
    for (int64_t left_ns; look_at_counters(goal) != READY;) {
        if ((left_ns = until_ns - now_ns()) <= 0) return false;
        uint32_t marked = atomic_fetch_or(&on->futex, how) | how;
        if (look_at_counters(goal) != READY)
            syscall(SYS_futex, &on->futex, FUTEX_WAIT, marked, as_timespec(&(struct timespec){0}, left_ns));
    }
    return true;
}

/* The futex's low bits say who sleeps, and the rest count wake-ups, so that none is missed. */
void wake_sleepers(Counter *c, uint32_t whom) {
    for (uint32_t word = c->futex; word & whom;)
        if (atomic_compare_exchange_weak(&c->futex, &word, (word | ASLEEP | POLLING) + 1))
            return (void)syscall(SYS_futex, &c->futex, FUTEX_WAKE, word & ASLEEP ? INT_MAX : FAN_OUT);
}

static void advance(Counter *c, int64_t value) {
    atomic_store_explicit(&c->processor, sched_getcpu() + 1, memory_order_relaxed);
    c->value = value;
}

void publish(Counter *c, int64_t value) {
    advance(c, value);
    wake_sleepers(c, ASLEEP);
}

bool await_one(Counter *c, int64_t target, int64_t spin_until_ns, uint32_t how, int64_t until_ns) {
    Goal goal = {{(char *)c, 0, 1}, target};
    return spin(look_at_counters, &goal, spin_until_ns ? spin_until_ns - now_ns() : 0) ||
           sleep_for(&goal, c, how, until_ns);
}

long await_all(CounterArray array, int64_t target, int64_t spin_ns, int64_t limit_ns) {
    Goal goal = {array, target};
    if (look_at_counters(&goal) == READY || !limit_ns) return goal.late;
    Py_BEGIN_ALLOW_THREADS
    int64_t until_ns = now_ns() + limit_ns;
    spin(look_at_counters, &goal, spin_ns);
    while (goal.late >= 0 && await_one(counter(array, goal.late), target, 0, ASLEEP, until_ns))
        look_at_counters(&goal);
    Py_END_ALLOW_THREADS
    return goal.late;
}

void publish_round(CounterArray members, size_t index, int64_t round, Barrier *barrier) {
    Counter *sleepers = &barrier->sleepers[round & 1];
    advance(counter(members, index), round);
    if (sleepers->futex & ASLEEP && look_at_counters(&(Goal){members, round}) == READY)
        wake_sleepers(sleepers, ASLEEP);
}

/* If one member's core is contended, all act as if theirs were. With a core each, they then sleep and wake
   together, and keep their cores for whole time slices. With fewer cores, spinning would only keep another
   member waiting. */
long await_round(CounterArray members, int64_t round, Barrier *barrier, int64_t spin_ns, int64_t until_ns) {
    Goal goal = {members, round};
    if (look_at_counters(&goal) == READY) return -1;
    int64_t now = now_ns(), contended_until_ns = barrier->contended_until_ns;
    if (contended_until_ns > MAX(now, core.contended_until_ns)) set_contended(now, contended_until_ns);
    bool contended = now < core.contended_until_ns;
    if (contended && contended_until_ns < core.contended_until_ns)
        barrier->contended_until_ns = core.contended_until_ns;
    if (contended && members.count > core.allowed_count) spin_ns = 0;
    else if (contended || (core.allowed_count < core.workers && core.home != sched_getcpu())) go_home(now);
    if (!spin(look_at_counters, &goal, MIN(spin_ns, until_ns - now)))
        sleep_for(&goal, &barrier->sleepers[round & 1], ASLEEP, until_ns);
    return goal.late;
}

long follow(CounterArray members, int64_t round, size_t leader, int64_t until_ns) {
    Goal goal = {members, round};
    /* A follower never yields, so only its leader can tell whether the home is worth going to. */
    if (core.home != sched_getcpu() && core.home + 1 == counter(members, leader)->processor)
        go_home(now_ns());
    sleep_for(&goal, counter(members, leader), ASLEEP, until_ns);
    return goal.late;
}

typedef struct {
    struct pollfd *first;
    size_t count;
    int ready;
} Sockets;

static State look_at_sockets(void *what) {
    Sockets *sockets = what;
    return (sockets->ready = poll(sockets->first, sockets->count, 0)) ? READY : PENDING;
}

int await_sockets(struct pollfd *first, size_t count, int64_t spin_until_ns, int64_t until_ns) {
    Sockets sockets = {first, count};
    if (spin(look_at_sockets, &sockets, MIN(spin_until_ns, until_ns) - now_ns())) return sockets.ready;
    return ppoll(first, count, as_timespec(&(struct timespec){0}, MAX(0, until_ns - now_ns())), NULL);
}

bool place_counters(CounterArray *array, Py_buffer *memory, size_t index) {
    array->first = memory->buf;
    if (index < array->count && array->count <= MAX_MEMBERS && array->stride && array->stride % 64 == 0 &&
        array->stride <= memory->len / array->count)
        return true;
    return PyErr_Format(PyExc_ValueError, "the counters do not fit their memory");
}

static PyObject *py_slice_ns(PyObject *module, ARGUMENTS) { return PyLong_FromLongLong(slice_ns); }

static PyObject *py_stretch_slice(PyObject *module, ARGUMENTS) {
    uint64_t times;
    PARSE("n", &times);
    REQUIRE(times && times < 1000000000 / SLICE_NS);
    slice_ns = times * SLICE_NS;
    Py_RETURN_NONE;
}

static PyObject *py_relax(PyObject *module, ARGUMENTS) {
    uint64_t since_ns;
    PARSE("n", &since_ns);
    int64_t now = now_ns(), spun_ns = now - since_ns;
    if (never_spin || spun_ns >= SPIN_NS || now < core.contended_until_ns || !may_spin(now, spun_ns))
        Py_RETURN_FALSE;
    Py_BEGIN_ALLOW_THREADS
    yield(now);
    Py_END_ALLOW_THREADS
    Py_RETURN_TRUE;
}

/* A spinning thread looks busy, so the agent would divide the cores on its account. It therefore stops once
   they have been divided, and when others have wanted over a quarter of its core. It rests for longer each
   time. journal/keeping-a-core-between-steps.md has the measurements. */
static bool is_left_alone(int64_t now) {
    int64_t gap_ns = now - lingering.looked_ns, given_ns = lingering.given_ns;
    bool has_spun = lingering.looked_ns > lingering.collective_ns;
    lingering.looked_ns = now, lingering.given_ns = 0;
    if (has_spun) lingering.wanted_ns = MAX(0, lingering.wanted_ns + given_ns - gap_ns / 4);
    if (lingering.wanted_ns < WANTED_AFTER_NS && core.allowed_count == lingering.most_allowed)
        return now > lingering.rests_until_ns;
    if (now > lingering.rests_until_ns + WANTED_AGAIN_WITHIN_S * 1000000000LL) lingering.rest_s = 1;
    else if (now > lingering.rests_until_ns) lingering.rest_s = MIN(4 * lingering.rest_s, LONGEST_REST_S);
    lingering.wanted_ns = 0, lingering.rests_until_ns = now + lingering.rest_s * 1000000000;
    return false;
}

static PyObject *py_may_linger(PyObject *module, ARGUMENTS) {
    uint64_t streams;
    PARSE("n", &streams);
    int64_t now = now_ns();
    if (never_spin || !allowance || allowance->spin_price || now > lingering.collective_ns + LINGER_NS)
        Py_RETURN_FALSE;
    /* A quota must have a core to spare, or the relay's work would stop the whole container. */
    size_t cores = MIN(core.allowed_count, (size_t)allowance->cores);
    cores -= cores < core.allowed_count && cores;
    return PyBool_FromLong(streams * core.workers <= cores && is_left_alone(now) &&
                           now > core.contended_until_ns);
}

static PyObject *py_set_home(PyObject *module, ARGUMENTS) {
    Buffer words = {0};
    PARSE("nnnr", &core.first, &core.place, &core.workers, &words);
    REQUIRE((size_t)words.len >= sizeof *allowance);
    if (!allowance) allowance = words.buf, words.obj = NULL; /* So it is never released. */
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(set_home), EXPORT(slice_ns),   EXPORT(stretch_slice),
                                  EXPORT(relax),    EXPORT(may_linger), {NULL}};
ON_IMPORT(module) {
    never_spin = !strcmp(getenv("OARLOCK_WAIT") ?: "", "sleep");
    return PyModule_AddFunctions(module, functions) || ADD_NUMBER(module, SPIN_NS) ||
           ADD_NUMBER(module, COLLECTIVE_SPIN_NS) || ADD_NUMBER(module, SLICE_NS);
}
