/* Looks inside a value for objects at known addresses. */
#include "native.h"

/* Nothing is marked as seen, so these end a search through a cycle. */
enum { MAX_DEPTH = 32, MAX_OBJECTS = 100000 };

typedef struct {
    PyObject *addresses, *ends;
    int depth, objects;
} Search;

/* 1 if it may lead to one, 0 if not, or -1. It runs no Python code, so nothing changes meanwhile. */
static int visit(PyObject *value, void *state) {
    Search *search = state;
    PyTypeObject *type = Py_TYPE(value);
    if (type == &PyLong_Type || type == &PyFloat_Type || type == &PyUnicode_Type || value == Py_None)
        return 0;
    if (type != &PyDict_Type && type != &PyList_Type && type != &PyTuple_Type)
        for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(search->ends); at++)
            if (PyType_IsSubtype(type, (PyTypeObject *)PyTuple_GET_ITEM(search->ends, at))) return 0;
    if (search->depth == MAX_DEPTH || ++search->objects > MAX_OBJECTS) return 1;
    PyObject *address = PyLong_FromVoidPtr(value);
    int found = address ? PySet_Contains(search->addresses, address) : -1;
    Py_XDECREF(address);
    if (found || !PyObject_IS_GC(value) || !type->tp_traverse) return found;
    search->depth++;
    found = type->tp_traverse(value, visit, search);
    search->depth--;
    return found;
}

static PyObject *py_may_reach(PyObject *module, ARGUMENTS) {
    PyObject *value;
    Search search = {0};
    PARSE("ooo", &value, &search.addresses, &search.ends);
    if (!PyTuple_Check(search.ends)) return PyErr_Format(PyExc_TypeError, "ends must be a tuple of classes");
    int found = visit(value, &search);
    return found < 0 ? NULL : PyBool_FromLong(found);
}

static PyMethodDef functions[] = {EXPORT(may_reach), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
