/* Lets an `atexit` function fail the program. Python fixes the status before it runs them. */
#include "native.h"
#include <unistd.h>

static uint64_t failure;

#ifdef __GLIBC__
/* A nested `exit` runs the handlers that are left, and its status is the one that counts. */
static void fail(int status, void *unused) {
    if (!(status & 0xff)) exit(failure);
}
#define REGISTER_FAIL() on_exit(fail, NULL)
#else
static void fail(void) { fflush(NULL), _exit(failure); }
#define REGISTER_FAIL() atexit(fail)
#endif

static PyObject *py_fail_at_exit(PyObject *module, ARGUMENTS) {
    PARSE("n", &failure);
    return REGISTER_FAIL() ? PyErr_NoMemory() : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {EXPORT(fail_at_exit), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
