"""Reductions of the largest and the smallest floats."""

import ctypes
import platform

import ml_dtypes
import numpy as np
import pytest

import oarlock
from tests.collectives.test_packing import plan_as_for_a_network
from tests.support import sessions as rig


@pytest.mark.parametrize("layout", ["auto", "tcp", (3, 1), (1, 1, 1, 1)], ids=str)
def test_an_average_of_finite_numbers_is_finite(layout):
    def check():
        for dtype in (ml_dtypes.bfloat16, np.float32, np.float64):
            top, tiny = (
                float(getattr(ml_dtypes.finfo(dtype), name)) for name in ("max", "smallest_subnormal")
            )
            half = 2.0 ** (ml_dtypes.finfo(dtype).maxexp - 1)
            inputs = [
                [top] * 4,
                [half, half, -half, -half],
                [half, half, half, -np.inf],
                [tiny] * 4,
                [-0.0] * 4,
            ]
            expected = np.tile(np.array([top, 0, -np.inf, tiny, -0.0], dtype), 1000)
            x = np.tile(np.array(inputs, dtype)[:, oarlock.rank()], 1000)
            assert oarlock.allreduce(x, "avg").tobytes() == expected.tobytes(), dtype
            assert oarlock.reduce_scatter(np.stack([x] * 4), "avg").tobytes() == expected.tobytes(), dtype
        return True

    with rig.open_session(4, layout) as session:
        session.call(plan_as_for_a_network).get()
        assert all(session.call(check).gather())


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other processors need not trap at all")
def test_packing_does_not_trap_in_a_thread_that_traps_on_underflow():
    def total():
        x, libm, underflow = (
            np.tile(np.array([1e30, 1e-30], ml_dtypes.bfloat16), 64),
            ctypes.CDLL("libm.so.6"),
            16,
        )
        libm.feenableexcept(underflow)
        result = oarlock.allreduce(x)
        return bool(libm.fedisableexcept(underflow) & underflow), bool((result == x * 4).all())

    with rig.open_session(4, (2, 2)) as session:
        session.call(plan_as_for_a_network).get()
        assert session.call(total).gather() == [(True, True)] * 4
