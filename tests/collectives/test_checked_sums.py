"""Sums that are checksummed as they are added up give the bits of the plain kernels."""

import ctypes
import os
import platform
import subprocess
import sys

import ml_dtypes
import numpy as np
import pytest

from oarlock._collectives.kernels import WIDE_IN, WIDE_OUT, kernel_for
from oarlock._collectives.regions import RESULT, SOURCE, Region
from tests.collectives.test_kernels import reduce, run_kernel
from tests.collectives.test_rounds import CORRUPT, Node, outcome, run

TYPES = ml_dtypes.bfloat16, np.float32


def posted(rows, flags=0):
    """All members have posted. Returns the step by which the first reduces, and room for its result."""
    node, kernel = Node(len(rows)), kernel_for("sum", rows.dtype, len(rows)) | flags
    out = np.empty(rows.shape[1], np.float32 if flags else rows.dtype)
    parts, results = [Region(SOURCE, 0, rows[0].nbytes)], [(0, Region(RESULT, 0, out.nbytes))]
    for group, row in zip(node.groups[1:], rows[1:], strict=True):
        run(group.reduce_scatter(kernel, parts, [], {0: 0}), row.view("u1"), bytearray())
    post, add = node.groups[0].reduce_scatter(kernel, parts, results)
    run([post], rows[0].view("u1"), bytearray())
    return node, add, out


def any_bits(count, items, dtype):
    data = np.random.default_rng(items).bytes(count * items * np.dtype(dtype).itemsize)
    rows = np.frombuffer(bytearray(data), dtype).reshape(count, items)
    rows[:, 3] = -0.0
    return rows


@pytest.mark.parametrize("flags", [0, WIDE_OUT])
@pytest.mark.parametrize(("count", "items"), [(2, 31), (3, 2049), (4, 2049), (8, 32), (13, 100_003)])
@pytest.mark.parametrize("dtype", TYPES)
def test_any_bits_add_up_alike_in_any_floating_point_mode(dtype, count, items, flags):
    rows, libm = any_bits(count, items, dtype), ctypes.CDLL("libm.so.6")
    _, add, out = posted(rows, flags)
    word, bits = {"x86_64": (7, 0xC040), "aarch64": (0, 0x1400000)}[platform.machine()]
    usual, odd = (ctypes.c_uint32 * 16)(), (ctypes.c_uint32 * 16)()
    libm.fegetenv(usual), libm.fegetenv(odd)
    odd[word] |= bits
    libm.fesetenv(odd)
    try:
        run([add], rows[0].view("u1"), out.view("u1"))
    finally:
        libm.fesetenv(usual)
    if flags:
        wide, out = out, np.empty(items, dtype)
        run_kernel(kernel_for("sum", rows.dtype, count) | WIDE_IN, [wide], out)
    assert out.tobytes() == reduce("sum", list(rows))[0].tobytes()


@pytest.mark.parametrize("dtype", TYPES)
@pytest.mark.parametrize("count", [3, 4], ids=["two passes", "one pass"])
@pytest.mark.parametrize("items", [75, 300], ids=["an odd tail", "the widest tile"])
def test_every_damaged_byte_is_refused(dtype, count, items):
    rows = any_bits(count, items, dtype)
    node, add, out = posted(rows)
    for member in range(1, count):
        start = node.slots.tobytes().index(rows[member].tobytes())
        for at in range(start, start + rows[member].nbytes):
            node.slots[at] ^= 1
            assert outcome([add], rows[0].view("u1"), out.view("u1")) == (CORRUPT, member)
            node.slots[at] ^= 1


def test_the_same_holds_without_avx_512():
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", __file__, "-k", "not avx_512"]
    done = subprocess.run(
        command, env=os.environ | {"OARLOCK_CRC_BITS": "256"}, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout


@pytest.mark.parametrize("bits", ["128", "256", "512"])
def test_an_input_that_another_thread_changes_is_not_taken_for_damage(bits):
    program = """if True:
        import threading, numpy as np, oarlock

        def work():
            def change():
                while not is_over.is_set():
                    np.add(x[1:], 1, out=x[1:])

            x, is_over = np.ones(60_000, np.float32), threading.Event()
            (thread := threading.Thread(target=change)).start()
            try:
                return {float(oarlock.allreduce(x)[0]) for _ in range(100)}
            finally:
                is_over.set()
                thread.join()

        with oarlock.Session(2) as session:
            assert session.call(work).gather() == [{2}, {2}]
    """
    subprocess.run([sys.executable, "-c", program], env=os.environ | {"OARLOCK_CRC_BITS": bits}, check=True)
