#pragma once
#include "native.h"
#include <fenv.h>

/* Returns whether it had to change the floating-point mode. Then `fesetenv(callers)` must follow. */
bool enter_default_mode(fenv_t *callers);

/* Returns whether an integer did not fit. */
bool reduce_sources(uint64_t kernel, char *out, const char **sources, size_t source_count, size_t items);
size_t item_bytes(uint64_t kernel, bool of_output);
