/* Changes another thread's directory. Linux lets only the thread itself do that, so a signal asks it to. */
#include "native.h"
#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

static void enter(int number, siginfo_t *request, void *context) {
    int callers_errno = errno;
    if (request->si_code == SI_QUEUE && request->si_pid == getpid() && !unshare(CLONE_FS))
        (void)!chdir(request->si_value.sival_ptr);
    errno = callers_errno;
}

/* One that the program does not use. Real-time signals arrive in the order in which they were sent. */
static int own_signal(void) {
    struct sigaction old, ours = {.sa_sigaction = enter, .sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK};
    for (int number = SIGRTMAX - 4; number >= SIGRTMIN && !sigaction(number, NULL, &old); number--)
        if (old.sa_sigaction == enter || (old.sa_handler == SIG_DFL && !sigaction(number, &ours, NULL)))
            return number;
    return -1;
}

static PyObject *py_move_thread(PyObject *module, ARGUMENTS) {
    uint64_t thread;
    PyObject *path;
    PARSE("no", &thread, &path);
    REQUIRE(PyBytes_CheckExact(path));
    siginfo_t request = {.si_signo = own_signal(), .si_code = SI_QUEUE};
    request.si_pid = getpid(), request.si_value.sival_ptr = PyBytes_AS_STRING(path);
    return PyBool_FromLong(
        !syscall(SYS_rt_tgsigqueueinfo, getpid(), (pid_t)thread, request.si_signo, &request));
}

static PyMethodDef functions[] = {EXPORT(move_thread), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
