/* What each command that holds a script's code repeats: the controller checks that the code is as it was when
   it was sent, and the worker builds a function from it. */
#include "functions.h"

/* A guard is a list: its items, and then all that a walk over them saw. One walk serves to make and to check
   it. It holds what it saw, so no address is reused, and runs no Python. */
typedef struct {
    PyObject *guard;
    Py_ssize_t at; /* 0 while it is being made. */
} Walk;

static bool see(Walk *w, PyObject *value) {
    value = value ?: (PyObject *)&PyCell_Type; /* Stands for nothing. */
    if (!w->at) return !PyList_Append(w->guard, value);
    return w->at < PyList_GET_SIZE(w->guard) && PyList_GET_ITEM(w->guard, w->at++) == value;
}

static bool see_size(Walk *w, Py_ssize_t size) {
    PyObject *number = w->at < PyList_GET_SIZE(w->guard) ? PyList_GET_ITEM(w->guard, w->at) : Py_None;
    if (w->at) return w->at++, PyLong_CheckExact(number) && PyLong_AsSsize_t(number) == size;
    bool added = (number = PyLong_FromSsize_t(size)) && see(w, number);
    return Py_XDECREF(number), added;
}

static bool see_entries(Walk *w, PyObject *dict) {
    PyObject *name, *value;
    bool same = see_size(w, dict ? PyDict_GET_SIZE(dict) : 0);
    for (Py_ssize_t at = 0; same && dict && PyDict_Next(dict, &at, &name, &value);)
        same = see(w, name) && see(w, value);
    return same;
}

static bool see_function(Walk *w, PyFunctionObject *f) {
    PyObject *notes = f->func_annotations;
#if PY_VERSION_HEX >= 0x030E0000
    if (!see(w, f->func_annotate)) return false;
#endif
    bool has_own = f->func_defaults || f->func_kwdefaults || (f->func_dict && PyDict_GET_SIZE(f->func_dict));
    return see(w, f->func_code) && see(w, f->func_globals) && see(w, f->func_name) &&
           see(w, f->func_qualname) && see(w, f->func_module) && see(w, f->func_doc) &&
           see(w, has_own ? Py_True : Py_False) &&
           (notes && !PyDict_Check(notes) ? see(w, notes) : see_entries(w, notes));
}

static bool see_item(Walk *w, PyObject *item) {
    PyFunctionObject *f = PyFunction_Check(item) ? (PyFunctionObject *)item : NULL;
    PyTypeObject *type = PyType_Check(item) ? (PyTypeObject *)item : NULL;
    if (f)
        return see(w, f->func_code) && see(w, f->func_defaults) && see(w, f->func_kwdefaults) &&
               see_entries(w, f->func_dict);
    if (type) return see(w, type->tp_bases) && see_entries(w, type->tp_dict);
    if (!PyTuple_CheckExact(item) || !PyTuple_GET_SIZE(item)) return see_size(w, PyObject_Length(item));
    if (PyTuple_GET_SIZE(item) == 1)
        return PyDict_Check(PyTuple_GET_ITEM(item, 0)) ? see_entries(w, PyTuple_GET_ITEM(item, 0))
                                                       : PyErr_BadArgument();
    PyObject *value = PyDict_GetItem(PyTuple_GET_ITEM(item, 0), PyTuple_GET_ITEM(item, 1));
    return see(w, !value || PyModule_CheckExact(value) || PyTuple_GET_SIZE(item) > 2 ? value : Py_True);
}

static bool walk(Walk *w, PyObject *function) {
    PyObject *items = PyList_GET_ITEM(w->guard, 0);
    bool same = !PyFunction_Check(function) || see_function(w, (PyFunctionObject *)function);
    for (Py_ssize_t i = 0; same && i < PyTuple_GET_SIZE(items); i++)
        same = see_item(w, PyTuple_GET_ITEM(items, i));
    return same;
}

bool is_unchanged(PyObject *guard, PyObject *function) {
    return PyList_CheckExact(guard) && PyList_GET_SIZE(guard) &&
           PyTuple_CheckExact(PyList_GET_ITEM(guard, 0)) && walk(&(Walk){guard, 1}, function);
}

static PyObject *py_is_unchanged(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 2);
    return PyBool_FromLong(is_unchanged(args[0], args[1]));
}

static PyObject *py_make_guard(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 2 && PyTuple_CheckExact(args[0]));
    PyObject *guard = Py_BuildValue("[O]", args[0]);
    if (guard && !walk(&(Walk){guard, 0}, args[1])) Py_CLEAR(guard);
    return guard;
}

static bool import_into(PyObject *globals, PyObject *imports, PyObject *import) {
    if (!PyTuple_CheckExact(imports)) return PyErr_BadArgument();
    for (Py_ssize_t i = 0; i + 1 < PyTuple_GET_SIZE(imports); i += 2) {
        PyObject *name = PyTuple_GET_ITEM(imports, i), *path = PyTuple_GET_ITEM(imports, i + 1);
        /* Unlike a look into sys.modules, this waits for a module that another stream is importing. */
        PyObject *found = PyImport_GetModule(path)
                              ?: PyErr_Occurred() ? NULL
                                                  : PyObject_CallOneArg(import, path);
        bool stored = found && (name == Py_None || !PyDict_SetItem(globals, name, found));
        Py_XDECREF(found);
        if (!stored) return false;
    }
    return true;
}

static PyObject *py_import_into(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 3);
    return import_into(args[0], args[1], args[2]) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *parts_name, *renew_name, *torch_name, *namespace_name;
enum { CODE, GLOBALS, IS_LIBRARY, IMPORTS, IMPORT, ATTRIBUTES, PART_COUNT };

/* The scope's value for `key`, which becomes `fresh` if it has none. It takes over `fresh`. */
static PyObject *in_scope(PyObject *scope, PyObject *key, PyObject *fresh) {
    if (fresh && scope) Py_SETREF(fresh, Py_XNewRef(PyDict_SetDefault(scope, key, fresh)));
    return fresh;
}

PyObject *build_function(PyObject *definitions, PyObject *key, PyObject *scope, PyObject *namespace,
                         PyObject *cells) {
    PyObject *definition = PyObject_GetItem(definitions, key), *own = NULL, *closure = NULL, *function = NULL;
    PyObject *parts = definition ? PyObject_GetAttr(definition, parts_name) : NULL;
    if (!parts || (PyList_Size(parts) != PART_COUNT && !PyErr_BadArgument())) goto end;
#define PART(index) PyList_GET_ITEM(parts, index)
    own = in_scope(scope, namespace,
                   PART(IS_LIBRARY) == Py_True ? Py_NewRef(PART(GLOBALS)) : PyDict_Copy(PART(GLOBALS)));
    if (!own) goto end;
    /* A class's globals are bound with the command's other variables. */
    if (!PyDict_GetItem(own, namespace_name) && !import_into(own, PART(IMPORTS), PART(IMPORT))) goto end;
    if (PyDict_GetItem(PyImport_GetModuleDict(), torch_name))
        Py_XDECREF(PyObject_CallMethodOneArg(definition, renew_name, own));
    Py_ssize_t count = cells ? PyTuple_Size(cells) : 0;
    if (PyErr_Occurred() || (count && !(closure = PyTuple_New(count)))) goto end;
    for (Py_ssize_t i = 0; i < count; i++)
        PyTuple_SET_ITEM(closure, i, in_scope(scope, PyTuple_GET_ITEM(cells, i), PyCell_New(NULL)));
    if (PyErr_Occurred() || !(function = PyFunction_New(PART(CODE), own))) goto end;
    if (closure) PyFunction_SetClosure(function, closure);
    PyObject *name, *value;
    for (Py_ssize_t at = 0; function && PyDict_Next(PART(ATTRIBUTES), &at, &name, &value);)
        if (PyObject_SetAttr(function, name, value)) Py_CLEAR(function);
end:
    Py_XDECREF(definition), Py_XDECREF(parts), Py_XDECREF(own), Py_XDECREF(closure);
    return function;
}

static PyObject *py_build_function(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 5 && PyDict_CheckExact(args[2]));
    return build_function(args[0], args[1], args[2], args[3], args[4]);
}

static PyMethodDef functions[] = {
    EXPORT(make_guard), EXPORT(is_unchanged), EXPORT(import_into), EXPORT(build_function), {NULL}};
ON_IMPORT(module) {
    return !(parts_name = PyUnicode_InternFromString("parts")) ||
           !(renew_name = PyUnicode_InternFromString("renew_if_compiled")) ||
           !(torch_name = PyUnicode_InternFromString("torch")) ||
           !(namespace_name = PyUnicode_InternFromString("__oarlock_namespace__")) ||
           PyModule_AddFunctions(module, functions);
}
