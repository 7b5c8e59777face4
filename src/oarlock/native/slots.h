/* An attribute that is used for every command. If it is in `__slots__`, it is not looked up each time. */
#pragma once
#include "native.h"
#include <structmember.h>

typedef struct {
    const char *name;
    PyObject *type; /* The last that had it as a slot, and where. */
    Py_ssize_t offset;
} Slot;

/* NULL if the object keeps it in another way. */
static inline PyObject **place_of(PyObject *object, Slot *slot) {
    if ((PyObject *)Py_TYPE(object) != slot->type) {
        PyObject *found = PyObject_GetAttrString((PyObject *)Py_TYPE(object), slot->name);
        bool is_slot = found && Py_IS_TYPE(found, &PyMemberDescr_Type) &&
                       PyObject_TypeCheck(object, PyDescr_TYPE(found));
        PyMemberDef *member = is_slot ? ((PyMemberDescrObject *)found)->d_member : NULL;
        Py_XDECREF(found), PyErr_Clear();
        if (!member || member->type != T_OBJECT_EX) return NULL;
        slot->offset = member->offset;
        Py_XSETREF(slot->type, Py_NewRef(Py_TYPE(object)));
    }
    return (PyObject **)((char *)object + slot->offset);
}

static inline PyObject *get_slot(PyObject *object, Slot *slot) {
    PyObject **place = place_of(object, slot);
    return place && *place ? Py_NewRef(*place) : PyObject_GetAttrString(object, slot->name);
}

static inline bool set_slot(PyObject *object, Slot *slot, PyObject *value) {
    PyObject **place = place_of(object, slot);
    if (!place) return !PyObject_SetAttrString(object, slot->name, value);
    Py_XSETREF(*place, Py_NewRef(value));
    return true;
}

/* A failure counts as false. */
static inline bool is_none(PyObject *object, Slot *slot) {
    PyObject *value = get_slot(object, slot);
    return Py_XDECREF(value), value == Py_None;
}
