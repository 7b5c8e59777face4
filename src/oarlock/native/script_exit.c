/* Keeps a finished script's process, with its links and heartbeats but no Python, until the end. */
#include "waiting.h"
#include <poll.h>
#include <signal.h>
#include <stdatomic.h>

/* The buffers are never released, since they are needed after the interpreter has gone. */
static struct {
    Py_buffer done, moved_ns, idle, stage, ended;
    uint64_t command, last_stage;
    pid_t pid;
} script;

static _Atomic int64_t *word(Py_buffer *buffer) { return buffer->buf; }

static void stay(void) {
    if (script.pid != getpid()) return;
    for (int number = 1; number < NSIG; number++) signal(number, SIG_IGN);
    *word(&script.stage) = script.last_stage;
    *word(&script.moved_ns) = now_ns();
    publish(script.done.buf, script.command);
    *word(&script.idle) = 1;
    while (!*word(&script.ended)) poll(NULL, 0, 10);
}

static void flush_and_stay(void) {
    fflush(NULL);
    stay();
}

static PyObject *py_prepare_to_stay(PyObject *module, ARGUMENTS) {
    if (atexit(flush_and_stay)) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *py_stay_after_exit(PyObject *module, ARGUMENTS) {
    uint64_t at_once;
    PARSE("wwwwrnnn", &script.done, &script.moved_ns, &script.idle, &script.stage, &script.ended,
          &script.command, &script.last_stage, &at_once);
    REQUIRE((size_t)script.done.len >= sizeof(Counter));
    REQUIRE(MIN(MIN(script.moved_ns.len, script.idle.len), MIN(script.stage.len, script.ended.len)) >= 8);
    script.pid = getpid();
    if (!at_once) Py_RETURN_NONE;
    stay();
    _exit(0);
}

static PyMethodDef functions[] = {EXPORT(prepare_to_stay), EXPORT(stay_after_exit), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
