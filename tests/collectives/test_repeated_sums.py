"""A sum like an earlier one runs in one native call. It must differ from the first in nothing but speed."""

import inspect
import pickle
import sys

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._native import set_up_repeats
from tests.support import sessions as rig


@pytest.fixture(scope="module")
def session():
    with rig.open_session(2, "auto") as session:
        yield session


def frames_entered(function, *args, **named):
    entered = []
    sys.setprofile(lambda frame, event, _: event == "call" and entered.append(frame.f_code.co_name))
    try:
        function(*args, **named)
    finally:
        sys.setprofile(None)
    return entered


def test_each_way_of_passing_arguments_skips_the_general_path(session):
    def check():
        x, out = np.ones((2, 3), "f4"), np.empty((2, 3), "f4")
        ways = [((), {}), (("sum",), {}), ((), {"op": "max", "out": out}), (("min",), {"out": x})]
        rounds = [
            ["allreduce" in frames_entered(oarlock.allreduce, x, *args, **named) for args, named in ways]
            for _ in range(2)
        ]
        return rounds[0][0], rounds[1]

    assert session.call(check).gather() == [(True, [False] * 4)] * 2


def test_sums_that_differ_in_one_thing_take_turns(session):
    def check():
        shapes = [(), (0,), (6,), (7,), (2, 3), (3, 2), (6, 1), (1, 2, 3)]
        cases = [
            (s, d, op) for s in shapes for d in ("f4", "i4", "f8", ">f4") for op in ("sum", "max", "avg")
        ]
        random = np.random.default_rng(0)
        for index in np.repeat(random.integers(len(cases), size=600), 2):
            shape, dtype, op = cases[index]
            terms = random.integers(100, size=(2, *shape))
            expected = getattr(terms, "mean" if op == "avg" else op)(0)
            total = oarlock.allreduce(np.array(terms[oarlock.rank()], dtype), op)
            assert total.shape == shape
            assert np.array_equal(total, expected)

    session.call(check).gather()


def test_an_array_that_cannot_be_used_as_it_is_still_gives_the_sum(session):
    def check():
        memory = np.zeros(200, "f4")
        pairs = [
            (memory[:36].reshape(6, 6), memory[100:136].reshape(6, 6)),
            (memory[:36].reshape(6, 6).T, memory[100:136].reshape(6, 6)),
            (memory[:36].reshape(6, 6), memory[100:136].reshape(6, 6).T),
            (memory[:36].reshape(6, 6), memory[1:37].reshape(6, 6)),
            (memory[35:71].reshape(6, 6), memory[:36].reshape(6, 6)),
            (memory[:72:2].reshape(6, 6), np.zeros((6, 6), ">f4")),
        ]
        for x, out in pairs * 2:
            x[:] = values = np.arange(36).reshape(6, 6)
            assert oarlock.allreduce(x, out=out) is out
            assert np.array_equal(out, 2 * values)

    session.call(check).gather()


def test_bad_arguments_are_refused_after_good_ones_too(session):
    def check():
        x, frozen = np.ones(6, "f4"), np.zeros(6, "f4")
        frozen.flags.writeable = False
        for error, args, named in [
            (ValueError, (), {"out": frozen}),
            (ValueError, (), {"out": np.zeros(5, "f4")}),
            (ValueError, (), {"out": np.zeros((6, 1), "f4")}),
            (ValueError, (), {"out": np.zeros(6, "i4")}),
            (TypeError, (), {"out": bytearray(24)}),
            (TypeError, ("sum", x), {}),
            (TypeError, ("sum",), {"op": "sum"}),
            (TypeError, (), {"root": 0}),
            (ValueError, ("total",), {}),
        ]:
            assert (oarlock.allreduce(x) == 2).all()
            with pytest.raises(error):
                oarlock.allreduce(x, *args, **named)
        assert not frozen.any()
        assert (oarlock.allreduce(x=x) == 2).all()

    session.call(check).gather()


def test_a_forgotten_plan_is_not_kept_as_the_last_one(session):
    def check():
        x = np.ones(5)
        oarlock.allreduce(x), oarlock.allreduce(x)
        current().world._forget_plans()
        return "_reduction" in frames_entered(oarlock.allreduce, x)

    assert session.call(check).gather() == [True, True]


def test_it_still_looks_like_a_function():
    assert list(inspect.signature(oarlock.allreduce).parameters) == ["x", "op", "out"]
    assert pickle.loads(pickle.dumps(oarlock.allreduce)) is oarlock.allreduce
    with pytest.raises(RuntimeError, match="only on a worker"):
        oarlock.allreduce(np.ones(3))


def test_an_object_that_is_not_laid_out_as_an_array_is_not_taken_for_one():
    class Lookalike(bytearray):
        dtype = None

    assert not set_up_repeats(Lookalike(64), set())
