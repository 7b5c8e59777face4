/* The one driver of all collectives, and the steps that involve no other process. */
#include "plan.h"
#include "kernels.h"
#include "waiting.h"

typedef struct Planned {
    Region *region;
    size_t start, size;
} Planned;

static void destroy_step(Step *step) {
    PyMem_Free(step->planned);
    Py_XDECREF(step->owner);
    PyObject_Free(step);
}

static PyTypeObject StepType = {PyVarObject_HEAD_INIT(NULL, 0) "oarlock._native.Step", sizeof(Step), 1,
                                .tp_dealloc = (destructor)destroy_step};

Step *new_step(Outcome (*advance)(Step *, Call *), PyObject *owner, size_t arguments_bytes) {
    Step *step = (Step *)PyType_GenericAlloc(&StepType, arguments_bytes);
    if (step) step->advance = advance, step->owner = Py_XNewRef(owner);
    return step;
}

bool parse_region(Step *step, PyObject *tuple, Region *region) {
    Py_ssize_t buffer, start, stop;
    if (!PyArg_Parse(tuple, "(nnn)", &buffer, &start, &stop)) return false;
    if (buffer < 0 || buffer >= BUFFERS || start < 0 || stop < start)
        return PyErr_Format(PyExc_ValueError, "%R is not a region", tuple);
    *region = (Region){buffer, start, stop - start};
    if (stop > start) step->reach[buffer] = MAX(step->reach[buffer], (size_t)stop);
    if (stop == start) return true;
    Planned *grown = PyMem_Realloc(step->planned, (step->planned_count + 1) * sizeof *grown);
    if (!grown) return PyErr_NoMemory();
    (step->planned = grown)[step->planned_count++] = (Planned){region, start, stop - start};
    return true;
}

bool parse_output_region(Step *step, PyObject *tuple, Region *region) {
    if (!parse_region(step, tuple, region)) return false;
    return region->buffer != SOURCE || PyErr_Format(PyExc_ValueError, "the source is read-only");
}

/* Makes one region from others: by a kernel or, if there is none, as a copy of the only one. */
typedef struct {
    uint64_t kernel;
    size_t items, count;
    Region out, inputs[];
} Local;

static Outcome advance_copy(Step *step, Call *call) {
    Local *copy = (Local *)step->arguments;
    char *to = locate(call, copy->out), *from = locate(call, copy->inputs[0]);
    if (to != from) memmove(to, from, copy->out.size);
    return STEP_DONE;
}

static Outcome advance_reduce(Step *step, Call *call) {
    Local *reduce = (Local *)step->arguments;
    const char *inputs[MAX_MEMBERS];
    for (size_t i = 0; i < reduce->count; i++) inputs[i] = locate(call, reduce->inputs[i]);
    call->flag |=
        reduce_sources(reduce->kernel, locate(call, reduce->out), inputs, reduce->count, reduce->items);
    return STEP_DONE;
}

static PyObject *py_local_step(PyObject *module, ARGUMENTS) {
    PyObject *inputs, *out;
    uint64_t kernel;
    PARSE("noo", &kernel, &inputs, &out);
    REQUIRE(PyTuple_Check(inputs) && PyTuple_GET_SIZE(inputs) && PyTuple_GET_SIZE(inputs) <= MAX_MEMBERS);
    size_t count = PyTuple_GET_SIZE(inputs);
    size_t in_bytes = kernel ? item_bytes(kernel, false) : 1,
           out_bytes = kernel ? item_bytes(kernel, true) : 1;
    REQUIRE(in_bytes && out_bytes);
    Step *step =
        new_step(kernel ? advance_reduce : advance_copy, NULL, sizeof(Local) + count * sizeof(Region));
    if (!step) return NULL;
    Local *local = (Local *)step->arguments;
    bool valid = parse_output_region(step, out, &local->out);
    local->kernel = kernel, local->count = count, local->items = local->out.size / out_bytes;
    for (size_t i = 0; valid && i < count; i++)
        valid = parse_region(step, PyTuple_GET_ITEM(inputs, i), &local->inputs[i]) &&
                (local->inputs[i].size == local->items * in_bytes ||
                 PyErr_Format(PyExc_ValueError, "input %zu and the output differ in length", i));
    if (!valid) Py_CLEAR(step);
    return (PyObject *)step;
}

typedef struct {
    const uint64_t *starts, *stops;
    size_t count;
} Spans;

/* What was planned in a buffer's i-th `room` bytes goes to its i-th span, and is cut short at that one's end.
 */
static PyObject *fit(PyObject *steps, size_t room, Spans spans[BUFFERS]) {
    REQUIRE(PyTuple_Check(steps) && room);
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(steps); i++) {
        Step *step = (Step *)PyTuple_GET_ITEM(steps, i);
        REQUIRE(Py_IS_TYPE(step, &StepType));
        memset(step->reach, 0, sizeof step->reach);
        for (Planned *each = step->planned; each < step->planned + step->planned_count; each++) {
            size_t buffer = each->region->buffer, span = each->start / room;
            REQUIRE(span < spans[buffer].count);
            size_t end = spans[buffer].stops[span],
                   start = MIN(spans[buffer].starts[span] + each->start % room, end);
            *each->region = (Region){buffer, start, MIN(each->size, end - start)};
            step->reach[buffer] = MAX(step->reach[buffer], end);
        }
    }
    Py_RETURN_NONE;
}

static PyObject *py_fit_steps(PyObject *module, ARGUMENTS) {
    PyObject *steps, *counts[SCRATCH];
    uint64_t room, row_bytes, rows, edges[SCRATCH][MAX_MEMBERS + 1];
    PARSE("onnoo", &steps, &room, &row_bytes, &counts[SOURCE], &counts[RESULT]);
    REQUIRE(room <= UINT32_MAX);
    Spans spans[BUFFERS] = {0};
    for (int buffer = SOURCE; buffer < SCRATCH; buffer++) {
        REQUIRE(PyList_Check(counts[buffer]) && PyList_GET_SIZE(counts[buffer]) <= MAX_MEMBERS);
        for (Py_ssize_t i = edges[buffer][0] = 0; i < PyList_GET_SIZE(counts[buffer]); i++) {
            rows = PyLong_AsUnsignedLongLong(PyList_GET_ITEM(counts[buffer], i));
            REQUIRE(rows != UINT64_MAX && (unsigned __int128)rows * row_bytes <= room);
            edges[buffer][i + 1] = edges[buffer][i] + rows * row_bytes;
        }
        spans[buffer] = (Spans){edges[buffer], edges[buffer] + 1, PyList_GET_SIZE(counts[buffer])};
    }
    return fit(steps, room, spans);
}

static PyObject *py_place_steps(PyObject *module, ARGUMENTS) {
    PyObject *steps;
    uint64_t room;
    Buffer table = {0};
    PARSE("onr", &steps, &room, &table);
    size_t count = table.len / sizeof(uint64_t[2]);
    Spans all = {table.buf, (uint64_t *)table.buf + count, count};
    return fit(steps, room, (Spans[]){all, all, all});
}

int64_t spin_left_ns(Call *call) { return MAX(0, call->spin_ns - call->slices * slice_ns); }

/* Runs steps from `*next` on, for one time slice. Returns STEP_DONE only after the last. */
static Outcome run_slice(PyObject *steps, Py_ssize_t *next, Call *call) {
    call->until_ns = now_ns() + slice_ns, call->moved = false;
    while (*next < PyTuple_GET_SIZE(steps)) {
        if (call->moved && now_ns() > call->until_ns) return STEP_MOVED;
        Step *step = (Step *)PyTuple_GET_ITEM(steps, *next);
        Outcome outcome = step->advance(step, call);
        if (outcome == STEP_WAITING || outcome == LINK_WAITING)
            return call->slices++, call->moved ? STEP_MOVED : outcome;
        if (outcome != STEP_DONE) return outcome;
        ++*next, call->slices = 0, call->moved = true;
    }
    return STEP_DONE;
}

bool run_call(PyObject *steps, Py_buffer *buffers[BUFFERS], Call *call, PyObject *owner, const char *report) {
    REQUIRE(PyTuple_Check(steps));
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(steps); i++) {
        Step *step = (Step *)PyTuple_GET_ITEM(steps, i);
        REQUIRE(Py_IS_TYPE(step, &StepType));
        for (int each = 0; each < BUFFERS; each++) REQUIRE(step->reach[each] <= (size_t)buffers[each]->len);
    }
    for (int each = 0; each < BUFFERS; each++) call->buffers[each] = buffers[each]->buf;
    Outcome outcome;
    for (Py_ssize_t next = 0;;) {
        Py_BEGIN_ALLOW_THREADS
        outcome = run_slice(steps, &next, call);
        Py_END_ALLOW_THREADS
        if (outcome == STEP_DONE) break;
        PyObject *reply = PyObject_CallMethod(owner, report, "iiL", outcome, call->culprit, call->detail);
        if (!reply) break;
        Py_DECREF(reply);
    }
    free(call->transfers);
    return outcome == STEP_DONE;
}

static PyObject *py_run_steps(PyObject *module, ARGUMENTS) {
    Buffer source = {0}, result = {0}, scratch = {0};
    PyObject *steps, *report;
    Call call = {0};
    PARSE("orwwnno", &steps, &source, &result, &scratch, &call.tag, &call.spin_ns, &report);
    Py_buffer *buffers[] = {&source, &result, &scratch};
    return run_call(steps, buffers, &call, report, "__call__") ? PyBool_FromLong(call.flag) : NULL;
}

static PyMethodDef functions[] = {
    EXPORT(local_step), EXPORT(fit_steps), EXPORT(place_steps), EXPORT(run_steps), {NULL}};
ON_IMPORT(module) { return PyModule_AddType(module, &StepType) || PyModule_AddFunctions(module, functions); }
