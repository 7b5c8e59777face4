#pragma once
#include "native.h"
#include <fenv.h>

enum { BF16_SUM = 1, F32_SUM = 2, WIDE_IN = 1 << 8, WIDE_OUT = 1 << 9, WRAP = 1 << 10 };

/* Returns whether it had to change the floating-point mode. Then `fesetenv(callers)` must follow. */
bool enter_default_mode(fenv_t *callers);

/* Returns whether an integer did not fit. */
bool reduce_sources(uint64_t kernel, char *out, const char **sources, size_t source_count, size_t items);
/* Reduces as many of each source's `size` bytes as it has a quick way for, and returns how many. It continues
   each source's checksum over them. */
size_t add_and_check(uint64_t kernel, char *out, const char **sources, uint32_t *sums, size_t count,
                     size_t size);
size_t item_bytes(uint64_t kernel, bool of_output);

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define CLONES __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__)
#define CLONES __attribute__((target_clones("avx2", "default")))
#else
#define CLONES
#endif
