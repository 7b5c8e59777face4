/* A relay's usual answer, and what that shares with the controller's batches. */
#include "outlet.h"
#include "byte_stream.h"
#include "counters.h"
#include "crc.h"
#include "objects.h"
#include "ring.h"
#include <stdatomic.h>
#include <sys/eventfd.h>

enum { ACK = 25 }; /* As in _protocol/commands.py. */

bool parse_outlet(PyObject *tuple, Outlet *outlet) {
    REQUIRE(PyTuple_CheckExact(tuple));
    if (!parse(&PyTuple_GET_ITEM(tuple, 0), PyTuple_GET_SIZE(tuple), "dto", &outlet->fd, &outlet->tls,
               &outlet->unsent))
        return false;
    REQUIRE(PyByteArray_CheckExact(outlet->unsent));
    return outlet->written = 0, outlet->is_clear = !PyByteArray_GET_SIZE(outlet->unsent), true;
}

void write_to(Outlet *outlet, const Parts *all) {
    ssize_t count = outlet->is_clear ? write_link(outlet->fd, outlet->tls, all->parts, all->count) : 0;
    outlet->written = MAX(count, 0);
}

bool queue_rest(Outlet *outlet, const Parts *all) {
    size_t at = PyByteArray_GET_SIZE(outlet->unsent), written = outlet->written;
    if (written == all->size) return true;
    if (PyByteArray_Resize(outlet->unsent, at + all->size - written)) return false;
    for (const struct iovec *part = all->parts; part < all->parts + all->count; part++) {
        size_t skipped = MIN(written, part->iov_len), size = part->iov_len - skipped;
        memcpy(PyByteArray_AS_STRING(outlet->unsent) + at, (char *)part->iov_base + skipped, size);
        at += size, written -= skipped;
    }
    return true;
}

/* One entry of `streams`. The words are what was last acknowledged of it. */
typedef struct {
    Counters *done;
    PyObject *rings;
    int64_t *words;
    size_t workers;
} Stream;

static bool parse_stream(PyObject *tuple, Stream *stream) {
    Buffer words = {0};
    REQUIRE(PyTuple_CheckExact(tuple));
    if (!parse(&PyTuple_GET_ITEM(tuple, 0), PyTuple_GET_SIZE(tuple), "oow", &stream->done, &stream->rings,
               &words))
        return false;
    REQUIRE(Py_IS_TYPE(stream->done, &CountersType) && PyTuple_CheckExact(stream->rings));
    stream->words = words.buf, stream->workers = stream->done->counters.count;
    REQUIRE((size_t)PyTuple_GET_SIZE(stream->rings) == stream->workers &&
            (size_t)words.len == 8 * (stream->workers + 1));
    return true;
}

static Ring *ring_of(Stream *stream, size_t worker) {
    return (Ring *)PyTuple_GET_ITEM(stream->rings, worker);
}

/* Adds all of a ring's whole frames. False, with no error, if they do not fit. */
static bool add_replies(Parts *all, Ring *ring, uint64_t *room_bytes) {
    REQUIRE(Py_IS_TYPE(ring, &RingType));
    ring->seen = counter(ring->counters, 0)->value;
    bool is_cut = false;
    if (!find_whole_frames(ring, room_bytes, &is_cut) || is_cut || all->count + 4 > MOST_PARTS) return false;
    for (Cursor c = cursor(ring); c.at < (uint64_t)ring->wanted; c.at += all->parts[all->count - 1].iov_len)
        add_part(all, c.data + c.at % c.capacity, MIN(ring->wanted - c.at, c.capacity - c.at % c.capacity));
    return true;
}

/* _queues/replies.py has the order in which counters and replies must be read. */
static PyObject *py_answer(PyObject *module, ARGUMENTS) {
    enum { MOST_STREAMS = 16, MOST_WORDS = 2048 };
    int doorbell;
    PyObject *link, *entries;
    uint64_t room_bytes, flags, received_bytes;
    PARSE("doonnn", &doorbell, &link, &entries, &room_bytes, &flags, &received_bytes);
    REQUIRE(PyList_CheckExact(entries) && PyList_GET_SIZE(entries) <= MOST_STREAMS);
    eventfd_read(doorbell, &(eventfd_t){0});
    Outlet outlet;
    if (!parse_outlet(link, &outlet)) return NULL;
    if (!outlet.is_clear) Py_RETURN_NONE;
    Stream streams[MOST_STREAMS];
    int64_t words[MOST_WORDS], *moved[MOST_STREAMS], *end = words;
    size_t count = PyList_GET_SIZE(entries), sizes[MOST_STREAMS];
    atomic_thread_fence(memory_order_seq_cst);
    for (size_t i = 0; i < count; i++) {
        Stream *each = streams + i;
        if (!parse_stream(PyList_GET_ITEM(entries, i), each)) return NULL;
        if (end + each->workers + 1 > words + MOST_WORDS) Py_RETURN_NONE;
        end[0] = each->words[0];
        for (size_t worker = 0; worker < each->workers; worker++)
            end[1 + worker] = counter(each->done->counters, worker)->value;
        moved[i] = memcmp(end, each->words, 8 * (each->workers + 1)) ? end : NULL;
        end += moved[i] ? each->workers + 1 : 0;
    }
    Parts all;
    all.count = all.size = 0;
    for (size_t i = 0; i < count; i++) {
        size_t before = all.size;
        for (size_t worker = 0; worker < streams[i].workers; worker++)
            if (!add_replies(&all, ring_of(streams + i, worker), &room_bytes))
                return PyErr_Clear(), Py_NewRef(Py_None);
        sizes[i] = all.size - before;
    }
    size_t length = 8 * (end - words);
    Header header = make_header(ACK, flags, received_bytes, length, crc(0, words, length, NULL));
    add_part(&all, &header, sizeof header), add_part(&all, words, length);
    write_to(&outlet, &all);
    Owned *taken = queue_rest(&outlet, &all) ? PyList_New(0) : NULL;
    for (size_t i = 0; taken && i < count; i++) {
        for (size_t worker = 0; worker < streams[i].workers; worker++)
            consumed(ring_of(streams + i, worker), &(Cursor){.at = ring_of(streams + i, worker)->wanted});
        if (!moved[i] && !sizes[i]) continue;
        if (moved[i]) memcpy(streams[i].words, moved[i], 8 * (streams[i].workers + 1));
        Owned *news = Py_BuildValue("Lni", streams[i].words[0], sizes[i], !!moved[i]);
        if (!news || PyList_Append(taken, news)) return NULL;
    }
    return taken ? Py_BuildValue("On", taken, sizeof header + length) : NULL;
}

static PyObject *py_ask_for_short_turns(PyObject *module, ARGUMENTS) {
    return ask_for_short_turns(), Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {EXPORT(answer), EXPORT(ask_for_short_turns), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
