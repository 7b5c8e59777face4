/* The parts of Oarlock that cannot be Python. _native.pyi documents each function. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <poll.h>
#include <sys/socket.h>
#include <time.h>

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static PyObject *beat(PyObject *module, PyObject *args) {
    Py_buffer stamp, lease;
    int period_ms;
    long long grace_ns;
    if (!PyArg_ParseTuple(args, "w*y*iL", &stamp, &lease, &period_ms, &grace_ns)) return NULL;
    PyEval_SaveThread();
    for (int64_t held_until = now_ns(); now_ns() < held_until + grace_ns; poll(NULL, 0, period_ms)) {
        __atomic_store_n((int64_t *)stamp.buf, now_ns(), __ATOMIC_RELAXED);
        int64_t until = __atomic_load_n((int64_t *)lease.buf, __ATOMIC_RELAXED);
        if (until > held_until) held_until = until;
    }
    _exit(1);
}

static PyObject *ping(PyObject *module, PyObject *args) {
    struct pollfd link = {.events = POLLIN};
    const char *frame;
    Py_ssize_t size;
    int period_ms;
    if (!PyArg_ParseTuple(args, "iy#i", &link.fd, &frame, &size, &period_ms)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    while (send(link.fd, frame, size, MSG_NOSIGNAL) == size && poll(&link, 1, period_ms) <= 0) {}
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {{"beat", beat, METH_VARARGS}, {"ping", ping, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "oarlock._native", NULL, -1, functions};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
