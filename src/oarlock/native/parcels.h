/* Small batches that a busy controller leaves to one thread, which writes them without the GIL. */
#pragma once
#include "outlet.h"

enum { MOST_PARCEL_LINKS = 8 };

typedef struct {
    char *bytes;
    size_t size, room;
} Bytes;

/* One session's. All zeros at first, but for `timer`. Its functions need the GIL, and take one caller at a
 * time. */
typedef struct Parcel {
    struct Parcel *next;
    PyObject *links; /* The tuple of its outlets. NULL if it has been taken back. */
    Outlet outlets[MOST_PARCEL_LINKS];
    size_t count;
    Bytes queued, begun;
    int timer; /* Is made to expire if a link does not take all. */
    int64_t forks;
    bool is_listed, is_in_hand, is_stuck;
} Parcel;

/* Returns whether the thread will write `all`, which has that many `frames`. */
bool leave_parcel(Parcel *parcel, PyObject *links, Outlet *outlets, const Parts *all, size_t frames);
/* Moves what it has yet to write to its outlets' queues. Returns whether there was any, or -1 if it raises.
 */
int take_parcel_back(Parcel *parcel);
void drop_parcel(Parcel *parcel);
