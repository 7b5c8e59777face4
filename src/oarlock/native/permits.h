/* A command's permit to communicate. ../_native/permits.pyi documents the first three. */
#pragma once
#include "native.h"

bool begin_command(PyObject *health, PyObject *number);
bool expire_permit(void);
bool is_in_command(void);
/* The stream that its permit names, borrowed, or NULL. */
PyObject *callers_health(void);
/* Whether the caller works for that command of that stream. */
bool works_for(PyObject *health, int64_t command);
