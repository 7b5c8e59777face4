/* Folds each element over the sources in order, in a wide type, and rounds once. collectives/folds.py
   chooses the recipe: type in bits 0-3, operation in 4-7, wide input 8, wide output 9, members from 16. */
#include "native.h"

enum { SUM, AVG, MAXIMUM, MINIMUM, PRODUCT, FIRST, WIDE_IN = 1 << 8, WIDE_OUT = 1 << 9, BLOCK = 512 };
#define BITS(x) (((union { float f; uint32_t u; }){.f = (x)}).u)
#define FLOAT(x) (((union { float f; uint32_t u; }){.u = (x)}).f)

static inline float from_half(uint32_t h) {
    uint32_t size = h & 0x7fff, rebased = (size << 13) + (size >= 0x7c00 ? 224u << 23 : 112u << 23);
    return FLOAT((h & 0x8000) << 16 | (size < 0x400 ? BITS((int32_t)size * 0x1p-24f) : rebased));
}

static inline uint16_t to_half(float f) {
    /* Adding 0.5 makes the processor round a subnormal result to the last place of a half. */
    uint32_t size = BITS(f) & 0x7fffffff, tiny = BITS(FLOAT(size) + 0.5f) - BITS(0.5f);
    uint32_t normal = (size - (112u << 23) + 0xfff + (size >> 13 & 1)) >> 13;
    return (BITS(f) >> 16 & 0x8000) | (size > 0x7f800000 ? 0x7e00 : size < 113u << 23 ? tiny : MIN(normal, 0x7c00));
}

static inline float from_brain(uint32_t b) { return FLOAT(b << 16); }
static inline uint16_t to_brain(float f) { return (BITS(f) + 0x7fff + (BITS(f) >> 16 & 1)) >> 16; }

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define CLONES __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__)
#define CLONES __attribute__((target_clones("avx2", "default")))
#else
#define CLONES
#endif
#define EACH for (size_t i = 0; i < m; i++)
#define ARRAY(T, name, address) struct __attribute__((packed, may_alias)) { T v; } *name = (void *)(address)

#define SOURCE(T, name, k) ARRAY(T, name, sources[s + k] + at * sizeof(T))

/* A sum takes four sources in a pass where it can, still in order, to load and store the total less often. */
#define COMBINE(T, W, widen, times)                                                                    \
    SOURCE(T, x, 0);                                                                                   \
    if (op <= AVG && s + 3 < count) {                                                                  \
        SOURCE(T, b, 1); SOURCE(T, c, 2); SOURCE(T, d, 3);                                             \
        if (s) EACH total[i] = total[i] + widen(x[i].v) + widen(b[i].v) + widen(c[i].v) + widen(d[i].v); \
        else EACH total[i] = widen(x[i].v) + widen(b[i].v) + widen(c[i].v) + widen(d[i].v);            \
        s += 3;                                                                                        \
    } else if (step == FIRST) EACH total[i] = widen(x[i].v);                                           \
    else if (step <= AVG) EACH total[i] += widen(x[i].v);                                              \
    else if (step == PRODUCT) EACH total[i] = times(W, total[i], widen(x[i].v));                       \
    else if (step == MAXIMUM) EACH { W v = widen(x[i].v); total[i] = ((v > total[i]) | (v != v)) ? v : total[i]; } \
    else EACH { W v = widen(x[i].v); total[i] = ((v < total[i]) | (v != v)) ? v : total[i]; }

#define KERNEL(name, T, W, widen, times, finish)                                                       \
    CLONES static bool name(uint64_t recipe, char *out, const char **sources, size_t count, size_t items) { \
        unsigned op = recipe >> 4 & 15, members = recipe >> 16, lost = 0;                              \
        for (size_t at = 0; at < items; at += BLOCK) {                                                 \
            size_t m = MIN(items - at, BLOCK);                                                         \
            _Alignas(64) W total[BLOCK];                                                               \
            for (size_t s = 0, step = FIRST; s < count; s++, step = op) {                              \
                if (recipe & WIDE_IN) { COMBINE(W, W, (W), times) } else { COMBINE(T, W, widen, times) } \
            }                                                                                          \
            ARRAY(T, result, out + at * sizeof(T));                                                    \
            if (recipe & WIDE_OUT) memcpy(out + at * sizeof(W), total, m * sizeof(W)); else { finish }  \
        }                                                                                              \
        return lost;                                                                                   \
    }

/* Which NaN survives an addition depends on the instruction, so all become the same one. */
#define TIMES(W, a, b) ((a) * (b))
#define REAL(name, T, W, widen, narrow)                                                                \
    KERNEL(name, T, W, widen, TIMES, if (op == AVG) EACH total[i] /= members;                          \
           EACH result[i].v = narrow(total[i] != total[i] ? (W)NAN : total[i]);)
/* A product that overflows sticks at a value that fits no result, unless a later zero makes it right. */
#define STICKY_TIMES(W, a, b) ({ W p; __builtin_mul_overflow(a, b, &p) ? (W)1 << (8 * sizeof(W) - 2) : p; })
#define WHOLE(name, T, W)                                                                              \
    KERNEL(name, T, W, (W), STICKY_TIMES, ARRAY(double, mean, out + at * (op == AVG ? 8 : 0));         \
           if (op == AVG) EACH mean[i].v = (double)total[i] / members;                                 \
           else EACH { result[i].v = (T)total[i]; lost |= (T)total[i] != total[i]; })

REAL(f16, uint16_t, float, from_half, to_half) REAL(bf16, uint16_t, float, from_brain, to_brain)
REAL(f32, float, float, , ) REAL(f64, double, double, , )
WHOLE(i8, int8_t, int32_t) WHOLE(i16, int16_t, int32_t) WHOLE(i32, int32_t, int64_t) WHOLE(i64, int64_t, __int128)
WHOLE(u8, uint8_t, int32_t) WHOLE(u16, uint16_t, int32_t) WHOLE(u32, uint32_t, int64_t) WHOLE(u64, uint64_t, __int128)

static const struct { __typeof__(fold_sources) *run; size_t narrow, wide; } kernels[16] = {
    {f16, 2, 4}, {bf16, 2, 4}, {f32, 4, 4}, {f64, 8, 8}, {i8, 1, 4},  {i16, 2, 4},
    {i32, 4, 8}, {i64, 8, 16}, {u8, 1, 4},  {u16, 2, 4}, {u32, 4, 8}, {u64, 8, 16}};

size_t item_bytes(uint64_t recipe, bool of_output) {
    if (recipe & (of_output ? WIDE_OUT : WIDE_IN)) return kernels[recipe & 15].wide;
    return of_output && (recipe & 15) >= 4 && (recipe >> 4 & 15) == AVG ? 8 : kernels[recipe & 15].narrow;
}

bool fold_sources(uint64_t recipe, char *out, const char **sources, size_t count, size_t items) {
    return kernels[recipe & 15].run(recipe, out, sources, count, items);
}

FUNCTION(width, "nn") { return PyLong_FromSize_t(item_bytes(n[0], n[1])); }

FUNCTION(fold, "nwo") {
    REQUIRE(item_bytes(n[0], false) && PyList_Check(object) && PyList_GET_SIZE(object) && PyList_GET_SIZE(object) <= MAX_SOURCES);
    const char *sources[MAX_SOURCES];
    size_t count = PyList_GET_SIZE(object), items = buffer->len / item_bytes(n[0], true);
    for (size_t s = 0; s < count; s++) {
        REQUIRE(PyMemoryView_Check(PyList_GET_ITEM(object, s)));
        Py_buffer *source = PyMemoryView_GET_BUFFER(PyList_GET_ITEM(object, s));
        REQUIRE((size_t)source->len == items * item_bytes(n[0], false));
        sources[s] = source->buf;
    }
    return PyBool_FromLong(fold_sources(n[0], buffer->buf, sources, count, items));
}

PyMethodDef fold_functions[] = {EXPORT(fold), EXPORT(width), {NULL}};
