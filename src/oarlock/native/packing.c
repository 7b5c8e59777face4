/* Lossless packing of partial sums of 16-bit floats, which are float32 but use few of its bits.

   A block of 32 numbers becomes 32-bit integers, in units that its largest number sets. It travels as that
   number's exponent, a width, and the integers' upper halves. Most lower halves are zero. Unless all are, a
   mask of the others follows, and the first `width` bits of each, end to end and padded to a byte. If the
   integers would not give back the very same bits, the floats' own bits take their place. Scaling can
   underflow, so it runs in the default floating-point mode, where nothing traps. */
#include "crc.h"
#include "kernels.h"
#include "plan.h"

enum { BLOCK = 32, RUN = 64, UNSCALED = 0, MOST_BLOCK_BYTES = 6 + BLOCK * sizeof(float) };
#define EACH for (uint32_t i = 0; i < BLOCK; i++)

/* It is read in place, with no alignment. Copying a block first would stall every wide load from the copy. */
typedef union __attribute__((packed, may_alias)) {
    float numbers[BLOCK];
    uint32_t bits[BLOCK];
} Block;

typedef struct __attribute__((packed, may_alias)) {
    uint8_t exponent, width;
    uint16_t upper[BLOCK];
} Packed;

typedef struct {
    Region wide, packed;
} Regions;

static inline float power_of_two(uint32_t exponent) {
    float power;
    return memcpy(&power, &(uint32_t){exponent << 23}, sizeof power), power;
}

CLONES static char *pack_anywhere(const Block *restrict in, size_t count, char *restrict to) {
    for (const Block *end = in + count; in < end;) {
        /* In a pass of their own, so that no block waits for its exponent. */
        uint32_t exponents[RUN], run = MIN(RUN, end - in);
        for (uint32_t block = 0; block < run; block++) {
            uint32_t largest = 0;
            EACH largest = MAX(largest, in[block].bits[i] << 1);
            exponents[block] = largest >> 24;
        }
        for (uint32_t block = 0; block < run; block++, in++) {
            uint32_t integers[BLOCK], exponent = exponents[block], differences = 0, used = 1 << 16;
            bool scaled = exponent > 30 && exponent < 255;
            if (scaled) {
                Block back;
                float scale = power_of_two(284 - exponent), unit = power_of_two(exponent - 30);
                EACH integers[i] = (int32_t)(in->numbers[i] * scale),
                     back.numbers[i] = (int32_t)integers[i] * unit;
                /* The compiler may skip the integer, and so keep a negative zero that the integer has lost.
                 */
                EACH differences |= (back.bits[i] ^ in->bits[i]) | (in->bits[i] == 1u << 31);
            }
            if (!scaled || differences) {
                exponent = UNSCALED;
                EACH integers[i] = in->bits[i];
            }
            Packed *out = (Packed *)to;
            EACH used |= integers[i], out->upper[i] = integers[i] >> 16;
            uint32_t width = 16 - __builtin_ctz(used), mask = 0, pending = 0, bit = 0;
            out->exponent = exponent, out->width = width, to += sizeof(Packed);
            if (!width) continue;
            EACH mask |= (uint32_t)((integers[i] & 0xFFFF) != 0) << i;
            for (memcpy(to, &mask, 4), to += 4; mask; mask &= mask - 1) {
                pending |= (integers[__builtin_ctz(mask)] & 0xFFFF) >> (16 - width) << bit, bit += width;
                memcpy(to, &pending, 4), to += bit / 8, pending >>= bit & ~7, bit %= 8;
            }
            to += bit > 0;
        }
    }
    return to;
}

/* The few numbers with a lower half are written a second time. Patching them first would stall wide loads. */
CLONES static const char *unpack_anywhere(const char *restrict from, size_t count, Block *restrict to) {
    for (Block *end = to + count; to < end; to++) {
        const Packed *in = (const Packed *)from;
        uint32_t width = MIN(in->width, 16), mask = 0, bit = 0;
        float unit = power_of_two(in->exponent - 30);
        bool scaled = in->exponent != UNSCALED;
        if (scaled) EACH to->numbers[i] = (int32_t)((uint32_t)in->upper[i] << 16) * unit;
        else EACH to->bits[i] = (uint32_t)in->upper[i] << 16;
        from += sizeof(Packed);
        if (width) memcpy(&mask, from, 4), from += 4;
        for (uint32_t word; mask; mask &= mask - 1, bit += width) {
            uint32_t i = __builtin_ctz(mask);
            memcpy(&word, from + bit / 8, 4);
            word = (uint32_t)in->upper[i] << 16 | (word >> bit % 8 << (16 - width) & 0xFFFF);
            if (scaled) to->numbers[i] = (int32_t)word * unit;
            else to->bits[i] = word;
        }
        from += (bit + 7) / 8;
    }
    return from;
}

#if defined(__x86_64__)
#include <immintrin.h>
/* The same bytes with AVX-512. Eight lower halves fill `width` whole bytes, and so move at once. */
#define WIDEST __attribute__((target("avx512f,avx512bw,avx512vbmi2,bmi2,popcnt")))
typedef uint16_t Halves __attribute__((vector_size(64)));
typedef union {
    __m512i all;
    uint64_t fours[8];
} Lowers;
static const Halves LANES = {0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15,
                             16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31};

static inline uint64_t first_bits_of_four(uint32_t width) {
    return (0xFFFF0000 >> width & 0xFFFF) * 0x0001000100010001ULL;
}

WIDEST static char *pack_widest(const Block *restrict in, size_t count, char *restrict to) {
    for (const Block *end = in + count; in < end; in++) {
        __m512i a = _mm512_loadu_si512(in), b = _mm512_loadu_si512((char *)in + sizeof a);
        __m512i larger = _mm512_max_epu32(_mm512_slli_epi32(a, 1), _mm512_slli_epi32(b, 1));
        uint32_t exponent = _mm512_reduce_max_epu32(larger) >> 24;
        float scale = power_of_two(284 - exponent), unit = power_of_two(exponent - 30);
        __m512i x = _mm512_cvttps_epi32((__m512)a * scale), y = _mm512_cvttps_epi32((__m512)b * scale);
        __m512i lost =
            ((__m512i)(_mm512_cvtepi32_ps(x) * unit) ^ a) | ((__m512i)(_mm512_cvtepi32_ps(y) * unit) ^ b);
        if (exponent <= 30 || exponent == 255 || _mm512_test_epi32_mask(lost, lost))
            exponent = UNSCALED, x = a, y = b;
        __m512i lower = _mm512_permutex2var_epi16(x, (__m512i)(2 * LANES), y);
        Packed *out = (Packed *)to;
        _mm512_storeu_si512(to + offsetof(Packed, upper),
                            _mm512_permutex2var_epi16(x, (__m512i)(2 * LANES + 1), y));
        uint32_t mask = _mm512_test_epi16_mask(lower, lower);
        out->exponent = exponent, out->width = 0, to += sizeof(Packed);
        if (!mask) continue;
        uint32_t width = out->width = 16 - __builtin_ctz(_mm512_reduce_or_epi32(x | y));
        uint32_t set = __builtin_popcount(mask);
        Lowers lowers = {_mm512_maskz_compress_epi16(mask, lower)};
        memcpy(to, &mask, 4), to += 4;
        for (uint64_t kept = first_bits_of_four(width), i = 0; 8 * i < set; i++) {
            unsigned __int128 bits = _pext_u64(lowers.fours[2 * i + 1], kept);
            bits = bits << 4 * width | _pext_u64(lowers.fours[2 * i], kept);
            memcpy(to + i * width, &bits, sizeof bits);
        }
        to += (set * width + 7) / 8;
    }
    return to;
}

WIDEST static const char *unpack_widest(const char *from, size_t count, Block *to) {
    for (Block *end = to + count; to < end; to++) {
        const Packed *in = (const Packed *)from;
        __m512i upper = _mm512_loadu_si512(from + offsetof(Packed, upper)), lower = {0};
        uint32_t exponent = in->exponent, width = MIN(in->width, 16), mask;
        from += sizeof(Packed);
        if (width) {
            memcpy(&mask, from, 4), from += 4;
            uint32_t set = __builtin_popcount(mask);
            for (uint64_t kept = first_bits_of_four(width), i = 0; 8 * i < set; i++) {
                unsigned __int128 bits;
                memcpy(&bits, from + i * width, sizeof bits);
                __m128i eight = {_pdep_u64(bits, kept), _pdep_u64(bits >> 4 * width, kept)};
                lower = _mm512_mask_broadcast_i32x4(lower, 15 << 4 * i, eight);
            }
            lower = _mm512_maskz_expand_epi16(mask, lower), from += (set * width + 7) / 8;
        }
        for (uint16_t half = 0; half < BLOCK; half += BLOCK / 2) {
            __m512i x =
                _mm512_permutex2var_epi16(lower, (__m512i)(LANES / 2 + half + LANES % 2 * BLOCK), upper);
            if (exponent != UNSCALED) x = (__m512i)(_mm512_cvtepi32_ps(x) * power_of_two(exponent - 30));
            _mm512_storeu_si512((char *)to + half * sizeof(float), x);
        }
    }
    return from;
}
#define BEST(name) \
    (crc_bits == 512 && __builtin_cpu_supports("avx512vbmi2") ? name##_widest : name##_anywhere)
#else
#define BEST(name) name##_anywhere
#endif

static char *pack(const char *from, size_t size, char *to) {
    Block last = {0};
    size_t rest = size % sizeof last;
    to = BEST(pack)((const Block *)from, size / sizeof last, to);
    return rest ? BEST(pack)(memcpy(&last, from + size - rest, rest), 1, to) : to;
}

static const char *unpack(const char *from, char *to, size_t size) {
    Block last;
    size_t rest = size % sizeof last;
    from = BEST(unpack)(from, size / sizeof last, (Block *)to);
    if (rest) from = BEST(unpack)(from, 1, &last), memcpy(to + size - rest, &last, rest);
    return from;
}

static Outcome advance_pack(Step *step, Call *call) {
    Regions *regions = (Regions *)step->arguments;
    char *to = locate(call, regions->packed);
    fenv_t callers;
    bool changed = enter_default_mode(&callers);
    uint32_t size = pack(locate(call, regions->wide), regions->wide.size, to + sizeof size) - to;
    if (changed) fesetenv(&callers);
    return memcpy(to, &size, sizeof size), STEP_DONE;
}

static Outcome advance_unpack(Step *step, Call *call) {
    Regions *regions = (Regions *)step->arguments;
    fenv_t callers;
    bool changed = enter_default_mode(&callers);
    unpack(locate(call, regions->packed) + sizeof(uint32_t), locate(call, regions->wide), regions->wide.size);
    if (changed) fesetenv(&callers);
    return STEP_DONE;
}

/* One word holds the size, and four are spare, because lower halves are read and written so many at a time.
 */
static size_t room_for(size_t size) {
    return 5 * sizeof(uint32_t) + (size + sizeof(Block) - 1) / sizeof(Block) * MOST_BLOCK_BYTES;
}

static PyObject *py_packed_room(PyObject *module, ARGUMENTS) {
    uint64_t size;
    PARSE("n", &size);
    return PyLong_FromSize_t(room_for(size));
}

static PyObject *py_packing_step(PyObject *module, ARGUMENTS) {
    PyObject *wide, *packed;
    uint64_t unpacks;
    PARSE("oon", &wide, &packed, &unpacks);
    Step *step = new_step(unpacks ? advance_unpack : advance_pack, NULL, sizeof(Regions));
    Regions *regions = step ? (Regions *)step->arguments : NULL;
    if (step && !(parse_output_region(step, wide, &regions->wide) &&
                  parse_output_region(step, packed, &regions->packed) &&
                  (regions->packed.size >= room_for(regions->wide.size) ||
                   PyErr_Format(PyExc_ValueError, "%R is too small", packed))))
        Py_CLEAR(step);
    return (PyObject *)step;
}

static PyMethodDef functions[] = {EXPORT(packed_room), EXPORT(packing_step), {NULL}};
ON_IMPORT(module) { return PyModule_AddFunctions(module, functions); }
