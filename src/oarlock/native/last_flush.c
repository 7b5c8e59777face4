/* Flushes files on disk without the GIL, which a native call may keep until the worker is killed.

   A buffered file has a lock of its own, under which Python writes it out with the GIL released. This takes
   that lock and does the same. A text file has no lock, so it is made to keep nothing back. */
#include "last_flush.h"
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>

/* As in CPython 3.11 to 3.14. A file that does not look like this is left alone. */
typedef struct {
    PyObject head;
    PyObject *raw;
    int ok, detached, readable, writable;
    char finalizing;
    int fast_closed_checks;
    off_t abs_pos;
    char *buffer;
    off_t pos, raw_pos, read_end, write_pos, write_end;
    PyThread_type_lock lock;
    unsigned long owner;
    Py_ssize_t buffer_size, buffer_mask;
    PyObject *dict;
} Buffered;

typedef struct Kept {
    struct Kept *next;
    Buffered *file;
    int fd;
    struct stat opened;
} Kept;

enum { LOCK_WAIT_US = 10000 };
static Kept *kept; /* Changed only with both the GIL and the mutex. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static Kept **place_of(PyObject *file) {
    Kept **place = &kept;
    while (*place && (PyObject *)(*place)->file != file) place = &(*place)->next;
    return place;
}

bool is_flushed_last(PyObject *file) { return *place_of(file); }

void forget_last_flush(PyObject *file) {
    Kept **place = place_of(file), *found = *place;
    if (!found) return;
    pthread_mutex_lock(&mutex);
    *place = found->next;
    pthread_mutex_unlock(&mutex);
    free(found);
}

void flush_last(PyObject *object, PyTypeObject *base, PyObject *raw) {
    Kept entry = {kept, (Buffered *)object}, *copy;
    if (base->tp_dictoffset != offsetof(Buffered, dict) || entry.file->raw != raw) return;
    if (entry.file->write_end != -1 || strcmp(Py_TYPE(raw)->tp_name, "_io.FileIO")) return;
    if ((entry.fd = PyObject_AsFileDescriptor(raw)) < 0) return PyErr_Clear();
    if (fstat(entry.fd, &entry.opened) || !S_ISREG(entry.opened.st_mode)) return;
    if (!(copy = malloc(sizeof entry))) return;
    pthread_mutex_lock(&mutex);
    entry.next = kept, *copy = entry, kept = copy;
    pthread_mutex_unlock(&mutex);
}

static void write_out(Kept *entry, Buffered *file) {
    struct stat now;
    if (!file->buffer || file->write_pos >= file->write_end || file->raw_pos < 0) return;
    /* The descriptor may have been closed beneath the file, and its number used again. */
    if (fstat(entry->fd, &now) || now.st_dev != entry->opened.st_dev || now.st_ino != entry->opened.st_ino)
        return;
    /* `tell` takes no lock. So where Python can write the same bytes again, nothing that it reads is changed.
     */
    bool appends = fcntl(entry->fd, F_GETFL) & O_APPEND;
    off_t start = lseek(entry->fd, 0, SEEK_CUR) - file->raw_pos, next = file->write_pos;
    for (ssize_t count = 1; count > 0 && next < file->write_end; next += MAX(count, 0))
        count = pwrite(entry->fd, file->buffer + next, file->write_end - next, appends ? 0 : start + next);
    if (!appends) return;
    file->abs_pos = lseek(entry->fd, 0, SEEK_END);
    file->raw_pos = file->write_pos = next;
}

static void *flush_all(void *unused) {
    pthread_mutex_lock(&mutex);
    for (Kept *each = kept; each && Py_IsInitialized(); each = each->next)
        if (PyThread_acquire_lock_timed(each->file->lock, LOCK_WAIT_US, 0) == PY_LOCK_ACQUIRED) {
            write_out(each, each->file);
            PyThread_release_lock(each->file->lock);
        }
    pthread_mutex_unlock(&mutex);
    fflush(NULL);
    return NULL;
}

static bool is_in_a_write(void) {
    for (Kept *each = kept; each; each = each->next)
        if (each->file->owner == PyThread_get_thread_ident()) return true;
    return false;
}

static int call_after_write(void *action) {
    if (is_in_a_write() && !Py_AddPendingCall(call_after_write, action)) return 0;
    PyObject *result = PyObject_CallNoArgs(action);
    Py_DECREF(action);
    Py_XDECREF(result);
    return -!result;
}

static PyObject *py_put_off_if_writing(PyObject *module, ARGUMENTS) {
    PyObject *action;
    PARSE("o", &action);
    if (!is_in_a_write() || Py_AddPendingCall(call_after_write, action)) Py_RETURN_FALSE;
    Py_INCREF(action);
    Py_RETURN_TRUE;
}

static PyMethodDef functions[] = {EXPORT(put_off_if_writing), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }

void start_last_flush(void) {
    pthread_t thread;
    if (!pthread_create(&thread, NULL, flush_all, NULL)) pthread_detach(thread);
}
