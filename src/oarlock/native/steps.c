/* Opens a step, and holds a plain call in it, if nothing special applies. steps.py and held.py have the
   rules, and get all the others.

   Their classes stay in Python. An object here is a copy of a blank that Python has made, with a few slots
   filled in. Each is made before anything is checked, since that may start a collection, which runs Python.
 */
#include "objects.h"
#include <structmember.h>

enum { SEND = 1, SUBSET = 10, IN_STEP = 26, MIN_COST_BYTES = 128 }; /* As in _protocol/commands.py. */

/* clang-format off */
#define SLOTS(X) \
    X(step, _owners) X(step, batch) X(step, opener) X(step, closed) \
    X(batch, queue) X(batch, number) X(batch, outer) X(batch, thread) X(batch, items) X(batch, fetches) \
    X(batch, is_open) X(batch, has_calls) X(batch, place) X(batch, size_bytes) X(batch, quiet_ticks) \
    X(call, source) X(call, step) X(call, ref) X(call, frame) \
    X(ref, queue) X(ref, holders) X(ref, involved) X(ref, held_in)
/* clang-format on */
#define DECLARE(kind, name) static Py_ssize_t kind##_##name##_at;
SLOTS(DECLARE)
#define SLOT(kind, object, name) (*(PyObject **)((char *)(object) + kind##_##name##_at))
#define SET(kind, object, name, value) Py_XSETREF(SLOT(kind, object, name), Py_NewRef(value))

static PyObject *step_type, *batch_type, *call_type, *ref_type, *batch_blank, *call_blank, *ref_blank;
static PyObject *inside, *deadlines, *ticket, *hold_slowly;
static uint64_t inline_bytes;
static PyObject *generation_name, *cause_name, *sequencer_name, *numbering_name, *limit_name, *keepers_name,
    *numbers_name, *batches_name, *join_name, *no_bytes, *busy_name, *open_blocks_name, *shared_name,
    *place_name, *mask_name, *note_deadline_name, *zero, *in_step_kind;

static PyObject *copy(PyObject *blank) {
    PyTypeObject *type = Py_TYPE(blank);
    PyObject *made = type->tp_alloc(type, 0);
    for (Py_ssize_t at = sizeof(PyObject); made && at < type->tp_basicsize; at += sizeof made)
        if (at != type->tp_weaklistoffset)
            *(PyObject **)((char *)made + at) = Py_XNewRef(*(PyObject **)((char *)blank + at));
    return made;
}

/* These two take over a call's result, and pass a failure on. For the second, that counts as true. */
static PyObject *get_from(PyObject *result, PyObject *name) {
    Owned *owner = result;
    return owner ? PyObject_GetAttr(owner, name) : NULL;
}

static bool is_true(PyObject *result) {
    Owned *value = result;
    return !value || PyObject_IsTrue(value);
}

static PyObject *value_of(PyObject *variable) {
    PyObject *value = NULL;
    return PyContextVar_Get(variable, NULL, &value), value;
}

static bool has_ended(PyObject *queue) {
    return is_true(get_from(PyObject_GetAttr(queue, generation_name), cause_name));
}

static PyObject *declined(void) { return PyErr_Occurred() ? NULL : Py_NewRef(Py_False); }

static PyObject *py_open_step(PyObject *module, ARGUMENTS) {
    PyObject *step, *opener;
    PARSE("oo", &step, &opener);
    REQUIRE((PyObject *)Py_TYPE(step) == step_type);
    Owned *owners = Py_XNewRef(SLOT(step, step, _owners));
    if (!owners || !PyTuple_CheckExact(owners) || is_true(value_of(inside))) return declined();
    PyObject *queue = PyTuple_GET_ITEM(owners, 0), *steps = PyTuple_GET_ITEM(owners, 1);
    Owned *batch = copy(batch_blank);
    Owned *items = batch ? PyList_New(0) : NULL;
    Owned *fetches = items ? PyList_New(0) : NULL;
    Owned *thread = fetches ? PyLong_FromUnsignedLong(PyThread_get_thread_ident()) : NULL;
    Owned *weakly = thread ? PyWeakref_NewRef(opener, NULL) : NULL;
    Owned *blocks = weakly ? PyTuple_Pack(1, step) : NULL;
    Owned *numbers = blocks ? PyObject_GetAttr(steps, numbers_name) : NULL;
    Owned *batches = numbers ? PyObject_GetAttr(steps, batches_name) : NULL;
    Owned *limit =
        batches ? get_from(get_from(PyObject_GetAttr(queue, sequencer_name), numbering_name), limit_name)
                : NULL;
    if (!limit || PyLong_AsLongLong(limit) < 0 || has_ended(queue) ||
        is_true(PyObject_GetAttr(steps, keepers_name)))
        return declined();
    Owned *number = PyIter_Next(numbers);
    if (!number) return NULL;
    SET(batch, batch, queue, queue);
    SET(batch, batch, number, number);
    SET(batch, batch, thread, thread);
    SET(batch, batch, items, items);
    SET(batch, batch, fetches, fetches);
    SET(step, step, batch, batch);
    SET(step, step, opener, weakly);
    Owned *token = PySet_Add(batches, batch) ? NULL : PyContextVar_Set(inside, blocks);
    return token ? Py_NewRef(Py_True) : NULL;
}

/* That of the caller's only block, if it is open and is this stream's. */
static PyObject *lone_batch(PyObject *queue) {
    Owned *blocks = value_of(inside);
    if (!blocks || !PyTuple_CheckExact(blocks) || PyTuple_GET_SIZE(blocks) != 1) return NULL;
    PyObject *step = PyTuple_GET_ITEM(blocks, 0);
    if ((PyObject *)Py_TYPE(step) != step_type || PyList_GET_SIZE(SLOT(step, step, closed))) return NULL;
    PyObject *batch = SLOT(step, step, batch);
    bool is_usual = (PyObject *)Py_TYPE(batch) == batch_type && SLOT(batch, batch, queue) == queue &&
                    SLOT(batch, batch, outer) == Py_None;
    return is_usual ? Py_NewRef(batch) : NULL;
}

/* `wrapped`, for a step's call. */
static PyObject *wrap(PyObject *number, char kind, PyObject *mask, PyObject *whole) {
    size_t mask_size = PyBytes_GET_SIZE(mask), size = 9 + (mask_size ? mask_size + 1 : 0);
    PyObject *wrapped = PyBytes_FromStringAndSize(NULL, size + PyBytes_GET_SIZE(whole));
    if (!wrapped) return NULL;
    char *bytes = PyBytes_AS_STRING(wrapped);
    memcpy(bytes, &(uint64_t){PyLong_AsUnsignedLongLong(number)}, 8), bytes[8] = SUBSET;
    memcpy(bytes + 9, PyBytes_AS_STRING(mask), mask_size), bytes[size - 1] = kind;
    return memcpy(bytes + size, PyBytes_AS_STRING(whole), PyBytes_GET_SIZE(whole)), wrapped;
}

/* NULL, with no error, if the call needs a closer look. */
static PyObject *try_to_hold(PyObject *queue, PyObject *kind, PyObject *payload, PyObject *ranks,
                             PyObject *args) {
    Owned *batch = lone_batch(queue);
    if (!batch || is_true(value_of(ticket)) ||
        is_true(get_from(PyObject_GetAttr(queue, busy_name), open_blocks_name)))
        return NULL;
    Owned *whole = CALL_METHOD(join, no_bytes, payload);
    Owned *mask = whole ? PyObject_GetAttr(ranks, mask_name) : NULL;
    if (!mask || (uint64_t)PyBytes_GET_SIZE(whole) > inline_bytes) return NULL;
    Owned *wrapped = wrap(SLOT(batch, batch, number), PyLong_AsLong(kind), mask, whole);
    Owned *frame = wrapped ? PyTuple_Pack(4, in_step_kind, zero, wrapped, ranks) : NULL;
    Owned *source = frame ? PyTuple_Pack(4, kind, whole, ranks, args) : NULL;
    Owned *ref = !source ? NULL : PyLong_AsLong(kind) == SEND ? Py_NewRef(Py_None) : copy(ref_blank);
    Owned *call = ref ? copy(call_blank) : NULL;
    if (!call || (is_true(value_of(deadlines)) && is_true(CALL_METHOD(note_deadline, batch)))) return NULL;
    Owned *place = get_from(PyObject_GetAttr(queue, shared_name), place_name);
    uint64_t size_bytes =
        PyLong_AsSize_t(SLOT(batch, batch, size_bytes)) + PyBytes_GET_SIZE(whole) + MIN_COST_BYTES;
    Owned *size = place ? PyLong_FromSize_t(size_bytes) : NULL;
    if (!size || size_bytes > inline_bytes || SLOT(batch, batch, is_open) != Py_True || has_ended(queue) ||
        PyList_Append(SLOT(batch, batch, items), call))
        return NULL;
    if (ref != Py_None) {
        SET(ref, ref, queue, queue);
        SET(ref, ref, holders, ranks);
        SET(ref, ref, involved, ranks);
        SET(ref, ref, held_in, batch);
    }
    SET(call, call, source, source);
    SET(call, call, step, SLOT(batch, batch, number));
    SET(call, call, ref, ref);
    SET(call, call, frame, frame);
    SET(batch, batch, has_calls, Py_True);
    SET(batch, batch, size_bytes, size);
    SET(batch, batch, quiet_ticks, zero);
    if (SLOT(batch, batch, place) == Py_None) SET(batch, batch, place, place);
    return Py_NewRef(ref == Py_None ? Py_True : ref);
}

static PyObject *py_hold_plain(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 5 && hold_slowly);
    PyObject *held = try_to_hold(args[0], args[1], args[2], args[3], args[4]);
    return held || PyErr_Occurred() ? held : PyObject_Vectorcall(hold_slowly, args, arg_count, NULL);
}

static Py_ssize_t offset_of(PyObject *type, const char *name) {
    Owned *member = PyObject_GetAttrString(type, name);
    if (member && Py_IS_TYPE(member, &PyMemberDescr_Type))
        return ((PyMemberDescrObject *)member)->d_member->offset;
    return PyErr_Format(PyExc_TypeError, "%R has no slot %s", type, name), 0;
}

static PyObject *py_use_steps(PyObject *module, ARGUMENTS) {
    PARSE("oooooooon", &step_type, &batch_blank, &call_blank, &ref_blank, &inside, &deadlines, &ticket,
          &hold_slowly, &inline_bytes);
    for (Py_ssize_t i = 0; i < arg_count; i++) Py_INCREF(args[i]);
    batch_type = (PyObject *)Py_TYPE(batch_blank), call_type = (PyObject *)Py_TYPE(call_blank);
    ref_type = (PyObject *)Py_TYPE(ref_blank);
    REQUIRE(!Py_TYPE(batch_blank)->tp_dictoffset && !Py_TYPE(call_blank)->tp_dictoffset &&
            !Py_TYPE(ref_blank)->tp_dictoffset);
#define FIND(kind, name) \
    if (!(kind##_##name##_at = offset_of(kind##_type, #name))) return NULL;
    SLOTS(FIND)
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(open_step), EXPORT(hold_plain), EXPORT(use_steps), {NULL}};
ON_IMPORT(module) {
    return INTERN(generation) || INTERN(cause) || INTERN(sequencer) || INTERN(numbering) || INTERN(limit) ||
           INTERN(keepers) || INTERN(numbers) || INTERN(batches) || INTERN(busy) || INTERN(open_blocks) ||
           INTERN(shared) || INTERN(place) || INTERN(mask) || INTERN(note_deadline) || INTERN(join) ||
           !(no_bytes = PyBytes_FromString("")) || !(zero = PyLong_FromLong(0)) ||
           !(in_step_kind = PyLong_FromLong(IN_STEP)) || PyModule_AddFunctions(module, functions);
}
