/* CRC32C. Long inputs are folded by carry-less multiplication, at the widest width this processor has. */
#include "crc.h"

int crc_bits;
static uint32_t table[256];

static uint32_t by_table(uint32_t state, const uint8_t *from, size_t size, uint8_t *to) {
    if (to) from = memcpy(to, from, size);
    while (size--) state = table[(state ^ *from++) & 255] ^ state >> 8;
    return state;
}

static __typeof__(by_table) *best = by_table, *best_past_cache = by_table;

#if defined(__x86_64__)
#include <immintrin.h>
#define WORDS __attribute__((target("sse4.2")))
#define CRC_WORD _mm_crc32_u64
#elif defined(__aarch64__)
#include <sys/auxv.h>
#define WORDS
static inline uint32_t CRC_WORD(uint32_t state,
                                uint64_t word) { /* Needs no compiler flag, unlike __crc32cd. */
    __asm__(".arch_extension crc\n crc32cx %w0, %w0, %x1" : "+r"(state) : "r"(word));
    return state;
}
#endif

#ifdef WORDS
WORDS static uint32_t by_words(uint32_t state, const uint8_t *from, size_t size, uint8_t *to) {
    if (to) from = memcpy(to, from, size);
    for (uint64_t word; size >= 8; from += 8, size -= 8)
        state = CRC_WORD(state, *(uint64_t *)memcpy(&word, from, 8));
    return by_table(state, from, size, NULL);
}
#endif

#if defined(__x86_64__)
/* For each distance d in bytes, x^(8d+31) and x^(8d-33) modulo the polynomial: they move a lane d bytes on.
 */
static const uint64_t by16[] = {0xf20c0dfe, 0x493c7d27}, by32[] = {0x3da6d0cb, 0xba4fc28e},
                      by128[] = {0x6992cea2, 0x0d3b6092}, by256[] = {0xdcb17aa4, 0xb9e02b86};
const uint64_t crc_by_64_bytes[] = {0x740eef02, 0x9e4addf8};

/* Asking for lines this far ahead reads memory about a fifth faster than the processor does by itself. */
enum { AHEAD = 4096 };

#define FOLDER(name, store, features, Vector, multiply, spread, by_one, by_four)                             \
    __attribute__((target(features))) static uint32_t name(uint32_t state, const uint8_t *from, size_t size, \
                                                           uint8_t *to) {                                    \
        if (size < 4 * sizeof(Vector)) return by_words(state, from, size, to);                               \
        Vector lanes[4] = {{state}}, k = spread(_mm_loadu_si128((void *)by_four)), carried[4] = {{state}};   \
        for (; size >= sizeof lanes;                                                                         \
             from += sizeof lanes, size -= sizeof lanes, to = to ? to + sizeof lanes : NULL)                 \
            _Pragma("GCC unroll 4") for (int i = 0; i < 4; i++) {                                            \
                if (size > AHEAD && i * sizeof(Vector) % 64 == 0)                                            \
                    __builtin_prefetch(from + AHEAD + i * sizeof(Vector));                                   \
                Vector next = ((const Vector##_u *)from)[i];                                                 \
                if (to) store((void *)(to + i * sizeof(Vector)), next);                                      \
                lanes[i] = carried[i] ^ next;                                                                \
                carried[i] = multiply(lanes[i], k, 0x00) ^ multiply(lanes[i], k, 0x11);                      \
            }                                                                                                \
        Vector last = lanes[0];                                                                              \
        k = spread(_mm_loadu_si128((void *)by_one));                                                         \
        for (int i = 1; i < 4; i++) last = lanes[i] ^ multiply(last, k, 0x00) ^ multiply(last, k, 0x11);     \
        return by_words(by_words(0, (uint8_t *)&last, sizeof last, NULL), from, size, to);                   \
    }
#define FOLDERS(bits, prefix, ...)                                  \
    FOLDER(by_##bits##_bits, prefix##_storeu_si##bits, __VA_ARGS__) \
    FOLDER(by_##bits##_bits_past_cache, prefix##_stream_si##bits, __VA_ARGS__)
FOLDERS(128, _mm, "sse4.2,pclmul", __m128i, _mm_clmulepi64_si128, , by16, crc_by_64_bytes)
FOLDERS(256, _mm256, "avx2,vpclmulqdq", __m256i, _mm256_clmulepi64_epi128, _mm256_broadcastsi128_si256, by32,
        by128)
FOLDERS(512, _mm512, "avx512f,vpclmulqdq", __m512i, _mm512_clmulepi64_epi128, _mm512_broadcast_i32x4,
        crc_by_64_bytes, by256)

/* With 256 bits a fold is no quicker than the CRC instruction, but the two use different units. So lines take
   turns: the instruction reduces one to a state, which goes into the first bytes of the next, and that one is
   folded. journal/fewer-instructions-in-a-sum.md has the measurements. */
#define NARROW target("avx2,vpclmulqdq")
__attribute__((NARROW, always_inline)) static inline __m256i fold(__m256i lane, const uint64_t *distance) {
    __m256i k = _mm256_broadcastsi128_si256(_mm_loadu_si128((void *)distance));
    return _mm256_clmulepi64_epi128(lane, k, 0x00) ^ _mm256_clmulepi64_epi128(lane, k, 0x11);
}

/* It cannot copy: a second load of a source that changes meanwhile would disagree with the checksum. */
__attribute__((NARROW)) static uint32_t in_turns(uint32_t state, const uint8_t *from, size_t size,
                                                 uint8_t *to) {
    if (to || size < 256) return (to ? by_256_bits : by_words)(state, from, size, to);
    __m256i lanes[4] = {0};
    for (; size >= 256; size -= 256)
        _Pragma("GCC unroll 2") for (int i = 0; i < 4; i += 2, from += 128, state = 0) {
            if (size > AHEAD + 128) __builtin_prefetch(from + AHEAD), __builtin_prefetch(from + AHEAD + 64);
            const __m256i_u *next = (const __m256i_u *)from;
            uint64_t line = state, word;
            for (int at = 0; at < 64; at += 8)
                line = CRC_WORD(line, *(uint64_t *)memcpy(&word, from + at, 8));
            lanes[i] = fold(lanes[i], by256) ^ next[2] ^ _mm256_zextsi128_si256(_mm_cvtsi32_si128(line));
            lanes[i + 1] = fold(lanes[i + 1], by256) ^ next[3];
        }
    __m256i last = fold(fold(lanes[0], by128) ^ lanes[2], by32) ^ fold(lanes[1], by128) ^ lanes[3];
    return by_words(by_words(0, (uint8_t *)&last, sizeof last, NULL), from, size, NULL);
}
#endif

ON_IMPORT(module) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        table[byte] = byte;
        for (int bit = 0; bit < 8; bit++) table[byte] = table[byte] >> 1 ^ (table[byte] & 1 ? 0x82f63b78 : 0);
    }
    /* OARLOCK_CRC_BITS caps the width, so that one machine can test every version. All give the same sums. */
    __attribute__((unused)) int bits = getenv("OARLOCK_CRC_BITS") ? atoi(getenv("OARLOCK_CRC_BITS")) : 512;
#if defined(__x86_64__)
    if (bits >= 128 && __builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("pclmul"))
        crc_bits = 128, best = by_128_bits, best_past_cache = by_128_bits_past_cache;
    if (bits >= 256 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq"))
        crc_bits = 256, best = in_turns, best_past_cache = by_256_bits_past_cache;
    if (bits >= 512 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq"))
        crc_bits = 512, best = by_512_bits, best_past_cache = by_512_bits_past_cache;
#elif defined(WORDS)
    if (bits >= 64 && getauxval(AT_HWCAP) & HWCAP_CRC32) best = best_past_cache = by_words;
#endif
    return 0;
}

uint32_t crc(uint32_t seed, const void *from, size_t size, void *to) {
    return size ? ~best(~seed, from, size, to) : seed;
}

uint32_t crc_past_cache(uint32_t seed, const void *from, size_t size, void *to) {
    size_t head = MIN(size, -(uintptr_t)to % 64); /* Such stores must be aligned. */
    seed = crc(seed, from, head, to);
    return size > head ? ~best_past_cache(~seed, (uint8_t *)from + head, size - head, (uint8_t *)to + head)
                       : seed;
}
