#pragma once
#include "native.h"

/* CRC32C of `from`, continuing from `seed`. Also copies it, in the same pass, unless `to` is NULL. */
uint32_t crc(uint32_t seed, const void *from, size_t size, void *to);

/* The same, but the copy goes straight to memory, so the lines that it fills are neither fetched nor taken
   back from other cores first. It suits a slot that other cores will read, and a result of HUGE_BYTES or
   more, which will not stay in cache. On x86 its stores are not ordered with later ones until a sequentially
   consistent fence. */
uint32_t crc_past_cache(uint32_t seed, const void *from, size_t size, void *to);
enum { HUGE_BYTES = 8 << 20 };

/* The width of the vectors that the checksum is folded in, or 0. */
extern int crc_bits;
/* The factors that move a lane of a fold 64 bytes on. */
extern const uint64_t crc_by_64_bytes[2];

/* Asks for the PREFETCH_BYTES at `at`, which another core wrote. */
enum { PREFETCH_BYTES = 1024 };
static inline void prefetch(const char *data, size_t at, size_t size) {
    for (size = MIN(size, at + PREFETCH_BYTES); at < size; at += 64) __builtin_prefetch(data + at);
}
