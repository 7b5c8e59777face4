/* Heartbeats that need no GIL. */
#include "frames.h"
#include "quiet_write.h"
#include "waiting.h"
#include <errno.h>
#include <poll.h>
#include <sys/socket.h>

static PyObject *py_now_ns(PyObject *module, ARGUMENTS) { return PyLong_FromLongLong(now_ns()); }

static PyObject *py_beat(PyObject *module, ARGUMENTS) {
    Buffer words = {0}, exit_at = {0};
    uint64_t period_ms;
    PARSE("wrn", &words, &exit_at, &period_ms);
    REQUIRE(words.len >= 16 && exit_at.len >= 8);
    _Atomic int64_t *beat_ns = words.buf, *beats = beat_ns + 1;
    PyEval_SaveThread();
    for (int64_t now; (now = now_ns()) < *(_Atomic int64_t *)exit_at.buf; poll(NULL, 0, period_ms)) {
        *beat_ns = now;
        ++*beats;
    }
    _exit(1);
}

static bool is_echoed(struct pollfd *link) {
    char echo;
    ssize_t size;
    while ((size = recv(link->fd, &echo, 1, MSG_DONTWAIT)) < 0 && errno == EAGAIN) poll(link, 1, -1);
    return size == 1;
}

static PyObject *py_ping(PyObject *module, ARGUMENTS) {
    Buffer words = {0};
    uint64_t fd, period_ms;
    PARSE("nwn", &fd, &words, &period_ms);
    REQUIRE(words.len >= 16);
    _Atomic int64_t *reports = words.buf, *sent_ns = reports + 1;
    struct pollfd link = {.fd = fd, .events = POLLIN};
    PyThreadState *thread = PyEval_SaveThread();
    for (bool is_open = true; is_open;) {
        int64_t now = *sent_ns = now_ns();
        Header beat = make_header(0, *reports, now, 0, 0);
        is_open = send(fd, &beat, sizeof beat, MSG_NOSIGNAL) == sizeof beat && is_echoed(&link) &&
                  poll(&link, 1, period_ms) <= 0;
    }
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyObject *py_repeat(PyObject *module, ARGUMENTS) {
    Buffer fds = {0}, frame = {0};
    uint64_t stop_fd, period_ms;
    PARSE("rrnn", &fds, &frame, &stop_fd, &period_ms);
    struct pollfd stop = {.fd = stop_fd, .events = POLLIN};
    PyThreadState *thread = PyEval_SaveThread();
    while (poll(&stop, 1, period_ms) <= 0)
        for (size_t i = 0; i < fds.len / sizeof(int); i++) {
            struct pollfd link = {.fd = ((int *)fds.buf)[i], .events = POLLOUT};
            if (poll(&link, 1, 0) > 0 && link.revents == POLLOUT)
                write_quietly(link.fd, &(struct iovec){frame.buf, frame.len}, 1);
        }
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(now_ns), EXPORT(beat), EXPORT(ping), EXPORT(repeat), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
