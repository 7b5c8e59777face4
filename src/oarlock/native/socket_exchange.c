/* The steps of collectives on sockets and pipes: one starts an exchange of frames, and another waits for it.

   Frames on one link go in the order in which they were started. Any step here advances all that are under
   way, so a plan may start several exchanges before it waits for the first. Transfers name their memory by
   regions and end with their call, so none outlives its buffers. */
#include "crc.h"
#include "frames.h"
#include "plan.h"
#include "byte_stream.h"
#include "tls.h"
#include "waiting.h"
#include <poll.h>

enum { CHUNK = 33 };
enum { READING, WRITING };

/* A row of the table in _collectives/links.py. The step fills in `awaited` and `read_ns`, for Python to
 * report. */
typedef struct {
    int64_t fds[2], awaited, read_ns;
    Tls *tls;
    Outbox *outbox; /* Only with `tls`, and perhaps not then. */
} Link;

typedef struct Transfer {
    Step *exchange;
    Region region;
    size_t peer, direction;
    Link *link;
    int64_t *total; /* The relay reads it with no ordering: the monitor acts only on values that last. */
    Progress frame;
    bool blocked;
    bool packed; /* The region is only room. The sender has the size in its first bytes. */
} Transfer;

typedef struct {
    size_t count;
    Transfer transfers[];
} Exchange;

static Parsed send_frame(int fd, Link *link, Progress *frame, char *data) {
    size_t in_header = MIN(frame->moved, sizeof(Header)), in_data = frame->moved - in_header;
    struct iovec parts[] = {{(char *)&frame->header + in_header, sizeof(Header) - in_header},
                            {data + in_data, frame->header.length - in_data}};
    if (link->outbox) begin_lending(link->outbox, frame->header.number);
    ssize_t count =
        link->outbox ? write_tls(fd, link->tls, link->outbox, parts, 2) : write_link(fd, link->tls, parts, 2);
    if (count < 0) return errno == EAGAIN || errno == EINTR ? INCOMPLETE : IO_FAILED;
    return (frame->moved += count) == sizeof(Header) + frame->header.length ? COMPLETE : INCOMPLETE;
}

/* Moves what the link takes or has. Returns LINK_WAITING until the frame is whole. */
static Outcome move(Transfer *transfer, Call *call) {
    static const Outcome outcomes[] = {[COMPLETE] = STEP_DONE,       [INCOMPLETE] = LINK_WAITING,
                                       [BAD_HEADER] = LINK_CORRUPT,  [BAD_PAYLOAD] = LINK_CORRUPT,
                                       [UNEXPECTED] = LINK_MISMATCH, [HUNG_UP] = LINK_CLOSED,
                                       [IO_FAILED] = LINK_BROKEN};
    Progress *frame = &transfer->frame;
    char *data = locate(call, transfer->region);
    size_t size = transfer->region.size, before = frame->moved;
    bool reading = transfer->direction == READING;
    Link *link = transfer->link;
    int fd = link->fds[transfer->direction];
    Expected due = {
        .most = size, .least = transfer->packed ? 0 : size, .number = call->tag, .numbered = true};
    Parsed parsed =
        reading ? receive_frame(fd, link->tls, frame, due, data) : send_frame(fd, link, frame, data);
    /* A packed frame's header is read by itself, but seldom comes so. */
    if (transfer->packed && reading && parsed == INCOMPLETE && frame->moved == sizeof(Header))
        parsed = receive_frame(fd, link->tls, frame, due, data);
    call->culprit = transfer->peer, call->detail = parsed == IO_FAILED ? errno : (int64_t)frame->moved;
    if (frame->moved > before) {
        *transfer->total += frame->moved - before, call->moved = true;
        if (reading) link->read_ns = now_ns();
    }
    if (reading && parsed == COMPLETE) {
        hear(call, frame->header.detail);
        if (link->outbox) take_back(link->outbox, call->tag);
    }
    return outcomes[parsed];
}

/* Tries the oldest frame in each direction of each link, but for those known to be blocked, and drops those
   that finish. Lists the rest of the oldest in `sockets` and `heads`. */
static Outcome move_all(Call *call, struct pollfd *sockets, Transfer **heads, size_t *head_count) {
    bool taken[MAX_MEMBERS][2] = {0};
    size_t kept = *head_count = 0;
    for (Transfer *each = call->transfers; each < call->transfers + call->transfer_count; each++) {
        bool *busy = &taken[each->peer][each->direction];
        Outcome outcome = *busy || each->blocked ? LINK_WAITING : move(each, call);
        if (outcome == STEP_DONE) continue;
        if (outcome != LINK_WAITING) return outcome;
        call->transfers[kept] = *each;
        if (!*busy) {
            sockets[*head_count] = (struct pollfd){each->link->fds[each->direction],
                                                   each->direction == READING ? POLLIN : POLLOUT};
            heads[(*head_count)++] = &call->transfers[kept];
        }
        *busy = true, kept++;
    }
    return call->transfer_count = kept, STEP_DONE;
}

/* Checksums what is to be sent, once for peers that get the same bytes, and writes what the links take. */
static Outcome advance_start(Step *step, Call *call) {
    Exchange *exchange = (Exchange *)step->arguments;
    Transfer *grown =
        realloc(call->transfers, (call->transfer_count + exchange->count + 1) * sizeof(Transfer));
    if (!grown) return call->culprit = 0, call->detail = ENOMEM, LINK_BROKEN;
    call->transfers = grown;
    bool taken[MAX_MEMBERS] = {0};
    for (size_t i = 0; i < call->transfer_count; i++) taken[grown[i].peer] |= grown[i].direction == WRITING;
    Transfer last = {0};
    for (size_t i = 0; i < exchange->count; i++) {
        Transfer transfer = exchange->transfers[i];
        if (transfer.direction == WRITING) {
            uint32_t used;
            if (transfer.packed && transfer.region.size >= sizeof used)
                memcpy(&used, locate(call, transfer.region), sizeof used),
                    transfer.region.size = MIN(transfer.region.size, used);
            Region region = transfer.region;
            bool same = i && !memcmp(&region, &last.region, sizeof region);
            transfer.frame.header = same ? last.frame.header
                                         : make_header(CHUNK, news(call), call->tag, region.size,
                                                       crc(0, locate(call, region), region.size, NULL));
            last = transfer;
            Outcome outcome = taken[transfer.peer] ? LINK_WAITING : move(&transfer, call);
            if (outcome == STEP_DONE) continue;
            if (outcome != LINK_WAITING) return outcome;
            taken[transfer.peer] = true;
        } else transfer.link->read_ns = now_ns();
        grown[call->transfer_count++] = transfer;
    }
    return STEP_DONE;
}

/* It polls a link only after a read has fallen short, since TLS may hold bytes that the socket has given up.
   It may spin anew after bytes have moved. */
static Outcome advance_wait(Step *step, Call *call) {
    struct pollfd sockets[2 * MAX_MEMBERS];
    Transfer *heads[2 * MAX_MEMBERS];
    for (size_t i = 0; i < call->transfer_count; i++) call->transfers[i].blocked = false;
    for (size_t count, due;;) {
        Outcome outcome = move_all(call, sockets, heads, &count);
        if (outcome != STEP_DONE) return outcome;
        for (size_t i = due = 0; i < call->transfer_count; i++)
            due += call->transfers[i].exchange == (Step *)step->owner;
        if (!due) return STEP_DONE;
        int64_t now = now_ns(), spin_ns = call->moved ? call->spin_ns : spin_left_ns(call);
        if (now >= call->until_ns || !await_sockets(sockets, count, now + spin_ns, call->until_ns)) break;
        for (size_t i = 0; i < count; i++) heads[i]->blocked = !sockets[i].revents;
    }
    for (Transfer *each = call->transfers; each < call->transfers + call->transfer_count; each++)
        if (!call->moved && each->exchange == (Step *)step->owner)
            each->link->awaited |= 1 << each->direction;
    return LINK_WAITING;
}

/* The step has views of its own on the two tables, which nobody else can release. */
static PyObject *py_exchange_steps(PyObject *module, ARGUMENTS) {
    PyObject *links, *totals, *sends, *receives;
    uint64_t packed;
    PARSE("oooon", &links, &totals, &sends, &receives, &packed);
    REQUIRE(PyTuple_Check(sends) && PyTuple_Check(receives));
    size_t send_count = PyTuple_GET_SIZE(sends), count = send_count + PyTuple_GET_SIZE(receives);
    PyObject *views = Py_BuildValue("NN", PyMemoryView_FromObject(links), PyMemoryView_FromObject(totals));
    Step *start = views ? new_step(advance_start, views, sizeof(Exchange) + count * sizeof(Transfer)) : NULL;
    Py_XDECREF(views);
    if (!start) return NULL;
    Py_buffer *table = PyMemoryView_GET_BUFFER(PyTuple_GET_ITEM(views, 0)),
              *counts = PyMemoryView_GET_BUFFER(PyTuple_GET_ITEM(views, 1));
    bool usable = !table->readonly && !counts->readonly && PyBuffer_IsContiguous(table, 'C') &&
                  PyBuffer_IsContiguous(counts, 'C') && table->ndim == 2 &&
                  table->shape[1] * table->itemsize == sizeof(Link);
    size_t peers =
        usable * MIN(MAX_MEMBERS, MIN(table->len / sizeof(Link), counts->len / sizeof(int64_t[2])));
    Exchange *exchange = (Exchange *)start->arguments;
    for (size_t i = 0; i < count; i++) {
        Transfer *transfer = &exchange->transfers[exchange->count++];
        bool writing = i < send_count;
        PyObject *pair = writing ? PyTuple_GET_ITEM(sends, i) : PyTuple_GET_ITEM(receives, i - send_count),
                 *region;
        if (!PyArg_Parse(pair, "(nO)", &transfer->peer, &region) ||
            !(writing ? parse_region : parse_output_region)(start, region, &transfer->region) ||
            !(transfer->peer < peers || PyErr_Format(PyExc_ValueError, "no link leads to %R", pair)))
            return Py_DECREF(start), NULL;
        transfer->exchange = start, transfer->direction = writing, transfer->packed = packed;
        transfer->link = (Link *)table->buf + transfer->peer;
        transfer->total = (int64_t *)counts->buf + 2 * transfer->peer + writing;
    }
    return Py_BuildValue("NN", start, new_step(advance_wait, (PyObject *)start, 0));
}

static PyMethodDef functions[] = {EXPORT(exchange_steps), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
