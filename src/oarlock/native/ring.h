#pragma once
#include "frames.h"
#include "waiting.h"

typedef struct {
    PyObject_HEAD
    Py_buffer memory;
    CounterArray counters;
    int64_t position; /* Where this process has got to. */
    int64_t seen; /* The other side's counter, when it was last loaded. */
    int64_t wanted; /* Where the frame ends that the reader waits for. */
    size_t mapped_bytes; /* How much of its memory a reader has asked to have mapped. */
} Ring;
extern PyTypeObject RingType;

Cursor cursor(Ring *ring);
/* For a writer: shows readers all that is before `to`; wakes those that poll, if there is anything new. */
void wrote(Ring *ring, Cursor *to);
void wake_for_news(Ring *ring);
/* For a reader: has `seen` show what has come, unless it shows `enough` bytes already. */
void look_for_more(Ring *ring, size_t enough);
/* The header of a frame that is whole before `seen`, with `payload` at its payload. Then `consumed` is due.
   If there is none, it returns INCOMPLETE, and `wait` waits for one. Raises for any other outcome. */
Parsed next_header(Ring *ring, Header *header, Cursor *payload);
/* Leaves `wanted` where the whole frames before `seen` end, or after the one that fills the room. */
bool find_whole_frames(Ring *ring, uint64_t *room_bytes, bool *is_cut);
void consumed(Ring *ring, Cursor *to);
