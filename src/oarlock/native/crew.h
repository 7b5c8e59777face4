/* Threads that write one large batch to several links at once. None of this needs the GIL. */
#pragma once
#include "outlet.h"
#include <pthread.h>

typedef struct Job Job;
typedef struct {
    pthread_mutex_t lock; /* Never held while writing, or while waiting for the GIL. */
    pthread_cond_t has_work, is_done;
    Job *job;
    size_t members;
    _Atomic size_t busy;
    bool is_dismissed;
} Crew;

#define NEW_CREW \
    (Crew) { PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, PTHREAD_COND_INITIALIZER }
/* Writes to every outlet. Members take only those that the caller has not come to, so a late one delays
   nothing. For one thread at a time. */
void write_together(Crew *crew, Outlet *outlets, size_t count, const Parts *parts);
/* Makes the caller a member, until `dismiss`. */
void serve(Crew *crew);
void dismiss(Crew *crew);
