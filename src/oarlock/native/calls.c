/* Marshals calls and values that are plain. */
#include "functions.h"
#include "objects.h"
#include "permits.h"
#include <marshal.h>

enum { MARSHAL_VERSION = 2 }; /* The last that keeps no table of repeated objects. */

/* The values that marshal carries faithfully, and that nothing can alter. Subclasses are neither. */
static bool plain(PyObject *value) {
    if (PyLong_CheckExact(value) || PyFloat_CheckExact(value) || PyBool_Check(value) || value == Py_None)
        return true;
    return (PyUnicode_CheckExact(value) || PyBytes_CheckExact(value)) && PyObject_Length(value) <= 1 << 16;
}

static PyObject *py_is_plain(PyObject *module, ARGUMENTS) {
    PyObject *value;
    PARSE("o", &value);
    return PyBool_FromLong(plain(value));
}

static PyObject *marshal_within(PyObject *value, uint64_t limit) {
    PyObject *bytes = PyMarshal_WriteObjectToString(value, MARSHAL_VERSION);
    if (bytes && (uint64_t)PyBytes_GET_SIZE(bytes) > limit) Py_SETREF(bytes, Py_NewRef(Py_None));
    return bytes;
}

static PyObject *py_marshal_value(PyObject *module, ARGUMENTS) {
    uint64_t limit_bytes;
    PyObject *value;
    PARSE("on", &value, &limit_bytes);
    return plain(value) ? marshal_within(value, limit_bytes) : Py_NewRef(Py_None);
}

static PyObject *key_name, *holders_name, *inputs_name, *pending_name, *cause_name, *check_name,
    *command_name, *called_in_name;

/* NULL, with no error, if there is nothing. */
static PyObject *find_at(PyObject *place) {
    PyObject *path = PyTuple_GetItem(place, 1);
    if (!path || PyTuple_Size(path) < 0) return NULL;
    PyObject *found = Py_XNewRef(PyDict_GetItem(PyImport_GetModuleDict(), PyTuple_GET_ITEM(place, 0)));
    for (Py_ssize_t i = 0; found && i < PyTuple_GET_SIZE(path); i++)
        Py_SETREF(found, PyObject_GetAttr(found, PyTuple_GET_ITEM(path, i)));
    if (!found && PyErr_ExceptionMatches(PyExc_Exception)) PyErr_Clear();
    return found;
}

static PyObject *py_find_at(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 1);
    return find_at(args[0]) ?: PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static bool attribute_is(PyObject *object, PyObject *name, PyObject *expected) {
    PyObject *value = PyObject_GetAttr(object, name);
    return Py_XDECREF(value), value == expected;
}

/* `values`, with each ref as a tuple of its key. NULL if any other is not plain, or a ref needs a check. */
static PyObject *flat_values(PyObject *values, PyObject *ref_type, PyObject *ranks) {
    PyObject *flat = NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(values); i++) {
        PyObject *value = PyTuple_GET_ITEM(values, i);
        if (plain(value)) continue;
        if ((PyObject *)Py_TYPE(value) != ref_type || !attribute_is(value, holders_name, ranks) ||
            !attribute_is(value, inputs_name, Py_None) || !(flat = flat ?: PySequence_List(values)) ||
            !(value = Py_BuildValue("(N)", PyObject_GetAttr(value, key_name))))
            return Py_XDECREF(flat), NULL;
        PyList_SetItem(flat, i, value);
    }
    if (flat) Py_SETREF(flat, PyList_AsTuple(flat));
    return flat ?: PyErr_Occurred() ? NULL : Py_NewRef(values);
}

static PyObject *py_marshal_positional(PyObject *module, ARGUMENTS) {
    enum { NAMES, BARE, BY_VALUE, LIMIT, REF_TYPE, RANKS, FUNCTION, VALUES, COUNT };
    REQUIRE(arg_count == COUNT && PySet_CheckExact(args[BY_VALUE]) && PyTuple_CheckExact(args[VALUES]));
    PyObject *function = args[FUNCTION], *entry = NULL, *payload = NULL;
    PyObject *values = flat_values(args[VALUES], args[REF_TYPE], args[RANKS]);
    if (values && !PySet_GET_SIZE(args[BY_VALUE]) && (entry = by_address(args[NAMES], function))) {
        PyObject *found = find_at(PyTuple_GetItem(entry, 1));
        if (found != function) Py_CLEAR(entry);
        Py_XDECREF(found);
    }
    if (values && !entry && !PyErr_Occurred() && PyFunction_Check(function) &&
        (entry = by_address(args[BARE], PyFunction_GET_CODE(function))) &&
        !is_unchanged(PyTuple_GetItem(entry, 1), function))
        Py_CLEAR(entry);
    PyObject *body = entry ? marshal_within(values, PyLong_AsLong(args[LIMIT])) : NULL;
    if (body && body != Py_None && (payload = PyList_New(2))) {
        PyList_SET_ITEM(payload, 0, Py_NewRef(PyTuple_GET_ITEM(entry, 0)));
        PyList_SET_ITEM(payload, 1, Py_NewRef(body));
    }
    Py_XDECREF(entry), Py_XDECREF(values), Py_XDECREF(body);
    return payload || PyErr_Occurred() ? payload : Py_NewRef(Py_None);
}

enum { PLACES, LOOK_UP, DEFINITIONS, RESOLVE, BEFORE_CALL, DECODER_COUNT };

/* `head` is a name, or # and a definition's number. Decoding and hashing a name takes a tenth of a small
   command's time, so the last is kept. What it names is not. */
static PyObject *function_for(PyObject *const *decoder, const char *head) {
    static PyObject *last_name;
    PyObject *key, *function;
    if (*head == '#') {
        key = PyLong_FromLongLong(strtoll(head + 1, NULL, 10));
        function = key ? build_function(decoder[DEFINITIONS], key, NULL, NULL, NULL) : NULL;
        return Py_XDECREF(key), function;
    }
    if (!last_name || strcmp(head, PyUnicode_AsUTF8(last_name)))
        Py_XSETREF(last_name, PyUnicode_FromString(head));
    if (!(key = Py_XNewRef(last_name))) return NULL;
    PyObject *place = Py_XNewRef(PyDict_GetItem(decoder[PLACES], key));
    function = place ? find_at(place) : NULL;
    if (!function && !PyErr_Occurred()) function = PyObject_CallOneArg(decoder[LOOK_UP], key);
    return Py_XDECREF(place), Py_DECREF(key), function;
}

static PyObject *call_positional(PyObject *const *decoder, PyObject *payload, PyObject *on_call) {
    Buffer bytes = {0};
    if (PyObject_GetBuffer(payload, &bytes, PyBUF_SIMPLE)) return NULL;
    Py_ssize_t start = strnlen(bytes.buf, bytes.len) + 1;
    REQUIRE(start < bytes.len);
    PyObject *values = PyMarshal_ReadObjectFromString((char *)bytes.buf + start, bytes.len - start);
    if (!values || PyTuple_Size(values) < 0) return Py_XDECREF(values), NULL;
    PyObject *function = function_for(decoder, bytes.buf);
    for (Py_ssize_t i = 0; function && i < PyTuple_GET_SIZE(values); i++) {
        PyObject *ref = PyTuple_GET_ITEM(values, i);
        if (!PyTuple_CheckExact(ref)) continue;
        PyObject *value = PyObject_Call(decoder[RESOLVE], ref, NULL);
        if (!value || PyTuple_SetItem(values, i, value)) Py_CLEAR(function);
        /* The collector stops tracking a tuple of plain values, which this no longer is. */
        if (!PyObject_GC_IsTracked(values)) PyObject_GC_Track(values);
    }
    PyObject *result = function ? PyObject_CallNoArgs(decoder[BEFORE_CALL]) : NULL;
    if (result && on_call != Py_None) Py_SETREF(result, PyObject_CallOneArg(on_call, function));
    if (result) Py_SETREF(result, PyObject_Call(function, values, NULL));
    Py_XDECREF(function), Py_DECREF(values);
    return result;
}

static PyObject *py_call_positional(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == DECODER_COUNT + 2);
    return call_positional(args, args[DECODER_COUNT], args[DECODER_COUNT + 1]);
}

static PyObject *py_begin_call(PyObject *module, ARGUMENTS) {
    enum { HEALTH, LEASED, WORKER, COUNT };
    REQUIRE(arg_count == COUNT);
    Owned *leased = PyObject_CallNoArgs(args[LEASED]);
    Owned *cause = leased ? PyObject_GetAttr(args[WORKER], cause_name) : NULL;
    if (!cause) return NULL;
    Owned *checked =
        leased == Py_True && cause == Py_None ? Py_NewRef(Py_None) : CALL_METHOD(check, args[HEALTH]);
    Owned *command = checked ? PyObject_GetAttr(args[HEALTH], command_name) : NULL;
    return !command || PyObject_SetAttr(args[HEALTH], called_in_name, command) ? NULL : Py_NewRef(Py_None);
}

/* Whether `next` is a frame of the same kind and detail as `frame`, with the following number. */
static bool follows(PyObject *next, PyObject *frame) {
    return PyTuple_CheckExact(next) && PyTuple_GET_SIZE(next) == 4 &&
           PyTuple_GET_ITEM(next, 0) == PyTuple_GET_ITEM(frame, 0) && /* Small ints are shared. */
           PyTuple_GET_ITEM(next, 1) == PyTuple_GET_ITEM(frame, 1) &&
           PyLong_AsLongLong(PyTuple_GET_ITEM(next, 2)) - 1 == PyLong_AsLongLong(PyTuple_GET_ITEM(frame, 2));
}

/* It changes every few milliseconds, and costs next to nothing to read. */
static int64_t clock_tick(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

/* Returns at the clock's next tick at the latest, since the caller has work of its own between commands. */
static PyObject *py_call_in_turn(PyObject *module, ARGUMENTS) {
    PyObject *health, *finish, *frame, *later, *result;
    if (!parse(args + DECODER_COUNT, arg_count - DECODER_COUNT, "oooo", &health, &finish, &frame, &later))
        return NULL;
    REQUIRE(PyList_CheckExact(later) && PyTuple_Size(frame) == 4);
    int64_t tick = clock_tick();
    for (Py_INCREF(frame); (result = call_positional(args, PyTuple_GET_ITEM(frame, 3), Py_None));) {
        Py_ssize_t last = PyList_GET_SIZE(later) - 1;
        if (PyCoro_CheckExact(result) || last < 0 || !follows(PyList_GET_ITEM(later, last), frame)) break;
        Py_SETREF(result, Py_NewRef(Py_None));
        if (expire_permit() || clock_tick() != tick) break;
        Py_SETREF(result, PyObject_GetAttr(health, pending_name));
        if (result != Py_None) break;
        Py_SETREF(result, PyObject_CallOneArg(finish, PyTuple_GET_ITEM(frame, 2)));
        if (result != Py_True || PyList_GET_SIZE(later) != last + 1) break;
        Py_SETREF(frame, PyList_GET_ITEM(later, last));
        Py_SET_SIZE(later, last);
        Py_CLEAR(result);
        if (!begin_command(health, PyTuple_GET_ITEM(frame, 2))) break;
    }
    Py_DECREF(frame);
    return result;
}

static PyMethodDef functions[] = {
    EXPORT(marshal_positional), EXPORT(call_positional), EXPORT(call_in_turn),  EXPORT(begin_call),
    EXPORT(is_plain),           EXPORT(find_at),         EXPORT(marshal_value), {NULL}};
ON_IMPORT(module) {
    return INTERN(key) || INTERN(holders) || INTERN(inputs) || INTERN(pending) || INTERN(cause) ||
           INTERN(check) || INTERN(command) || INTERN(called_in) ||
           PyModule_AddFunctions(module, functions) || ADD_NUMBER(module, MARSHAL_VERSION);
}
