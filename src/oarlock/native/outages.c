/* Has TCP try again soon when a link has lost its packets or its route, where it would back off until 6.5 s.

   Linux has no call that retransmits. But it never sets the timer past a link's TCP_USER_TIMEOUT, so a
   timeout that is raised again before it comes is an appointment. A process that is paused just then loses
   the link, so the first is made only for a link that its back-off would have doomed. This is in C because no
   GIL may hold it up. See journal/a-short-outage-costs-its-length.md. */
#include "outages.h"
#include "waiting.h"
#include <linux/tcp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>

enum {
    RTO_MAX_OPTION = 44, /* From Linux 6.15. It makes shorter outages cheaper, and nothing depends on it. */
    LEAST_RTO_MAX_MS = 1000,
    NEVER_MS = 120000,
    LOOK_MS = 40,
    LONGEST_GAP_MS = 350, /* Between looks. The first two retransmissions are 400 ms apart, or more. */
    NOTICE_MS = 350, /* A timeout is raised this long before it comes. */
    /* These count from when a link stalled, which for a busy one is dated early by up to a look's gap. The
       second appointment is after an outage of 4.5 s, and before a lost heartbeat is overdue, at 5 s. */
    FIRST_MS = 4250,
    STEP_MS = 500,
    LAST_MS = 5250,
};

typedef struct {
    ino_t inode; /* Zero if there is no link. A descriptor may have been closed, and opened again. */
    uint64_t acknowledged, busy_us, stalled_at_busy_us;
    uint32_t resent;
    int64_t resent_since_ms; /* No later than the start of its recovery, from which the timeout counts. */
    bool was_clear, is_hastened;
} Link;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static Link *links; /* By descriptor. */
static int room;
static int64_t looked_ms;
static bool is_any_stalled;

static bool read_info(int fd, struct tcp_info *info) {
    return !getsockopt(fd, IPPROTO_TCP, TCP_INFO, info, &(socklen_t){sizeof *info});
}

static ino_t inode_of(int fd) {
    struct stat status;
    return fstat(fd, &status) ? 0 : status.st_ino;
}

static void set(int fd, int option, int value) {
    if (inode_of(fd) == links[fd].inode) setsockopt(fd, IPPROTO_TCP, option, &value, sizeof value);
    else links[fd] = (Link){0};
}

static void let_be(int fd) {
    if (!links[fd].is_hastened) return;
    links[fd].is_hastened = false;
    set(fd, RTO_MAX_OPTION, NEVER_MS);
    set(fd, TCP_USER_TIMEOUT, 0);
}

static void hasten(int fd, int64_t stalled_ms, const struct tcp_info *info, int64_t now_ms) {
    int64_t back_off_ms = info->tcpi_rto / 1000, at_ms = FIRST_MS;
    /* Once the running timer has the first appointment, its timeout is only a danger to a paused process. */
    if (stalled_ms - info->tcpi_last_data_sent + back_off_ms >= FIRST_MS) at_ms += STEP_MS;
    while (at_ms < stalled_ms + NOTICE_MS) at_ms += STEP_MS;
    /* The running timer is past changing. The next will be twice as long, and may be late. */
    bool is_needed = stalled_ms + 3 * back_off_ms > FIRST_MS - STEP_MS / 2 && at_ms <= LAST_MS;
    /* With no timeout at all, the lower cap would make the kernel give up sooner. */
    int64_t left_ms = is_needed ? at_ms - stalled_ms : NEVER_MS;
    links[fd].is_hastened = true;
    set(fd, TCP_USER_TIMEOUT, MIN(now_ms - links[fd].resent_since_ms + left_ms, INT32_MAX));
    set(fd, RTO_MAX_OPTION, LEAST_RTO_MAX_MS);
}

static void date_recovery(Link *link, const struct tcp_info *info, int64_t stalled_ms, int64_t now_ms) {
    bool is_clear = info->tcpi_ca_state <= TCP_CA_Disorder;
    /* A probe for a lost tail may have come before, which begins no recovery. */
    bool has_resent_once = info->tcpi_retransmits == 1 && info->tcpi_retrans && !info->tcpi_sacked &&
                           info->tcpi_total_retrans - link->resent <= 2;
    if (is_clear) link->resent_since_ms = now_ms - stalled_ms;
    else if (link->was_clear && has_resent_once) link->resent_since_ms = now_ms - info->tcpi_last_data_sent;
    link->was_clear = is_clear, link->resent = info->tcpi_total_retrans;
}

/* Returns whether the link has stalled, and needs another look soon. */
static bool tend(int fd, int64_t now_ms) {
    Link *link = links + fd;
    struct tcp_info info = {0};
    if (!read_info(fd, &info)) return *link = (Link){0}, false;
    /* The kernel's busy time runs while a link has anything unacknowledged or unsent. */
    bool has_moved = info.tcpi_bytes_acked != link->acknowledged;
    uint64_t busy_us = info.tcpi_busy_time, lately_us = MIN(busy_us - link->busy_us, LONGEST_GAP_MS * 1000);
    if (!info.tcpi_unacked && !info.tcpi_notsent_bytes) link->stalled_at_busy_us = busy_us;
    else if (has_moved) link->stalled_at_busy_us = busy_us - lately_us;
    link->acknowledged = info.tcpi_bytes_acked, link->busy_us = busy_us;
    int64_t stalled_ms = (busy_us - link->stalled_at_busy_us) / 1000;
    date_recovery(link, &info, stalled_ms, now_ms);
    bool is_stalled = !has_moved && LOOK_MS < stalled_ms && stalled_ms < LAST_MS + STEP_MS;
    if (is_stalled && info.tcpi_retransmits) hasten(fd, stalled_ms, &info, now_ms);
    else let_be(fd);
    /* What had no route was never sent, and has a back-off of its own. This option sends it now. */
    if (is_stalled && info.tcpi_notsent_bytes) set(fd, TCP_NODELAY, 1);
    return is_stalled;
}

int tend_links(int usual_ms) {
    pthread_mutex_lock(&lock);
    int64_t now_ms = now_ns() / 1000000;
    if (now_ms - looked_ms >= (is_any_stalled ? LOOK_MS : usual_ms) / 4) {
        looked_ms = now_ms, is_any_stalled = false;
        for (int fd = 0; fd < room; fd++)
            if (links[fd].inode) is_any_stalled |= tend(fd, now_ns() / 1000000);
    }
    int next_ms = is_any_stalled ? MIN(LOOK_MS, usual_ms) : usual_ms;
    pthread_mutex_unlock(&lock);
    return next_ms;
}

void leave_links(void) {
    pthread_mutex_lock(&lock);
    for (int fd = 0; fd < room; fd++) let_be(fd);
    pthread_mutex_unlock(&lock);
}

static PyObject *py_add_link(PyObject *module, ARGUMENTS) {
    int fd;
    PARSE("d", &fd);
    struct tcp_info info = {0};
    if (!read_info(fd, &info)) Py_RETURN_NONE;
    pthread_mutex_lock(&lock);
    Link *more = fd < room ? NULL : realloc(links, (2 * fd + 1) * sizeof *links);
    if (more) memset(more + room, 0, (2 * fd + 1 - room) * sizeof *links), links = more, room = 2 * fd + 1;
    ino_t inode = inode_of(fd);
    if (fd < room && links[fd].inode != inode) {
        int64_t now_ms = now_ns() / 1000000;
        links[fd] = (Link){inode, info.tcpi_bytes_acked, info.tcpi_busy_time, info.tcpi_busy_time};
        date_recovery(links + fd, &info, 0, now_ms);
    }
    pthread_mutex_unlock(&lock);
    Py_RETURN_NONE;
}

static PyObject *py_tend_links(PyObject *module, ARGUMENTS) {
    uint64_t usual_ms;
    PARSE("n", &usual_ms);
    REQUIRE(usual_ms <= LONGEST_GAP_MS);
    return PyLong_FromLong(tend_links(usual_ms));
}

static void forget_links(void) { lock = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER, links = NULL, room = 0; }

static PyMethodDef functions[] = {EXPORT(add_link), EXPORT(tend_links), {NULL}};
ON_IMPORT(module) {
    return pthread_atfork(NULL, NULL, forget_links) || PyModule_AddFunctions(module, functions);
}
