"""A value that only some workers can load never leaves a session serving from two versions of its state."""

import numpy as np
import pytest

import oarlock
from tests.support.sessions import open_session, works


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


PUSHES = {
    "small put": lambda session, ranks: session.put(Weights(100, 1, ranks)),
    "large put": lambda session, ranks: session.put(Weights(100, 1 << 20, ranks)),
    "kept put": lambda session, ranks: session.put(Weights(100, 1 << 14, ranks), keep=True),
    "small scatter": lambda session, ranks: session.scatter([Weights(100, 1, ranks)] * 3),
    "large scatter": lambda session, ranks: session.scatter([Weights(100, 1 << 18, ranks)] * 3),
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
    with pytest.raises(oarlock.OarlockError), open_session(3, layout, on_error=lambda _: None) as session:
        model, totals = serving(session), []
        session.send(swap, model, PUSHES[push](session, ranks))
        totals.append(session.call(Model.step, model).get())
    assert not totals
    assert isinstance(session.ending, oarlock.CollectiveMismatch) and session.ending.rank in ranks
    assert "could not load" in str(session.ending) and "this host lacks the module" in str(session.ending)


@pytest.mark.parametrize("push", PUSHES)
def test_a_swap_that_every_worker_skips_leaves_the_old_weights(push):
    with open_session(3, "auto", on_error=lambda _: None) as session:
        model = serving(session)
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.call(Model.swap, model, PUSHES[push](session, [0, 1, 2])).get()
        assert session.call(Model.step, model).get() == 3


def test_a_session_lives_unless_one_command_both_has_and_lacks_the_value():
    with open_session(3, "auto", on_error=lambda _: None) as session:
        model, new = serving(session), session.put(Weights(100, 1, [1, 2]))
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.sync()
        for ranks in ([1, 2], [1]):
            with pytest.raises(oarlock.CommandError, match="lacks the module"):
                session.on(ranks).call(Model.swap, model, new).get()
        assert session.call(Model.step, model).get() == 3
        works(session)


def test_a_command_that_raises_on_one_worker_after_loading_a_large_argument_ends_nothing():
    with open_session(3, "auto", on_error=lambda _: None) as session:
        with pytest.raises(oarlock.CommandError, match="lacks the module"):
            session.call(load_except_on, [1], np.ones(1 << 20)).get()
        works(session)
