/* Notes when a SIGTERM comes. Python's handler runs only once the main thread has left its native call. */
#include "waiting.h"
#include <signal.h>
#include <stdatomic.h>

static void (*_Atomic pythons_handler)(int);
static _Atomic int64_t came_at_ns;

static void note(int number) {
    came_at_ns = now_ns();
    pythons_handler(number);
}

static PyObject *py_note_sigterms(PyObject *module, ARGUMENTS) {
    struct sigaction action;
    if (sigaction(SIGTERM, NULL, &action)) return PyErr_SetFromErrno(PyExc_OSError);
    bool is_caught = action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
    if (!is_caught || action.sa_handler == note || action.sa_flags & SA_SIGINFO) Py_RETURN_NONE;
    pythons_handler = action.sa_handler;
    action.sa_handler = note;
    return sigaction(SIGTERM, &action, NULL) ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static PyObject *py_last_sigterm_ns(PyObject *module, ARGUMENTS) { return PyLong_FromLongLong(came_at_ns); }

static PyMethodDef functions[] = {EXPORT(note_sigterms), EXPORT(last_sigterm_ns), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
