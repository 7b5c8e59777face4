/* The look that each command takes at the controller's directory and path. See _controller/places.py. */
#include "objects.h"
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#ifndef STATX_INO
#include <linux/stat.h>
#endif

enum { IDENTITY_SIZE = 5, DONT_SYNC = 0x4000 };
typedef struct {
    unsigned long long parts[IDENTITY_SIZE];
} Identity;

static PyObject *sys_attributes, *path_name, *place_name;

/* It keeps the GIL, which a busy thread would otherwise have for 5 ms. Where statx is missing or forbidden it
   cannot, since stat may wait for a file server. */
static Identity identify(void) {
    struct statx x;
    if (!syscall(SYS_statx, AT_FDCWD, "", AT_EMPTY_PATH | DONT_SYNC, STATX_INO | STATX_BTIME, &x))
        return (Identity){
            {x.stx_ino, x.stx_dev_major, x.stx_dev_minor, x.stx_btime.tv_sec, x.stx_btime.tv_nsec}};
    struct stat status;
    PyThreadState *thread = PyEval_SaveThread();
    bool failed = stat(".", &status);
    PyEval_RestoreThread(thread);
    return failed ? (Identity){{0}} : (Identity){{status.st_ino, status.st_dev}};
}

static PyObject *py_directory_identity(PyObject *module, ARGUMENTS) {
    Identity now = identify();
    return Py_BuildValue("KKKKK", now.parts[0], now.parts[1], now.parts[2], now.parts[3], now.parts[4]);
}

static PyObject *py_is_in_place(PyObject *module, ARGUMENTS) {
    enum { DIRECTORY, PATH, MODULES, PLACE, COUNT };
    REQUIRE(arg_count == 2 && PyList_CheckExact(args[1]) && PyList_GET_SIZE(args[1]) == 1);
    Owned *seen = Py_NewRef(PyList_GET_ITEM(args[1], 0));
#define SEEN(index) PyTuple_GET_ITEM(seen, index)
    if (seen == Py_None) Py_RETURN_FALSE;
    REQUIRE(PyTuple_Size(seen) == COUNT && PyTuple_Size(SEEN(DIRECTORY)) == IDENTITY_SIZE);
    if (PyObject_Length(PyImport_GetModuleDict()) != PyLong_AsSsize_t(SEEN(MODULES))) Py_RETURN_FALSE;
    Owned *path = Py_XNewRef(PyDict_GetItemWithError(sys_attributes, path_name));
    int is_same = path ? PyObject_RichCompareBool(path, SEEN(PATH), Py_EQ) : 0;
    if (is_same < 0) return NULL;
    Identity now = identify();
    for (int i = 0; i < IDENTITY_SIZE; i++)
        is_same &= PyLong_AsUnsignedLongLongMask(PyTuple_GET_ITEM(SEEN(DIRECTORY), i)) == now.parts[i];
    Owned *place = PyObject_GetAttr(args[0], place_name);
    return place ? PyBool_FromLong(is_same && place == SEEN(PLACE)) : NULL;
}

static PyMethodDef functions[] = {EXPORT(directory_identity), EXPORT(is_in_place), {NULL}};
ON_IMPORT(module) {
    Owned *sys = PyImport_ImportModule("sys");
    return !sys || !(sys_attributes = Py_XNewRef(PyModule_GetDict(sys))) || INTERN(path) || INTERN(place) ||
           PyModule_AddFunctions(module, functions);
}
