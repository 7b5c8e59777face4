/* What every file needs in order to show functions and types to Python. Its stub in ../_native documents
 * them. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define MAX_MEMBERS 512

typedef struct Tls Tls;

/* A function takes positional ARGUMENTS, and PARSE stores them or returns NULL. The letters are r and w for a
   Buffer to read or write, n for a uint64_t, d for a descriptor, t for a Tls that may be None, and o for a
   borrowed object. A Buffer is released on return. */
#define ARGUMENTS PyObject *const *args, Py_ssize_t arg_count
#define Buffer __attribute__((cleanup(PyBuffer_Release))) Py_buffer
#define PARSE(...) \
    if (!parse(args, arg_count, __VA_ARGS__)) return NULL
#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "out of range: %s", #condition)
#define EXPORT(name) {#name, (PyCFunction)py_##name, METH_FASTCALL}
bool parse(ARGUMENTS, const char *letters, ...);

/* Each file has one of these, which adds the file's own names to `module` and returns nonzero if that fails.
 */
#define ON_IMPORT(module)                                                               \
    static int add_names(PyObject *);                                                   \
    __attribute__((constructor)) static void enlist(void) { run_on_import(add_names); } \
    static int add_names(PyObject *module)
#define ADD_NUMBER(module, name) PyModule_AddIntConstant(module, #name, name)
void run_on_import(int (*add_names)(PyObject *));

extern PyObject *CorruptFrame;
extern int64_t forks; /* Between the first process and this one. A child must not answer for its parent. */
