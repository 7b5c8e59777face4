"""Which arrays a supervisor's set_up or update must send alike in every session, and which may differ."""

import asyncio
import itertools
import os
import signal
from types import SimpleNamespace

import numpy as np
import pytest

import oarlock
from oarlock._controller.transfer.pins import Pins
from tests.support.fleet import until

pytestmark = pytest.mark.usefixtures("patient_placement")
REMEDY = r"other arrays.*replace\(\)"
SMALL, LARGE = 4, 1 << 20


@pytest.fixture(scope="module", params=[None, 4], ids=["plain", "with_a_depth"])
def session(request):
    with oarlock.Session(2) as session:
        if request.param:
            session.stream(depth=request.param)
        yield session


def runner(session, *, is_set_up, sessions=2):
    """Calls one function's stand-ins as a supervisor would, on one session."""

    def run(fn, *args):
        with pins.applied_to(session._generation, run, is_set_up=is_set_up):
            result = fn(session, *args)
            session.sync()
        return result

    pins = Pins(lambda: sessions > 1)
    return run


def noise(size=SMALL):
    return np.random.default_rng().random(size)


def with_attribute(weights):
    class Layer:
        shared = weights.copy()

    return Layer


def with_variable(weights):
    class Layer:
        def forward(self):
            return weights

    return Layer


PLACED = {
    "put": lambda s, w: s.put(w),
    "kept": lambda s, w: s.put(w, keep=True),
    "strided": lambda s, w: s.put(w[::-2]),
    "object": lambda s, w: s.put(SimpleNamespace(weights=w, tied=w[1:])),
    "many": lambda s, w: s.put({str(at): w if at == 7 else np.ones(3) for at in range(100)}),
    "one_rank": lambda s, w: s.on(1).put(w),
    "scatter": lambda s, w: s.scatter(np.split(w, 2), keep=True),
    "iterator": lambda s, w: s.scatter(iter(np.split(w, 2))),
    "aio_put": lambda s, w: asyncio.run(s.aio.put(w)),
    "aio_scatter": lambda s, w: asyncio.run(s.aio.scatter(np.split(w, 2))),
}
PASSED = {
    "dropped_ref": lambda s, w: s.call(np.copy, s.scatter(np.split(w, 2))),
    "argument": lambda s, w: s.call(np.copy, w),
    "send": lambda s, w: s.send(len, w),
    "closure": lambda s, w: s.call(lambda: w),
    "aio_call": lambda s, w: asyncio.run(s.aio.call(np.copy, w)),
}
IN_A_CLASS = {
    "attribute": lambda s, w: s.call(with_attribute(w)),
    "attribute_of_a_share": lambda s, w: s.put(with_attribute(w)(), keep=True),
    "variable": lambda s, w: s.call(with_variable(w)),
    "variable_of_a_share": lambda s, w: s.put(with_variable(w)(), keep=True),
}
EVERY_WAY = PLACED | PASSED | IN_A_CLASS


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("how", PLACED)
def test_an_update_must_keep_the_arrays_that_its_first_run_sent(session, how, size):
    run, weights = runner(session, is_set_up=False, sessions=1), np.ones(size)
    run(PLACED[how], weights)
    weights[-1] = 100
    with pytest.raises(ValueError, match=REMEDY):
        run(PLACED[how], weights)
    run(PLACED[how], np.ones(size))


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("how", EVERY_WAY)
def test_what_two_runs_agreed_on_must_stay_beside_a_random_warm_up(session, how, size):
    def set_up(session):
        session.call(np.sum, noise(size + 3)).get()
        return EVERY_WAY[how](session, weights)

    run, weights = runner(session, is_set_up=True), np.ones(size)
    for _ in range(3):
        run(set_up)
    weights[-1] = 100
    for _ in range(2):
        with pytest.raises(ValueError, match=REMEDY):
            run(set_up)
    weights[-1] = 1
    run(set_up)


def test_agreed_arrays_may_not_give_way_to_those_of_another_size(session):
    run = runner(session, is_set_up=True)
    for _ in range(2):
        run(PASSED["argument"], np.ones(2))
    with pytest.raises(ValueError, match=REMEDY):
        run(PASSED["argument"], np.ones(3))


def test_ranks_may_not_trade_their_arrays(session):
    run, halves = runner(session, is_set_up=False), [np.ones(2), np.zeros(2)]
    run(oarlock.Session.scatter, halves)
    with pytest.raises(ValueError, match=REMEDY):
        run(oarlock.Session.scatter, halves[::-1])


def warm_up_in_a_cycle(session, number):
    cycle = [session.put(noise())]
    cycle.append(cycle)
    return session.call(np.sum, cycle[0])


def in_any_order(session, number):
    layers = [(str(size), np.ones(size)) for size in range(1, 100)][:: -1 if number > 1 else 1]
    return session.put(dict(layers)), [session.put(layer) for _, layer in layers[:: len(layers) - 1]]


ORDINARY = {
    "warm_up": lambda s, n: (s.put(np.ones(2)), s.call(np.sum, s.put(noise(LARGE))).get()),
    "kept_result_of_a_warm_up": lambda s, n: s.call(np.sum, noise()),
    "warm_up_in_a_cycle": warm_up_in_a_cycle,
    "sampled_warm_up": lambda s, n: [s.call(len, np.full(2, at)) for at in (n // 2, n + 5)],
    "timed_warm_up": lambda s, n: [s.call(np.add, np.ones(4), noise()) for _ in range(5 - n)],
    "port": lambda s, n: s.put({"port": 8000 + n // 2, "weights": np.ones(LARGE)}, keep=True),
    "cache": lambda s, n: s.put(np.zeros(LARGE)),
    "any_order": in_any_order,
    "left_out": lambda s, n: s.put(np.ones(2)) if n < 2 else s.call(np.ones, 2),
}
ONLY_IN_SET_UP = {
    "random_model_that_is_overwritten": lambda s, n: (w := s.put(noise()), s.send(np.copyto, w, np.ones(4))),
    "counter": lambda s, n: s.put(np.array([n])),
}


@pytest.mark.parametrize(
    ("how", "is_set_up"),
    [*itertools.product(ORDINARY, [False, True]), *((how, True) for how in ONLY_IN_SET_UP)],
)
def test_what_is_meant_to_differ_is_not_refused(session, how, is_set_up):
    run = runner(session, is_set_up=is_set_up)
    for number in range(4):
        assert run((ORDINARY | ONLY_IN_SET_UP)[how], number)


def test_a_requests_arrays_are_not_hashed(session, monkeypatch):
    runner(session, is_set_up=True)(PLACED["put"], noise())
    monkeypatch.setattr("oarlock._controller.transfer.sent_arrays.xxh3_128", None)
    assert session.scatter([np.ones(LARGE)] * 2).get().sum() == session.put(np.ones(LARGE)).get().sum()


def served(supervisor):
    with supervisor.use() as (_, weights):
        return weights.get().tolist()


def kill(supervisor):
    with supervisor.use() as (session, _):
        os.kill(session.members[0].pid, signal.SIGKILL)
    until(lambda: session.ending)


@pytest.fixture
def file(tmp_path):
    np.save(file := tmp_path / "weights.npy", [1])
    return file


def test_replicas_serve_one_version_of_a_file_that_set_up_reads_until_replace(file):
    failures = []
    with oarlock.Supervisor(
        lambda s: (s, s.put(np.load(file))), 1, replicas=2, on_failure=failures.append
    ) as both:
        until(lambda: both.serving == 2, 60)
        np.save(file, [100])
        kill(both)
        assert served(both) == [1]
        kill(both)
        with pytest.raises(ValueError, match=REMEDY):
            served(both)
        both.replace()
        assert served(both) == [100]


def test_a_trainer_resumes_from_its_newest_state(file):
    with oarlock.Supervisor(lambda s: (s, s.put(np.load(file))), 1, on_failure=id) as supervisor:
        for step in (1, 1, 2):
            np.save(file, [step])
            kill(supervisor)
            assert served(supervisor) == [step]


def test_set_up_may_send_a_policy_that_is_being_trained_if_an_update_overwrites_it():
    def load(model, weights):
        model[0].send(np.copyto, model[1], weights)

    policy = np.ones(1)
    with oarlock.Supervisor(lambda s: (s, s.put(policy)), 1, replicas=2, on_failure=id) as both:
        until(lambda: both.serving == 2, 60)
        policy += 1
        both.update(load, policy, key="weights")
        policy += 1
        for _ in range(2):
            kill(both)
        assert served(both) == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the same program as a trainer's")
def test_a_lone_sessions_successor_gets_the_file_that_set_up_had_read(file):
    with oarlock.Supervisor(lambda s: (s, s.put(np.load(file))), 1, on_failure=id) as supervisor:
        before = served(supervisor)
        np.save(file, [100])
        kill(supervisor)
        assert served(supervisor) == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the controller sends the same bytes")
def test_a_later_session_gets_the_file_that_an_updates_worker_had_read(file):
    def load(model):
        model[0].send(lambda weights: np.copyto(weights, np.load(file)), model[1])

    with oarlock.Supervisor(lambda s: (s, s.put(np.zeros(1))), 1, on_failure=id) as supervisor:
        supervisor.update(load)
        np.save(file, [100])
        kill(supervisor)
        assert served(supervisor) == [1]
