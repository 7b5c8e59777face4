/* What every collective does around its steps. A model's layer evicts the interpreter's code and data from
   the caches, so that in Python this cost more than a small sum. What is rare stays in the subclass. */
#include "objects.h"
#include "permits.h"
#include "plan.h"
#include "stopwatch.h"
#include "waiting.h"
#include <structmember.h>

enum { WHAT, MAKE_STEPS, SCHEDULES, RECOUNTS, PLAN_FIELDS }; /* As in plan.py. */
enum { STEPS, SCRATCH_MEMORY, FINGERPRINT, UNLINKED, SCHEDULE_FIELDS };
enum { AGREED, OWN_DISTANCE, MEASURE_AT_NS }; /* As in `Resources.conditions`. */
/* As in status_table.py. */
enum { MOVED_NS = 8, IDLE = 9, WAITING = 10, THREAD = 26, RUNS_ALONE = 27, IN_COLLECTIVE = 47 };
enum { DTYPE_NAME, SHAPE_NAME, COMMAND, PENDING, SPANS, CAUSE, ALLREDUCE, SUM, OP_NAME, OUT, NAMES };
static PyObject *names[NAMES];

typedef struct {
    PyObject_HEAD
    Py_buffer words, lease, in_collective, conditions, version, cursor, counts, members;
    PyObject *health, *worker, *running, *reductions, *last;
    long long spin_ns, overlapping_spin_ns, entered_ns, compared;
    int borrows_slots;
} Runner;
static PyTypeObject RunnerType;

static int init(Runner *self, PyObject *args, PyObject *keywords) {
    PyObject *health, *worker;
    if (!PyArg_ParseTuple(args, "OOw*y*w*w*w*w*w*y*LLp", &health, &worker, &self->words, &self->lease,
                          &self->in_collective, &self->conditions, &self->version, &self->cursor,
                          &self->counts, &self->members, &self->spin_ns, &self->overlapping_spin_ns,
                          &self->borrows_slots))
        return -1;
    if (!(self->reductions = PyDict_New())) return -1;
    self->health = Py_NewRef(health), self->worker = Py_NewRef(worker);
    return 0;
}

static void destroy(Runner *self) {
    for (Py_buffer *each = &self->words; each <= &self->members; each++) PyBuffer_Release(each);
    Py_XDECREF(self->health);
    Py_XDECREF(self->worker);
    Py_XDECREF(self->reductions);
    Py_XDECREF(self->last);
    Py_TYPE(self)->tp_free(self);
}

static bool is_none(PyObject *owner, int name) {
    Owned *value = PyObject_GetAttr(owner, names[name]);
    return value == Py_None;
}

static bool call_hook(Runner *self, const char *name, PyObject *argument) {
    Owned *reply = PyObject_CallMethod((PyObject *)self, name, argument ? "(O)" : NULL, argument);
    return reply;
}

/* Passes the error that is being raised to `_break_off`, which raises another. */
static bool break_off(Runner *self) {
    Owned *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    return call_hook(self, "_break_off", error);
}

static int runs; /* Under way in this process, on all streams. The GIL guards it. */

static bool run_alone(Runner *self, PyObject *const *plan, Py_buffer *source, Py_buffer *result,
                      Call *heard) {
    Buffer scratch = {0};
    Call call = {.spin_ns = runs > 1 ? self->overlapping_spin_ns : outlast_wake_ups(self->spin_ns)};
    Owned *command = PyObject_GetAttr(self->health, names[COMMAND]);
    int64_t *cursor = self->cursor.buf, *members = self->members.buf;
    volatile int64_t *words = self->words.buf, *counts = self->counts.buf;
    int64_t *conditions = self->conditions.buf;
    Owned *key = command ? PyLong_FromLongLong(conditions[AGREED]) : NULL;
    if (!key) return false;
    Owned *schedule = Py_XNewRef(PyDict_GetItem(plan[SCHEDULES], key))
                          ?: PyObject_CallMethod((PyObject *)self, "_schedule", "(O)", self->running);
    if (!schedule) return break_off(self);
    REQUIRE(PyTuple_Check(schedule) && PyTuple_GET_SIZE(schedule) == SCHEDULE_FIELDS);
    PyObject **fields = &PyTuple_GET_ITEM(schedule, 0);
    if (!parse(fields + SCRATCH_MEMORY, 2, "wn", &scratch, &call.tag)) return false;
    if (cursor[0] != PyLong_AsLongLong(command) && !call_hook(self, "_first_in_command", NULL)) return false;
    if (!works_for(self->health, cursor[0])) {
        PyErr_SetString(PyExc_RuntimeError, "its caller does not work for the command that is running");
        return break_off(self);
    }
    call.tag ^= cursor[1], cursor[1]++;

    self->entered_ns = set_stopwatch(words, BLOCKED_NS, true);
    words[IN_COLLECTIVE] = true;
    __atomic_thread_fence(
        __ATOMIC_RELEASE); /* So whoever sees the new counts does not think that it has left. */
    for (size_t i = 0; i < self->members.len / sizeof *members; i++) counts[members[i]]++;
    if (self->borrows_slots || PyObject_IsTrue(fields[UNLINKED])) {
        Owned *tag = PyLong_FromUnsignedLongLong(call.tag);
        if (!tag || !call_hook(self, "_prepare", tag)) return break_off(self);
    }
    if (self->entered_ns > conditions[MEASURE_AT_NS] && !call_hook(self, "_measure_links", NULL))
        return break_off(self);
    static _Thread_local int64_t left_ns;
    call.shortage = MAX_MEMBERS - begin_collective(self->entered_ns, self->entered_ns - left_ns);
    call.distance = MIN(conditions[OWN_DISTANCE], 15);
    call.doubt = *(int64_t *)self->version.buf != self->compared;
    if (!run_call(fields[STEPS], (Py_buffer *[]){source, result, &scratch}, &call, (PyObject *)self,
                  "_report"))
        return break_off(self);
    if (plan[RECOUNTS] == Py_True) conditions[AGREED] = call.distance << 16 | (MAX_MEMBERS - call.shortage);

    int64_t now = left_ns = set_stopwatch(words, BLOCKED_NS, false);
    bool is_commands =
        words[RUNS_ALONE] || words[IDLE] || words[THREAD] == (int64_t)PyThreadState_Get()->native_thread_id;
    if (is_commands) words[MOVED_NS] = now;
    words[IN_COLLECTIVE] = false;
    bool is_usual = is_commands && !self->borrows_slots && !words[WAITING] &&
                    *(_Atomic int64_t *)self->lease.buf > now && is_none(self->health, SPANS) &&
                    is_none(self->worker, CAUSE);
    if (PyErr_Occurred() || (!is_usual && !call_hook(self, "_leave", NULL))) return false;
    return heard->flag = call.flag, heard->doubt = call.doubt, true;
}

static bool run(Runner *self, PyObject *plan, Py_buffer *source, Py_buffer *result) {
    REQUIRE(self->health && PyTuple_Check(plan) && PyTuple_GET_SIZE(plan) == PLAN_FIELDS);
    Owned *pending = PyObject_GetAttr(self->health, names[PENDING]);
    Owned *drained = pending && pending != Py_None ? PyObject_CallNoArgs(pending) : Py_XNewRef(pending);
    char *in_collective = self->in_collective.buf; /* The GIL makes it a lock. */
    if (!drained) return false;
    if (*in_collective)
        return PyErr_Format(PyExc_RuntimeError,
                            "a stream can be in only one collective at a time, and a forked child in none");
    *in_collective = true, self->running = plan, runs++;
    Call heard;
    bool succeeded = run_alone(self, &PyTuple_GET_ITEM(plan, 0), source, result, &heard);
    *in_collective = false, self->running = NULL, runs--;
    PyObject *what = PyTuple_GET_ITEM(plan, WHAT);
    if (!succeeded || (heard.doubt && !call_hook(self, "_compare", what))) return false;
    return !heard.flag || PyErr_Format(PyExc_OverflowError,
                                       "the result of %S does not fit its type: pass a wider one", what);
}

static PyObject *py_run(Runner *self, ARGUMENTS) {
    Buffer source = {0}, result = {0};
    PyObject *plan;
    PARSE("orw", &plan, &source, &result);
    return run(self, plan, &source, &result) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *py_run_at(Runner *self, ARGUMENTS) {
    Py_buffer memory = {.len = PY_SSIZE_T_MAX};
    PyObject *plan;
    PARSE("on", &plan, &memory.buf);
    return run(self, plan, &memory, &memory) ? Py_NewRef(Py_None) : NULL;
}

/* The start of every array in NumPy 2's binary interface. Asking for these as attributes, and for the memory
   as a buffer, took a twentieth of a small sum where workers share cores. */
typedef struct {
    PyObject_HEAD
    char *data;
    int dimensions;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
    int flags;
} Array;
enum { C_CONTIGUOUS = 1, WRITEABLE = 0x400 };
enum { NAME, OP, DTYPE, SHAPE, KEY_FIELDS }; /* As in uniform.py. */
enum { PLAN, RESULT_DTYPE, RESULT_SHAPE, SENDS, SOURCE_BYTES, CALL_FIELDS };

static PyObject *array_type, *saving_signals, *worlds;

static bool is_array(PyObject *object, int flags) {
    return (PyObject *)Py_TYPE(object) == array_type && (((Array *)object)->flags & flags) == flags;
}

static bool has_shape(Array *array, PyObject *shape) {
    if (array->dimensions != PyTuple_GET_SIZE(shape)) return false;
    for (int i = 0; i < array->dimensions; i++)
        if (array->shape[i] != PyLong_AsSsize_t(PyTuple_GET_ITEM(shape, i))) return false;
    return true;
}

/* Returns (key, call), or NULL. A layer's sums are all alike, so the last one is tried first. */
static PyObject *find_call(Runner *self, PyObject *name, PyObject *op, Array *x) {
    PyObject **last = self->last ? &PyTuple_GET_ITEM(PyTuple_GET_ITEM(self->last, 0), 0) : NULL;
    if (last && last[NAME] == name && last[OP] == op && last[DTYPE] == x->dtype && has_shape(x, last[SHAPE]))
        return Py_NewRef(self->last);
    Owned *shape = PyUnicode_CheckExact(op) ? PyObject_GetAttr((PyObject *)x, names[SHAPE_NAME]) : NULL;
    Owned *key = shape ? PyTuple_Pack(KEY_FIELDS, name, op, x->dtype, shape) : NULL;
    Owned *call = key ? Py_XNewRef(PyDict_GetItem(self->reductions, key)) : NULL;
    bool is_call = call && PyTuple_Check(call) && PyTuple_GET_SIZE(call) == CALL_FIELDS;
    PyObject *found = is_call ? PyTuple_Pack(2, key, call) : NULL;
    if (found) Py_XSETREF(self->last, Py_NewRef(found));
    return found;
}

/* Returns the result. If it returns NULL with no error, it has done nothing. */
static PyObject *repeat(Runner *self, PyObject *name, PyObject *op, PyObject *source, PyObject *out) {
    if (!is_array(source, C_CONTIGUOUS) || (out != Py_None && PySet_GET_SIZE(saving_signals))) return NULL;
    Array *x = (Array *)source;
    Owned *found = find_call(self, name, op, x);
    if (!found) return NULL;
    PyObject *shape = PyTuple_GET_ITEM(PyTuple_GET_ITEM(found, 0), SHAPE),
             **call = &PyTuple_GET_ITEM(PyTuple_GET_ITEM(found, 1), 0);
    if (x->dtype != call[RESULT_DTYPE]) return NULL;
    Owned *result = out == Py_None ? PyObject_Vectorcall(array_type, (PyObject *[]){shape, x->dtype}, 2, NULL)
                                   : Py_NewRef(out);
    Array *y = (Array *)result;
    Py_ssize_t size = PyLong_AsSsize_t(call[SOURCE_BYTES]);
    if (!y || !is_array(result, C_CONTIGUOUS | WRITEABLE) || y->dtype != x->dtype || !has_shape(y, shape) ||
        (y != x && x->data < y->data + size && y->data < x->data + size))
        return NULL;
    /* As a buffer's reference does, this makes another thread's `resize` refuse. */
    Owned *held = Py_NewRef(source);
    Py_buffer from = {.buf = x->data, .len = size}, to = {.buf = y->data, .len = size};
    return run(self, call[PLAN], &from, &to) ? Py_NewRef(result) : NULL;
}

static PyObject *py_repeat(Runner *self, ARGUMENTS) {
    REQUIRE(arg_count == 4 && self->health);
    return repeat(self, args[0], args[1], args[2], args[3]) ?: PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *py_forget_reductions(Runner *self, ARGUMENTS) {
    REQUIRE(self->health);
    Py_CLEAR(self->last);
    PyDict_Clear(self->reductions);
    Py_RETURN_NONE;
}

static PyObject *py_repeat_allreduce(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 2 && PyTuple_Check(args[0]) && PyDict_Check(args[1]));
    PyObject *health = is_in_command() ? callers_health() : NULL, **given = &PyTuple_GET_ITEM(args[0], 0);
    Owned *world = health ? Py_XNewRef(PyDict_GetItem(worlds, health)) : NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(args[0]), at = 0;
    if (!world || !PyObject_TypeCheck(world, &RunnerType) || count < 1 || count > 2) Py_RETURN_NONE;
    PyObject *op = count == 2 ? given[1] : names[SUM], *out = Py_None, *keyword, *value;
    while (PyDict_Next(args[1], &at, &keyword, &value))
        if (keyword == names[OUT]) out = value;
        else if (keyword == names[OP_NAME] && count == 1) op = value;
        else Py_RETURN_NONE;
    return py_repeat((Runner *)world, (PyObject *[]){names[ALLREDUCE], op, given[0], out}, 4);
}

static PyObject *py_set_up_repeats(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 2 && PySet_Check(args[1]));
    Array *sample = (Array *)args[0];
    Buffer view = {0};
    Owned *dtype = PyObject_GetAttr(args[0], names[DTYPE_NAME]);
    if (!dtype || PyObject_GetBuffer(args[0], &view, PyBUF_ND)) return NULL;
    bool is_known = Py_TYPE(sample)->tp_basicsize >= (Py_ssize_t)sizeof *sample && sample->data == view.buf &&
                    sample->dimensions == view.ndim && sample->dtype == dtype;
    if (is_known) array_type = Py_NewRef(Py_TYPE(sample)), saving_signals = Py_NewRef(args[1]);
    return PyBool_FromLong(is_known);
}

static PyMethodDef methods[] = {
    EXPORT(run), EXPORT(run_at), EXPORT(repeat), EXPORT(forget_reductions), {NULL}};
static PyMethodDef functions[] = {EXPORT(repeat_allreduce), EXPORT(set_up_repeats), {NULL}};
static PyMemberDef members[] = {{"running", T_OBJECT_EX, offsetof(Runner, running), READONLY},
                                {"reductions", T_OBJECT_EX, offsetof(Runner, reductions), READONLY},
                                {"compared", T_LONGLONG, offsetof(Runner, compared)},
                                {"entered_ns", T_LONGLONG, offsetof(Runner, entered_ns), READONLY},
                                {NULL}};
static PyTypeObject RunnerType = {PyVarObject_HEAD_INIT(NULL, 0) "oarlock._native.Runner",
                                  sizeof(Runner),
                                  .tp_flags = Py_TPFLAGS_BASETYPE,
                                  .tp_new = PyType_GenericNew,
                                  .tp_init = (initproc)init,
                                  .tp_dealloc = (destructor)destroy,
                                  .tp_methods = methods,
                                  .tp_members = members};
ON_IMPORT(module) {
    const char *texts[] = {"dtype", "shape",     "command", "pending", "spans",
                           "cause", "allreduce", "sum",     "op",      "out"};
    for (int i = 0; i < NAMES; i++)
        if (!(names[i] = PyUnicode_InternFromString(texts[i]))) return -1;
    return !(worlds = PyDict_New()) || PyModule_AddObjectRef(module, "worlds_by_stream", worlds) ||
           PyModule_AddFunctions(module, functions) || PyModule_AddType(module, &RunnerType) ||
           ADD_NUMBER(module, MAX_MEMBERS);
}
