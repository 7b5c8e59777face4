/* For a call that is made again and again: checks what it captures, and pickles its arguments. See
   _codec/repeats.py. */
#include "functions.h"
#include "objects.h"

static PyObject *key_name, *__dict___name;

/* `expected` is the object itself, or for a container a list of its address, its type and what it holds. Any
 * other object holds its `__dict__`. This runs no Python. */
static bool matches(PyObject *value, PyObject *expected) {
    if (!PyList_CheckExact(expected)) return value == expected;
    PyObject **parts = PySequence_Fast_ITEMS(expected), *key, *item;
    Py_ssize_t count = PyList_GET_SIZE(expected) - 2;
    if (count < 0 || PyLong_AsVoidPtr(*parts++) != value || *parts++ != (PyObject *)Py_TYPE(value))
        return false;
    if (PyDict_CheckExact(value)) {
        bool same = 2 * PyDict_GET_SIZE(value) == count;
        for (Py_ssize_t at = 0; same && PyDict_Next(value, &at, &key, &item); parts += 2)
            same = matches(key, parts[0]) && matches(item, parts[1]);
        return same;
    }
    if (!PyList_CheckExact(value) && !PyTuple_CheckExact(value)) {
        /* It may have to make the dict, and a collection would let other threads change what is being walked.
         */
        bool was_enabled = PyGC_Disable();
        Owned *state = PyObject_GenericGetDict(value, NULL);
        if (was_enabled) PyGC_Enable();
        return state ? count == 1 && matches(state, *parts) : (PyErr_Clear(), false);
    }
    bool same = Py_SIZE(value) == count;
    for (Py_ssize_t i = 0; same && i < count; i++) same = matches(PySequence_Fast_ITEMS(value)[i], parts[i]);
    return same;
}

static PyObject *py_all_hold(PyObject *module, ARGUMENTS) {
    PyObject *guards, *facts, *missing;
    PARSE("ooo", &guards, &facts, &missing);
    REQUIRE(PyTuple_CheckExact(guards) && PyTuple_CheckExact(facts));
    for (Py_ssize_t i = 0; i + 1 < PyTuple_GET_SIZE(guards); i += 2)
        if (!is_unchanged(PyTuple_GET_ITEM(guards, i), PyTuple_GET_ITEM(guards, i + 1))) Py_RETURN_FALSE;
    for (Py_ssize_t i = 0; i + 2 < PyTuple_GET_SIZE(facts); i += 3) {
        PyObject *holder = PyTuple_GET_ITEM(facts, i), *key = PyTuple_GET_ITEM(facts, i + 1);
        Owned *value = PyDict_CheckExact(holder) ? Py_XNewRef(PyDict_GetItemWithError(holder, key))
                                                 : PyObject_GetAttr(holder, key);
        if (!value && PyErr_Occurred()) return NULL;
        if (!matches(value ?: missing, PyTuple_GET_ITEM(facts, i + 2))) Py_RETURN_FALSE;
    }
    Py_RETURN_TRUE;
}

enum { MOST_BYTES = 16 << 10, MOST_OBJECTS = 64 };
/* Pickle's. */
enum {
    MARK = '(',
    EMPTY_TUPLE = ')',
    BINBYTES = 'B',
    BINFLOAT = 'G',
    BININT = 'J',
    NONE = 'N',
    REDUCE = 'R',
    BINUNICODE = 'X',
    BUILD = 'b',
    DICT = 'd',
    LONG_BINGET = 'j',
    LIST = 'l',
    LONG_BINPUT = 'r',
    TUPLE = 't',
    TUPLE1 = 0x85,
    NEWTRUE = 0x88,
    NEWFALSE = 0x89,
    LONG1 = 0x8a
};

typedef struct {
    PyObject *objects, *instances, *handle_type, *resolve, *handles;
    uint64_t first_index, unnamed;
    size_t size, count;
    PyObject *written[MOST_OBJECTS]; /* Held, so that no address is reused. This bounds the depth too. */
    char bytes[MOST_BYTES];
} Writer;

/* Each of these is false if it failed, or if the call takes a real pickler. */
static bool put(Writer *w, const void *bytes, size_t size) {
    return size <= MOST_BYTES - w->size && (memcpy(w->bytes + w->size, bytes, size), w->size += size, true);
}

static bool put_code(Writer *w, uint8_t code) { return put(w, &code, 1); }
static bool put_word(Writer *w, uint8_t code, uint32_t word) { return put_code(w, code) && put(w, &word, 4); }

static bool put_codes(Writer *w, PyObject *codes) {
    return PyBytes_CheckExact(codes) && put(w, PyBytes_AS_STRING(codes), PyBytes_GET_SIZE(codes));
}

static bool put_entry(Writer *w, PyObject *entry) {
    if (!PyTuple_CheckExact(entry) || PyTuple_GET_SIZE(entry) != 2) return false;
    w->unnamed &= ~PyLong_AsUnsignedLongLongMask(PyTuple_GET_ITEM(entry, 1));
    return put_codes(w, PyTuple_GET_ITEM(entry, 0));
}

static bool put_int(Writer *w, PyObject *value) {
    int overflow;
    int64_t number = PyLong_AsLongLongAndOverflow(value, &overflow);
    if (overflow) return false;
    return number == (int32_t)number ? put_word(w, BININT, number)
                                     : put_code(w, LONG1) && put_code(w, 8) && put(w, &number, 8);
}

static bool put_text(Writer *w, PyObject *value) {
    bool is_bytes = PyBytes_CheckExact(value);
    Py_ssize_t size = PyObject_Length(value);
    if (size > MOST_BYTES) return false;
    const char *text = is_bytes ? PyBytes_AS_STRING(value) : PyUnicode_AsUTF8AndSize(value, &size);
    if (!text) return PyErr_Clear(), false; /* It has a lone surrogate. */
    return put_word(w, is_bytes ? BINBYTES : BINUNICODE, size) && put(w, text, size);
}

static bool put_value(Writer *w, PyObject *value);

static bool put_items(Writer *w, PyObject *value) {
    bool fits = put_code(w, MARK);
    if (PyDict_CheckExact(value)) {
        PyObject *key, *item;
        for (Py_ssize_t at = 0; fits && PyDict_Next(value, &at, &key, &item);) {
            Owned *held = Py_NewRef(item);
            fits = put_value(w, key) && put_value(w, held);
        }
        return fits && put_code(w, DICT);
    }
    fits &= Py_SIZE(value) <= MOST_BYTES / 5; /* Most items take five bytes or more, so give up at once. */
    for (Py_ssize_t i = 0; fits && i < Py_SIZE(value); i++)
        fits = put_value(w, PySequence_Fast_ITEMS(value)[i]);
    return fits && put_code(w, PyList_CheckExact(value) ? LIST : TUPLE);
}

static bool put_instance(Writer *w, PyObject *value) {
    if (PyObject_TypeCheck(value, (PyTypeObject *)w->handle_type)) {
        Owned *key = PyObject_GetAttr(value, key_name);
        return key && PyLong_CheckExact(key) && !PyList_Append(w->handles, value) &&
               put_codes(w, w->resolve) && put_int(w, key) && put_code(w, TUPLE1) && put_code(w, REDUCE);
    }
    Owned *entry = by_address(w->instances, Py_TYPE(value));
    Owned *state = entry && put_entry(w, entry) ? PyObject_GetAttr(value, __dict___name) : NULL;
    return state && PyDict_CheckExact(state) &&
           (!PyDict_GET_SIZE(state) || (put_value(w, state) && put_code(w, BUILD)));
}

static bool put_value(Writer *w, PyObject *value) {
    char packed[8];
    if (PyLong_CheckExact(value)) return put_int(w, value);
    if (value == Py_None) return put_code(w, NONE);
    if (PyBool_Check(value)) return put_code(w, value == Py_True ? NEWTRUE : NEWFALSE);
    if (PyFloat_CheckExact(value))
        return !PyFloat_Pack8(PyFloat_AS_DOUBLE(value), packed, false) && put_code(w, BINFLOAT) &&
               put(w, packed, 8);
    if (PyTuple_CheckExact(value) && !PyTuple_GET_SIZE(value)) return put_code(w, EMPTY_TUPLE);
    Owned *entry = by_address(w->objects, value);
    if (entry || PyErr_Occurred()) return entry && put_entry(w, entry);
    /* One object must arrive as one. That is simple only for text. */
    bool is_text = PyUnicode_CheckExact(value) || PyBytes_CheckExact(value);
    for (size_t i = 0; i < w->count; i++)
        if (w->written[i] == value) return is_text && put_word(w, LONG_BINGET, w->first_index + i);
    if (w->count == MOST_OBJECTS) return false;
    w->written[w->count++] = Py_NewRef(value);
    if (is_text) return put_text(w, value) && put_word(w, LONG_BINPUT, w->first_index + w->count - 1);
    bool has_items = PyTuple_CheckExact(value) || PyList_CheckExact(value) || PyDict_CheckExact(value);
    return has_items ? put_items(w, value) : put_instance(w, value);
}

static PyObject *py_continue_pickle(PyObject *module, ARGUMENTS) {
    enum { FIXED = 7 };
    Writer w;
    if (!parse(args, MIN(arg_count, FIXED), "oooonno", &w.objects, &w.instances, &w.handle_type, &w.resolve,
               &w.first_index, &w.unnamed, &w.handles))
        return NULL;
    REQUIRE(PyType_Check(w.handle_type));
    w.size = w.count = 0;
    bool fits = true;
    for (Py_ssize_t i = FIXED; fits && i < arg_count; i++)
        fits = ((i - FIXED) % 2 ? put_value : put_codes)(&w, args[i]);
    while (w.count) Py_DECREF(w.written[--w.count]);
    if (PyErr_Occurred()) return NULL;
    return fits && !w.unnamed ? PyBytes_FromStringAndSize(w.bytes, w.size) : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {EXPORT(all_hold), EXPORT(continue_pickle), {NULL}};
ON_IMPORT(module) { return INTERN(key) || INTERN(__dict__) || PyModule_AddFunctions(module, functions); }
