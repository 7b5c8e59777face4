"""Packing gives back the very same bits, and a sum that travels packed is as exact as any other."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest

import oarlock
from oarlock._collectives import allreduce, api
from oarlock._collectives.regions import RESULT, SCRATCH
from oarlock._native import packed_room, packing_step, run_steps
from tests.collectives.test_reductions import BFLOAT16, STEPS, wrong_cases
from tests.support import sessions as rig


def there_and_back(numbers):
    """Returns the bytes that come back, and the size in between."""
    size = numbers.nbytes
    scratch, result = np.full(size + packed_room(size), 255, "u1"), np.zeros(size + 8, "u1")
    scratch[:size], packed = numbers.view("u1"), (SCRATCH, size, len(scratch))
    steps = packing_step((SCRATCH, 0, size), packed, False), packing_step((RESULT, 0, size), packed, True)
    run_steps(steps, b"", result, scratch, 0, 0, lambda *_: None)
    assert not result[size:].any()
    return result[:size].tobytes(), int(scratch[size:][:4].view("u4")[0])


def partial_sums(count, scale=1.0):
    terms = np.random.default_rng(count).standard_normal((8, count)) * scale
    return terms.astype(ml_dtypes.bfloat16).astype("float32").sum(0)


@pytest.mark.parametrize("count", [0, 1, 31, 32, 33, 100_003])
def test_any_bits_come_back(count):
    numbers = np.random.default_rng(count).integers(0, 1 << 32, count, "u4")
    assert there_and_back(numbers)[0] == numbers.tobytes()


@pytest.mark.parametrize("odd", [-0.0, np.nan, np.inf, -np.inf, 1e-45, 1e-38, 1e-12, 3.4e38, -(2.0**127)])
def test_one_odd_number_among_ordinary_ones_of_any_size_comes_back(odd):
    numbers = np.concatenate([partial_sums(64, 2.0**exponent) for exponent in range(-140, 124)])
    numbers[5::64] = odd
    assert there_and_back(numbers)[0] == numbers.tobytes()


def test_sums_of_normal_numbers_lose_two_fifths_of_their_bytes():
    assert there_and_back(partial_sums(100_000))[1] < 2.4 * 100_000


def test_too_little_room_is_refused():
    with pytest.raises(ValueError, match="too small"):
        packing_step((SCRATCH, 0, 128), (SCRATCH, 128, 256), False)


def plan_as_for_a_network():
    allreduce._ONE_MACHINE = allreduce._NETWORK


def bytes_written_for(items):
    written = np.asarray(api.current().health.row.link_bytes)[1::2]
    before = written.sum()
    oarlock.allreduce(np.random.default_rng(oarlock.rank()).standard_normal(items).astype(BFLOAT16))
    return written.sum() - before


def test_a_sum_travels_packed_on_a_network():
    with rig.open_session(6, (3, 3)) as session:
        plain_bytes = sum(session.call(bytes_written_for, 8191).gather())
        session.call(plan_as_for_a_network).get()
        assert sum(session.call(bytes_written_for, 8192).gather()) < 0.7 * plain_bytes


@pytest.mark.parametrize("layout", [(3, 3), (1, 4, 2)], ids=str)
def test_packed_sums_match_the_reference_bit_for_bit(layout):
    counts = [0, 1, 33, 4096, 70_001, 300_000]
    cases = [(op, dtype, (n,)) for op in STEPS for dtype in (BFLOAT16, np.dtype("f2")) for n in counts]
    with rig.open_session(sum(layout), layout) as session:
        session.call(plan_as_for_a_network).get()
        assert wrong_cases(session, [*cases, ("sum", BFLOAT16, (7_000_001,))]) == []


def digest_of_packed_bytes():
    random, state = np.random.default_rng(0), hashlib.sha256()
    inputs = [partial_sums(1001, 2.0**exponent) for exponent in range(-140, 124, 3)]
    inputs += [random.integers(0, 1 << bits, 1001, "u4") << np.uint32(32 - bits) for bits in range(1, 33)]
    inputs += [random.integers(-(1 << bits), 1 << bits, 1001).astype("f4") for bits in range(30)]
    for numbers in inputs:
        size = numbers.nbytes
        scratch = np.concatenate([numbers.view("u1"), np.zeros(packed_room(size), "u1")])
        step = packing_step((SCRATCH, 0, size), (SCRATCH, size, len(scratch)), False)
        run_steps((step,), b"", bytearray(), scratch, 0, 0, lambda *_: None)
        back, packed_bytes = there_and_back(numbers)
        assert back == numbers.tobytes()
        state.update(scratch[size:][:packed_bytes])
    return state.hexdigest()


def test_hosts_with_and_without_avx_512_pack_alike():
    code = f"from {__name__} import digest_of_packed_bytes as digest; print(digest())"
    environment, root = os.environ | {"OARLOCK_CRC_BITS": "256"}, Path(__file__).parents[2]
    narrow = subprocess.check_output([sys.executable, "-c", code], env=environment, cwd=root, text=True)
    assert narrow.strip() == digest_of_packed_bytes()
