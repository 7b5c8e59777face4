/* Reads and writes on sockets and pipes, plain or under TLS. See _io/byte_stream.py. */
#include "byte_stream.h"
#include "frames.h"
#include "tls.h"
#include <sys/socket.h>

enum { MAX_BUFFERS = 256, SHORT_BYTES = 32 << 10 };

static _Thread_local bool keeps_gil;

static PyThreadState *release_gil_for(size_t size) {
    return keeps_gil && size <= SHORT_BYTES ? NULL : PyEval_SaveThread();
}

static PyObject *py_keep_gil_for_short_io(PyObject *module, ARGUMENTS) {
    keeps_gil = true;
    Py_RETURN_NONE;
}

ssize_t read_link(int fd, Tls *tls, const struct iovec *parts, int part_count) {
    return tls ? read_tls(fd, tls, parts, part_count) : readv(fd, parts, part_count);
}

static sigset_t only_sigpipe(void) {
    sigset_t set;
    return sigemptyset(&set), sigaddset(&set, SIGPIPE), set;
}

sigset_t hold_sigpipe(void) {
    sigset_t broken_pipe = only_sigpipe(), mask;
    return pthread_sigmask(SIG_BLOCK, &broken_pipe, &mask), mask;
}

void drop_sigpipe(sigset_t mask, bool fell_short) {
    int error = errno;
    sigset_t broken_pipe = only_sigpipe();
    if (fell_short) sigtimedwait(&broken_pipe, NULL, &(struct timespec){0});
    pthread_sigmask(SIG_SETMASK, &mask, NULL), errno = error;
}

ssize_t write_link(int fd, Tls *tls, const struct iovec *parts, int part_count) {
    if (tls) return write_tls(fd, tls, NULL, parts, part_count);
    ssize_t count =
        sendmsg(fd, &(struct msghdr){.msg_iov = (void *)parts, .msg_iovlen = part_count}, MSG_NOSIGNAL);
    if (count >= 0 || errno != ENOTSOCK) return count;
    sigset_t mask = hold_sigpipe();
    count = writev(fd, parts, part_count);
    return drop_sigpipe(mask, true), count;
}

/* For a call that has returned -1. */
static PyObject *nothing_yet(void) {
    return errno == EAGAIN || errno == EINTR ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *move(ARGUMENTS, bool writing) {
    int fd;
    Tls *tls;
    PyObject *buffers, *result = NULL;
    PARSE("dto", &fd, &tls, &buffers);
    REQUIRE(PyTuple_Check(buffers));
    Py_buffer views[MAX_BUFFERS];
    struct iovec parts[MAX_BUFFERS];
    int held = 0, wanted = MIN(PyTuple_GET_SIZE(buffers), MAX_BUFFERS);
    int flags = writing ? PyBUF_SIMPLE : PyBUF_WRITABLE;
    for (; held < wanted && !PyObject_GetBuffer(PyTuple_GET_ITEM(buffers, held), views + held, flags); held++)
        parts[held] = (struct iovec){views[held].buf, views[held].len};
    if (held == wanted) {
        size_t size = 0;
        for (int i = 0; i < held; i++) size += parts[i].iov_len;
        PyThreadState *thread = release_gil_for(size);
        ssize_t count = (writing ? write_link : read_link)(fd, tls, parts, held);
        retake_gil(thread);
        if (writing && count < 0 && (errno == EAGAIN || errno == EINTR)) count = 0;
        result = count < 0 ? nothing_yet() : PyLong_FromSsize_t(count);
    }
    while (held) PyBuffer_Release(views + --held);
    return result;
}

static PyObject *py_write_buffers(PyObject *module, ARGUMENTS) { return move(args, arg_count, true); }
static PyObject *py_read_buffers(PyObject *module, ARGUMENTS) { return move(args, arg_count, false); }

static PyObject *py_read_bytes(PyObject *module, ARGUMENTS) {
    int fd;
    Tls *tls;
    uint64_t size, peeks;
    PARSE("dtnn", &fd, &tls, &size, &peeks);
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, size);
    if (!bytes) return NULL;
    char *to = PyBytes_AS_STRING(bytes);
    PyThreadState *thread = release_gil_for(size);
    ssize_t count = !peeks ? read_link(fd, tls, &(struct iovec){to, size}, 1)
                    : tls  ? peek_tls(fd, tls, to, size)
                           : recv(fd, to, size, MSG_PEEK | MSG_DONTWAIT);
    retake_gil(thread);
    if (count < 0) Py_SETREF(bytes, nothing_yet());
    else _PyBytes_Resize(&bytes, count);
    return bytes;
}

static PyMethodDef functions[] = {
    EXPORT(write_buffers), EXPORT(read_buffers), EXPORT(read_bytes), EXPORT(keep_gil_for_short_io), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
