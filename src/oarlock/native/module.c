/* Binds the native functions and types into the module oarlock._native. */
#include "native.h"
#include <pthread.h>

PyObject *CorruptFrame;
int64_t forks;

static void count_fork(void) { forks++; }

PyObject *invoke(Body *body, const char *format, PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if ((size_t)count != strlen(format)) return PyErr_Format(PyExc_TypeError, "expected %zu arguments", strlen(format));
    Py_buffer buffers[2], *buffer = buffers;
    uint64_t numbers[8], *number = numbers;
    PyObject *object = NULL;
    bool parsed = true;
    for (; parsed && *format; format++, args++) {
        if (*format == 'o') object = *args;
        else if (*format == 'n') parsed = (*number++ = PyLong_AsUnsignedLongLong(*args)) != UINT64_MAX || !PyErr_Occurred();
        else buffer += parsed = !PyObject_GetBuffer(*args, buffer, *format == 'w' ? PyBUF_WRITABLE : PyBUF_SIMPLE);
    }
    PyObject *result = parsed ? body((Shared *)self, buffers, numbers, object) : NULL;
    while (buffer > buffers) PyBuffer_Release(--buffer);
    return result;
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Shared *self = (Shared *)type->tp_alloc(type, 0);
    if (self && PyArg_ParseTuple(args, "w*nnn|y*n", &self->memory, &self->stride, &self->count, &self->index, &self->lease, &self->berth_bytes)) {
        self->forks = forks;
        bool fits = self->stride % 64 == 0 && self->stride && self->stride * self->count <= (size_t)self->memory.len;
        fits &= self->berth_bytes % 64 == 0 && self->berth_bytes <= (size_t)self->berths.len;
        if (fits && self->index < self->count && self->count <= MAX_SOURCES) return (PyObject *)self;
        PyErr_SetString(PyExc_ValueError, "the counters do not fit their memory");
    }
    Py_XDECREF(self);
    return NULL;
}

static void destroy(Shared *self) {
    PyTypeObject *type = Py_TYPE(self);
    PyBuffer_Release(&self->memory);
    PyBuffer_Release(&self->lease);
    type->tp_free(self);
    Py_DECREF(type);
}

static int add_type(PyObject *module, const char *name, PyMethodDef *methods) {
    PyType_Slot slots[] = {{Py_tp_new, create}, {Py_tp_dealloc, destroy}, {Py_tp_methods, methods}, {0}};
    PyObject *type = PyType_FromSpec(&(PyType_Spec){name, sizeof(Shared), 0, Py_TPFLAGS_DEFAULT, slots});
    return !type || PyModule_AddObject(module, strrchr(name, '.') + 1, type);
}

#define ADD_NUMBER(name) PyModule_AddIntConstant(module, #name, name)

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "oarlock._native", NULL, -1, frame_functions};

PyMODINIT_FUNC PyInit__native(void) {
    crc_init();
    pthread_atfork(NULL, NULL, count_fork);
    PyObject *errors = PyImport_ImportModule("oarlock.errors");
    CorruptFrame = errors ? PyObject_GetAttrString(errors, "CorruptFrame") : NULL;
    Py_XDECREF(errors);
    PyObject *module = CorruptFrame ? PyModule_Create(&definition) : NULL;
    if (!module || ADD_NUMBER(YIELD_NS) || ADD_NUMBER(SLICE_NS) || ADD_NUMBER(MAX_PARTS) || ADD_NUMBER(MARSHAL_VERSION) ||
        ADD_NUMBER(PATIENCE_NS) || ADD_NUMBER(SENDERS) ||
        PyModule_AddObject(module, "Numbering", PyType_FromSpec(&numbering_spec)) ||
        PyModule_AddFunctions(module, fold_functions) || PyModule_AddFunctions(module, wait_functions) ||
        PyModule_AddFunctions(module, swap_functions) || PyModule_AddFunctions(module, carry_functions) ||
        PyModule_AddFunctions(module, chute_functions) || add_type(module, "oarlock._native.Counters", counters_methods) ||
        add_type(module, "oarlock._native.Ring", ring_methods) || add_type(module, "oarlock._native.Island", island_methods))
        Py_CLEAR(module);
    return module;
}
