/* Lets an `atexit` function fail the program, although Python fixes the status before it runs them.
   Also lets a forked process exit without the handlers that it inherited. */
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

static uint64_t early_status = UINT64_MAX;

/* Handlers run newest first, so this one comes between a process's own and its parent's. */
static void exit_early(void) {
    if (early_status != UINT64_MAX) fflush(NULL), _exit(early_status);
}

static PyObject *py_mark_inherited_handlers(PyObject *module, ARGUMENTS) {
    return atexit(exit_early) ? PyErr_NoMemory() : Py_NewRef(Py_None);
}

static PyObject *py_skip_inherited_handlers(PyObject *module, ARGUMENTS) {
    PARSE("n", &early_status);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    EXPORT(fail_at_exit), EXPORT(mark_inherited_handlers), EXPORT(skip_inherited_handlers), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
