/* The end of a `with` block, as one call that no signal handler or other thread can part. */
#include "objects.h"
#include <structmember.h>

typedef struct {
    PyObject_HEAD
    PyObject *closed, *afterwards;
} Ending;

static PyTypeObject EndingType;
static PyObject *inside_name, *ending_name, *finish_name, *let_go_name;

static bool succeeded(PyObject *result) { return Py_XDECREF(result), result; }

static bool leave_context(PyObject *self) {
    PyObject *found = NULL;
    Owned *inside = PyObject_GetAttr((PyObject *)Py_TYPE(self), inside_name);
    if (!inside || PyContextVar_Get(inside, NULL, &found)) return false;
    Owned *blocks = found;
    REQUIRE(blocks && PyTuple_CheckExact(blocks));
    for (Py_ssize_t count = PyTuple_GET_SIZE(blocks), at = 0; at < count; at++) {
        PyObject *block = PyTuple_GET_ITEM(blocks, at);
        Owned *ending =
            PyObject_TypeCheck(block, &EndingType) ? Py_NewRef(block) : PyObject_GetAttr(block, ending_name);
        if (!ending) return false;
        if (ending != self) continue;
        Owned *others = PyTuple_New(count - 1);
        for (Py_ssize_t i = 0; others && i < count - 1; i++)
            PyTuple_SET_ITEM(others, i, Py_NewRef(PyTuple_GET_ITEM(blocks, i + (i >= at))));
        return others && succeeded(PyContextVar_Set(inside, others));
    }
    return true;
}

static PyObject *py_end(Ending *self, ARGUMENTS) {
    REQUIRE(arg_count >= 1);
    if (PyList_Append(self->closed, args[0]) || !leave_context((PyObject *)self)) return NULL;
    for (Py_ssize_t i = 0; i + 1 < PyList_GET_SIZE(self->afterwards); i += 2) {
        Owned *function = Py_NewRef(PyList_GET_ITEM(self->afterwards, i));
        Owned *argument = Py_NewRef(PyList_GET_ITEM(self->afterwards, i + 1));
        if (!succeeded(PyObject_CallOneArg(function, argument))) return NULL;
    }
    return PyList_SetSlice(self->afterwards, 0, PY_SSIZE_T_MAX, NULL) ? NULL : Py_NewRef(Py_None);
}

/* A Python `__exit__` could be interrupted before its first line. */
static PyObject *py_end_and_finish(Ending *self, ARGUMENTS) {
    PyObject *step = (PyObject *)self, *kind, *error, *traceback;
    if (succeeded(py_end(self, args, arg_count))) succeeded(CALL_METHOD(finish, step, args[0]));
    PyErr_Fetch(&kind, &error, &traceback);
    if (!succeeded(CALL_METHOD(let_go, step))) {
        Py_XDECREF(kind), Py_XDECREF(error), Py_XDECREF(traceback);
        PyErr_Fetch(&kind, &error, &traceback);
        succeeded(CALL_METHOD(let_go, step));
    }
    if (!kind) Py_RETURN_NONE;
    return PyErr_Restore(kind, error, traceback), NULL;
}

static PyObject *py_is_open(Ending *self, ARGUMENTS) {
    return PyBool_FromLong(!PyList_GET_SIZE(self->closed));
}

static PyObject *py_has_raised(Ending *self, ARGUMENTS) {
    return PyBool_FromLong(PyList_GET_SIZE(self->closed) && PyList_GET_ITEM(self->closed, 0) != Py_None);
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Owned *closed = PyList_New(0);
    Owned *afterwards = PyList_New(0);
    Ending *self = closed && afterwards ? (Ending *)type->tp_alloc(type, 0) : NULL;
    if (self) self->closed = Py_NewRef(closed), self->afterwards = Py_NewRef(afterwards);
    return (PyObject *)self;
}

static int traverse(Ending *self, visitproc visit, void *arg) {
    Py_VISIT(self->closed);
    Py_VISIT(self->afterwards);
    return 0;
}

static void destroy(Ending *self) {
    PyObject_GC_UnTrack(self);
    Py_DECREF(self->closed), Py_DECREF(self->afterwards);
    Py_TYPE(self)->tp_free(self);
}

static PyMemberDef members[] = {{"closed", T_OBJECT_EX, offsetof(Ending, closed), READONLY},
                                {"afterwards", T_OBJECT_EX, offsetof(Ending, afterwards), READONLY},
                                {NULL}};
static PyMethodDef methods[] = {
    EXPORT(end), EXPORT(end_and_finish), EXPORT(is_open), EXPORT(has_raised), {NULL}};
static PyTypeObject EndingType = {.tp_name = "oarlock._native.Ending",
                                  .tp_basicsize = sizeof(Ending),
                                  .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC,
                                  .tp_new = create,
                                  .tp_traverse = (traverseproc)traverse,
                                  .tp_dealloc = (destructor)destroy,
                                  .tp_members = members,
                                  .tp_methods = methods,
                                  .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

static PyObject *py_smallest_set(PyObject *module, ARGUMENTS) {
    PyObject *sets;
    uint64_t turn;
    PARSE("on", &sets, &turn);
    REQUIRE(PyList_CheckExact(sets) && PyList_GET_SIZE(sets));
    Py_ssize_t count = PyList_GET_SIZE(sets), best = 0, least = PY_SSIZE_T_MAX;
    for (Py_ssize_t i = 0, at = turn % count; least && i < count; i++, at = at + 1 < count ? at + 1 : 0) {
        PyObject *each = PyList_GET_ITEM(sets, at);
        REQUIRE(PySet_CheckExact(each));
        if (PySet_GET_SIZE(each) < least) least = PySet_GET_SIZE(each), best = at;
    }
    return PyLong_FromSsize_t(best);
}

static PyMethodDef functions[] = {EXPORT(smallest_set), {NULL}};
ON_IMPORT(module) {
    return INTERN(inside) || INTERN(ending) || INTERN(finish) || INTERN(let_go) ||
           PyModule_AddType(module, &EndingType) || PyModule_AddFunctions(module, functions);
}
