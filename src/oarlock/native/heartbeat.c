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

static PyObject *py_ping(PyObject *module, ARGUMENTS) {
    Buffer words = {0};
    int fd;
    Tls *tls;
    uint64_t period_ms;
    PARSE("dtwn", &fd, &tls, &words, &period_ms);
    REQUIRE(words.len >= 32);
    _Atomic int64_t *reports = words.buf, *sent_ns = reports + 1, *granted_ns = reports + 2,
                    *is_fenced = reports + 3;
    struct pollfd link = {.fd = fd, .events = POLLIN};
    PyThreadState *thread = PyEval_SaveThread();
    int64_t due_ns = 0; /* Never, until the echo has come. */
    for (;;) {
        char heard[1024];
        ssize_t size = read_link(fd, tls, &(struct iovec){heard, sizeof heard}, 1), asks = 0;
        if (!size || (size < 0 && errno != EAGAIN)) break;
        for (ssize_t i = 0; i < size; i++)
            if (heard[i]) asks++;
            else due_ns = *sent_ns + period_ms * 1000000;
        /* A write wakes the store, which may take the core for long. So one has all that is owed. */
        Header owed[2];
        int64_t now = now_ns(), count = 0;
        if (asks && !*is_fenced) *granted_ns = now; /* Then `stop_granting` sees this, or is seen. */
        if (asks && !*is_fenced) owed[count++] = make_header(1, asks, now, 0, 0);
        if (now >= due_ns) owed[count++] = make_header(0, *reports, *sent_ns = now, 0, 0), due_ns = INT64_MAX;
        ssize_t length = count * sizeof *owed;
        if (length && write_link(fd, tls, &(struct iovec){owed, length}, 1) != length) break;
        if (size < 0) {
            int next_ms = tend_links(period_ms / 2);
            poll(&link, 1, MIN(next_ms, (due_ns - now) / 1000000 + 1));
        }
    }
    leave_links();
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyObject *py_stop_granting(PyObject *module, ARGUMENTS) {
    Buffer words = {0};
    PARSE("w", &words);
    REQUIRE(words.len >= 32);
    _Atomic int64_t *granted_ns = (_Atomic int64_t *)words.buf + 2, *is_fenced = granted_ns + 1;
    *is_fenced = 1;
    return PyLong_FromLongLong(*granted_ns);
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

static PyMethodDef functions[] = {EXPORT(now_ns),        EXPORT(beat),   EXPORT(ping),
                                  EXPORT(stop_granting), EXPORT(repeat), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
