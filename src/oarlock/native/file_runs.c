/* Gathers a tensor's slice from its file in one call. Made from Python, the many short system calls would
   each hand the GIL over, and eight threads were then slower than one. */
#include "native.h"
#include <fcntl.h>
#include <sys/uio.h>

enum { MAX_BUFFERS = 1024, GAP_BYTES = 4096 }; /* Reading a shorter gap is quicker than another call. */
typedef struct {
    uint64_t start, size;
} Run;

static bool gather(int fd, Py_buffer *into, const Run *runs, size_t run_count, uint64_t row, uint64_t stride,
                   uint64_t skip) {
    struct iovec batch[MAX_BUFFERS];
    char gap[GAP_BYTES];
    uint64_t start = 0, end = 0, count = 0;
    for (size_t i = 0, at = 0; at < (size_t)into->len; i++) {
        Run run = runs[i % run_count];
        uint64_t skipped = MIN(skip, run.size), from = row + i / run_count * stride + run.start + skipped;
        size_t size = MIN(run.size - skipped, into->len - at);
        skip -= skipped;
        if (!size) continue;
        if (count && (from - end > GAP_BYTES || count + 2 > MAX_BUFFERS)) {
            if (preadv(fd, batch, count, start) != (ssize_t)(end - start)) return false;
            count = 0;
        }
        if (count) batch[count++] = (struct iovec){gap, from - end};
        else start = from;
        batch[count++] = (struct iovec){(char *)into->buf + at, size};
        at += size, end = from + size;
    }
    return preadv(fd, batch, count, start) == (ssize_t)(end - start);
}

static PyObject *py_read_runs(PyObject *module, ARGUMENTS) {
    Buffer into = {0}, runs = {0};
    PyObject *path;
    uint64_t row, stride, skip;
    PARSE("owrnnn", &path, &into, &runs, &row, &stride, &skip);
    REQUIRE(PyBytes_Check(path) && (size_t)runs.len >= sizeof(Run) && ((Run *)runs.buf)->size);
    struct stat status;
    bool whole;
    int error;
    Py_BEGIN_ALLOW_THREADS
    errno = 0;
    int fd = open(PyBytes_AS_STRING(path), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    whole = fd >= 0 && gather(fd, &into, runs.buf, runs.len / sizeof(Run), row, stride, skip) &&
            !fstat(fd, &status);
    error = errno;
    if (fd >= 0) close(fd);
    Py_END_ALLOW_THREADS
    if (!whole)
        return (errno = error) ? PyErr_SetFromErrnoWithFilename(PyExc_OSError, PyBytes_AS_STRING(path))
                               : Py_NewRef(Py_None);
    return Py_BuildValue("KLL", (unsigned long long)status.st_ino, (long long)status.st_size,
                         status.st_mtim.tv_sec * 1000000000LL + status.st_mtim.tv_nsec);
}

static PyMethodDef functions[] = {EXPORT(read_runs), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
