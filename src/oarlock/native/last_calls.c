/* Makes several native calls as one, so that no signal handler or other thread comes between them. */
#include "objects.h"

static PyObject *py_call_then(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count >= 2 && PyList_CheckExact(args[1]));
    Owned *result = PyObject_Vectorcall(args[0], args + 2, arg_count - 2, NULL);
    for (Py_ssize_t i = 0; result && i + 1 < PyList_GET_SIZE(args[1]); i += 2) {
        Owned *function = Py_NewRef(PyList_GET_ITEM(args[1], i));
        Owned *argument = Py_NewRef(PyList_GET_ITEM(args[1], i + 1));
        Owned *ignored = PyObject_CallOneArg(function, argument);
        if (!ignored) return NULL;
    }
    return Py_XNewRef(result);
}

static PyMethodDef functions[] = {EXPORT(call_then), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
