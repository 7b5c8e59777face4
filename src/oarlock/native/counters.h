/* ../_native/counters.pyi documents `leased` and `finish`. */
#pragma once
#include "waiting.h"

typedef struct {
    PyObject_HEAD
    Py_buffer memory, lease;
    CounterArray counters;
    size_t index;
    int64_t forks;
} Counters;
extern PyTypeObject CountersType;

bool is_leased(Counters *done, int64_t now);
bool finish_command(Counters *done, int64_t value, int64_t now);
