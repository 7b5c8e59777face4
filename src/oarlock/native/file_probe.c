/* Tries files on a thread that takes next to no address space: a small stack, and no heap of its own. */
#include "native.h"
#include <fcntl.h>
#include <pthread.h>

enum { STACK_BYTES = 1 << 20 }; /* Libraries' thread-local variables come out of it. */

static void *probe(void *record) {
    char unused[4096];
    for (char *path = (char *)record + 1; *path; path += strlen(path) + 1) {
        int fd = open(path, O_RDONLY | O_CLOEXEC);
        if (fd < 0) continue;
        while (read(fd, unused, sizeof unused) > 0) continue;
        close(fd);
    }
    *(_Atomic char *)record = 1;
    return NULL;
}

static PyObject *py_probe_files(PyObject *module, ARGUMENTS) {
    Buffer record = {0};
    PARSE("w", &record);
    REQUIRE(record.len >= 3 && !memcmp((char *)record.buf + record.len - 2, "\0", 2));
    pthread_attr_t settings;
    pthread_attr_init(&settings);
    pthread_attr_setstacksize(&settings, STACK_BYTES);
    pthread_attr_setdetachstate(&settings, PTHREAD_CREATE_DETACHED);
    int error = pthread_create(&(pthread_t){0}, &settings, probe, record.buf);
    pthread_attr_destroy(&settings);
    if (!error) Py_INCREF(args[0]); /* The thread may outlast the interpreter. */
    return PyBool_FromLong(!error);
}

static PyMethodDef functions[] = {EXPORT(probe_files), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
