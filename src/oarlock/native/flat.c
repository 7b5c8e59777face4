/* Plain values and ordinary arrays, without pickle. */
#include "flat.h"
#include "frames.h"
#include "objects.h"
#include <marshal.h>

enum { MOST_ARRAYS = (MAX_PARTS - 6) / 2 }; /* Wrappings and the head need the other parts. */

static PyObject *array_type, *dtype_names, *name_dtype, *dtype_named, *dtype_name;
static const char ZEROS[ALIGN];

bool is_plain(PyObject *value) {
    if (PyLong_CheckExact(value) || PyFloat_CheckExact(value) || PyBool_Check(value) || value == Py_None)
        return true;
    return (PyUnicode_CheckExact(value) || PyBytes_CheckExact(value)) && PyObject_Length(value) <= 1 << 16;
}

bool is_array(PyObject *value) { return (PyObject *)Py_TYPE(value) == array_type; }

static PyObject *name_of_dtype(PyObject *array) {
    Owned *dtype = PyObject_GetAttr(array, dtype_name);
    PyObject *known = dtype ? PyDict_GetItem(dtype_names, (PyObject *)Py_TYPE(dtype)) : NULL;
    if (known && PyTuple_GetItem(known, 0) == dtype) return Py_XNewRef(PyTuple_GetItem(known, 1));
    return dtype && !PyErr_Occurred() ? PyObject_CallOneArg(name_dtype, dtype) : NULL;
}

static bool insert_padding(PyObject *parts, Py_ssize_t index, size_t *size) {
    size_t count = -*size % ALIGN;
    Owned *padding = count ? PyBytes_FromStringAndSize(ZEROS, count) : NULL;
    return *size += count, !count || (padding && !PyList_Insert(parts, index, padding));
}

typedef struct {
    PyObject *parts;
    size_t size, count;
    uintptr_t starts[MOST_ARRAYS], ends[MOST_ARRAYS];
} Tail;

/* Puts it in front of the tail, and returns what stands for it. NULL with no error if it needs pickle. */
static PyObject *flatten(PyObject *array, Tail *tail) {
    Owned *name = tail->count < MOST_ARRAYS ? name_of_dtype(array) : NULL;
    Buffer view = {0};
    if (!name || name == Py_None || PyObject_GetBuffer(array, &view, PyBUF_STRIDES)) return NULL;
    if (!view.len || !PyBuffer_IsContiguous(&view, 'C')) return NULL;
    uintptr_t start = (uintptr_t)view.buf, end = start + view.len;
    for (size_t i = 0; i < tail->count; i++)
        if (start < tail->ends[i] && tail->starts[i] < end) return NULL; /* They must arrive overlapping. */
    tail->starts[tail->count] = start, tail->ends[tail->count++] = end, tail->size += view.len;
    if (!insert_padding(tail->parts, 0, &tail->size) || PyList_Insert(tail->parts, 0, array)) return NULL;
    Owned *shape = PyList_New(0);
    for (int i = 0; shape && i < view.ndim; i++) {
        Owned *length = PyLong_FromSsize_t(view.shape[i]);
        if (!length || PyList_Append(shape, length)) return NULL;
    }
    return shape ? Py_BuildValue("[OOn]", name, shape, tail->size) : NULL;
}

/* `values`, with what stands for each array. NULL with no error if one needs pickle. */
static PyObject *without_arrays(PyObject *values, Tail *tail) {
    Owned *flat = NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(values); i++) {
        PyObject *value = PyTuple_GET_ITEM(values, i);
        if (!is_array(value)) continue;
        if (!(flat = flat ?: PySequence_List(values)) || !(value = flatten(value, tail))) return NULL;
        PyList_SetItem(flat, i, value);
    }
    return flat ? PyList_AsTuple(flat) : Py_NewRef(values);
}

PyObject *marshal_flat(PyObject *head, PyObject *values, size_t limit_bytes) {
    Owned *parts = PyList_New(0);
    Tail tail;
    tail.parts = parts, tail.size = tail.count = 0;
    Owned *flat = parts ? without_arrays(values, &tail) : NULL;
    Owned *body = flat ? PyMarshal_WriteObjectToString(flat, MARSHAL_VERSION) : NULL;
    if (!body) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    Buffer start = {0};
    if (PyObject_GetBuffer(head, &start, PyBUF_SIMPLE)) return NULL;
    size_t size = start.len + PyBytes_GET_SIZE(body);
    if ((tail.count && !insert_padding(parts, 0, &size)) || PyList_Insert(parts, 0, body) ||
        PyList_Insert(parts, 0, head))
        return NULL;
    return Py_NewRef(size + tail.size <= limit_bytes ? parts : Py_None);
}

static PyObject *unflatten(PyObject *flat, Received payload) {
    REQUIRE(PyList_GET_SIZE(flat) == 3 && array_type);
    size_t back_bytes = PyLong_AsSize_t(PyList_GET_ITEM(flat, 2));
    REQUIRE(back_bytes <= payload.size);
    Owned *block = payload.owner && PyByteArray_CheckExact(payload.owner)
                       ? Py_NewRef(payload.owner)
                       : PyByteArray_FromStringAndSize(payload.data + payload.size - back_bytes, back_bytes);
    Owned *offset = block ? PyLong_FromSize_t(PyByteArray_GET_SIZE(block) - back_bytes) : NULL;
    Owned *dtype = offset ? PyObject_CallOneArg(dtype_named, PyList_GET_ITEM(flat, 0)) : NULL;
    PyObject *arguments[] = {PyList_GET_ITEM(flat, 1), dtype, block, offset};
    return dtype ? PyObject_Vectorcall(array_type, arguments, 4, NULL) : NULL;
}

bool replace_value(PyObject *values, Py_ssize_t index, PyObject *value) {
    if (!value || PyTuple_SetItem(values, index, value)) return false;
    /* The collector stops tracking a tuple of plain values, which this no longer is. */
    if (!PyObject_GC_IsTracked(values)) PyObject_GC_Track(values);
    return true;
}

/* A tuple of small integers, as most small commands have. NULL, with no error, for anything else. */
static PyObject *read_integers(const char *at, size_t size) {
    enum { ITEM_BYTES = 5 };
    int32_t word, count = size / ITEM_BYTES - 1;
    if (size < ITEM_BYTES || size > 64 || *at != '(' || memcmp(at + 1, &count, sizeof count)) return NULL;
    for (int i = 1; i <= count; i++)
        if (at[i * ITEM_BYTES] != 'i') return NULL;
    Owned *values = PyTuple_New(count);
    for (int i = 0; values && i < count; i++) {
        memcpy(&word, at + (i + 1) * ITEM_BYTES + 1, sizeof word);
        if (!(PySequence_Fast_ITEMS(values)[i] = PyLong_FromLong(word))) return NULL;
    }
    return Py_XNewRef(values);
}

PyObject *unmarshal_flat(Received payload, size_t start) {
    Owned *values = read_integers(payload.data + start, payload.size - start);
    if (values || PyErr_Occurred()) return Py_XNewRef(values);
    values = PyMarshal_ReadObjectFromString(payload.data + start, payload.size - start);
    if (!values || PyTuple_Size(values) < 0) return NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(values); i++) {
        PyObject *value = PyTuple_GET_ITEM(values, i);
        if (PyList_CheckExact(value) && !replace_value(values, i, unflatten(value, payload))) return NULL;
    }
    return Py_NewRef(values);
}

static PyObject *py_is_plain(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 1);
    return PyBool_FromLong(is_plain(args[0]));
}

static PyObject *py_marshal_value(PyObject *module, ARGUMENTS) {
    uint64_t limit_bytes;
    PyObject *value;
    PARSE("on", &value, &limit_bytes);
    PyObject *bytes =
        is_plain(value) ? PyMarshal_WriteObjectToString(value, MARSHAL_VERSION) : Py_NewRef(Py_None);
    if (bytes && bytes != Py_None && (uint64_t)PyBytes_GET_SIZE(bytes) > limit_bytes)
        Py_SETREF(bytes, Py_NewRef(Py_None));
    return bytes;
}

static PyObject *py_marshal_flat(PyObject *module, ARGUMENTS) {
    PyObject *head, *values;
    uint64_t limit_bytes;
    PARSE("oon", &head, &values, &limit_bytes);
    REQUIRE(PyBytes_CheckExact(head) && PyTuple_CheckExact(values));
    return marshal_flat(head, values, limit_bytes);
}

static PyObject *py_unmarshal_flat(PyObject *module, ARGUMENTS) {
    Buffer payload = {0};
    PARSE("r", &payload);
    return unmarshal_flat((Received){payload.buf, payload.len, args[0]}, 0);
}

static PyObject *py_use_arrays(PyObject *module, ARGUMENTS) {
    PyObject **kept[] = {&array_type, &dtype_names, &name_dtype, &dtype_named};
    REQUIRE(arg_count == 4 && PyDict_CheckExact(args[1]));
    for (int i = 0; i < 4; i++) *kept[i] = Py_NewRef(args[i]);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(is_plain),       EXPORT(marshal_value), EXPORT(marshal_flat),
                                  EXPORT(unmarshal_flat), EXPORT(use_arrays),    {NULL}};
ON_IMPORT(module) {
    return INTERN(dtype) || PyModule_AddFunctions(module, functions) || ADD_NUMBER(module, MARSHAL_VERSION);
}
