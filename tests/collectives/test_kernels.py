"""The native kernels against plain references."""

import ctypes
import os
import platform
import subprocess
import sys

import ml_dtypes
import numpy as np
import pytest

from oarlock._collectives.kernels import WIDE_IN, WIDE_OUT, kernel_for, result_type
from oarlock._collectives.regions import RESULT, SOURCE
from oarlock._native import local_step, run_steps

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


@pytest.mark.parametrize("bits", ["0", "128", "256", "512"])
def test_every_checksum_version_is_crc32c_at_every_length(bits):
    subprocess.run([sys.executable, "-c", CRC_CHECK], env=os.environ | {"OARLOCK_CRC_BITS": bits}, check=True)


def run_kernel(kernel, arrays, out):
    size = arrays[0].nbytes
    inputs = tuple((SOURCE, i * size, (i + 1) * size) for i in range(len(arrays)))
    step, source = local_step(kernel, inputs, (RESULT, 0, out.nbytes)), b"".join(a.tobytes() for a in arrays)
    return run_steps((step,), source, out, bytearray(), 0, 0, lambda *_: None)


def reduce(op, arrays):
    out = np.empty(arrays[0].shape, result_type(op, arrays[0].dtype))
    return out, run_kernel(kernel_for(op, arrays[0].dtype, len(arrays)), arrays, out)


def assert_same_floats(ours, expected):
    with np.errstate(all="ignore"):
        np.testing.assert_array_equal(ours.astype(np.float64), expected.astype(np.float64))


@pytest.mark.parametrize("op", UFUNCS)
@pytest.mark.parametrize("dtype", REALS)
def test_floats_are_reduced_in_order_and_round_once_for_any_bit_pattern(dtype, op):
    rng, size = np.random.default_rng(7), np.dtype(dtype).itemsize
    arrays = [np.frombuffer(rng.bytes(300_007 * size), dtype) for _ in range(3)]
    with np.errstate(all="ignore"):
        total, *rest = (a.astype(np.float64 if size == 8 else np.float32) for a in arrays)
        for each in rest:
            total = UFUNCS[op](total, each)
        if op == "avg":
            quarter = sum(a.astype(total.dtype) / 4 for a in arrays)
            total = np.where(np.isfinite(total), total / 3, quarter / 3 * 4)
        expected = total.astype(dtype)
    assert_same_floats(reduce(op, arrays)[0], expected)


@pytest.mark.parametrize("dtype", REALS[:2])
def test_16_bit_floats_widen_exactly_and_round_to_nearest_even(dtype):
    kernel, every = kernel_for("sum", np.dtype(dtype), 1), np.arange(1 << 16, dtype=np.uint16).view(dtype)
    wide = np.empty(every.size, np.float32)
    run_kernel(kernel | WIDE_OUT, [every], wide)
    assert_same_floats(wide, every)
    ties = np.arange(1 << 20, dtype=np.uint32) << 12
    near = np.concatenate([ties - 1, ties, ties + 1]).view(np.float32)
    narrow = np.empty(near.size, dtype)
    run_kernel(kernel | WIDE_IN, [near], narrow)
    with np.errstate(all="ignore"):
        assert_same_floats(narrow, near.astype(dtype))


@pytest.mark.parametrize("op", UFUNCS)
@pytest.mark.parametrize("dtype", INTEGERS)
def test_integers_are_exact_or_flagged(dtype, op):
    limits, rng = np.iinfo(dtype), np.random.default_rng(3)
    edges = [limits.min, limits.min + 1, 0, 1, 2, limits.max // 2, limits.max, max(limits.min, -1)]
    for _ in range(300):
        values = [edges[i] for i in rng.integers(len(edges), size=rng.integers(1, 7))]
        exact = UFUNCS[op].reduce(np.array(values, object))
        out, overflowed = reduce(op, [np.full(37, value, dtype) for value in values])
        assert overflowed == (op != "avg" and not limits.min <= exact <= limits.max)
        assert overflowed or (out == (float(exact) / len(values) if op == "avg" else exact)).all()


@pytest.mark.parametrize("op", ["band", "bor", "bxor", "wrapping_sum", "wrapping_prod"])
@pytest.mark.parametrize("dtype", INTEGERS)
def test_bitwise_and_wrapping_operations_match_numpy_and_never_overflow(dtype, op):
    ufuncs = {"band": np.bitwise_and, "bor": np.bitwise_or, "bxor": np.bitwise_xor}
    ufunc = ufuncs.get(op) or UFUNCS[op.removeprefix("wrapping_")]
    arrays = np.frombuffer(np.random.default_rng(5).bytes(7 * 1031 * dtype.itemsize), dtype).reshape(7, -1)
    out, overflowed = reduce(op, list(arrays))
    assert not overflowed and np.array_equal(out, ufunc.reduce(arrays, dtype=dtype))


def test_bool_takes_only_the_operations_that_keep_it_bool():
    rows = np.array([[0, 0, 1, 1], [0, 1, 0, 1]], bool)
    for op, expected in dict(max="0111", bor="0111", min="0001", band="0001", bxor="0110").items():
        assert reduce(op, list(rows))[0].tolist() == [bit == "1" for bit in expected]
    for op, dtype in ("sum", bool), ("avg", bool), ("band", np.float32):
        with pytest.raises(TypeError, match=f"with {op}"):
            kernel_for(op, np.dtype(dtype), 2)


@pytest.mark.parametrize("dtype", REALS)
def test_results_ignore_the_threads_floating_point_mode_and_leave_it_as_it_was(dtype):
    """Sets flush-to-zero and rounding upward, in the word of `fenv_t` that holds them."""
    word, bits = {"x86_64": (7, 0xC040), "aarch64": (0, 0x1400000)}[platform.machine()]
    rng, libm = np.random.default_rng(9), ctypes.CDLL("libm.so.6")
    arrays = [np.frombuffer(rng.bytes(1 << 20), dtype) for _ in range(3)]
    expected = [reduce(op, arrays)[0].tobytes() for op in UFUNCS]
    usual, odd, after = ((ctypes.c_uint32 * 16)() for _ in range(3))
    libm.fegetenv(usual), libm.fegetenv(odd)
    odd[word] |= bits
    libm.fesetenv(odd)
    try:
        results = [reduce(op, arrays)[0].tobytes() for op in UFUNCS]
        libm.fegetenv(after)
    finally:
        libm.fesetenv(usual)
    assert results == expected and after[word] & bits == bits


@pytest.mark.parametrize("hosts", [1, 2, 5])
def test_partial_sums_of_bfloat16_add_up_alike_whatever_their_length(hosts):
    """Whole sixteens have a kernel of their own."""
    random, kernel = np.random.default_rng(hosts), kernel_for("sum", np.dtype(REALS[1]), 16) | WIDE_IN
    terms = np.frombuffer(bytearray(random.bytes(hosts * 4 * 80_001)), np.float32).reshape(hosts, -1)
    terms[:, ::2], terms[:, 3] = random.standard_normal(terms[:, ::2].shape), -0.0
    odd, whole = np.empty(80_001, REALS[1]), np.empty(80_000, REALS[1])
    run_kernel(kernel, list(terms), odd)
    run_kernel(kernel, [row[:-1] for row in terms], whole)
    assert whole.tobytes() == odd[:-1].tobytes()
