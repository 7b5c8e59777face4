/* Gathers the names of every file into the module oarlock._native. */
#include "tls.h"
#include <pthread.h>

PyObject *CorruptFrame;
int64_t forks;
static int (*files[64])(PyObject *);
static size_t file_count;

static void count_fork(void) { forks++; }
void run_on_import(int (*add_names)(PyObject *)) { files[file_count++] = add_names; }

static bool parse_one(PyObject *argument, char letter, void *to) {
    if (letter == 'o') return (*(PyObject **)to = argument);
    if (letter == 'd') return (*(int *)to = PyLong_AsLong(argument)) != -1 || !PyErr_Occurred();
    if (letter == 't')
        return (*(Tls **)to = Py_IS_TYPE(argument, &TlsType) ? (Tls *)argument : NULL) ||
               argument == Py_None || PyErr_Format(PyExc_TypeError, "expected a Tls or None");
    if (letter != 'n')
        return !PyObject_GetBuffer(argument, to, letter == 'w' ? PyBUF_WRITABLE : PyBUF_SIMPLE);
    return (*(uint64_t *)to = PyLong_AsUnsignedLongLong(argument)) != UINT64_MAX || !PyErr_Occurred();
}

bool parse(ARGUMENTS, const char *letters, ...) {
    size_t count = strlen(letters), done = 0;
    if ((size_t)arg_count != count) return PyErr_Format(PyExc_TypeError, "expected %zu arguments", count);
    va_list places;
    va_start(places, letters);
    while (done < count && parse_one(args[done], letters[done], va_arg(places, void *))) done++;
    va_end(places);
    return done == count;
}

PyMODINIT_FUNC PyInit__native(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "oarlock._native", NULL, -1};
    pthread_atfork(NULL, NULL, count_fork);
    PyObject *errors = PyImport_ImportModule("oarlock.errors");
    CorruptFrame = errors ? PyObject_GetAttrString(errors, "CorruptFrame") : NULL;
    Py_XDECREF(errors);
    PyObject *module = CorruptFrame ? PyModule_Create(&definition) : NULL;
    for (size_t i = 0; module && i < file_count; i++)
        if (files[i](module)) Py_CLEAR(module);
    return module;
}
