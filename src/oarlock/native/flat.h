/* _codec/flat.py describes the format. */
#pragma once
#include "native.h"

enum { ALIGN = 16 };
enum { MARSHAL_VERSION = 2 }; /* The last that keeps no table of repeated objects. */

/* The values that marshal carries faithfully, and that nothing can alter. Subclasses are neither. */
bool is_plain(PyObject *value);
bool is_array(PyObject *value);
/* As `marshal_flat`. */
PyObject *marshal_flat(PyObject *head, PyObject *values, size_t limit_bytes);

/* Bytes that have come. Arrays take over `owner` if it is a bytearray, and otherwise get copies. */
typedef struct {
    const char *data;
    size_t size;
    PyObject *owner; /* Or NULL. */
} Received;
/* The tuple of values that begins at `start`. */
PyObject *unmarshal_flat(Received payload, size_t start);
/* Takes over `value`, and puts it in a tuple that came from `unmarshal_flat`. False if it is NULL. */
bool replace_value(PyObject *values, Py_ssize_t index, PyObject *value);
