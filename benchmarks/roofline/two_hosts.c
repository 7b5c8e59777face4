/* The sums of `oarlock bench serve --rewrite` on two hosts, in bare C: the limit that cores and kernel set.

       cc -O3 -march=native -o build/two_hosts benchmarks/roofline/two_hosts.c
       build/two_hosts INDEX FIRST_HOSTS_ADDRESS WORKERS_A_HOST KIB...

   Start it on both hosts, with an INDEX of 0 and 1. Each worker copies its whole bfloat16 input anew, and
   posts it. One leader for each core adds up a stripe, swaps two bytes an element with the other host, and
   posts the result, which all collect. There is no checksum, cipher, packing or Python. It prints the median
   time of a sum, and of two that no library can offer to every caller: one whose input is already in shared
   memory, and one that leaves its result there, unread. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
enum { MAX_WORKERS = 16, MAX_BYTES = 256 << 10, STRIPE_BYTES = 4 << 10, AHEAD = 512, PORT = 9400 };
enum { SUMS = 16, TURNS = 101 };
enum { COPIES, NO_POST, NO_COLLECT, WAYS };
typedef uint32_t Pairs __attribute__((vector_size(32)));
typedef float Floats __attribute__((vector_size(32)));

static size_t workers, leaders, me;
static int link_fd;
static long rounds;
static struct {
    _Alignas(128) atomic_long round;
    _Alignas(64) char posted[MAX_BYTES], input[MAX_BYTES], result[MAX_BYTES + 384];
} *members;
static _Alignas(4096) char originals[2][MAX_BYTES], input[MAX_BYTES], out[MAX_BYTES], theirs[MAX_BYTES];

static void require(bool holds, const char *what) {
    if (!holds) perror(what), exit(1);
}

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static size_t core_of(size_t worker) { return worker * leaders / workers; }
static size_t leader_of(size_t core) { return (core * workers + leaders - 1) / leaders; }

static void stream(char *to, const char *from, size_t size) {
#if defined(__x86_64__)
    for (size_t at = 0; at < size; at += 16) _mm_stream_si128((void *)(to + at), *(__m128i *)(from + at));
    _mm_sfence();
#else
    memcpy(to, from, size);
#endif
}

static void meet(void) {
    for (size_t m = 0; m < workers; m++)
        while (members[m].round < rounds)
            if (leaders < workers) sched_yield();
}

static void swap(const char *from, size_t size) {
    for (size_t sent = 0, got = 0; sent < size || got < size;) {
        ssize_t count = sent < size ? send(link_fd, from + sent, size - sent, MSG_DONTWAIT) : 0;
        require(count >= 0 || errno == EAGAIN, "send");
        sent += MAX(count, 0);
        if (got == size || !poll(&(struct pollfd){link_fd, POLLIN}, 1, 0)) continue;
        require((count = recv(link_fd, theirs + got, size - got, 0)) > 0, "recv");
        got += count;
    }
}

/* It cuts bits off, which is exact for these small integers. */
static void add(char *to, const char **sources, size_t count, size_t size) {
    for (size_t at = 0; at < size; at += sizeof(Pairs)) {
        Floats even = {0}, odd = {0};
        for (size_t s = 0; s < count; s++) {
            if (at % 64 == 0) __builtin_prefetch(sources[s] + at + AHEAD);
            Pairs bits = *(Pairs *)(sources[s] + at);
            even += (Floats)(bits << 16), odd += (Floats)(bits & 0xffff0000);
        }
        *(Pairs *)(to + at) = (Pairs)even >> 16 | ((Pairs)odd & 0xffff0000);
    }
}

static void sum(int way, const char *original, size_t stripes, size_t piece) {
    size_t own = core_of(me), at = own * piece;
    bool leads = me == leader_of(own) && own < stripes;
    char *in = memcpy(way == NO_POST ? members[me].input : input, original, stripes * piece);
    for (size_t i = 0; way != NO_POST && i < stripes; i++)
        if (i != own) stream(members[me].posted + i * piece, in + i * piece, piece);
        else if (!leads) memcpy(members[me].posted + at, in + at, piece);
    members[me].round = ++rounds;
    if (leads) {
        const char *sources[MAX_WORKERS];
        for (size_t m = 0; m < workers; m++)
            sources[m] = (m == me ? in : way == NO_POST ? members[m].input : members[m].posted) + at;
        meet();
        add(out + at, sources, workers, piece);
        swap(out + at, piece);
        add(out + at, (const char *[]){out + at, theirs}, 2, piece);
        stream(members[me].result, out + at, piece);
    }
    members[me].round = ++rounds;
    meet();
    for (size_t i = 0; way != NO_COLLECT && i < stripes; i++)
        if (i != own || !leads) memcpy(out + i * piece, members[leader_of(i)].result, piece);
}

static uint16_t bfloat16(float number) {
    uint32_t bits;
    return memcpy(&bits, &number, sizeof bits), bits >> 16;
}

static double time_sums_us(int way, size_t size) {
    size_t stripes = MAX(1, MIN(leaders, size / STRIPE_BYTES)), piece = size / stripes & -64;
    for (int i = 0; i < 4; i++) sum(way, originals[0], stripes, piece);
    double start_us = now_us();
    for (int i = 0; i < SUMS; i++) sum(way, originals[i & 1], stripes, piece);
    double each_us = (now_us() - start_us) / SUMS;
    for (size_t i = 0; way != NO_COLLECT && i < stripes * piece / 2; i++)
        require(((uint16_t *)out)[i] == bfloat16(4 * workers), "a sum was wrong");
    return each_us;
}

/* One connection for each core, made in order. */
static void connect_hosts(bool listens, const char *first_host, int *fds) {
    struct sockaddr_in address = {AF_INET, htons(PORT), {inet_addr(first_host)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    require(!listens || (!bind(listener, (void *)&address, sizeof address) && !listen(listener, 64)),
            "listen");
    for (size_t i = 0; i < leaders; i++) {
        for (int tries = 0; !listens; tries++, usleep(50000)) {
            if (!connect(fds[i] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address)) break;
            require(tries < 6000, "connect"), close(fds[i]);
        }
        if (listens) require((fds[i] = accept(listener, NULL, NULL)) >= 0, "accept");
        setsockopt(fds[i], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
        setsockopt(fds[i], IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    }
    close(listener);
}

static int compare(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(int count, char **arguments) {
    cpu_set_t allowed, own = {0};
    int fds[MAX_WORKERS];
    workers = count > 4 ? atoi(arguments[3]) : 0;
    require(workers && workers <= MAX_WORKERS, "usage: two_hosts INDEX ADDRESS WORKERS KIB...");
    sched_getaffinity(0, sizeof allowed, &allowed), leaders = MIN(workers, (size_t)CPU_COUNT(&allowed));
    bool is_first = !atoi(arguments[1]);
    connect_hosts(is_first, arguments[2], fds);
    members =
        mmap(NULL, workers * sizeof *members, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    require(members != MAP_FAILED, "mmap");
    for (me = workers - 1; me && fork(); me--) {
    }
    if (me) prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (size_t core = 0, seen = 0; core < CPU_SETSIZE; core++)
        if (CPU_ISSET(core, &allowed) && seen++ == core_of(me)) CPU_SET(core, &own);
    sched_setaffinity(0, sizeof own, &own), link_fd = fds[core_of(me)];
    for (size_t i = 0; i < MAX_BYTES; i++) ((uint16_t *)originals)[i] = bfloat16(1 + i / (MAX_BYTES / 2));
    if (is_first && !me) puts("KiB  a sum, us  with no post  with no collecting");
    for (int i = 4; i < count; i++) {
        size_t kib = atoi(arguments[i]);
        require(kib && kib <= MAX_BYTES >> 10, "a size is from 1 to 256 KiB");
        double times_us[WAYS][TURNS];
        for (int turn = 0; turn < TURNS; turn++)
            for (int way = 0; way < WAYS; way++) times_us[way][turn] = time_sums_us(way, kib << 10);
        for (int way = 0; way < WAYS; way++) qsort(times_us[way], TURNS, sizeof(double), compare);
        if (is_first && !me)
            printf("%3zu  %9.1f  %12.1f  %18.1f\n", kib, times_us[COPIES][TURNS / 2],
                   times_us[NO_POST][TURNS / 2], times_us[NO_COLLECT][TURNS / 2]);
    }
    for (int status; wait(&status) > 0;) require(!status, "a worker failed");
}
