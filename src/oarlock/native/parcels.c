/* A write costs its caller as much as all the rest of a request, and waits for nothing. So when writes are
   frequent and other commands are under way, one thread makes them for all sessions, and joins those of one
   session. A caller that only waits for its own answer still writes at once.
   journal/requests-at-32-replicas.md has the figures. */
#include "parcels.h"
#include "objects.h"
#include "timeline.h"
#include "waiting.h"
#include <pthread.h>
#include <sys/timerfd.h>

enum {
    /* The mean time between writes that have others under way. One session's batches on their timer are
 further apart. */
    BUSY_GAP_NS = 750000,
    LEAST_OTHERS = 2, /* Unfinished commands that were written earlier. */
    MOST_BYTES = 128 << 10,
    NAP_NS = 50000, /* A nap needs no wake-up, which would cost the caller a fifth of a write. */
    MOST_NAPS = 4,
};

static struct {
    pthread_mutex_t lock;
    pthread_cond_t has_work, has_let_go;
    Parcel *first, *last;
    enum { ABSENT, CALLED, AT_WORK, DISMISSED } thread;
    /* Under the GIL alone. */
    int64_t wrote_at_ns, gap_ns, wanted_at_ns;
    bool took_last;
} post;

static void reset(void) {
    post = (typeof(post)){PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, PTHREAD_COND_INITIALIZER,
                          .gap_ns = 2 * BUSY_GAP_NS};
}

static void list(Parcel *parcel) {
    if (parcel->is_listed || parcel->is_in_hand || parcel->is_stuck || !parcel->queued.size) return;
    *(post.first ? &post.last->next : &post.first) = parcel;
    post.last = parcel, parcel->next = NULL, parcel->is_listed = true;
}

static void unlist(Parcel *parcel) {
    if (!parcel->is_listed) return;
    Parcel **place = &post.first, *before = NULL;
    while (*place != parcel) before = *place, place = &before->next;
    if (!(*place = parcel->next)) post.last = before;
    parcel->is_listed = false;
}

static bool append(Bytes *to, const Parts *all) {
    size_t size = to->size + all->size;
    if (size > MOST_BYTES) return false;
    if (size > to->room) {
        char *wider = realloc(to->bytes, 2 * size);
        if (!wider) return false;
        to->bytes = wider, to->room = 2 * size;
    }
    for (const struct iovec *part = all->parts; part < all->parts + all->count; part++)
        memcpy(to->bytes + to->size, part->iov_base, part->iov_len), to->size += part->iov_len;
    return true;
}

static bool is_busy(size_t frames) {
    if (all_unfinished < (long long)frames + LEAST_OTHERS) return false;
    int64_t now = now_ns();
    post.gap_ns += (MIN(now - post.wrote_at_ns, 8 * BUSY_GAP_NS) - post.gap_ns) / 16, post.wrote_at_ns = now;
    if (post.gap_ns > BUSY_GAP_NS) return false;
    return post.wanted_at_ns = now, true;
}

bool leave_parcel(Parcel *parcel, PyObject *links, Outlet *outlets, const Parts *all, size_t frames) {
    size_t count = PyTuple_GET_SIZE(links);
    bool fits = is_busy(frames) && parcel->timer >= 0 && count <= MOST_PARCEL_LINKS;
    for (size_t i = 0; i < count; i++) fits &= outlets[i].is_clear;
    if (!fits || (parcel->links && (parcel->links != links || parcel->forks != forks)))
        return post.took_last = false;
    pthread_mutex_lock(&post.lock);
    fits = post.thread == AT_WORK && !parcel->is_stuck && append(&parcel->queued, all);
    if (fits && !parcel->links) {
        parcel->links = Py_NewRef(links), parcel->count = count, parcel->forks = forks;
        memcpy(parcel->outlets, outlets, count * sizeof *outlets);
    }
    if (fits) list(parcel);
    pthread_mutex_unlock(&post.lock);
    if (fits) pthread_cond_signal(&post.has_work);
    return post.took_last = fits;
}

/* From then on, the thread leaves it alone. Returns False if it would have to wait, and may not. */
static bool withdraw(Parcel *parcel, bool may_wait) {
    pthread_mutex_lock(&post.lock);
    parcel->is_stuck = true;
    while (may_wait && parcel->is_in_hand) pthread_cond_wait(&post.has_let_go, &post.lock);
    unlist(parcel);
    bool is_free = !parcel->is_in_hand;
    pthread_mutex_unlock(&post.lock);
    return is_free;
}

static void view(Parts *all, Bytes *first, Bytes *second) {
    all->count = all->size = 0;
    if (first->size) add_part(all, first->bytes, first->size);
    if (second && second->size) add_part(all, second->bytes, second->size);
}

int take_parcel_back(Parcel *parcel) {
    if (!parcel->links || parcel->forks != forks) return false;
    if (!withdraw(parcel, false)) {
        Py_BEGIN_ALLOW_THREADS
        withdraw(parcel, true);
        Py_END_ALLOW_THREADS
    }
    int has_rest = parcel->begun.size || parcel->queued.size;
    Parts all;
    for (Outlet *each = parcel->outlets; has_rest > 0 && each < parcel->outlets + parcel->count; each++) {
        if (!parcel->begun.size) each->written = 0;
        view(&all, &parcel->begun, &parcel->queued);
        if (!queue_rest(each, &all)) has_rest = -1;
    }
    parcel->begun.size = parcel->queued.size = 0, parcel->is_stuck = false;
    Py_CLEAR(parcel->links);
    return has_rest;
}

void drop_parcel(Parcel *parcel) {
    if (parcel->links && parcel->forks != forks) return; /* The parent's thread may have been changing it. */
    if (parcel->links) withdraw(parcel, true);
    Py_CLEAR(parcel->links);
    free(parcel->queued.bytes), free(parcel->begun.bytes);
}

/* Gives up the lock meanwhile. */
static void deliver(Parcel *parcel) {
    Bytes spare = parcel->begun;
    unlist(parcel), parcel->is_in_hand = true, parcel->begun = parcel->queued, parcel->queued = spare;
    pthread_mutex_unlock(&post.lock);
    Parts all;
    bool is_whole = true;
    view(&all, &parcel->begun, NULL);
    for (Outlet *each = parcel->outlets; each < parcel->outlets + parcel->count; each++)
        write_to(each, &all), is_whole &= each->written == all.size;
    pthread_mutex_lock(&post.lock);
    if (is_whole) parcel->begun.size = 0;
    else
        parcel->is_stuck = true,
        timerfd_settime(parcel->timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL);
    parcel->is_in_hand = false, list(parcel);
    pthread_cond_broadcast(&post.has_let_go);
}

static PyObject *py_deliver_parcels(PyObject *module, ARGUMENTS) {
    Py_BEGIN_ALLOW_THREADS
    pthread_mutex_lock(&post.lock);
    if (post.thread == CALLED) post.thread = AT_WORK;
    for (int naps = 0; post.first || post.thread == AT_WORK;)
        if (post.first) deliver(post.first), naps = 0;
        else if (naps == MOST_NAPS) pthread_cond_wait(&post.has_work, &post.lock);
        else {
            pthread_mutex_unlock(&post.lock);
            nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL), naps++;
            pthread_mutex_lock(&post.lock);
        }
    post.thread = ABSENT;
    pthread_mutex_unlock(&post.lock);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *py_call_deliverer(PyObject *module, ARGUMENTS) {
    pthread_mutex_lock(&post.lock);
    bool is_absent = post.thread == ABSENT;
    if (is_absent) post.thread = CALLED;
    pthread_mutex_unlock(&post.lock);
    return PyBool_FromLong(is_absent);
}

static PyObject *py_dismiss_deliverer(PyObject *module, ARGUMENTS) {
    pthread_mutex_lock(&post.lock);
    if (post.thread != ABSENT) post.thread = DISMISSED;
    post.wanted_at_ns = 0;
    pthread_mutex_unlock(&post.lock);
    pthread_cond_signal(&post.has_work);
    Py_RETURN_NONE;
}

static PyObject *py_has_wanted_deliveries(PyObject *module, ARGUMENTS) {
    uint64_t within_ns;
    PARSE("n", &within_ns);
    return PyBool_FromLong(post.wanted_at_ns && now_ns() - post.wanted_at_ns < (int64_t)within_ns);
}

static PyObject *py_are_writes_left(PyObject *module, ARGUMENTS) { return PyBool_FromLong(post.took_last); }

static PyMethodDef functions[] = {EXPORT(deliver_parcels),   EXPORT(call_deliverer),
                                  EXPORT(dismiss_deliverer), EXPORT(has_wanted_deliveries),
                                  EXPORT(are_writes_left),   {NULL}};
ON_IMPORT(module) {
    return reset(), pthread_atfork(NULL, NULL, reset) || PyModule_AddFunctions(module, functions);
}
