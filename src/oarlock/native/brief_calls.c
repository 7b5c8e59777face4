/* System calls that never block, and so keep the GIL, which Python's own give up. */
#include "native.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

static PyObject *py_change_epoll(PyObject *module, ARGUMENTS) {
    int epoll, fd;
    uint64_t before, after;
    PARSE("ddnn", &epoll, &fd, &before, &after);
    int change = !before ? EPOLL_CTL_ADD : after ? EPOLL_CTL_MOD : EPOLL_CTL_DEL;
    if (epoll_ctl(epoll, change, fd, &(struct epoll_event){after, {.fd = fd}}))
        return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *py_set_event(PyObject *module, ARGUMENTS) {
    int fd;
    PARSE("d", &fd);
    return eventfd_write(fd, 1) ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static PyObject *py_clear_event(PyObject *module, ARGUMENTS) {
    int fd;
    PARSE("d", &fd);
    return eventfd_read(fd, &(eventfd_t){0}) && errno != EAGAIN ? PyErr_SetFromErrno(PyExc_OSError)
                                                                : Py_NewRef(Py_None);
}

static PyObject *py_shut_down(PyObject *module, ARGUMENTS) {
    int fd;
    PARSE("d", &fd);
    shutdown(fd, SHUT_RDWR);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    EXPORT(change_epoll), EXPORT(set_event), EXPORT(clear_event), EXPORT(shut_down), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
