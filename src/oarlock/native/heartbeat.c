/* Heartbeats that need no GIL. */
#include "frames.h"
#include "byte_stream.h"
#include "last_flush.h"
#include "outages.h"
#include "waiting.h"
#include <errno.h>
#include <poll.h>

static PyObject *py_now_ns(PyObject *module, ARGUMENTS) { return PyLong_FromLongLong(now_ns()); }

static void sleep_tending(int period_ms) {
    int64_t until_ms = now_ns() / 1000000 + period_ms;
    for (int left_ms = period_ms; left_ms > 0; left_ms = until_ms - now_ns() / 1000000) {
        int next_ms = tend_links(period_ms);
        poll(NULL, 0, MIN(next_ms, left_ms));
    }
}

static PyObject *py_beat(PyObject *module, ARGUMENTS) {
    Buffer words = {0}, exit_at = {0};
    uint64_t period_ms;
    PARSE("wrn", &words, &exit_at, &period_ms);
    REQUIRE(words.len >= 16 && exit_at.len >= 8);
    _Atomic int64_t *beat_ns = words.buf, *beats = beat_ns + 1;
    PyEval_SaveThread();
    for (int64_t now; (now = now_ns()) < *(_Atomic int64_t *)exit_at.buf; sleep_tending(period_ms)) {
        *beat_ns = now;
        ++*beats;
        /* The kill comes one period before that time. */
        if (*(_Atomic int64_t *)exit_at.buf - now < 4 * (int64_t)period_ms * 1000000) start_last_flush();
    }
    _exit(1);
}

static bool send_header(int fd, Tls *tls, Header header) {
    return write_link(fd, tls, &(struct iovec){&header, sizeof header}, 1) == sizeof header;
}

static PyObject *py_ping(PyObject *module, ARGUMENTS) {
    Buffer words = {0};
    int fd;
    Tls *tls;
    uint64_t period_ms;
    PARSE("dtwn", &fd, &tls, &words, &period_ms);
    REQUIRE(words.len >= 24);
    _Atomic int64_t *reports = words.buf, *sent_ns = reports + 1, *granted_ns = reports + 2;
    struct pollfd link = {.fd = fd, .events = POLLIN};
    PyThreadState *thread = PyEval_SaveThread();
    int64_t due_ns = 0; /* Never, until the echo has come. */
    for (bool is_open = true; is_open;) {
        char is_asked;
        ssize_t size = read_link(fd, tls, &(struct iovec){&is_asked, 1}, 1);
        int64_t now = now_ns();
        if (size == 1 && is_asked) is_open = send_header(fd, tls, make_header(1, 0, *granted_ns = now, 0, 0));
        else if (size == 1) due_ns = *sent_ns + period_ms * 1000000;
        else if (!size || errno != EAGAIN) is_open = false;
        else if (now < due_ns) {
            int next_ms = tend_links(period_ms / 2);
            poll(&link, 1, MIN(next_ms, (due_ns - now) / 1000000 + 1));
        } else
            is_open = send_header(fd, tls, make_header(0, *reports, *sent_ns = now, 0, 0)),
            due_ns = INT64_MAX;
    }
    leave_links();
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyObject *py_repeat(PyObject *module, ARGUMENTS) {
    Buffer frame = {0};
    PyObject *pairs;
    uint64_t stop_fd, period_ms;
    PARSE("ornn", &pairs, &frame, &stop_fd, &period_ms);
    REQUIRE(PyTuple_Check(pairs) && PyTuple_GET_SIZE(pairs) <= 2 * MAX_MEMBERS);
    int fds[MAX_MEMBERS], count = PyTuple_GET_SIZE(pairs) / 2;
    Tls *sessions[MAX_MEMBERS];
    for (int i = 0; i < count; i++)
        if (!parse(&PyTuple_GET_ITEM(pairs, 2 * i), 2, "dt", fds + i, sessions + i)) return NULL;
    struct pollfd stop = {.fd = stop_fd, .events = POLLIN};
    PyThreadState *thread = PyEval_SaveThread();
    while (poll(&stop, 1, period_ms) <= 0)
        for (int i = 0; i < count; i++) {
            struct pollfd link = {.fd = fds[i], .events = POLLOUT};
            if (poll(&link, 1, 0) > 0 && link.revents == POLLOUT)
                write_link(link.fd, sessions[i], &(struct iovec){frame.buf, frame.len}, 1);
        }
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(now_ns), EXPORT(beat), EXPORT(ping), EXPORT(repeat), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
