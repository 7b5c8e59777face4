/* Reduces each element over the sources in order, in a wide type, and rounds once. _collectives/kernels.py
   makes a kernel's number: the type in bits 0-3, the operation in 4-7, three flags, and the members from
   bit 16. */
#include "kernels.h"
#include <math.h>

enum { SUM, AVG, MAXIMUM, MINIMUM, PRODUCT, AND, OR, XOR };
enum { BLOCK = 512 };

// clang-format off
#define BITS(x) (((union { float f; uint32_t u; }){.f = (x)}).u)
#define FLOAT(x) (((union { float f; uint32_t u; }){.u = (x)}).f)

static inline float from_f16(uint32_t h) {
    uint32_t size = h & 0x7fff, rebased = (size << 13) + (size >= 0x7c00 ? 224u << 23 : 112u << 23);
    return FLOAT((h & 0x8000) << 16 | (size < 0x400 ? BITS((int32_t)size * 0x1p-24f) : rebased));
}

static inline uint16_t to_f16(float f) {
    /* Adding 0.5 makes the processor round a subnormal result to the last place of a half. */
    uint32_t size = BITS(f) & 0x7fffffff, tiny = BITS(FLOAT(size) + 0.5f) - BITS(0.5f);
    uint32_t normal = MIN((size - (112u << 23) + 0xfff + (size >> 13 & 1)) >> 13, 0x7c00);
    return (BITS(f) >> 16 & 0x8000) | (size > 0x7f800000 ? 0x7e00 : size < 113u << 23 ? tiny : normal);
}

static inline float from_bf16(uint32_t b) { return FLOAT(b << 16); }
static inline uint16_t to_bf16(float f) { return (BITS(f) + 0x7fff + (BITS(f) >> 16 & 1)) >> 16; }

#define EACH for (size_t i = 0; i < length; i++)
#define ARRAY(T, name, address) struct __attribute__((packed, may_alias)) { T v; } *name = (void *)(address)
#define SOURCE(T, name, k) ARRAY(T, name, sources[s + k] + at * sizeof(T))
#define UPDATE(W, widen, value) EACH { W old = total[i], new = widen(a[i].v); total[i] = value; }

/* Brings source `s` into the total. A sum takes four in a pass where it can, still in order, to load and store
   the total less often. */
#define COMBINE(T, W, widen, OTHERS)                                                                     \
    SOURCE(T, a, 0);                                                                                     \
    if (op <= AVG && s + 3 < count) {                                                                    \
        SOURCE(T, b, 1); SOURCE(T, c, 2); SOURCE(T, d, 3);                                               \
        if (s) EACH total[i] = total[i] + widen(a[i].v) + widen(b[i].v) + widen(c[i].v) + widen(d[i].v); \
        else EACH total[i] = widen(a[i].v) + widen(b[i].v) + widen(c[i].v) + widen(d[i].v);              \
        s += 3;                                                                                          \
    } else if (!s) EACH total[i] = widen(a[i].v);                                                        \
    else if (op <= AVG) UPDATE(W, widen, old + new)                                                      \
    else if (op == MAXIMUM) UPDATE(W, widen, (new > old) | (new != new) ? new : old)                     \
    else if (op == MINIMUM) UPDATE(W, widen, (new < old) | (new != new) ? new : old)                     \
    else OTHERS(W, widen)

#define KERNEL(name, T, W, widen, OTHERS, finish)                                                           \
    CLONES static bool name(uint64_t kernel, char *out, const char **sources, size_t count, size_t items) { \
        unsigned op = kernel >> 4 & 15, members = kernel >> 16, overflowed = 0;                             \
        for (size_t at = 0; at < items; at += BLOCK) {                                                      \
            size_t length = MIN(items - at, BLOCK);                                                         \
            _Alignas(64) W total[BLOCK];                                                                    \
            for (size_t s = 0; s < count; s++)                                                              \
                if (kernel & WIDE_IN) { COMBINE(W, W, (W), OTHERS) } else { COMBINE(T, W, widen, OTHERS) }  \
            ARRAY(T, result, out + at * sizeof(T));                                                         \
            if (kernel & WIDE_OUT) memcpy(out + at * sizeof(W), total, length * sizeof(W));                 \
            else { finish }                                                                                 \
        }                                                                                                   \
        return overflowed && !(kernel & WRAP);                                                              \
    }

/* Which NaN survives an addition depends on the instruction, so all become the same one. */
#define REAL_OTHERS(W, widen) UPDATE(W, widen, old * new)
#define REAL(name, T, W, widen, narrow)                                               \
    KERNEL(name, T, W, widen, REAL_OTHERS, if (op == AVG) EACH total[i] /= members;   \
           EACH result[i].v = narrow(total[i] != total[i] ? (W)NAN : total[i]);)

/* An average fits its type even where the sum does not. So a second sum is kept, of numbers so much smaller
   that it cannot overflow, and is used where the first is not finite. A partial result holds both. */
#define AVERAGE(name, T, W, widen, narrow)                                                                  \
    CLONES static bool name(uint64_t kernel, char *out, const char **sources, size_t count, size_t items) { \
        const W scale = 2 * MAX_MEMBERS, members = kernel >> 16;                                            \
        for (size_t at = 0; at < items; at += BLOCK) {                                                      \
            size_t length = MIN(items - at, BLOCK);                                                         \
            _Alignas(64) W total[BLOCK], small[BLOCK];                                                      \
            EACH total[i] = small[i] = -0.0;                                                                \
            for (size_t s = 0; s < count; s++)                                                              \
                if (kernel & WIDE_IN) {                                                                     \
                    ARRAY(W, a, sources[s] + 2 * at * sizeof(W));                                           \
                    EACH total[i] += a[2 * i].v, small[i] += a[2 * i + 1].v;                                \
                } else {                                                                                    \
                    SOURCE(T, a, 0);                                                                        \
                    EACH total[i] += widen(a[i].v), small[i] += widen(a[i].v) / scale;                      \
                }                                                                                           \
            ARRAY(T, result, out + at * sizeof(T));                                                         \
            ARRAY(W, partial, out + (kernel & WIDE_OUT ? 2 * at * sizeof(W) : 0));                          \
            if (kernel & WIDE_OUT) EACH partial[2 * i].v = total[i], partial[2 * i + 1].v = small[i];       \
            else EACH {                                                                                     \
                W mean = isfinite(total[i]) ? total[i] / members : small[i] / members * scale;              \
                result[i].v = narrow(mean != mean ? (W)NAN : mean);                                         \
            }                                                                                               \
        }                                                                                                   \
        return false;                                                                                       \
    }

/* A product that overflows sticks at a value that fits no result, unless a later zero makes it right. */
#define INTEGER_OTHERS(W, widen)                                                                        \
    if (op == AND) UPDATE(W, widen, old & new)                                                          \
    else if (op == OR) UPDATE(W, widen, old | new)                                                      \
    else if (op == XOR) UPDATE(W, widen, old ^ new)                                                     \
    else UPDATE(W, widen, __builtin_mul_overflow(old, new, &new) && !(kernel & WRAP)                    \
                              ? (W)1 << (8 * sizeof(W) - 2) : new)
#define INTEGER(name, T, W)                                                                             \
    KERNEL(name, T, W, (W), INTEGER_OTHERS, ARRAY(double, mean, out + at * (op == AVG ? 8 : 0));        \
           if (op == AVG) EACH mean[i].v = (double)total[i] / members;                                  \
           else EACH { result[i].v = (T)total[i]; overflowed |= (T)total[i] != total[i]; })

REAL(f16, uint16_t, float, from_f16, to_f16) REAL(bf16, uint16_t, float, from_bf16, to_bf16)
REAL(f32, float, float, , )    REAL(f64, double, double, , )
AVERAGE(bf16_avg, uint16_t, float, from_bf16, to_bf16)
AVERAGE(f32_avg, float, float, , ) AVERAGE(f64_avg, double, double, , )
INTEGER(i8, int8_t, int32_t)   INTEGER(u8, uint8_t, int32_t)
INTEGER(i16, int16_t, int32_t) INTEGER(u16, uint16_t, int32_t)
INTEGER(i32, int32_t, int64_t) INTEGER(u32, uint32_t, int64_t)
INTEGER(i64, int64_t, __int128) INTEGER(u64, uint64_t, __int128)

typedef __typeof__(reduce_sources) Kernel;
static const struct { Kernel *run; size_t narrow, wide; Kernel *average; } kernels[16] = {
    {f16, 2, 4}, {bf16, 2, 4, bf16_avg}, {f32, 4, 4, f32_avg}, {f64, 8, 8, f64_avg},
    {i8, 1, 4}, {i16, 2, 4}, {i32, 4, 8}, {i64, 8, 16}, {u8, 1, 4}, {u16, 2, 4}, {u32, 4, 8}, {u64, 8, 16}};
// clang-format on

static Kernel *average_for(uint64_t kernel) {
    return (kernel >> 4 & 15) == AVG ? kernels[kernel & 15].average : NULL;
}

size_t item_bytes(uint64_t kernel, bool of_output) {
    if (kernel & (of_output ? WIDE_OUT : WIDE_IN))
        return kernels[kernel & 15].wide * (average_for(kernel) ? 2 : 1);
    return of_output && (kernel & 15) >= 4 && (kernel >> 4 & 15) == AVG ? 8 : kernels[kernel & 15].narrow;
}

/* A library may have set this thread to flush subnormals, to round another way or to trap. The members would
   then disagree, so a kernel runs in the default mode. The test costs far less than fesetenv does. */
static bool in_default_mode(void) {
#if defined(__x86_64__)
    return (__builtin_ia32_stmxcsr() & ~0x3f) == 0x1f80;
#elif defined(__aarch64__)
    uint64_t control;
    __asm__ volatile("mrs %0, fpcr" : "=r"(control));
    return !control;
#else
    return false;
#endif
}

bool enter_default_mode(fenv_t *callers) {
    return !in_default_mode() && !fegetenv(callers) && !fesetenv(FE_DFL_ENV);
}

#if defined(__x86_64__)
#include <immintrin.h>
/* The last step of a sum of bfloat16, in registers. It takes half the time of `bf16`. `items` is whole 16s.
 */
__attribute__((target("avx2"))) static void finish_bf16(char *out, const char **sources, size_t count,
                                                        size_t items) {
    for (size_t at = 0; at < items; at += 16) {
        const __m256_u *first = (const __m256_u *)sources[0] + at / 8;
        __m256 totals[] = {first[0], first[1]};
        for (size_t s = 1; s < count; s++)
            for (int i = 0; i < 2; i++) totals[i] += ((const __m256_u *)sources[s] + at / 8)[i];
        __v8su rounded[2];
        for (int i = 0; i < 2; i++) {
            __v8su bits =
                (__v8su)_mm256_blendv_ps(totals[i], _mm256_set1_ps(NAN), (__m256)(totals[i] != totals[i]));
            rounded[i] = (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
        }
        *(__m256i_u *)(out + 2 * at) =
            _mm256_permute4x64_epi64(_mm256_packus_epi32((__m256i)rounded[0], (__m256i)rounded[1]), 0xD8);
    }
}
#endif

bool reduce_sources(uint64_t kernel, char *out, const char **sources, size_t count, size_t items) {
    fenv_t callers;
    bool changed = enter_default_mode(&callers);
#if defined(__x86_64__)
    if ((uint16_t)kernel == (BF16_SUM | WIDE_IN) && items % 16 == 0 && __builtin_cpu_supports("avx2"))
        finish_bf16(out, sources, count, items), items = 0;
#endif
    bool overflowed = (average_for(kernel) ?: kernels[kernel & 15].run)(kernel, out, sources, count, items);
    if (changed) fesetenv(&callers);
    return overflowed;
}

static PyObject *py_item_bytes(PyObject *module, ARGUMENTS) {
    uint64_t kernel, of_output;
    PARSE("nn", &kernel, &of_output);
    return PyLong_FromSize_t(item_bytes(kernel, of_output));
}

static PyMethodDef functions[] = {EXPORT(item_bytes), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
