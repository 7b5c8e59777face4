/* For a message that is moved whole, or not at all. These keep the GIL, so no other thread sees a part. */
#pragma once
#include "crc.h"
#include "ring.h"

enum { MOST_WHOLE_BYTES = 512 << 10 };

/* Overlaps the misses on a frame's header and first 4 KiB. The checksum asks for the rest in time. */
static inline void prefetch_frame(Cursor *c, size_t size) {
    size_t at = c->at % c->capacity, end = MIN(c->capacity, at + sizeof(Header) + MIN(size, 4096));
    for (; at < end; at += PREFETCH_BYTES) prefetch(c->data, at, end);
}

bool has_room(Ring *ring, size_t size);
/* Only if the ring `has_room` for the two together. */
void put_whole(Ring *ring, char *envelope, size_t head, char *data, size_t size, uint32_t detail,
               uint64_t number);
/* Reads chunks from `from` on, and moves only that cursor. False if one is late, damaged or not due. */
bool take_whole(Ring *ring, Cursor *from, char *to, size_t size, uint64_t number);
