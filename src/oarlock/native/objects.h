/* For code that handles many Python objects. */
#pragma once
#include "native.h"

/* A reference, or NULL, that is dropped at the end of its block. */
#define Owned __attribute__((cleanup(disown))) PyObject
static inline void disown(PyObject **object) { Py_XDECREF(*object); }

/* Sets the file's `NAME_name` to that string. It is true if that fails. */
#define INTERN(name) !(name##_name = PyUnicode_InternFromString(#name))
#define CALL_METHOD(name, ...)                                          \
    PyObject_VectorcallMethod(name##_name, (PyObject *[]){__VA_ARGS__}, \
                              sizeof((PyObject *[]){__VA_ARGS__}) / sizeof(PyObject *), NULL)

/* The entry of a dict whose keys are ids. NULL, with no error, if there is none. */
static inline PyObject *by_address(PyObject *table, void *address) {
    Owned *key = PyLong_FromVoidPtr(address);
    return key ? Py_XNewRef(PyDict_GetItemWithError(table, key)) : NULL;
}
