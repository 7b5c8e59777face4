/* Marshals calls whose arguments are flat, and makes them. */
#include "calls.h"
#include "counters.h"
#include "functions.h"
#include "objects.h"
#include "slots.h"

static PyObject *key_name, *holders_name, *inputs_name, *check_name;
static Slot cause = {"cause"}, called_in = {"called_in"}, command_slot = {"command"};

/* NULL, with no error, if there is nothing. */
static PyObject *find_at(PyObject *place) {
    PyObject *path = PyTuple_GetItem(place, 1);
    if (!path || PyTuple_Size(path) < 0) return NULL;
    PyObject *found = Py_XNewRef(PyDict_GetItem(PyImport_GetModuleDict(), PyTuple_GET_ITEM(place, 0)));
    for (Py_ssize_t i = 0; found && i < PyTuple_GET_SIZE(path); i++) {
        PyObject *name = PyTuple_GET_ITEM(path, i);
        PyObject *global = PyModule_CheckExact(found) ? PyDict_GetItem(PyModule_GetDict(found), name) : NULL;
        Py_SETREF(found, global ? Py_NewRef(global) : PyObject_GetAttr(found, name));
    }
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

/* `values`, with each ref as a tuple of its key. NULL if any other is not flat, or a ref needs a check. */
static PyObject *flat_values(PyObject *values, PyObject *ref_type, PyObject *ranks) {
    PyObject *flat = NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(values); i++) {
        PyObject *value = PyTuple_GET_ITEM(values, i);
        if (is_plain(value) || is_array(value)) continue;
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
    if (entry) payload = marshal_flat(PyTuple_GET_ITEM(entry, 0), values, PyLong_AsLong(args[LIMIT]));
    Py_XDECREF(entry), Py_XDECREF(values);
    return payload || PyErr_Occurred() ? payload : Py_NewRef(Py_None);
}

/* `head` is a name, or # and a definition's number. Decoding and hashing a name takes a tenth of a small
   command's time, so the last is kept. What it names is not. */
static PyObject *function_for(const Decoder *decoder, const char *head) {
    static PyObject *last_name;
    PyObject *key, *function;
    if (*head == '#') {
        key = PyLong_FromLongLong(strtoll(head + 1, NULL, 10));
        function = key ? build_function(decoder->definitions, key, NULL, NULL, NULL) : NULL;
        return Py_XDECREF(key), function;
    }
    if (!last_name || strcmp(head, PyUnicode_AsUTF8(last_name)))
        Py_XSETREF(last_name, PyUnicode_FromString(head));
    if (!(key = Py_XNewRef(last_name))) return NULL;
    PyObject *place = Py_XNewRef(PyDict_GetItem(decoder->places, key));
    function = place ? find_at(place) : NULL;
    if (!function && !PyErr_Occurred()) function = PyObject_CallOneArg(decoder->look_up, key);
    return Py_XDECREF(place), Py_DECREF(key), function;
}

PyObject *call_positional(const Decoder *decoder, Received payload, PyObject *on_call) {
    size_t start = strnlen(payload.data, payload.size) + 1;
    REQUIRE(start < payload.size);
    Owned *values = unmarshal_flat(payload, start);
    Owned *function = values ? function_for(decoder, payload.data) : NULL;
    if (!function) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(values);
    PyObject **items = &PyTuple_GET_ITEM(values, 0);
    PyObject *keywords = count && PyDict_CheckExact(items[count - 1]) ? items[--count] : NULL;
    for (Py_ssize_t i = 0; i < count; i++)
        if (PyTuple_CheckExact(items[i]) &&
            !replace_value(values, i, PyObject_Call(decoder->resolve, items[i], NULL)))
            return NULL;
    Owned *checked = PyObject_CallNoArgs(decoder->before_call);
    if (checked && on_call != Py_None) Py_SETREF(checked, PyObject_CallOneArg(on_call, function));
    return checked ? PyObject_VectorcallDict(function, items, count, keywords) : NULL;
}

static PyObject *py_call_positional(PyObject *module, ARGUMENTS) {
    Buffer payload = {0};
    PyObject *on_call;
    REQUIRE(arg_count == DECODER_COUNT + 2);
    if (!parse(args + DECODER_COUNT, 2, "ro", &payload, &on_call)) return NULL;
    return call_positional((Decoder *)args, (Received){payload.buf, payload.len, args[DECODER_COUNT]},
                           on_call);
}

static PyObject *py_begin_call(PyObject *module, ARGUMENTS) {
    enum { HEALTH, DONE, WORKER, COUNT };
    REQUIRE(arg_count == COUNT && Py_IS_TYPE(args[DONE], &CountersType));
    bool may_go_on = is_leased((Counters *)args[DONE], now_ns()) && is_none(args[WORKER], &cause);
    if (PyErr_Occurred()) return NULL;
    Owned *checked = may_go_on ? Py_NewRef(Py_None) : CALL_METHOD(check, args[HEALTH]);
    Owned *command = checked ? get_slot(args[HEALTH], &command_slot) : NULL;
    return command && set_slot(args[HEALTH], &called_in, command) ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {
    EXPORT(marshal_positional), EXPORT(call_positional), EXPORT(begin_call), EXPORT(find_at), {NULL}};
ON_IMPORT(module) {
    return INTERN(key) || INTERN(holders) || INTERN(inputs) || INTERN(check) ||
           PyModule_AddFunctions(module, functions);
}
