/* A counter for each worker, which it may advance only while its lease holds. */
#include "counters.h"
#include <stdatomic.h>

enum { STAMP_WORD = 8 }; /* After a counter's own cache line, which others poll. */

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Counters *self = (Counters *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->forks = forks;
    if (PyArg_ParseTuple(args, "w*nnny*", &self->memory, &self->counters.stride, &self->counters.count,
                         &self->index, &self->lease) &&
        place_counters(&self->counters, &self->memory, self->index)) {
        size_t end = self->index * self->counters.stride + (STAMP_WORD + 1) * sizeof(int64_t);
        if (self->lease.len >= 8 && (size_t)self->memory.len >= end) return (PyObject *)self;
        PyErr_SetString(PyExc_ValueError, "there is no room for the lease or the stamp");
    }
    Py_DECREF(self);
    return NULL;
}

static void destroy(Counters *self) {
    PyBuffer_Release(&self->memory);
    PyBuffer_Release(&self->lease);
    PyObject_Free(self);
}

static PyObject *py_reached(Counters *self, ARGUMENTS) {
    uint64_t value, yield_ns;
    PARSE("nn", &value, &yield_ns);
    REQUIRE(yield_ns <= SLICE_NS);
    return PyBool_FromLong(await_all(self->counters, value, yield_ns, yield_ns) < 0);
}

static PyObject *py_reached_by(Counters *self, ARGUMENTS) {
    uint64_t index, value, yield_ns;
    PARSE("nnn", &index, &value, &yield_ns);
    REQUIRE(index < self->counters.count && yield_ns <= SLICE_NS);
    CounterArray one = {(char *)counter(self->counters, index), 0, 1};
    return PyBool_FromLong(await_all(one, value, yield_ns, yield_ns) < 0);
}

static PyObject *py_sleep_until(Counters *self, ARGUMENTS) {
    uint64_t value;
    PARSE("n", &value);
    CounterArray own = {(char *)counter(self->counters, self->index), 0, 1};
    return PyBool_FromLong(await_all(own, value, 0, slice_ns) < 0);
}

bool is_leased(Counters *self, int64_t now) { return *(_Atomic int64_t *)self->lease.buf > now; }

static bool may_answer(Counters *self, int64_t now) { return is_leased(self, now) && self->forks == forks; }

static PyObject *py_may_answer(Counters *self, ARGUMENTS) {
    return PyBool_FromLong(may_answer(self, now_ns()));
}

bool finish_command(Counters *self, int64_t value, int64_t now) {
    if (!may_answer(self, now)) return false;
    Counter *own = counter(self->counters, self->index);
    atomic_store_explicit((_Atomic int64_t *)own + STAMP_WORD, now, memory_order_relaxed);
    return publish(own, value), true;
}

static PyObject *py_finish(Counters *self, ARGUMENTS) {
    uint64_t value;
    PARSE("n", &value);
    return PyBool_FromLong(finish_command(self, value, now_ns()));
}

static PyObject *py_leased(Counters *self, ARGUMENTS) { return PyBool_FromLong(is_leased(self, now_ns())); }

static PyObject *py_values(Counters *self, ARGUMENTS) {
    atomic_thread_fence(memory_order_seq_cst);
    PyObject *list = PyList_New(self->counters.count);
    for (size_t i = 0; list && i < self->counters.count; i++)
        PyList_SET_ITEM(list, i, PyLong_FromLongLong(counter(self->counters, i)->value));
    return list;
}

static PyMethodDef methods[] = {EXPORT(reached), EXPORT(reached_by), EXPORT(sleep_until), EXPORT(finish),
                                EXPORT(leased),  EXPORT(values),     EXPORT(may_answer),  {NULL}};
PyTypeObject CountersType = {.tp_name = "oarlock._native.Counters",
                             .tp_basicsize = sizeof(Counters),
                             .tp_new = create,
                             .tp_dealloc = (destructor)destroy,
                             .tp_methods = methods,
                             .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};
ON_IMPORT(module) { return PyModule_AddType(module, &CountersType); }
