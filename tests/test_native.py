"""The native kernels against plain references."""

import os
import subprocess
import sys

import ml_dtypes
import numpy as np
import pytest

from oarlock import _native
from oarlock.collectives.folds import OPERATIONS, WIDE_IN, WIDE_OUT, recipe_for, result_type
from oarlock.wire.values import bytes_of

REALS = [np.float16, ml_dtypes.bfloat16, np.float32, np.float64]
INTEGERS = [np.dtype(f"{sign}{size}") for sign in "iu" for size in (1, 2, 4, 8)]
UFUNCS = {"sum": np.add, "avg": np.add, "max": np.maximum, "min": np.minimum, "prod": np.multiply}

CRC_CHECK = """
import random
from oarlock._native import checksum, encode
assert checksum(b"123456789") == 0xE3069283
data, state = random.Random(1).randbytes(3000), 0xFFFFFFFF
for size in range(len(data) - 3):
    frame = encode(0, 0, 0, part := memoryview(data)[3 : 3 + size])
    assert checksum(part) == int.from_bytes(frame[24:28], "little") == state ^ 0xFFFFFFFF, size
    assert frame[32:] == part
    state ^= data[3 + size]
    for _ in range(8):
        state = state >> 1 ^ 0x82F63B78 * (state & 1)
"""


@pytest.mark.parametrize("bits", ["0", "128", "512"])
def test_every_checksum_version_is_crc32c_at_every_length(bits):
    subprocess.run([sys.executable, "-c", CRC_CHECK], env=os.environ | {"OARLOCK_CRC_BITS": bits}, check=True)


def fold(op, arrays):
    out = np.empty(arrays[0].shape, result_type(op, arrays[0].dtype))
    overflowed = _native.fold(
        recipe_for(op, arrays[0].dtype, len(arrays)), out, [bytes_of(a) for a in arrays]
    )
    return out, overflowed


def assert_same_floats(ours, expected):
    with np.errstate(all="ignore"):
        np.testing.assert_array_equal(ours.astype(np.float64), expected.astype(np.float64))


@pytest.mark.parametrize("op", OPERATIONS)
@pytest.mark.parametrize("dtype", REALS)
def test_floats_fold_in_order_and_round_once_for_any_bit_pattern(dtype, op):
    rng, size = np.random.default_rng(7), np.dtype(dtype).itemsize
    arrays = [np.frombuffer(rng.bytes(300_007 * size), dtype) for _ in range(3)]
    with np.errstate(all="ignore"):
        total, *rest = (a.astype(np.float64 if size == 8 else np.float32) for a in arrays)
        for each in rest:
            total = UFUNCS[op](total, each)
        expected = (total / 3 if op == "avg" else total).astype(dtype)
    assert_same_floats(fold(op, arrays)[0], expected)


@pytest.mark.parametrize("dtype", REALS[:2])
def test_16_bit_floats_widen_exactly_and_round_to_nearest_even(dtype):
    recipe, every = recipe_for("sum", np.dtype(dtype), 1), np.arange(1 << 16, dtype=np.uint16).view(dtype)
    wide = np.empty(every.size, np.float32)
    _native.fold(recipe | WIDE_OUT, wide, [bytes_of(every)])
    assert_same_floats(wide, every)
    ties = np.arange(1 << 20, dtype=np.uint32) << 12
    near = np.concatenate([ties - 1, ties, ties + 1]).view(np.float32)
    narrow = np.empty(near.size, dtype)
    _native.fold(recipe | WIDE_IN, narrow, [bytes_of(near)])
    with np.errstate(all="ignore"):
        assert_same_floats(narrow, near.astype(dtype))


@pytest.mark.parametrize("op", OPERATIONS)
@pytest.mark.parametrize("dtype", INTEGERS)
def test_integers_are_exact_or_flagged(dtype, op):
    limits, rng = np.iinfo(dtype), np.random.default_rng(3)
    edges = [limits.min, limits.min + 1, 0, 1, 2, limits.max // 2, limits.max, max(limits.min, -1)]
    for _ in range(300):
        values = [edges[i] for i in rng.integers(len(edges), size=rng.integers(1, 7))]
        exact = UFUNCS[op].reduce(np.array(values, object))
        out, overflowed = fold(op, [np.full(37, value, dtype) for value in values])
        assert overflowed == (op != "avg" and not limits.min <= exact <= limits.max)
        assert overflowed or (out == (float(exact) / len(values) if op == "avg" else exact)).all()


def test_an_island_refuses_damaged_and_mistagged_rounds():
    memory = np.zeros(2 * 8320 + 64, np.uint8)
    memory = memory[-memory.ctypes.data % 64 :][: 2 * 8320]
    first, second = (_native.Island(memory.data, 8320, 2, index) for index in range(2))
    out = bytearray(8)
    first.post(b"abcd", 0, 4, 4, 10, 0, 0)
    assert first.collect(out, 0, 8, 4, 0, 0, 4) == 1
    second.post(b"wxyz", 0, 4, 4, 10, 0, 0)
    assert (first.collect(out, 0, 8, 4, 0, 0, 4), out) == (-1, b"abcdwxyz")
    memory[memory.tobytes().index(b"wxyz")] ^= 1
    with pytest.raises(Exception, match="checksum"):
        first.collect(out, 0, 8, 4, 0, 0, 4)
    first.post(b"", 0, 0, 4, 10, 0, 0)
    second.post(b"", 0, 0, 4, 12, 0, 0)
    assert first.collect(out, 0, 0, 4, 0, 0, 4) == 2 + 1
