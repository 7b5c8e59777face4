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

/* The class's own `__setattr__` or `__delattr__`, if that calls Python's slot. */
static PyWrapperDescrObject *pythons_method(PyTypeObject *metaclass, bool deletes) {
#if PY_VERSION_HEX >= 0x030C0000
    PyObject *own = PyType_GetDict(metaclass);
    Py_DECREF(own);
#else
    PyObject *own = metaclass->tp_dict;
#endif
    PyWrapperDescrObject *method = (void *)PyDict_GetItemString(own, deletes ? "__delattr__" : "__setattr__");
    return method && Py_IS_TYPE(method, &PyWrapperDescr_Type) && method->d_wrapped == (void *)pythons_own
               ? method
               : NULL;
}

/* Python checks that a metaclass's slot and the method that wraps it agree, so both change. Metaclasses that
   are made later inherit them. */
static int wrap_slots(PyTypeObject *metaclass) {
    if (metaclass->tp_setattro == pythons_own) metaclass->tp_setattro = assign_and_note;
    for (int deletes = 0; deletes < 2; deletes++) {
        PyWrapperDescrObject *method = pythons_method(metaclass, deletes);
        if (method) method->d_wrapped = (void *)assign_and_note;
    }
    PyObject *subclasses = PyObject_CallMethod((PyObject *)&PyType_Type, "__subclasses__", "O", metaclass);
    bool failed = !subclasses;
    for (Py_ssize_t i = 0; !failed && i < PyList_GET_SIZE(subclasses); i++)
        failed = wrap_slots((PyTypeObject *)PyList_GET_ITEM(subclasses, i));
    Py_XDECREF(subclasses);
    return -failed;
}

/* The other interpreter with the lowest id above `id`. The list can change whenever the GIL is let go. */
static PyInterpreterState *next_interpreter(int64_t id) {
    PyInterpreterState *next = NULL;
    for (PyInterpreterState *each = PyInterpreterState_Head(); each; each = PyInterpreterState_Next(each))
        if (each != watcher && PyInterpreterState_GetID(each) > id) next = each; /* The newest is first. */
    return next;
}

static PyObject *assign_unchecked(PyObject *cls, PyObject *args, void *wrapped) {
    PyObject *name, *value = NULL;
    if (!PyArg_UnpackTuple(args, "", 1, 2, &name, &value) || pythons_own(cls, name, value)) return NULL;
    Py_RETURN_NONE;
}

/* From Python 3.12, interpreters share the slot, but each has its own methods, under its own GIL. Those
   cannot change at the same moment as the slot, so they stop checking it beforehand. */
static void uncheck_other_interpreters(void) {
    static struct wrapperbase unchecked[2];
    int64_t id = -1;
    for (PyInterpreterState *other; (other = next_interpreter(id));) {
        id = PyInterpreterState_GetID(other);
        PyThreadState *visitor = PyThreadState_New(other);
        if (!visitor) continue;
        PyThreadState *own = PyThreadState_Swap(visitor);
        for (int deletes = 0; deletes < 2; deletes++) {
            PyWrapperDescrObject *method = pythons_method(&PyType_Type, deletes);
            if (!method) continue;
            if (!unchecked[deletes].wrapper)
                unchecked[deletes] = *method->d_base, unchecked[deletes].wrapper = assign_unchecked;
            method->d_base = &unchecked[deletes];
        }
        PyThreadState_Clear(visitor);
        PyThreadState_Swap(own);
        PyThreadState_Delete(visitor);
    }
}

static PyObject *py_note_assignments(PyObject *module, ARGUMENTS) {
    PyObject *table;
    PARSE("o", &table);
    REQUIRE(PyDict_CheckExact(table));
    pythons_own = pythons_own ?: PyType_Type.tp_setattro;
    watcher = PyInterpreterState_Get();
    Py_XSETREF(watched, Py_NewRef(table));
    if (PY_VERSION_HEX >= 0x030C0000) uncheck_other_interpreters();
    return wrap_slots(&PyType_Type) ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {EXPORT(note_assignments), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
