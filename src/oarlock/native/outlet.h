/* Writes to a link that must never block: what it does not take is queued in a bytearray. */
#pragma once
#include "native.h"
#include <sys/uio.h>

enum { MOST_PARTS = 1024 }; /* What Linux takes in one write. */
typedef struct {
    struct iovec parts[MOST_PARTS];
    size_t count, size;
} Parts;

static inline void add_part(Parts *all, void *bytes, size_t size) {
    all->parts[all->count++] = (struct iovec){bytes, size}, all->size += size;
}

typedef struct {
    int fd;
    Tls *tls;
    PyObject *unsent;
    bool is_clear; /* Whether that was empty. */
    size_t written;
} Outlet;

/* From a tuple of the first three. */
bool parse_outlet(PyObject *tuple, Outlet *outlet);
/* Needs no GIL. A link that has failed takes nothing, and so fails again when its queue is written. */
void write_to(Outlet *outlet, const Parts *all);
bool queue_rest(Outlet *outlet, const Parts *all);
