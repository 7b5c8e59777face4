/* Notes assignments to the attributes of chosen classes. Python has no hook for them, and one that stores the
   value that is already there leaves no trace. So this wraps the slot behind `type.__setattr__`. */
#include "native.h"

static setattrofunc pythons_own;
static PyObject *watched;
static PyInterpreterState *watcher;

static int assign_and_note(PyObject *cls, PyObject *name, PyObject *value) {
    static uint64_t count;
    if (pythons_own(cls, name, value)) return -1;
    /* All interpreters share the slot, but not the table or its GIL. */
    if (PyInterpreterState_Get() != watcher) return 0;
    PyObject *address = PyLong_FromVoidPtr(cls);
    if (!address) return -1;
    PyObject *latest = Py_XNewRef(PyDict_GetItem(watched, address));
    PyObject *number = latest ? PyLong_FromUnsignedLongLong(++count) : NULL;
    bool failed = latest && (!number || PyDict_SetItem(latest, name, number));
    Py_DECREF(address), Py_XDECREF(latest), Py_XDECREF(number);
    return -failed;
}

/* Python checks that a metaclass's slot and the method that wraps it agree, so both change. Metaclasses that
   are made later inherit them. */
static void wrap_slot(PyTypeObject *metaclass, PyObject *method) {
    if (metaclass->tp_setattro == pythons_own) metaclass->tp_setattro = assign_and_note;
    PyWrapperDescrObject *wrapper = (PyWrapperDescrObject *)method;
    if (Py_IS_TYPE(method, &PyWrapperDescr_Type) && wrapper->d_wrapped == (void *)pythons_own)
        wrapper->d_wrapped = (void *)assign_and_note;
}

static PyObject *py_note_assignments(PyObject *module, ARGUMENTS) {
    PyObject *table, *methods;
    PARSE("oo", &table, &methods);
    REQUIRE(PyDict_CheckExact(table) && PyList_CheckExact(methods));
    pythons_own = pythons_own ?: PyType_Type.tp_setattro;
    watcher = PyInterpreterState_Get();
    Py_XSETREF(watched, Py_NewRef(table));
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(methods); i++) {
        PyObject *metaclass, *method;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(methods, i), "O!O", &PyType_Type, &metaclass, &method))
            return NULL;
        wrap_slot((PyTypeObject *)metaclass, method);
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(note_assignments), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
