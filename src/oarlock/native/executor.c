/* The loop over one stream's commands. It makes a positional SEND or CALL itself, and _worker/executor.py has
   the handlers of all else. */
#include "calls.h"
#include "counters.h"
#include "objects.h"
#include "permits.h"
#include "ring.h"
#include "slots.h"

enum {
    SEND = 1,
    CALL = 2,
    IN_STEP = 26,
    STEP_PREFIX_BYTES = 9,
    POSITIONAL = 0
}; /* As in _protocol/commands.py and _codec/decoder.py. */
enum { SMALL_BYTES = 512, BATCH_BYTES = 4096, LARGE_BYTES = 16 << 10 };
enum { TURN_NS = 1000000 }; /* Only Python lets signal handlers and other threads run. */

typedef struct {
    Decoder decoder;
    PyObject *executor, *health, *done, *ring, *frames, *handlers, *filled, *held, *first_key;
} Arguments;

typedef struct {
    Header header;
    PyObject *payload; /* NULL for a small positional call, whose bytes are in `small`. */
    char small[SMALL_BYTES];
} Command;

static PyObject *end_call_name, *end_command_name, *end_send_name, *finish_name, *refuse_gap_name;
static Slot command_slot = {"command"}, pending = {"pending"}, spans = {"spans"};

static bool succeeded(PyObject *result) { return Py_XDECREF(result), result; }

static bool is_positional(const Header *header) {
    return (header->kind == SEND || header->kind == CALL) && header->detail == POSITIONAL;
}

/* These two return false if there is none, or with an error. */
static bool pop_frame(PyObject *frames, Command *command) {
    Py_ssize_t last = PyList_GET_SIZE(frames) - 1;
    Owned *frame = Py_NewRef(PyList_GET_ITEM(frames, last));
    Header *header = &command->header;
    if (!PyArg_ParseTuple(frame, "bIKO", &header->kind, &header->detail, &header->number,
                          &command->payload) ||
        PyList_SetSlice(frames, last, last + 1, NULL))
        return false;
    return Py_NewRef(command->payload);
}

/* A bytearray drops its first bytes without a copy, unless they are most of it. */
static bool drop_front(PyObject *bytes, size_t count) { return !PySequence_DelSlice(bytes, 0, count); }

/* Placed so that the command inside is aligned, and `without_prefix` need not copy it. */
static PyObject *take_step(Cursor *c, const Header *header) {
    size_t skew = ALIGN - STEP_PREFIX_BYTES;
    Owned *payload = PyByteArray_FromStringAndSize(NULL, skew + header->length);
    if (!payload || !drop_front(payload, skew)) return NULL;
    PyThreadState *thread = release_gil(header->length);
    Parsed parsed = take_payload(c, header, PyByteArray_AS_STRING(payload), AT_ONCE);
    retake_gil(thread);
    return parsed == COMPLETE ? Py_NewRef(payload) : raise_corrupt(parsed, header, (Expected){0});
}

static PyObject *py_without_prefix(PyObject *module, ARGUMENTS) {
    PyObject *payload;
    uint64_t size;
    PARSE("on", &payload, &size);
    if (!PyByteArray_CheckExact(payload) || ((uintptr_t)PyByteArray_AS_STRING(payload) + size) % ALIGN)
        return PySequence_GetSlice(payload, size, PY_SSIZE_T_MAX);
    return drop_front(payload, size) ? Py_NewRef(payload) : NULL;
}

static bool take_frame(Ring *ring, Command *command) {
    Header *header = &command->header;
    Cursor c;
    if (next_header(ring, header, &c) != COMPLETE) return false;
    command->payload = NULL;
    if (header->length > SMALL_BYTES || !is_positional(header)) {
        bool is_large_step = header->kind == IN_STEP && header->length >= LARGE_BYTES;
        if (!(command->payload = (is_large_step ? take_step : take_bytes)(&c, header))) return false;
    } else if (take_payload(&c, header, command->small, AT_ONCE) != COMPLETE) {
        return raise_corrupt(BAD_PAYLOAD, header, (Expected){0});
    }
    return consumed(ring, &c), true;
}

static PyObject *caught(void) {
    PyObject *kind, *error, *traceback;
    PyErr_Fetch(&kind, &error, &traceback);
    PyErr_NormalizeException(&kind, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    return Py_XDECREF(kind), Py_XDECREF(traceback), error;
}

static bool end_send(const Arguments *a, PyObject *coroutine, PyObject *error) {
    if (!coroutine && !error && is_none(a->health, &pending)) return true;
    return !PyErr_Occurred() &&
           succeeded(CALL_METHOD(end_send, a->executor, coroutine ?: Py_None, error ?: Py_None));
}

static bool end_call(const Arguments *a, PyObject *number, PyObject *result, PyObject *error) {
    if (error || PyCoro_CheckExact(result) || expire_permit() || !is_none(a->health, &pending))
        return !PyErr_Occurred() &&
               succeeded(CALL_METHOD(end_call, a->executor, result ?: Py_None, error ?: Py_None));
    Owned *key = PyNumber_Add(a->first_key, number);
    if (key && !PyDict_SetItem(a->held, key, result)) return true;
    Owned *shortage = caught();
    return end_call(a, number, NULL, shortage);
}

static bool call(const Arguments *a, Command *command, PyObject *number) {
    Buffer bytes = {.buf = command->small, .len = command->header.length};
    if (command->payload && PyObject_GetBuffer(command->payload, &bytes, PyBUF_SIMPLE)) return false;
    Owned *result = call_positional(&a->decoder, (Received){bytes.buf, bytes.len, command->payload}, Py_None);
    Owned *error = result ? NULL : caught();
    if (command->header.kind == CALL) return end_call(a, number, result, error);
    if (result && !PyCoro_CheckExact(result)) Py_CLEAR(result); /* Its finalizer may leave work. */
    return end_send(a, result, error);
}

static bool hand_over(const Arguments *a, Command *command, PyObject *number) {
    Header *header = &command->header;
    Owned *kind = PyLong_FromLong(header->kind), *detail = PyLong_FromUnsignedLong(header->detail);
    Owned *handler = kind && detail ? PyObject_GetItem(a->handlers, kind) : NULL;
    if (handler && !command->payload)
        command->payload = PyBytes_FromStringAndSize(command->small, header->length);
    return handler && command->payload &&
           succeeded(PyObject_Vectorcall(handler, (PyObject *[]){detail, number, command->payload}, 3, NULL));
}

/* Returns when it was finished, or 0 with an error. */
static int64_t run_one(const Arguments *a, Command *command, uint64_t last) {
    Owned *number = PyLong_FromUnsignedLongLong(command->header.number);
    if (!number ||
        (command->header.number != last + 1 && !succeeded(CALL_METHOD(refuse_gap, a->executor, number))) ||
        !begin_command(a->health, number))
        return 0;
    bool is_usual = is_positional(&command->header) && is_none(a->health, &spans);
    if (PyErr_Occurred() || !(is_usual ? call(a, command, number) : hand_over(a, command, number))) return 0;
    bool has_leftovers = expire_permit() || PyList_GET_SIZE(a->filled) || !is_none(a->health, &pending);
    if (PyErr_Occurred() || (has_leftovers && !succeeded(CALL_METHOD(end_command, a->executor)))) return 0;
    /* Each check of the lease covers one command's result and the next one's start. */
    int64_t now = now_ns();
    bool is_finished = finish_command((Counters *)a->done, command->header.number, now);
    return is_finished || succeeded(CALL_METHOD(finish, a->health, number)) ? now : 0;
}

static PyObject *py_run_commands(PyObject *module, ARGUMENTS) {
    const Arguments *a = (Arguments *)args;
    REQUIRE(arg_count == sizeof *a / sizeof *args && Py_IS_TYPE(a->done, &CountersType) &&
            PyList_CheckExact(a->frames) && PyList_CheckExact(a->filled) && PyDict_CheckExact(a->held));
    Ring *ring = Py_IS_TYPE(a->ring, &RingType) ? (Ring *)a->ring : NULL;
    Owned *latest = get_slot(a->health, &command_slot);
    uint64_t last = latest ? PyLong_AsUnsignedLongLong(latest) : 0, first = last;
    if (ring) look_for_more(ring, BATCH_BYTES);
    Command command;
    for (int64_t now = now_ns(), until_ns = now + TURN_NS; !PyErr_Occurred() && now < until_ns; last++) {
        if (!(PyList_GET_SIZE(a->frames) ? pop_frame(a->frames, &command)
                                         : ring && take_frame(ring, &command)))
            break;
        now = run_one(a, &command, last);
        Py_XDECREF(command.payload);
    }
    return PyErr_Occurred() ? NULL : PyBool_FromLong(last > first);
}

static PyMethodDef functions[] = {EXPORT(run_commands), EXPORT(without_prefix), {NULL}};
ON_IMPORT(module) {
    return INTERN(end_call) || INTERN(end_command) || INTERN(end_send) || INTERN(finish) ||
           INTERN(refuse_gap) || PyModule_AddFunctions(module, functions);
}
