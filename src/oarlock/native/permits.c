/* The part of _collectives/permits.py that every command and every collective pays for. */
#include "permits.h"
#include "slots.h"

typedef struct {
    PyObject_HEAD
    PyObject *health;
    long long command;
    unsigned long thread;
    char has_expired, has_failed, has_guests;
} Permit;

static PyObject *current_permit;
static Slot command_slot = {"command"};
static bool is_one_command;

static void destroy(Permit *self) {
    Py_DECREF(self->health);
    PyObject_Free(self);
}

static PyMemberDef members[] = {{"health", T_OBJECT_EX, offsetof(Permit, health), READONLY},
                                {"command", T_LONGLONG, offsetof(Permit, command), READONLY},
                                {"has_expired", T_BOOL, offsetof(Permit, has_expired), READONLY},
                                {"has_failed", T_BOOL, offsetof(Permit, has_failed)},
                                {"has_guests", T_BOOL, offsetof(Permit, has_guests)},
                                {NULL}};
static PyTypeObject PermitType = {PyVarObject_HEAD_INIT(NULL, 0) "oarlock._native.Permit", sizeof(Permit),
                                  .tp_dealloc = (destructor)destroy, .tp_members = members};

/* Borrowed from the caller's context. NULL, with no error, if that has none. */
static Permit *callers_permit(void) {
    PyObject *found = NULL;
    PyContextVar_Get(current_permit, NULL, &found);
    Py_XDECREF(found);
    return found && Py_IS_TYPE(found, &PermitType) ? (Permit *)found : NULL;
}

/* Whether `permit` can be reached only through `holder`, which is a context or a node of its table. Copies of
   a context share those nodes. */
static int is_only_holder(PyObject *holder, void *permit) {
    if (Py_REFCNT(holder) != 1) return false;
    if (holder == permit) return true;
    bool is_table = PyContext_CheckExact(holder) || !strncmp(Py_TYPE(holder)->tp_name, "hamt", 4);
    return is_table && Py_TYPE(holder)->tp_traverse(holder, is_only_holder, permit);
}

/* Setting a context variable would add a third to a small command, so a permit that nobody kept is renewed.
 */
bool begin_command(PyObject *health, PyObject *number) {
    Permit *permit = callers_permit();
    if (!permit || permit->health != health || !is_only_holder(PyThreadState_Get()->context, permit)) {
        if (!(permit = (Permit *)PyType_GenericAlloc(&PermitType, 0))) return false;
        permit->health = Py_NewRef(health), permit->has_expired = true;
        PyObject *undo = PyContextVar_Set(current_permit, (PyObject *)permit);
        Py_DECREF(permit);
        if (!undo) return false;
        Py_DECREF(undo);
    }
    permit->command = PyLong_AsLongLong(number), permit->thread = PyThread_get_thread_ident();
    permit->has_expired = permit->has_failed = permit->has_guests = false;
    return set_slot(health, &command_slot, number);
}

bool expire_permit(void) {
    Permit *permit = callers_permit();
    if (permit) permit->has_expired = true;
    return permit && permit->has_guests;
}

PyObject *callers_health(void) {
    Permit *permit = callers_permit();
    return permit ? permit->health : NULL;
}

bool works_for(PyObject *health, int64_t command) {
    Permit *permit = callers_permit();
    return is_one_command || (permit && permit->health == health && permit->command == command);
}

static PyObject *py_begin_command(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 2 && PyLong_CheckExact(args[1]));
    return begin_command(args[0], args[1]) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *py_expire_permit(PyObject *module, ARGUMENTS) { return PyBool_FromLong(expire_permit()); }

bool is_in_command(void) {
    Permit *permit = callers_permit();
    return is_one_command ||
           (permit && !permit->has_expired && permit->thread == PyThread_get_thread_ident());
}

static PyObject *py_is_in_command(PyObject *module, ARGUMENTS) { return PyBool_FromLong(is_in_command()); }

static PyObject *py_permit_all_threads(PyObject *module, ARGUMENTS) {
    is_one_command = true;
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    EXPORT(begin_command), EXPORT(expire_permit), EXPORT(is_in_command), EXPORT(permit_all_threads), {NULL}};
ON_IMPORT(module) {
    return !(current_permit = PyContextVar_New("oarlock_permit", NULL)) ||
           PyModule_AddObjectRef(module, "current_permit", current_permit) ||
           PyModule_AddType(module, &PermitType) || PyModule_AddFunctions(module, functions);
}
