/* Keeps a finished script's process, with its links and heartbeats but no Python, until the end. */
#include "waiting.h"
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/eventfd.h>
#include <sys/file.h>

/* The buffers are never released, since they are needed after the interpreter has gone. */
static struct {
    Py_buffer done, moved_ns, idle, stage, ended;
    uint64_t command, last_stage;
    pid_t pid, relay;
} script;

static _Atomic int64_t *word(Py_buffer *buffer) { return buffer->buf; }

static int holds_a_lock(int fd) {
    char path[48], text[1024];
    snprintf(path, sizeof path, "/proc/self/fdinfo/%d", fd);
    int info = open(path, O_RDONLY | O_CLOEXEC);
    if (info < 0) return 0;
    ssize_t size = read(info, text, sizeof text - 1);
    close(info);
    text[MAX(size, 0)] = 0;
    return strstr(text, "\nlock:") != NULL;
}

/* Unlocking would take the lock from a child that shares it. Closing would lose what a library's
   destructor has yet to write. So the file is opened again, in the same place. */
static void release_locks_of(int fd) {
    char path[48];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int copy = open(path, (fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND)) | O_NONBLOCK | O_CLOEXEC);
    if (copy < 0) {
        flock(fd, LOCK_UN);
        close(dup(fd)); /* Any close drops the process's record locks. */
        return;
    }
    lseek(copy, lseek(fd, 0, SEEK_CUR), SEEK_SET);
    dup2(copy, fd);
    close(copy);
}

/* As the process's exit would, since other ranks may be waiting for them. */
static void release_locks(void) {
    DIR *folder = opendir("/proc/self/fd");
    if (!folder) return;
    for (struct dirent *entry; (entry = readdir(folder));)
        if (entry->d_name[0] != '.' && holds_a_lock(atoi(entry->d_name)))
            release_locks_of(atoi(entry->d_name));
    closedir(folder);
}

static void stay(void) {
    if (script.pid != getpid()) return;
    for (int number = 1; number < NSIG; number++) signal(number, SIG_IGN);
    release_locks();
    *word(&script.stage) = script.last_stage;
    *word(&script.moved_ns) = now_ns();
    publish(script.done.buf, script.command);
    *word(&script.idle) = 1;
    while (!*word(&script.ended) && getppid() == script.relay) poll(NULL, 0, 10);
}

static void flush_and_stay(void) {
    fflush(NULL);
    stay();
}

static PyObject *py_prepare_to_stay(PyObject *module, ARGUMENTS) {
    script.relay = getppid();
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

/* Python's exit stops a thread where it asks for the GIL, which would be between a read and its count. */
static PyObject *py_discard(PyObject *module, ARGUMENTS) {
    int pipe, counter;
    char bytes[1 << 12];
    PARSE("dd", &pipe, &counter);
    PyThreadState *thread = PyEval_SaveThread();
    for (ssize_t count; (count = read(pipe, bytes, sizeof bytes)) > 0 || (count && errno == EINTR);)
        eventfd_write(counter, MAX(count, 0));
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(discard), EXPORT(prepare_to_stay), EXPORT(stay_after_exit), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
