/* Notes each buffered file as it is made. Python keeps no list of them, and a search of a large heap takes
   longer than a worker has after a fault. A wrapper around `open` would miss most ways to make one. */
#include "last_flush.h"

enum { TEXT = 0, KINDS = 3, FEWEST_TO_PRUNE = 64 };
static initproc pythons_own[KINDS];
static destructor pythons_dealloc;
static PyTypeObject *bases[KINDS];
static PyObject *references;
static PyInterpreterState *watcher;

static int prune(void) {
    static Py_ssize_t limit = FEWEST_TO_PRUNE;
    Py_ssize_t size = PyList_GET_SIZE(references), kept = 0;
    if (size < limit) return 0;
    for (Py_ssize_t i = 0; i < size; i++) {
        PyObject *reference = PyList_GET_ITEM(references, i), *file = PyObject_CallNoArgs(reference);
        if (!file) return -1;
        if (file != Py_None) {
            PyList_SET_ITEM(references, i, PyList_GET_ITEM(references, kept));
            PyList_SET_ITEM(references, kept++, reference);
        }
        Py_DECREF(file);
    }
    limit = MAX(2 * kept, FEWEST_TO_PRUNE);
    return PyList_SetSlice(references, kept, size, NULL);
}

static int note(PyObject *file) {
    PyObject *reference = PyWeakref_NewRef(file, NULL);
    bool failed = !reference || PyList_Append(references, reference) || prune();
    Py_XDECREF(reference);
    return -failed;
}

static int init_writing_through(PyObject *file, PyObject *args, PyObject *keywords) {
    PyObject *all = keywords ? PyDict_Copy(keywords) : PyDict_New();
    int status =
        !all || PyDict_SetItemString(all, "write_through", Py_True) ? -1 : pythons_own[TEXT](file, args, all);
    Py_XDECREF(all);
    return status;
}

static int init(int kind, PyObject *file, PyObject *args, PyObject *keywords) {
    /* All interpreters share the slot, but not the list or its GIL. */
    if (PyInterpreterState_Get() != watcher) return pythons_own[kind](file, args, keywords);
    Py_ssize_t count = PyTuple_GET_SIZE(args);
    PyObject *beneath = count      ? PyTuple_GET_ITEM(args, 0)
                        : keywords ? PyDict_GetItemString(keywords, kind ? "raw" : "buffer")
                                   : NULL;
    if (kind == TEXT && count < 6 && is_flushed_last(beneath))
        return init_writing_through(file, args, keywords) ?: note(file);
    forget_last_flush(file);
    if (pythons_own[kind](file, args, keywords)) return -1;
    if (kind != TEXT) flush_last(file, bases[kind], beneath);
    return note(file);
}

static void dealloc(PyObject *file) {
    forget_last_flush(file);
    pythons_dealloc(file);
}

#define WRAPPER(kind)                                                            \
    static int init_##kind(PyObject *file, PyObject *args, PyObject *keywords) { \
        return init(kind, file, args, keywords);                                 \
    }
WRAPPER(0)
WRAPPER(1)
WRAPPER(2)
static const initproc wrappers[KINDS] = {init_0, init_1, init_2};

static PyObject *py_note_files(PyObject *module, ARGUMENTS) {
    PyObject *list, *method, *classes;
    uint64_t kind;
    PARSE("onoo", &list, &kind, &method, &classes);
    REQUIRE(PyList_CheckExact(list) && kind < KINDS && !pythons_own[kind]);
    REQUIRE(Py_IS_TYPE(method, &PyWrapperDescr_Type) && PyList_CheckExact(classes));
    watcher = PyInterpreterState_Get();
    Py_XSETREF(references, Py_NewRef(list));
    /* `super().__init__` calls the method, and classes that are made later take their slot from it. */
    PyWrapperDescrObject *wrapper = (PyWrapperDescrObject *)method;
    pythons_own[kind] = (initproc)wrapper->d_wrapped;
    wrapper->d_wrapped = (void *)wrappers[kind];
    bases[kind] = PyDescr_TYPE(method);
    if (kind != TEXT) {
        pythons_dealloc = bases[kind]->tp_dealloc; /* Both kinds have the same. */
        bases[kind]->tp_dealloc = dealloc;
    }
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(classes); i++) {
        PyTypeObject *cls = (PyTypeObject *)PyList_GET_ITEM(classes, i);
        if (PyType_Check(cls) && cls->tp_init == pythons_own[kind]) cls->tp_init = wrappers[kind];
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {EXPORT(note_files), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
