/* Requests, what they wait for, and the success of one that nothing unusual applies to.
   _controller/commands/results.py has the rules, and gets all the others. */
#include "objects.h"
#include <structmember.h>

enum { FLAT_VALUE = 16 }; /* As in _protocol/commands.py. */

static PyObject *_advance_with_care_name, *_hear_other_name, *_review_changes_name, *acknowledge_name,
    *by_key_name, *order_name, *stream_name, *heappush, *heappop;

#define REQUEST_OBJECTS(X) X(needs) X(inputs) X(on_settled) X(in_line) X(dependents) X(values) X(error) X(id)
#define SETTLER_OBJECTS(X) X(done) X(timelines) X(requests) X(waiting) X(failures)
#define DECLARE(name) PyObject *name;
#define VISIT(name) Py_VISIT(self->name);
#define CLEAR(name) Py_CLEAR(self->name);
#define IS_SET(name) &&self->name

typedef struct {
    PyObject_HEAD
    REQUEST_OBJECTS(DECLARE)
    Py_ssize_t count, met, fetch;
    char ignores_failures;
} Request;

typedef struct {
    PyObject_HEAD
    SETTLER_OBJECTS(DECLARE)
    char is_wary;
} Settler;

static PyTypeObject RequestType;

static bool succeeded(PyObject *result) { return Py_XDECREF(result), result; }

static bool is_request(PyObject *object) {
    Request *self = (Request *)object;
    REQUIRE(PyObject_TypeCheck(object, &RequestType) REQUEST_OBJECTS(IS_SET) &&
            PyDict_CheckExact(self->values));
    return true;
}

static bool is_ready(Settler *self) {
    REQUIRE(true SETTLER_OBJECTS(IS_SET) && PyDict_CheckExact(self->requests));
    return true;
}

/* These three return -1 with an error. */
static Py_ssize_t number_at(PyObject *list, Py_ssize_t index) {
    PyObject *item = PyList_GetItem(list, index);
    return item ? PyLong_AsSsize_t(item) : -1;
}

static Py_ssize_t stream_of(PyObject *ranks) {
    Owned *stream = PyObject_GetAttr(ranks, stream_name);
    return stream ? PyLong_AsSsize_t(stream) : -1;
}

static Py_ssize_t lowest(PyObject *ranks, PyObject *done) {
    Py_ssize_t stream = stream_of(ranks), least = PY_SSIZE_T_MAX;
    Owned *order = stream < 0 ? NULL : PyObject_GetAttr(ranks, order_name);
    PyObject *by_rank = order ? PyList_GetItem(done, stream) : NULL;
    Py_ssize_t count = by_rank ? PyList_Size(order) : -1;
    for (Py_ssize_t i = 0; i < count && least >= 0; i++) {
        Py_ssize_t last = number_at(by_rank, number_at(order, i));
        least = MIN(least, last);
    }
    return count < 0 ? -1 : least;
}

static PyObject *py_lowest_done(PyObject *module, ARGUMENTS) {
    REQUIRE(arg_count == 2);
    Py_ssize_t least = lowest(args[0], args[1]);
    return PyErr_Occurred() ? NULL : PyLong_FromSsize_t(least);
}

static bool wait_for(Settler *self, Request *request, PyObject *command, PyObject *ranks) {
    Owned *entry = PyTuple_Pack(2, command, request->id), *empty = entry ? PyList_New(0) : NULL;
    PyObject *waiting = empty ? PyList_GetItem(self->waiting, stream_of(ranks)) : NULL;
    Owned *heap = waiting ? Py_XNewRef(PyDict_SetDefault(waiting, ranks, empty)) : NULL;
    return heap && succeeded(PyObject_Vectorcall(heappush, (PyObject *[]){heap, entry}, 2, NULL));
}

/* If not, it now waits for one more, or there is an error. */
static bool has_met_needs(Settler *self, Request *request) {
    Owned *needs = PySequence_Fast(request->needs, "needs must be a sequence");
    for (; needs && (size_t)request->met < (size_t)PySequence_Fast_GET_SIZE(needs); request->met++) {
        Owned *need = Py_NewRef(PySequence_Fast_GET_ITEM(needs, request->met));
        REQUIRE(PyTuple_Check(need) && PyTuple_GET_SIZE(need) == 2);
        PyObject *command = PyTuple_GET_ITEM(need, 0), *ranks = PyTuple_GET_ITEM(need, 1);
        Py_ssize_t number = PyLong_AsSsize_t(command);
        Py_ssize_t reached = PyErr_Occurred() ? -1 : lowest(ranks, self->done);
        if (PyErr_Occurred()) return false;
        if (reached < number) return wait_for(self, request, command, ranks), false;
    }
    return needs;
}

static PyObject *py_has_met_needs(Settler *self, ARGUMENTS) {
    REQUIRE(arg_count == 1);
    bool has_met = is_ready(self) && is_request(args[0]) && has_met_needs(self, (Request *)args[0]);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(has_met);
}

/* A failure counts as true. */
static bool needs_care(Settler *self, Request *request) {
    if (self->is_wary || request->error != Py_None || PyObject_IsTrue(request->inputs) ||
        PyObject_IsTrue(request->dependents))
        return true;
    Owned *failed = PyObject_GetAttr(self->failures, by_key_name);
    return !failed || PyObject_IsTrue(failed);
}

static bool advance(Settler *self, PyObject *object) {
    if (!is_request(object)) return false;
    Request *request = (Request *)object;
    if (request->on_settled == Py_None || !has_met_needs(self, request)) return !PyErr_Occurred();
    if (needs_care(self, request))
        return !PyErr_Occurred() && succeeded(CALL_METHOD(_advance_with_care, (PyObject *)self, object));
    if (PyDict_GET_SIZE(request->values) != request->count || !PyDict_GetItem(self->requests, request->id))
        return true;
    /* In the order of `Results.settle`. */
    Owned *on_settled = Py_NewRef(request->on_settled), *id = Py_NewRef(request->id);
    if (!succeeded(PyObject_CallNoArgs(on_settled))) return false;
    Py_XSETREF(request->on_settled, Py_NewRef(Py_None));
    return !PyDict_GetItem(self->requests, id) || !PyDict_DelItem(self->requests, id);
}

static PyObject *none_if(bool has_succeeded) { return has_succeeded ? Py_NewRef(Py_None) : NULL; }

static PyObject *py_advance(Settler *self, ARGUMENTS) {
    REQUIRE(arg_count == 1);
    return none_if(is_ready(self) && advance(self, args[0]));
}

/* Advances the requests in one heap whose commands those ranks have finished. */
static bool release(Settler *self, PyObject *ranks, PyObject *heap) {
    Py_ssize_t reached = lowest(ranks, self->done);
    while (!PyErr_Occurred() && PyList_Size(heap) > 0) {
        PyObject *command = PyTuple_GetItem(PyList_GET_ITEM(heap, 0), 0);
        if (!command || PyLong_AsSsize_t(command) > reached) break;
        Owned *entry = PyObject_CallOneArg(heappop, heap);
        PyObject *id = entry ? PyTuple_GetItem(entry, 1) : NULL;
        Owned *request = id ? Py_XNewRef(PyDict_GetItem(self->requests, id)) : NULL;
        if (request) advance(self, request);
    }
    return !PyErr_Occurred();
}

/* Once `by_rank`, which is that stream's entry of `done`, has changed. */
static bool go_on(Settler *self, Py_ssize_t stream, PyObject *by_rank) {
    PyObject *timeline = PyList_GetItem(self->timelines, stream);
    if (!timeline || !succeeded(CALL_METHOD(acknowledge, timeline, by_rank))) return false;
    if (self->is_wary) {
        Owned *index = PyLong_FromSsize_t(stream);
        if (!index || !succeeded(CALL_METHOD(_review_changes, (PyObject *)self, index))) return false;
    }
    Owned *waiting = Py_XNewRef(PyList_GetItem(self->waiting, stream));
    if (!waiting || PyDict_Size(waiting) <= 0) return !PyErr_Occurred();
    Owned *items = PyDict_Items(waiting);
    for (Py_ssize_t i = 0; items && i < PyList_GET_SIZE(items); i++) {
        PyObject **item = &PyTuple_GET_ITEM(PyList_GET_ITEM(items, i), 0), *ranks = item[0], *heap = item[1];
        if (!release(self, ranks, heap)) return false;
        bool is_spent = !PyList_GET_SIZE(heap) && PyDict_GetItem(waiting, ranks) == heap;
        if (is_spent && PyDict_DelItem(waiting, ranks)) return false;
    }
    return items;
}

static bool acknowledge(Settler *self, Py_ssize_t stream, size_t first, PyObject *done) {
    Owned *by_rank = Py_XNewRef(PyList_GetItem(self->done, stream));
    if (!by_rank) return false;
    REQUIRE(PyList_CheckExact(done) && PyList_CheckExact(by_rank) && first <= MAX_MEMBERS &&
            first + PyList_GET_SIZE(done) <= (size_t)PyList_GET_SIZE(by_rank));
    return !PyList_SetSlice(by_rank, first, first + PyList_GET_SIZE(done), done) &&
           go_on(self, stream, by_rank);
}

static PyObject *py_acknowledge(Settler *self, ARGUMENTS) {
    uint64_t stream, first;
    PyObject *done;
    PARSE("nno", &stream, &first, &done);
    return none_if(is_ready(self) && acknowledge(self, stream, first, done));
}

static PyObject *py_hear_ack(Settler *self, ARGUMENTS) {
    Buffer payload = {0};
    uint64_t first, count;
    PARSE("rnn", &payload, &first, &count);
    REQUIRE(count <= MAX_MEMBERS && payload.len % (8 * (count + 1)) == 0);
    for (char *at = payload.buf; at < (char *)payload.buf + payload.len; at += 8 * (count + 1)) {
        int64_t words[count + 1];
        memcpy(words, at, sizeof words);
        Owned *done = PyList_New(count);
        for (size_t i = 0; done && i < count; i++)
            if (!(PySequence_Fast_ITEMS(done)[i] = PyLong_FromLongLong(words[1 + i]))) return NULL;
        if (!done || !is_ready(self) || !acknowledge(self, words[0], first, done)) return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *py_hear(Settler *self, ARGUMENTS) {
    REQUIRE(arg_count == 1 && PyTuple_Check(args[0]) && PyTuple_GET_SIZE(args[0]) == 4);
    PyObject **frame = &PyTuple_GET_ITEM(args[0], 0);
    bool is_flat = is_ready(self) && PyLong_AsLong(frame[0]) == FLAT_VALUE;
    if (PyErr_Occurred()) return NULL;
    Owned *object = is_flat ? Py_XNewRef(PyDict_GetItem(self->requests, frame[2])) : NULL;
    if (!object) return CALL_METHOD(_hear_other, (PyObject *)self, args[0]);
    Owned *value = PyTuple_Pack(2, frame[0], frame[3]);
    Request *request = (Request *)object;
    if (!value || !is_request(object) || PyDict_SetItem(request->values, frame[1], value)) return NULL;
    Py_ssize_t needed = PyObject_Length(request->needs);
    return none_if(needed >= 0 && (request->met < needed || advance(self, object)));
}

static PyObject *py_is_flat(Request *self, ARGUMENTS) {
    if (!is_request((PyObject *)self)) return NULL;
    PyObject *rank, *value;
    for (Py_ssize_t at = 0; PyDict_Next(self->values, &at, &rank, &value);) {
        PyObject *kind = PyTuple_GetItem(value, 0);
        if (!kind || PyLong_AsLong(kind) != FLAT_VALUE) return PyErr_Occurred() ? NULL : Py_NewRef(Py_False);
    }
    Py_RETURN_TRUE;
}

static int visit_request(Request *self, visitproc visit, void *arg) { REQUEST_OBJECTS(VISIT) return 0; }

static int clear_request(Request *self) { REQUEST_OBJECTS(CLEAR) return 0; }

static int visit_settler(Settler *self, visitproc visit, void *arg) { SETTLER_OBJECTS(VISIT) return 0; }

static int clear_settler(Settler *self) { SETTLER_OBJECTS(CLEAR) return 0; }

static void destroy_request(Request *self) {
    PyObject_GC_UnTrack(self), clear_request(self);
    Py_TYPE(self)->tp_free(self);
}

static void destroy_settler(Settler *self) {
    PyObject_GC_UnTrack(self), clear_settler(self);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *create_request(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    static char *names[] = {"needs", "inputs", "count", "on_settled", "ignores_failures", NULL};
    PyObject *needs, *inputs = NULL, *on_settled = (PyObject *)&PyBool_Type;
    Py_ssize_t count = 0;
    int ignores_failures = false;
    if (!PyArg_ParseTupleAndKeywords(args, keywords, "O|OnOp", names, &needs, &inputs, &count, &on_settled,
                                     &ignores_failures))
        return NULL;
    Owned *made = type->tp_alloc(type, 0);
    Request *self = (Request *)made;
    if (!self) return NULL;
    self->needs = Py_NewRef(needs), self->inputs = inputs ? Py_NewRef(inputs) : PyTuple_New(0);
    self->count = count, self->on_settled = Py_NewRef(on_settled), self->ignores_failures = ignores_failures;
    self->in_line = Py_NewRef(Py_None), self->error = Py_NewRef(Py_None), self->id = PyLong_FromLong(0);
    return (self->dependents = PyList_New(0)) && (self->values = PyDict_New()) ? Py_NewRef(made) : NULL;
}

#define OF_REQUEST(name) {#name, T_OBJECT_EX, offsetof(Request, name)},
#define OF_SETTLER(name) {#name, T_OBJECT_EX, offsetof(Settler, name)},
static PyMemberDef request_members[] = {
    REQUEST_OBJECTS(OF_REQUEST){"count", T_PYSSIZET, offsetof(Request, count)},
    {"met", T_PYSSIZET, offsetof(Request, met)},
    {"fetch", T_PYSSIZET, offsetof(Request, fetch)},
    {"ignores_failures", T_BOOL, offsetof(Request, ignores_failures)},
    {NULL}};
static PyMemberDef settler_members[] = {
    SETTLER_OBJECTS(OF_SETTLER){"is_wary", T_BOOL, offsetof(Settler, is_wary)}, {NULL}};
static PyMethodDef request_methods[] = {EXPORT(is_flat), {NULL}};
static PyMethodDef settler_methods[] = {EXPORT(acknowledge), EXPORT(advance),       EXPORT(hear),
                                        EXPORT(hear_ack),    EXPORT(has_met_needs), {NULL}};

enum { FLAGS = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC };
static PyTypeObject RequestType = {.tp_name = "oarlock._native.RequestState",
                                   .tp_basicsize = sizeof(Request),
                                   .tp_flags = FLAGS,
                                   .tp_new = create_request,
                                   .tp_traverse = (traverseproc)visit_request,
                                   .tp_clear = (inquiry)clear_request,
                                   .tp_dealloc = (destructor)destroy_request,
                                   .tp_members = request_members,
                                   .tp_methods = request_methods,
                                   .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};
static PyTypeObject SettlerType = {.tp_name = "oarlock._native.Settler",
                                   .tp_basicsize = sizeof(Settler),
                                   .tp_flags = FLAGS,
                                   .tp_new = PyType_GenericNew,
                                   .tp_traverse = (traverseproc)visit_settler,
                                   .tp_clear = (inquiry)clear_settler,
                                   .tp_dealloc = (destructor)destroy_settler,
                                   .tp_members = settler_members,
                                   .tp_methods = settler_methods,
                                   .ob_base = PyVarObject_HEAD_INIT(NULL, 0)};

static PyMethodDef lowest_done = EXPORT(lowest_done);
ON_IMPORT(module) {
    Owned *heapq = PyImport_ImportModule("heapq");
    Owned *function = heapq ? PyCFunction_New(&lowest_done, NULL) : NULL;
    Owned *method = function ? PyInstanceMethod_New(function) : NULL;
    return !method || !(heappush = PyObject_GetAttrString(heapq, "heappush")) ||
           !(heappop = PyObject_GetAttrString(heapq, "heappop")) || INTERN(_advance_with_care) ||
           INTERN(_hear_other) || INTERN(_review_changes) || INTERN(acknowledge) || INTERN(by_key) ||
           INTERN(order) || INTERN(stream) || PyModule_AddObjectRef(module, "lowest_done", method) ||
           PyModule_AddType(module, &RequestType) || PyModule_AddType(module, &SettlerType);
}
