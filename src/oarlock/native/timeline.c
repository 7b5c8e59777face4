/* When each of a stream's unfinished commands was issued, and how long the finished ones took.

   Every call holds the GIL throughout and runs no Python, so it is one step for any thread. */
#include "timeline.h"
#include <structmember.h>

static const double BOUNDS_S[] = {0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05,
                                  0.1,    0.25,    0.5,    1,     2.5,    5,     10,   30,    60};
enum { BOUNDS = sizeof BOUNDS_S / sizeof *BOUNDS_S, LEAST_CAPACITY = 256 };

typedef struct {
    int64_t number;
    double issued_s;
    PyObject *mask; /* NULL if it is for all ranks, or has finished. */
    int left; /* How many ranks of `mask` have yet to finish it. Zero only once it has finished. */
} Entry;

typedef struct {
    PyObject_HEAD
    Entry *entries; /* A ring, in order of number. The entry at `head` is unfinished. */
    size_t capacity, head, tail, masked;
    size_t *passed; /* For each rank, the first entry that has not been credited with it. */
    long long unfinished, peak, counts[BOUNDS + 1];
    double total_s;
} Timeline;

static PyTypeObject TimelineType;
long long all_unfinished;

static double monotonic_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static Entry *entry(Timeline *self, size_t index) { return &self->entries[index & (self->capacity - 1)]; }

bool timeline_reserve(PyObject *timeline) {
    if (!Py_IS_TYPE(timeline, &TimelineType)) return PyErr_BadArgument();
    Timeline *self = (Timeline *)timeline;
    if (self->tail - self->head < self->capacity) return true;
    size_t capacity = MAX(2 * self->capacity, LEAST_CAPACITY);
    self->passed = self->passed ?: PyMem_Calloc(MAX_MEMBERS, sizeof(size_t));
    Entry *entries = self->passed ? PyMem_New(Entry, capacity) : NULL;
    if (!entries) return PyErr_NoMemory();
    for (size_t i = self->head; i < self->tail; i++) entries[i & (capacity - 1)] = *entry(self, i);
    PyMem_Free(self->entries);
    self->entries = entries, self->capacity = capacity;
    return true;
}

void timeline_add(PyObject *timeline, int64_t number, PyObject *mask) {
    Timeline *self = (Timeline *)timeline;
    int ranks = 0;
    for (Py_ssize_t i = 0; i < PyBytes_GET_SIZE(mask); i++)
        ranks += __builtin_popcount((uint8_t)PyBytes_AS_STRING(mask)[i]);
    *entry(self, self->tail++) = (Entry){number, monotonic_s(), ranks ? Py_NewRef(mask) : NULL, ranks ?: 1};
    self->masked += ranks > 0, all_unfinished++;
    if (++self->unfinished > self->peak) self->peak = self->unfinished;
}

static void finish(Timeline *self, Entry *each, double now_s) {
    double taken_s = now_s - each->issued_s;
    int bucket = 0;
    while (bucket < BOUNDS && taken_s > BOUNDS_S[bucket]) bucket++;
    self->counts[bucket]++, self->total_s += taken_s, self->unfinished--, self->masked -= !!each->mask;
    each->left = 0, all_unfinished--;
    Py_CLEAR(each->mask);
}

static bool has_rank(PyObject *mask, Py_ssize_t rank) {
    return mask && rank / 8 < PyBytes_GET_SIZE(mask) && PyBytes_AS_STRING(mask)[rank / 8] >> rank % 8 & 1;
}

static void credit(Timeline *self, Py_ssize_t rank, int64_t done, double now_s) {
    size_t i = MAX(self->passed[rank], self->head);
    for (Entry *each; i < self->tail && (each = entry(self, i))->number <= done; i++)
        if (has_rank(each->mask, rank) && !--each->left) finish(self, each, now_s);
    self->passed[rank] = i;
}

static PyObject *py_acknowledge(Timeline *self, ARGUMENTS) {
    REQUIRE(arg_count == 1 && PyList_CheckExact(args[0]) && PyList_GET_SIZE(args[0]) <= MAX_MEMBERS);
    if (!self->unfinished) Py_RETURN_NONE;
    double now_s = monotonic_s();
    int64_t lowest = INT64_MAX;
    for (Py_ssize_t rank = 0; rank < PyList_GET_SIZE(args[0]); rank++) {
        int64_t done = PyLong_AsSsize_t(PyList_GET_ITEM(args[0], rank));
        if (done == -1 && PyErr_Occurred()) return NULL;
        lowest = MIN(lowest, done);
        if (self->masked) credit(self, rank, done, now_s);
    }
    for (; self->head < self->tail; self->head++) {
        Entry *each = entry(self, self->head);
        if (each->left && each->number > lowest) break;
        if (each->left) finish(self, each, now_s);
    }
    Py_RETURN_NONE;
}

static PyObject *py_backdate(Timeline *self, ARGUMENTS) {
    uint64_t number;
    PyObject *since_s;
    PARSE("no", &number, &since_s);
    REQUIRE(PyFloat_Check(since_s));
    size_t i = self->tail;
    while (i > self->head && entry(self, i - 1)->number > (int64_t)number) i--;
    if (i > self->head && entry(self, i - 1)->number == (int64_t)number)
        entry(self, i - 1)->issued_s = PyFloat_AS_DOUBLE(since_s);
    Py_RETURN_NONE;
}

static PyObject *py_oldest_s(Timeline *self, ARGUMENTS) {
    return PyFloat_FromDouble(self->unfinished ? monotonic_s() - entry(self, self->head)->issued_s : 0);
}

static PyObject *py_note_waiting(Timeline *self, ARGUMENTS) {
    uint64_t waiting;
    PARSE("n", &waiting);
    self->peak = MAX(self->peak, self->unfinished + (long long)waiting);
    Py_RETURN_NONE;
}

static PyObject *py_take_peak(Timeline *self, ARGUMENTS) {
    PyObject *peak = PyLong_FromLongLong(self->peak);
    self->peak = self->unfinished;
    return peak;
}

static PyObject *py_histogram(Timeline *self, ARGUMENTS) {
    Timeline copy = *self; /* Making a list may start a collection, which lets other threads run. */
    PyObject *counts = PyList_New(BOUNDS + 1);
    for (int i = 0; counts && i <= BOUNDS; i++) {
        PyList_SET_ITEM(counts, i, PyLong_FromLongLong(copy.counts[i]));
        if (!PyList_GET_ITEM(counts, i)) Py_CLEAR(counts);
    }
    return Py_BuildValue("Nd", counts, copy.total_s);
}

static PyObject *py_drop_unfinished(Timeline *self, ARGUMENTS) {
    for (; self->head < self->tail; self->head++) Py_XDECREF(entry(self, self->head)->mask);
    PyMem_Free(self->entries), PyMem_Free(self->passed);
    self->entries = NULL, self->passed = NULL, all_unfinished -= self->unfinished;
    self->capacity = self->masked = self->unfinished = 0;
    Py_RETURN_NONE;
}

static void destroy(Timeline *self) {
    Py_DECREF(py_drop_unfinished(self, NULL, 0));
    PyObject_Free(self);
}

static PyMemberDef members[] = {{"unfinished", T_LONGLONG, offsetof(Timeline, unfinished), READONLY},
                                {"peak", T_LONGLONG, offsetof(Timeline, peak), READONLY},
                                {NULL}};
static PyMethodDef methods[] = {
    EXPORT(acknowledge),  EXPORT(backdate),  EXPORT(oldest_s),        EXPORT(take_peak),
    EXPORT(note_waiting), EXPORT(histogram), EXPORT(drop_unfinished), {NULL}};
static PyTypeObject TimelineType = {.tp_name = "oarlock._native.Timeline",
                                    .tp_basicsize = sizeof(Timeline),
                                    .tp_new = PyType_GenericNew,
                                    .tp_dealloc = (destructor)destroy,
                                    .tp_members = members,
                                    .tp_methods = methods,
                                    .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

ON_IMPORT(module) {
    PyObject *bounds = PyTuple_New(BOUNDS);
    for (int i = 0; bounds && i < BOUNDS; i++) PyTuple_SET_ITEM(bounds, i, PyFloat_FromDouble(BOUNDS_S[i]));
    return PyErr_Occurred() || PyModule_AddObject(module, "LATENCY_BOUNDS_S", bounds) ||
           PyModule_AddType(module, &TimelineType);
}
