"""Inputs and moments that NumPy treats specially."""

import sys
import types

import numpy as np
import pytest

import oarlock


@pytest.mark.parametrize("dtype", ["S0", "U0"])
def test_strings_of_no_width_arrive_unchanged(session, dtype):
    def move():
        empty, rank = np.ndarray(8, dtype), oarlock.rank()
        results = [oarlock.allgather(empty), oarlock.allgatherv(empty)[0], oarlock.broadcast(empty, 0)]
        for _ in range(3):
            oarlock.send(empty, rank ^ 1)
            results.append(oarlock.recv(rank ^ 1))
        return {(each.itemsize, bool(each.size)) for each in results}

    assert session.call(move).gather() == [{(0, True)}] * 4


def test_a_sum_of_numbers_works_while_masked_arrays_are_being_imported(local):
    def add():
        assert "numpy.ma" not in sys.modules
        for name in ("numpy.ma", "numpy.ma.core"):
            sys.modules[name] = types.ModuleType(name)
        try:
            return oarlock.allreduce([1.0]).item()
        finally:
            del sys.modules["numpy.ma"], sys.modules["numpy.ma.core"]

    assert local.call(add).get() == 4
