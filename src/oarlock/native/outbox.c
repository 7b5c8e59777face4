/* Lends a socket the pages that hold a frame, so that the kernel neither clears new pages nor fills them.

   The kernel reads those pages until the peer has the bytes, which on one machine is until it has read them.
   Only the peer's next collective shows that. So an outbox has two halves, which collectives use in turn.
   Whatever finds no room is sent as a copy. journal/lending-pages-to-a-socket.md has the measurements. */
#include "outbox.h"
#include "byte_stream.h"
#include "crc.h"
#include <stdatomic.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

enum { LEAST_BYTES = 6 << 10 };

typedef struct {
    uint64_t tag;
    size_t used;
} Half;

struct Outbox {
    PyObject_HEAD
    Py_buffer memory;
    int file;
    long long offset; /* Of `memory` in `file`. */
    Half halves[2], *current;
};

void begin_lending(Outbox *self, uint64_t tag) {
    Half *first = self->halves, *second = first + 1;
    self->current = first->tag == tag ? first : second->tag == tag || first->used ? second : first;
    if (!self->current->used) self->current->tag = tag;
    else if (self->current->tag != tag) self->current = NULL;
}

void take_back(Outbox *self, uint64_t tag) {
    for (int i = 0; i < 2; i++)
        if (self->halves[i].tag != tag) self->halves[i].used = 0;
}

ssize_t send_through(Outbox *self, int fd, const char *bytes, size_t size) {
    size_t room = self ? self->memory.len / 2 : 0;
    if (!room || !self->current || size < LEAST_BYTES || size > room - self->current->used)
        return send(fd, bytes, size, MSG_NOSIGNAL | MSG_DONTWAIT);
    size_t at = (self->current - self->halves) * room + self->current->used;
    crc_past_cache(0, bytes, size, (char *)self->memory.buf + at);
    atomic_thread_fence(memory_order_seq_cst);
    sigset_t mask = hold_sigpipe();
    ssize_t count = sendfile(fd, self->file, &(off_t){self->offset + at}, size);
    drop_sigpipe(mask, count < (ssize_t)size);
    if (count < 0 && (errno == EINVAL || errno == ENOSYS || errno == EPERM)) /* A sandbox may refuse it. */
        return send_through(NULL, fd, bytes, size);
    if (count > 0) self->current->used += (count + 63) / 64 * 64;
    return count;
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Outbox *self = (Outbox *)type->tp_alloc(type, 0);
    if (self &&
        !(PyArg_ParseTuple(args, "w*iL", &self->memory, &self->file, &self->offset) &&
          (self->memory.len % 128 == 0 || PyErr_Format(PyExc_ValueError, "halves must be whole lines"))))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void destroy(Outbox *self) {
    PyBuffer_Release(&self->memory);
    PyObject_Free(self);
}

static PyTypeObject OutboxType = {PyVarObject_HEAD_INIT(NULL, 0) "oarlock._native.Outbox", sizeof(Outbox),
                                  .tp_new = create, .tp_dealloc = (destructor)destroy};

/* Outboxes took 6 to 10% off a sum on a Zen 4, and added up to 6% on a Zen 3. So they are off on processors
   of that age. Turn them on for one where the journal's trial shows a gain. */
static PyObject *py_outboxes_pay(PyObject *module, ARGUMENTS) { return PyBool_FromLong(crc_bits == 512); }

static PyMethodDef functions[] = {EXPORT(outboxes_pay), {NULL}};
ON_IMPORT(module) {
    return PyModule_AddType(module, &OutboxType) || PyModule_AddFunctions(module, functions);
}
