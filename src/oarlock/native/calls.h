#pragma once
#include "flat.h"

/* The first arguments of `call_positional`, which its stub documents. */
typedef struct {
    PyObject *places, *look_up, *definitions, *resolve, *before_call;
} Decoder;
enum { DECODER_COUNT = sizeof(Decoder) / sizeof(PyObject *) };

PyObject *call_positional(const Decoder *decoder, Received payload, PyObject *on_call);
