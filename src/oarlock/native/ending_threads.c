/* Keeps C's exit handlers from running beside a thread that is ending. */
#include "native.h"
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

enum { MOST_LOOKS = 500, QUIET_LOOKS = 2 }; /* In one look, a thread can wake another and then be gone. */

static bool runs(DIR *tasks, const char *id) {
    char text[128];
    snprintf(text, sizeof text, "%.32s/stat", id);
    int fd = openat(dirfd(tasks), text, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return false;
    ssize_t size = read(fd, text, sizeof text - 1);
    close(fd);
    text[MAX(size, 0)] = 0;
    char *name_end = strrchr(text, ')');
    return name_end && name_end[1] && (name_end[2] == 'R' || name_end[2] == 'D');
}

static bool another_runs(DIR *tasks) {
    rewinddir(tasks);
    for (struct dirent *task; (task = readdir(tasks));)
        if (task->d_name[0] != '.' && atol(task->d_name) != syscall(SYS_gettid) && runs(tasks, task->d_name))
            return true;
    return false;
}

static void await_quiet(void) {
    DIR *tasks = opendir("/proc/self/task");
    if (!tasks) return;
    for (int looks = 0, quiet = 0; looks < MOST_LOOKS && quiet < QUIET_LOOKS; looks++) {
        quiet = another_runs(tasks) ? 0 : quiet + 1;
        if (!quiet) poll(NULL, 0, 1);
    }
    closedir(tasks);
}

static PyObject *py_await_threads_at_exit(PyObject *module, ARGUMENTS) {
    return atexit(await_quiet) ? PyErr_NoMemory() : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {EXPORT(await_threads_at_exit), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
