/* Keeps a finished script's process, with its links and heartbeats but no Python, until the end. */
#include "waiting.h"
#include <poll.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/wait.h>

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

#ifdef __GLIBC__ /* No other tells a handler the status. */
static int64_t forks_of_script;

static void end_script(int status, void *callback) {
    if (status & 0xff || script.pid || forks != forks_of_script || !Py_IsInitialized()) return;
    fflush(NULL);
    PyGILState_Ensure();
    PyObject_CallNoArgs(callback);
}
#endif

static PyObject *py_on_native_exit(PyObject *module, ARGUMENTS) {
    PyObject *callback;
    PARSE("o", &callback);
#ifdef __GLIBC__
    forks_of_script = forks;
    if (on_exit(end_script, Py_NewRef(callback))) return PyErr_NoMemory();
#endif
    Py_RETURN_NONE;
}

static pid_t successor;
static void pass_on(int number) { kill(successor, number); }

static PyObject *py_await_successor(PyObject *module, ARGUMENTS) {
    static const int passed[] = {SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM};
    uint64_t pid;
    PARSE("n", &pid);
    successor = pid;
    signal(SIGCHLD, SIG_DFL);
    for (size_t i = 0; i < sizeof passed / sizeof *passed; i++) signal(passed[i], pass_on);
    siginfo_t end;
    while (waitid(P_PID, successor, &end, WEXITED | WNOWAIT)) /* Unreaped, so its pid is never another's. */
        if (errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError);
    return PyLong_FromLong(end.si_status + 128 * (end.si_code != CLD_EXITED));
}

static PyMethodDef functions[] = {EXPORT(prepare_to_stay),
                                  EXPORT(stay_after_exit),
                                  EXPORT(on_native_exit),
                                  EXPORT(await_successor),
                                  {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
