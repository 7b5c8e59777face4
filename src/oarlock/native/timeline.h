#pragma once
#include "native.h"

extern long long all_unfinished; /* The commands of all timelines. */

/* Returns false, with an error set, unless the next `timeline_add` has room. */
bool timeline_reserve(PyObject *timeline);
/* `mask` is bytes with a bit for each of the command's ranks, or with none for all of them. */
void timeline_add(PyObject *timeline, int64_t number, PyObject *mask);
