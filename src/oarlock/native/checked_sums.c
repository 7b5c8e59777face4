/* Adds up the members' pieces and checksums them in one pass, for the two types that models sum most.

   The pieces come from memory. Reading all side by side overlaps their misses, and the processor's CRC
   instructions run beside the additions. The bits are those of kernels.c. With few sources, two passes are
   quicker. journal/one-pass-over-a-slot.md has the measurements. */
#include "crc.h"
#include "kernels.h"

#if defined(__x86_64__)
#include <immintrin.h>

enum { LINE = 64, AHEAD = 512, LEAST_SOURCES = 4, STRIP_BYTES = 4096 };

__attribute__((target("avx2"), always_inline)) static inline void add_lines(bool is_narrow, float *to,
                                                                            const char **sources,
                                                                            uint32_t *sums, size_t count,
                                                                            size_t at, size_t stop,
                                                                            size_t size) {
    for (; at < stop; at += LINE) {
        __m256 zero = _mm256_set1_ps(-0.0f), even[2] = {zero, zero}, odd[2] = {zero, zero};
        size_t ahead = at + AHEAD < size ? AHEAD : 0;
        for (size_t s = 0; s < count; s++) {
            const char *line = sources[s] + at;
            __builtin_prefetch(line + ahead);
            uint64_t state = ~sums[s], word;
            for (int i = 0; i < LINE; i += 8)
                state = _mm_crc32_u64(state, *(uint64_t *)memcpy(&word, line + i, 8));
            sums[s] = ~state;
            for (int i = 0; i < 2; i++) {
                __m256i bits = _mm256_loadu_si256((const __m256i_u *)line + i);
                even[i] += _mm256_castsi256_ps(is_narrow ? _mm256_slli_epi32(bits, 16) : bits);
                odd[i] += _mm256_castsi256_ps(bits & _mm256_set1_epi32(0xffff0000));
            }
        }
        for (int i = 0; i < 2; i++, to += 8 << is_narrow) {
            __m256 low = _mm256_unpacklo_ps(even[i], odd[i]), high = _mm256_unpackhi_ps(even[i], odd[i]);
            _mm256_storeu_ps(to, is_narrow ? _mm256_permute2f128_ps(low, high, 0x20) : even[i]);
            if (is_narrow) _mm256_storeu_ps(to + 8, _mm256_permute2f128_ps(low, high, 0x31));
        }
    }
}

/* The same for TILE bytes of each source at a time. Checksums are folded as in crc.c, with a lane for each.
 */
enum { TILE = 4 * LINE };
#define EACH_LINE _Pragma("GCC unroll 4") for (int i = 0; i < TILE / LINE; i++)
#define WIDEST target("avx512f,vpclmulqdq,sse4.2")

__attribute__((WIDEST, always_inline)) static inline void add_tiles_of(bool is_narrow, float *to,
                                                                       const char **sources, uint32_t *sums,
                                                                       size_t count, size_t at, size_t stop,
                                                                       size_t size) {
    __m512i k = _mm512_broadcast_i32x4(_mm_loadu_si128((void *)crc_by_64_bytes)), carried[count], last[count];
    __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for (size_t s = 0; s < count; s++) last[s] = carried[s] = (__m512i){~sums[s]};
    for (; at < stop; at += TILE) {
        __m512 even[TILE / LINE], odd[TILE / LINE];
        EACH_LINE even[i] = odd[i] = _mm512_set1_ps(-0.0f);
        size_t ahead = at + AHEAD < size ? AHEAD : 0;
        for (size_t s = 0; s < count; s++) {
            __m512i carry = carried[s], lane;
            EACH_LINE {
                const char *line = sources[s] + at + i * LINE;
                __builtin_prefetch(line + ahead);
                __m512i bits = _mm512_loadu_si512(line);
                lane = carry ^ bits;
                carry = _mm512_clmulepi64_epi128(lane, k, 0x00) ^ _mm512_clmulepi64_epi128(lane, k, 0x11);
                even[i] += _mm512_castsi512_ps(is_narrow ? _mm512_slli_epi32(bits, 16) : bits);
                odd[i] += _mm512_castsi512_ps(bits & _mm512_set1_epi32(0xffff0000));
            }
            carried[s] = carry, last[s] = lane;
        }
        EACH_LINE {
            _mm512_storeu_ps(to, is_narrow ? _mm512_permutex2var_ps(even[i], low, odd[i]) : even[i]);
            if (is_narrow) _mm512_storeu_ps(to + 16, _mm512_permutex2var_ps(even[i], high, odd[i]));
            to += 16 << is_narrow;
        }
    }
    for (size_t s = 0; s < count; s++) {
        uint64_t state = 0;
        for (int i = 0; i < LINE / 8; i++) state = _mm_crc32_u64(state, last[s][i]);
        sums[s] = ~state;
    }
}

__attribute__((WIDEST)) static void add_tiles(bool is_narrow, float *to, const char **sources, uint32_t *sums,
                                              size_t count, size_t at, size_t stop, size_t size) {
    if (is_narrow) add_tiles_of(true, to, sources, sums, count, at, stop, size);
    else add_tiles_of(false, to, sources, sums, count, at, stop, size);
}

__attribute__((target("avx2"))) static void add_strips(uint64_t kernel, char *out, const char **sources,
                                                       uint32_t *sums, size_t count, size_t size) {
    size_t in_bytes = item_bytes(kernel, false), out_bytes = item_bytes(kernel, true);
    for (size_t at = 0, stop; (stop = MIN(at + STRIP_BYTES, size)) > at; at = stop) {
        _Alignas(LINE) float totals[STRIP_BYTES / 2];
        char *to = out + at / in_bytes * out_bytes;
        float *wide = kernel & WIDE_OUT ? (float *)to : totals;
        if (crc_bits == 512) add_tiles(in_bytes == 2, wide, sources, sums, count, at, stop, size);
        else if (in_bytes == 2) add_lines(true, wide, sources, sums, count, at, stop, size);
        else add_lines(false, wide, sources, sums, count, at, stop, size);
        if (wide == totals)
            reduce_sources(kernel | WIDE_IN, to, &(const char *){(char *)wide}, 1, (stop - at) / in_bytes);
    }
}

size_t add_and_check(uint64_t kernel, char *out, const char **sources, uint32_t *sums, size_t count,
                     size_t size) {
    uint16_t kind = kernel & ~WIDE_OUT;
    if ((kind != BF16_SUM && kind != F32_SUM) || count < LEAST_SOURCES) return 0;
    if (!__builtin_cpu_supports("avx2")) return 0;
    fenv_t callers;
    bool changed = enter_default_mode(&callers);
    add_strips(kernel, out, sources, sums, count, size -= size % (crc_bits == 512 ? TILE : LINE));
    if (changed) fesetenv(&callers);
    return size;
}
#else
size_t add_and_check(uint64_t kernel, char *out, const char **sources, uint32_t *sums, size_t count,
                     size_t size) {
    return 0;
}
#endif
