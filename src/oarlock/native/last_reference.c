/* Calls a function once an object has truly gone. The collector neither tracks nor finalizes a capsule. */
#include "native.h"

static void call(PyObject *capsule) {
    PyObject *pair = PyCapsule_GetPointer(capsule, NULL), *kind, *error, *traceback;
    PyErr_Fetch(&kind, &error, &traceback);
    PyObject *result = PyObject_CallOneArg(PyTuple_GET_ITEM(pair, 0), PyTuple_GET_ITEM(pair, 1));
    if (!result) PyErr_WriteUnraisable(pair);
    Py_XDECREF(result);
    Py_DECREF(pair);
    PyErr_Restore(kind, error, traceback);
}

static PyObject *py_call_when_freed(PyObject *module, ARGUMENTS) {
    PyObject *function, *argument;
    PARSE("oo", &function, &argument);
    PyObject *pair = PyTuple_Pack(2, function, argument);
    PyObject *capsule = pair ? PyCapsule_New(pair, NULL, call) : NULL;
    if (!capsule) Py_XDECREF(pair);
    return capsule;
}

static PyMethodDef functions[] = {EXPORT(call_when_freed), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
