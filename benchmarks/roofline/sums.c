/* The sums of `oarlock bench serve --rewrite`, in bare C: the limit that cores and kernel set.

       cc -O3 -march=native -o build/sums benchmarks/roofline/sums.c
       build/sums INDEX HOSTS FIRST_HOSTS_ADDRESS WORKERS_A_HOST KIB...

   Start it on every host, with an INDEX from 0. The hosts' addresses must be consecutive. Each worker copies
   its whole bfloat16 input anew, and posts it. One leader for each core adds up some of the array, sends it
   at two bytes an element, and posts the result, which all collect. Two hosts swap stripes, and more go by
   _collectives/host_pairs.py's plan. There is no checksum, cipher, packing or Python.

   It prints the median time of a sum, and of four that each lack something: the posting copy, the collecting
   copy, the links, and all but the links. */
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
enum {
    MAX_WORKERS = 16,
    MAX_HOSTS = 16,
    MAX_BYTES = 256 << 10,
    STRIPE_BYTES = 4 << 10,
    PART_BYTES = 12 << 10
};
enum { SUMS = 16, TURNS = 41, AHEAD = 512, PORT = 9400 };
enum { COPIES, NO_POST, NO_COLLECT, NO_LINKS, ONLY_LINKS, WAYS };
typedef uint32_t Pairs __attribute__((vector_size(32)));
typedef float Floats __attribute__((vector_size(32)));

static size_t hosts, here, workers, leaders, me;
static int way, links[MAX_WORKERS][MAX_HOSTS]; /* By core and host. */
static long rounds;
static struct {
    _Alignas(128) atomic_long round;
    _Alignas(64) char posted[MAX_BYTES], input[MAX_BYTES], result[MAX_BYTES + 384];
} *members;
static struct {
    char terms[MAX_HOSTS][MAX_BYTES], result[MAX_BYTES];
} *common;
typedef struct {
    size_t host, size;
    char *at;
} Frame;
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

static size_t envoy_to(size_t host) { return (here + host) % leaders; }

static void stream(char *to, const char *from, size_t size) {
#if defined(__x86_64__)
    for (size_t at = 0; at < size; at += 16) _mm_stream_si128((void *)(to + at), *(__m128i *)(from + at));
    _mm_sfence();
#else
    memcpy(to, from, size);
#endif
}

static void meet(void) {
    size_t own = core_of(me);
    for (size_t m = 0; m < workers; m++)
        while (members[m].round < rounds)
            if (leaders < workers && (core_of(m) == own || me != leader_of(own))) sched_yield();
}

static void exchange(Frame *sends, size_t send_count, Frame *receives, size_t receive_count) {
    int *fds = links[core_of(me)];
    for (size_t left = way != NO_LINKS; left;) {
        left = 0;
        for (Frame *f = sends; f < sends + send_count; left += f++->size) {
            ssize_t count = f->size ? send(fds[f->host], f->at, f->size, MSG_DONTWAIT) : 0;
            require(count >= 0 || errno == EAGAIN, "send");
            f->at += MAX(count, 0), f->size -= MAX(count, 0);
        }
        for (Frame *f = receives; f < receives + receive_count; left += f++->size) {
            if (!f->size || !poll(&(struct pollfd){fds[f->host], POLLIN}, 1, 0)) continue;
            ssize_t count = recv(fds[f->host], f->at, f->size, 0);
            require(count > 0, "recv");
            f->at += count, f->size -= count;
        }
    }
}

/* It cuts bits off, which is exact for these small integers. */
static void add(char *to, const char **sources, size_t count, size_t size) {
    for (size_t at = 0; way != ONLY_LINKS && at < size; at += sizeof(Pairs)) {
        Floats even = {0}, odd = {0};
        for (size_t s = 0; s < count; s++) {
            if (at % 64 == 0) __builtin_prefetch(sources[s] + at + AHEAD);
            Pairs bits = *(Pairs *)(sources[s] + at);
            even += (Floats)(bits << 16), odd += (Floats)(bits & 0xffff0000);
        }
        *(Pairs *)(to + at) = (Pairs)even >> 16 | ((Pairs)odd & 0xffff0000);
    }
}

static bool leads(void) { return me == leader_of(core_of(me)); }

/* Returns where this worker's input is. */
static const char *post(const char *original, size_t pieces, size_t piece) {
    if (way == ONLY_LINKS) return input;
    char *in = memcpy(way == NO_POST ? members[me].input : input, original, pieces * piece);
    for (size_t i = 0, at = 0; way != NO_POST && i < pieces; i++, at += piece)
        if ((hosts > 2 ? envoy_to(i) : i) != core_of(me)) stream(members[me].posted + at, in + at, piece);
        else if (!leads()) memcpy(members[me].posted + at, in + at, piece);
    return in;
}

static void fold(char *to, const char *in, size_t at, size_t size) {
    const char *sources[MAX_WORKERS];
    for (size_t m = 0; m < workers; m++)
        sources[m] = (m == me ? in : way == NO_POST ? members[m].input : members[m].posted) + at;
    add(to, sources, workers, size);
}

static bool collects(void) { return way != NO_COLLECT && way != ONLY_LINKS; }

static void sum_by_stripes(const char *original, size_t stripes, size_t piece) {
    size_t own = core_of(me), at = own * piece;
    const char *in = post(original, stripes, piece);
    members[me].round = ++rounds;
    if (leads() && own < stripes) {
        meet();
        fold(out + at, in, at, piece);
        exchange(&(Frame){!here, piece, out + at}, 1, &(Frame){!here, piece, theirs}, 1);
        add(out + at, (const char *[]){out + at, theirs}, 2, piece);
        if (way != ONLY_LINKS) stream(members[me].result, out + at, piece);
    }
    members[me].round = ++rounds;
    meet();
    for (size_t i = 0; collects() && i < stripes; i++)
        if (i != own || !leads()) memcpy(out + i * piece, members[leader_of(i)].result, piece);
}

/* The first `owners` hosts each add up one piece. Frames are read straight into shared memory. */
static void lead_pairs(const char *in, size_t owners, size_t piece) {
    Frame partials[MAX_HOSTS], terms[MAX_HOSTS], answers[MAX_HOSTS], results[MAX_HOSTS];
    const char *sources[MAX_HOSTS];
    size_t own = core_of(me), peers = 0, own_bytes = here < owners ? piece : 0;
    size_t start = own_bytes * own / leaders & -64, stop = own_bytes * (own + 1) / leaders & -64;
    members[me].round = ++rounds;
    meet();
    for (size_t host = 0; host < hosts; host++) {
        sources[host] = common->terms[host] + start;
        if (envoy_to(host) != own) continue;
        size_t size = host < owners ? piece : 0, at = host * size;
        fold(host == here ? common->terms[here] : out + at, in, at, size);
        if (host == here) continue;
        partials[peers] = (Frame){host, size, out + at};
        terms[peers] = (Frame){host, own_bytes, common->terms[host]};
        answers[peers] = (Frame){host, own_bytes, common->result + here * own_bytes};
        results[peers++] = (Frame){host, size, common->result + at};
    }
    exchange(partials, peers, terms, peers);
    members[me].round = ++rounds;
    meet();
    add(common->result + here * own_bytes + start, sources, hosts, stop - start);
    members[me].round = ++rounds;
    meet();
    exchange(answers, peers, results, peers);
}

static void sum_by_pairs(const char *original, size_t owners, size_t piece) {
    const char *in = post(original, owners, piece);
    if (leads()) lead_pairs(in, owners, piece);
    else rounds += 3;
    members[me].round = ++rounds;
    meet();
    if (collects()) memcpy(out, common->result, owners * piece);
}

static uint16_t bfloat16(float number) {
    uint32_t bits;
    return memcpy(&bits, &number, sizeof bits), bits >> 16;
}

static double time_sums_us(size_t size) {
    size_t pieces = hosts > 2 ? MIN(hosts, leaders * (size / (leaders * PART_BYTES + 1) + 1))
                              : MAX(1, MIN(leaders, size / STRIPE_BYTES));
    size_t piece = size / pieces & -64;
    __auto_type sum = hosts > 2 ? sum_by_pairs : sum_by_stripes;
    for (int i = 0; i < 4; i++) sum(originals[0], pieces, piece);
    double start_us = now_us();
    for (int i = 0; i < SUMS; i++) sum(originals[i & 1], pieces, piece);
    double each_us = (now_us() - start_us) / SUMS;
    for (size_t i = 0; way <= NO_POST && i < pieces * piece / 2; i++)
        require(((uint16_t *)out)[i] == bfloat16(2 * hosts * workers), "a sum was wrong");
    return each_us;
}

static struct sockaddr_in address_of(const char *first_host, size_t host) {
    return (struct sockaddr_in){AF_INET, htons(PORT), {htonl(ntohl(inet_addr(first_host)) + host)}};
}

static void keep_link(int fd, size_t core, size_t host) {
    setsockopt(links[core][host] = fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
}

/* One connection for each core and pair of hosts. The later host dials, and says which it is. */
static void connect_hosts(const char *first_host) {
    struct sockaddr_in address = address_of(first_host, here);
    int listener = socket(AF_INET, SOCK_STREAM, 0), fd;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    require(!bind(listener, (void *)&address, sizeof address) && !listen(listener, 256), "listen");
    for (size_t i = 0; i < here * leaders; i++) {
        address = address_of(first_host, i / leaders);
        for (int tries = 0; connect(fd = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address);)
            require(++tries < 6000, "connect"), close(fd), usleep(50000);
        require(write(fd, (uint8_t[]){i % leaders, here}, 2) == 2, "write");
        keep_link(fd, i % leaders, i / leaders);
    }
    for (size_t i = (here + 1) * leaders; i < hosts * leaders; i++) {
        uint8_t who[2];
        require((fd = accept(listener, NULL, NULL)) >= 0 && recv(fd, who, 2, MSG_WAITALL) == 2, "accept");
        require(who[0] < leaders && who[1] < hosts, "a stranger dialled");
        keep_link(fd, who[0], who[1]);
    }
    close(listener);
}

static void *shared(size_t size) {
    void *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return require(memory != MAP_FAILED, "mmap"), memory;
}

static int compare(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(int count, char **arguments) {
    cpu_set_t allowed, own = {0};
    if (count > 5) here = atoi(arguments[1]), hosts = atoi(arguments[2]), workers = atoi(arguments[4]);
    require(hosts > MAX(here, 1) && hosts <= MAX_HOSTS && workers && workers <= MAX_WORKERS,
            "usage: sums INDEX HOSTS ADDRESS WORKERS KIB...");
    sched_getaffinity(0, sizeof allowed, &allowed), leaders = MIN(workers, (size_t)CPU_COUNT(&allowed));
    connect_hosts(arguments[3]);
    members = shared(workers * sizeof *members), common = shared(sizeof *common);
    for (me = workers - 1; me && fork(); me--) {
    }
    if (me) prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (size_t core = 0, seen = 0; core < CPU_SETSIZE; core++)
        if (CPU_ISSET(core, &allowed) && seen++ == core_of(me)) CPU_SET(core, &own);
    sched_setaffinity(0, sizeof own, &own);
    for (size_t i = 0; i < MAX_BYTES; i++) ((uint16_t *)originals)[i] = bfloat16(1 + i / (MAX_BYTES / 2));
    if (!here && !me) puts("KiB   a sum, us     no post  no collect    no links  only links");
    for (int i = 5; i < count; i++) {
        size_t kib = atoi(arguments[i]);
        require(kib && kib <= MAX_BYTES >> 10, "a size is from 1 to 256 KiB");
        double times_us[WAYS][TURNS];
        for (int turn = 0; turn < TURNS; turn++)
            for (way = 0; way < WAYS; way++) times_us[way][turn] = time_sums_us(kib << 10);
        if (here || me) continue;
        printf("%3zu", kib);
        for (way = 0; way < WAYS; way++)
            qsort(times_us[way], TURNS, sizeof(double), compare), printf("%12.1f", times_us[way][TURNS / 2]);
        puts("");
    }
    for (int status; wait(&status) > 0;) require(!status, "a worker failed");
}
