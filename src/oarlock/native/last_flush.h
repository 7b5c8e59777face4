#pragma once
#include "native.h"

/* These three need the GIL. A file must be forgotten before it is freed, or set up again. */
void flush_last(PyObject *file, PyTypeObject *base, PyObject *raw);
void forget_last_flush(PyObject *file);
bool is_flushed_last(PyObject *file);
/* On a thread of its own, since a disk may stall. */
void start_last_flush(void);
