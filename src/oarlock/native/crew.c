#include "crew.h"
#include "waiting.h"
#include <sched.h>

enum { PATIENCE_NS = 200000 }; /* A member begins a wake-up later than the caller, and so ends that late. */

struct Job {
    Outlet *next, *end;
    const Parts *parts;
};

/* Holds the lock as it begins and ends. */
static void write_next(Crew *crew, Job *job) {
    Outlet *outlet = job->next++;
    if (job->next == job->end) crew->job = NULL;
    crew->busy++;
    pthread_mutex_unlock(&crew->lock);
    write_to(outlet, job->parts);
    pthread_mutex_lock(&crew->lock);
    if (!--crew->busy) pthread_cond_signal(&crew->is_done);
}

void write_together(Crew *crew, Outlet *outlets, size_t count, const Parts *parts) {
    Job job = {outlets, outlets + count, parts};
    pthread_mutex_lock(&crew->lock);
    crew->job = count ? &job : NULL;
    for (size_t i = 1; i < count && i <= crew->members; i++) pthread_cond_signal(&crew->has_work);
    while (crew->job) write_next(crew, &job);
    pthread_mutex_unlock(&crew->lock);
    for (int64_t until_ns = now_ns() + PATIENCE_NS; crew->busy && now_ns() < until_ns;) sched_yield();
    pthread_mutex_lock(&crew->lock);
    while (crew->busy) pthread_cond_wait(&crew->is_done, &crew->lock);
    pthread_mutex_unlock(&crew->lock);
}

void serve(Crew *crew) {
    pthread_mutex_lock(&crew->lock);
    for (crew->members++; !crew->is_dismissed;)
        if (crew->job) write_next(crew, crew->job);
        else pthread_cond_wait(&crew->has_work, &crew->lock);
    crew->members--;
    pthread_mutex_unlock(&crew->lock);
}

void dismiss(Crew *crew) {
    pthread_mutex_lock(&crew->lock);
    crew->is_dismissed = true;
    pthread_cond_broadcast(&crew->has_work);
    pthread_mutex_unlock(&crew->lock);
}
