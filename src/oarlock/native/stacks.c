/* Lets a look at a thread's Python stack do no harm. A signal can land while the interpreter is linking a
   frame, and faulthandler then follows a stray pointer. */
#include "native.h"
#include <errno.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct sigaction dumper, on_segv, on_bus;
static sigjmp_buf escape;
static _Atomic long reader; /* The thread that is reading its stack. */

static void on_fault(int number) {
    if (reader == syscall(SYS_gettid)) siglongjmp(escape, 1);
    sigaction(number, number == SIGSEGV ? &on_segv : &on_bus,
              NULL); /* The fault comes again, for that one. */
}

static void dump_safely(int number) {
    int callers_errno = errno;
    long nobody = 0;
    if (!atomic_compare_exchange_strong(&reader, &nobody, syscall(SYS_gettid))) return;
    struct sigaction guard = {.sa_handler = on_fault, .sa_flags = SA_ONSTACK};
    sigaction(SIGSEGV, &guard, &on_segv), sigaction(SIGBUS, &guard, &on_bus);
    if (!sigsetjmp(escape, true)) dumper.sa_handler(number);
    sigaction(SIGSEGV, &on_segv, NULL), sigaction(SIGBUS, &on_bus, NULL);
    reader = 0;
    errno = callers_errno;
}

static PyObject *py_guard_stack_dumps(PyObject *module, ARGUMENTS) {
    uint64_t number;
    PARSE("n", &number);
    struct sigaction guarded = {.sa_handler = dump_safely, .sa_flags = SA_RESTART};
    return sigaction(number, &guarded, &dumper) ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static PyObject *py_signal_thread(PyObject *module, ARGUMENTS) {
    uint64_t process, thread, number;
    PARSE("nnn", &process, &thread, &number);
    return PyBool_FromLong(!syscall(SYS_tgkill, (pid_t)process, (pid_t)thread, (int)number));
}

static PyMethodDef functions[] = {EXPORT(guard_stack_dumps), EXPORT(signal_thread), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
