"""A value that only some workers can load never leaves a session serving from two versions of its state."""

import contextlib
import re
import threading
from operator import methodcaller

import numpy as np
import pytest

import oarlock
from tests.codec.scripts import run
from tests.support.processes import until
from tests.support.sessions import PROMISE_S, open_session, works
from tests.support.steps import InSteps


def load_except_on(ranks, weights):
    if oarlock.rank() in ranks:
        raise ModuleNotFoundError("this host lacks the module")
    return weights


class Weights:
    def __init__(self, value, count=1, unloadable_on=()):
        self.array, self.ranks = np.full(count, value), unloadable_on

    def __reduce__(self):
        return load_except_on, (self.ranks, self.array)


class Model:
    def swap(self, weights):
        self.weights = weights

    def swap_and_step(self, weights):
        self.swap(weights)
        return self.step()

    def step(self):
        return oarlock.allreduce(self.weights[0]).item()


def serving(session):
    model = session.call(Model)
    session.send(Model.swap, model, session.put(Weights(1)))
    return model


@contextlib.contextmanager
def ends_over_a_load(ranks, layout="auto", words="could not load"):
    """The block must not get its answer."""
    with (
        contextlib.suppress(oarlock.CommandError),
        open_session(3, layout, on_error=lambda _: None) as session,
        pytest.raises(oarlock.CollectiveMismatch),
    ):
        yield session
    assert isinstance(session.ending, oarlock.CollectiveMismatch) and session.ending.rank in ranks
    assert re.search(words, str(session.ending)) and "this host lacks the module" in str(session.ending)


def forget_errors(session):
    while True:
        with contextlib.suppress(oarlock.CommandError):
            return session.sync()


PUSHES = {
    "small put": lambda session, ranks: session.put(Weights(100, 1, ranks)),
    "large put": lambda session, ranks: session.put(Weights(100, 1 << 20, ranks)),
    "kept put": lambda session, ranks: session.put(Weights(100, 1 << 14, ranks), keep=True),
    "small scatter": lambda session, ranks: session.scatter([Weights(100, 1, ranks)] * 3),
    "large scatter": lambda session, ranks: session.scatter([Weights(100, 1 << 18, ranks)] * 3),
    "small argument": lambda session, ranks: Weights(100, 1, ranks),
    "large argument": lambda session, ranks: Weights(100, 1 << 20, ranks),
    "nested": lambda session, ranks: session.put(session.put(Weights(100, 1, ranks))),
}


@pytest.mark.parametrize(
    ("push", "layout", "swap", "ranks"),
    [
        *((push, "auto", Model.swap, [1]) for push in PUSHES),
        ("large put", "hosts", Model.swap, [0, 2]),
        ("small scatter", "hosts", Model.swap_and_step, [2]),
    ],
)
def test_no_step_succeeds_after_a_swap_that_some_workers_skipped(push, layout, swap, ranks):
    words = "could not load" if swap is Model.swap else "without entering its allreduce"
    with ends_over_a_load(ranks, layout, words) as session:
        model = serving(session)
        session.send(swap, model, PUSHES[push](session, ranks))
        session.call(Model.step, model).get()


@pytest.mark.parametrize("push", PUSHES)
def test_a_swap_that_every_worker_skips_leaves_the_old_weights(push):
    with open_session(3, "auto", on_error=lambda _: None) as session:
        model = serving(session)
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.call(Model.swap, model, PUSHES[push](session, [0, 1, 2])).get()
        assert session.call(Model.step, model).get() == 3


def test_a_value_that_some_workers_cannot_load_ends_nothing_until_it_is_used():
    with open_session(3, "auto", on_error=lambda _: None) as session:
        model, _new = serving(session), session.put(Weights(100, 1, [1, 2]))
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.sync()
        assert session.call(Model.step, model).get() == 3
        works(session)


def swap_each(session, model, new, order, stream):
    for rank in order:
        (stream or session).on(rank).send(Model.swap, model, new)
    return (stream or session).call(Model.step, model)


@pytest.mark.parametrize("on_another_stream", [False, True])
@pytest.mark.parametrize("order", [(0, 1, 2), (1, 0, 2)])
@pytest.mark.parametrize("push", ["small put", "large scatter"])
def test_a_swap_in_one_command_for_each_rank_mixes_nothing(push, order, on_another_stream):
    with ends_over_a_load(
        [1], words="failed alike|could not load" if on_another_stream else "could not load"
    ) as session:
        model, stream = serving(session), on_another_stream and session.stream()
        swap_each(session, model, PUSHES[push](session, [1]), order, stream).get()


def test_a_swap_for_each_rank_mixes_nothing_after_the_program_has_had_the_error():
    with ends_over_a_load([1]) as session:
        model, new = serving(session), session.put(Weights(100, 1, [1]))
        with pytest.raises(oarlock.CommandError):
            session.sync()
        swap_each(session, model, new, range(3), None).get()


def test_a_rank_that_skipped_its_swap_runs_nothing_while_the_values_stream_is_behind(gate):
    with ends_over_a_load([1], words="failed alike|could not load") as session:
        model, stream, new = serving(session), session.stream(), session.put(Weights(100, 1, [1]))
        session.on(1).send(gate.wait)
        until(lambda: gate.reached)
        total = swap_each(session, model, new, range(3), stream)
        with pytest.raises(TimeoutError):
            total.get(timeout_s=1)
        gate.open()
        total.get()


def test_a_swap_for_each_rank_of_a_value_that_nobody_can_load_leaves_the_old_weights():
    with open_session(3, "auto", on_error=lambda _: None) as session:
        model, stream = serving(session), None
        new = session.put(Weights(100, 1, [0, 1, 2]))
        with pytest.raises(oarlock.CommandError, match="CollectiveRefused"):
            swap_each(session, model, new, range(3), stream).get()
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.sync()
        assert swap_each(session, model, new, [], stream).get() == 3


LAYER = """
class Layer:
    weights = [1]
    def step(self): return int(self.weights[0])
"""
ROUTES = ["send(Layer)", "on(0).send(Layer)", "on(1).send(Layer)", "scatter([Layer()] * 3)", "put(Layer())"]


@pytest.mark.parametrize("route", ROUTES)
def test_a_swap_of_a_classs_attribute_mixes_nothing(route):
    with ends_over_a_load([1]) as session:
        script = run(LAYER, s=session, new=Weights(100, 1, [1]))
        layer = session.call(script["Layer"])
        exec(f"Layer.weights = new\ns.{route}", script)
        session.call(methodcaller("step"), layer).gather()


def test_a_put_that_brings_new_globals_for_a_classs_methods_mixes_nothing():
    with ends_over_a_load([1]) as session:
        script = run("class Layer:\n def step(self): return int(WEIGHTS[0])", WEIGHTS=[1])
        layer, script["WEIGHTS"] = session.call(script["Layer"]), Weights(100, 1, [1])
        session.put(script["Layer"]())
        session.call(methodcaller("step"), layer).gather()


def test_a_classs_change_mixes_nothing_if_the_call_that_brought_it_is_refused():
    with ends_over_a_load([1]) as session:
        layer = session.call(cls := run(LAYER)["Layer"])
        cls.weights = Weights(100, 1, [1])
        with pytest.raises(TypeError, match="pickle"):
            session.send(print, cls, threading.Lock())
        session.call(methodcaller("step"), layer).gather()


def test_a_classs_change_that_workers_fail_at_different_points_of_mixes_nothing():
    with ends_over_a_load(range(3)) as session:
        layer = session.call(cls := run(LAYER)["Layer"])
        cls.weights, cls.bias = Weights(100, 1, [1]), Weights(100, 1, range(3))
        session.send(cls)
        session.call(methodcaller("step"), layer).gather()


def passed_on(session, cls):
    """An object on every rank, though only a command for rank 0 names its class."""
    kept = session.call(list)
    session.on(0).send(list.append, kept, cls())
    return session.call(lambda kept: oarlock.broadcast_object(kept and kept[0]), kept)


@pytest.mark.parametrize("ranks", [[0], [1], [1, 2]])
def test_a_classs_change_mixes_nothing_among_objects_that_workers_passed_on(ranks):
    with ends_over_a_load(ranks) as session:
        layer = passed_on(session, cls := run(LAYER)["Layer"])
        cls.weights = Weights(100, 1, ranks)
        session.on(0).send(cls)
        session.call(methodcaller("step"), layer).gather()


def test_objects_that_workers_passed_on_outlive_a_change_that_nobody_can_load():
    with open_session(3, "auto", on_error=lambda _: None) as session:
        layer = passed_on(session, cls := run(LAYER)["Layer"])
        cls.weights = Weights(100, 1, range(3))
        session.on(0).send(cls)
        assert session.call(methodcaller("step"), layer).gather() == [1] * 3
        forget_errors(session)


class Stored:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return np.load, (self.path,)


def test_a_change_that_can_be_loaded_at_a_second_try_reaches_every_rank(tmp_path):
    with open_session(3, "auto", on_error=lambda _: None) as session:
        layer = session.call(cls := run(LAYER)["Layer"])
        cls.weights = Stored(tmp_path / "weights.npy")
        session.on(0).send(cls)
        forget_errors(session)
        np.save(tmp_path / "weights.npy", [100])
        session.on(0).send(cls)
        assert session.call(methodcaller("step"), layer).gather() == [100] * 3


@pytest.mark.parametrize("users", [[0], [0, 2], [0, 1, 2]])
@pytest.mark.parametrize("route", ["on(0).send(Layer)", "on(0).scatter([Layer()])"])
def test_a_classs_change_that_none_of_its_users_can_load_leaves_the_old_class(route, users):
    with open_session(3, "auto", on_error=lambda _: None) as session:
        script = run(LAYER, s=session, new=Weights(100, 1, users))
        layer = session.on(users).call(script["Layer"])
        exec(f"Layer.weights = new\ns.{route}\ns.{route}", script)
        assert session.on(users).call(methodcaller("step"), layer).gather() == [1] * len(users)
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.sync()
        works(session)
        forget_errors(session)


@pytest.mark.parametrize(("layout", "push"), [("auto", "small put"), ("hosts", "small argument")])
def test_a_value_that_nobody_can_load_ends_no_session_with_a_rank_in_long_work(gate, layout, push):
    with open_session(3, layout, stall_timeout_s=2, on_error=lambda _: None) as session:
        session.on(0).send(gate.wait)
        used = session.call(len, PUSHES[push](session, [0, 1, 2]))
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            used.get(timeout_s=60)
        with pytest.raises(AssertionError):
            until(lambda: session.ending, 5)
        gate.open()
        works(session)


def test_a_value_that_nobody_can_load_ends_no_session_with_more_commands_behind_long_work(gate):
    with open_session(3, "auto", stall_timeout_s=2, on_error=lambda _: None) as session:
        session.on(0).send(gate.wait)
        session.send(len, Weights(1, 1, range(3)))
        following = session.call(abs, 1)
        with pytest.raises(AssertionError):
            until(lambda: session.ending, 5)
        gate.open()
        assert following.gather() == [1] * 3
        forget_errors(session)


@pytest.mark.long
def test_a_value_that_nobody_can_load_hides_no_hang(gate):
    with open_session(3, "auto", stall_timeout_s=2, on_error=lambda _: None) as session:
        session.on(0).send(gate.wait)
        session.send(len, Weights(1, 1, range(3)))
        try:
            with pytest.raises(oarlock.WorkerStuck):
                session.call(oarlock.allreduce, 1).get(timeout_s=PROMISE_S)
        finally:
            gate.open()
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.close()


def test_a_command_that_raises_on_one_worker_after_loading_a_large_argument_ends_nothing():
    with open_session(3, "auto", on_error=lambda _: None) as session:
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.call(load_except_on, [1], np.ones(1 << 20)).get()
        works(session)


@pytest.mark.parametrize("order", [(0, 2, 1), (1, 0, 2)])
def test_a_swap_of_a_separate_value_for_each_rank_mixes_nothing(order):
    with ends_over_a_load([1], words="nobody can fetch") as session:
        model = serving(session)
        for rank in order:
            session.on(rank).send(Model.swap, model, Weights(100, 1, [1]))
        session.call(Model.step, model).get()


def test_a_request_that_one_replica_cannot_load_ends_nothing(gate):
    """Its commands are those of a swap with a value for each rank, so a sum needs its error to be seen."""
    with open_session(3, "auto", on_error=lambda _: None) as session:
        model, stream = serving(session), session.stream()
        session.sync()
        session.send(gate.wait)
        for rank in range(3):
            InSteps(session).on(rank).send(lambda model, request: None, model, Weights(100, 1, [1]))
        stream.send(gate.wait)
        answer = stream.call(Model.step, model)
        gate.open()
        assert answer.get() == 3
        forget_errors(session)
        assert session.call(Model.step, model).get() == 3


def test_a_call_that_nobody_can_load_ends_no_pipeline():
    with open_session(2, "auto", on_error=lambda _: None) as session:
        received = session.on(1).call(oarlock.recv, 0, tag=5)
        session.send(len, Weights(100, 1, [0, 1]))
        session.on(0).send(oarlock.send, "value", 1, tag=5)
        with pytest.raises(oarlock.CommandError, match="MessageRefused"):
            received.get()
        forget_errors(session)
        session.recover()
        session.on(0).send(oarlock.send, "again", 1, tag=5)
        assert session.on(1).call(oarlock.recv, 0, tag=5).get() == "again"


def test_a_swap_that_a_sender_skipped_gives_a_waiting_recv_nothing_of_the_old_weights():
    """Until rank 1 leaves its `recv`, this looks like a call that nobody can load."""
    got = []
    with contextlib.suppress(oarlock.OarlockError), open_session(2, "auto") as session:
        model = serving(session)
        session.on(0).send(oarlock.send, "first", 1, tag=4)
        session.on(1).call(oarlock.recv, 0, tag=4).get()
        received = session.on(1).call(oarlock.recv, 0, tag=5)
        answer = received.fetch()
        session.send(Model.swap, model, Weights(100, 1, [0]))
        session.on(0).send(lambda model: oarlock.send(model.weights[0], 1, tag=5), model)
        got.append(answer.result(60))
    assert got in ([], [100])
