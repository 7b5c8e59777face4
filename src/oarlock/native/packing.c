/* Lossless packing of partial sums of 16-bit floats, which are float32 but use few of its bits.

   A block of 32 numbers becomes 32-bit integers, in units that its largest number sets. It travels as that
   number's exponent, a width, and the integers' upper halves. Most lower halves are zero. Unless all are, a
   mask of the others follows, and the first `width` bits of each, end to end and padded to a byte. If the
   integers would not give back the very same bits, the floats' own bits take their place. Scaling can
   underflow, so it runs in the default floating-point mode, where nothing traps. */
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

CLONES static char *pack_blocks(const Block *restrict in, size_t count, char *restrict to) {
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

static char *pack(const char *from, size_t size, char *to) {
    Block last = {0};
    size_t rest = size % sizeof last;
    to = pack_blocks((const Block *)from, size / sizeof last, to);
    return rest ? pack_blocks(memcpy(&last, from + size - rest, rest), 1, to) : to;
}

CLONES static void unpack(const char *from, char *to, size_t size) {
    for (size_t at = 0; at < size; at += sizeof(Block)) {
        const Packed *in = (const Packed *)from;
        Block out;
        uint32_t width = MIN(in->width, 16), mask = 0, bit = 0;
        EACH out.bits[i] = (uint32_t)in->upper[i] << 16;
        from += sizeof(Packed);
        if (width) memcpy(&mask, from, 4), from += 4;
        for (uint32_t word; mask; mask &= mask - 1, bit += width) {
            memcpy(&word, from + bit / 8, 4);
            out.bits[__builtin_ctz(mask)] |= word >> bit % 8 << (16 - width) & 0xFFFF;
        }
        float unit = power_of_two(in->exponent - 30);
        if (in->exponent != UNSCALED) EACH out.numbers[i] = (int32_t)out.bits[i] * unit;
        if (size - at >= sizeof out) memcpy(to + at, &out, sizeof out);
        else memcpy(to + at, &out, size - at);
        from += (bit + 7) / 8;
    }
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

/* One word holds the size, and one is spare, because lower halves are read and written a word at a time. */
static size_t room_for(size_t size) {
    return 2 * sizeof(uint32_t) + (size + sizeof(Block) - 1) / sizeof(Block) * MOST_BLOCK_BYTES;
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
