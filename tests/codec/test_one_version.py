"""All ranks get the same variables from a call, whichever it is for and whatever other threads do."""

import contextlib
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_shared_state import VERSIONS

SOURCE = """
TABLE, CONSTANT = {"version": 0}, 0
class Mutable:
    def read(self): return TABLE["version"], float(ARRAY[0])
    def alter(self): TABLE["version"] += 1000
    def table(self): return TABLE
class Constant:
    def read(self, *, default=0): return CONSTANT, default
def both(first, second): return *first.read(), *second.read()
"""
BLOCKS = {"a call": lambda session: contextlib.nullcontext(), "a step": oarlock.Session.step}
_versions = itertools.count(1)


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as session:
        yield session


class Script:
    def __init__(self, session, length=1):
        self.session, self.names = session, run(SOURCE, ARRAY=np.zeros(length))
        self.classes = [self.names["Mutable"], self.names["Constant"]]
        self.objects = [session.call(cls) for cls in self.classes]

    def change(self):
        names, version = self.names, next(_versions)
        names["TABLE"]["version"] = names["ARRAY"][0] = names["CONSTANT"] = version
        names["Constant"].read.__kwdefaults__["default"] = version

    def change_and_send(self):
        self.change()
        self.session.send(id, self.classes)

    def alter_on_workers(self):
        self.session.send(lambda each: each.alter(), self.objects[0])

    def assert_one_version(self):
        first, second = self.session.call(self.names["both"], *self.objects).gather(60)
        assert first == second


@contextlib.contextmanager
def at_each_call(action, is_due):
    """Acts whenever this thread enters a function for which `is_due` holds."""
    sys.setprofile(lambda frame, event, _: event == "call" and is_due(frame) and action())
    try:
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("length", [1, 900_000])
@pytest.mark.parametrize("named", [0, 1])
@pytest.mark.parametrize("block", BLOCKS)
def test_variables_that_change_while_a_call_is_pickled_and_sent(session, block, named, length):
    script = Script(session, length)
    pickles = {"dump", "_again", "written", "_issue_serialized", "submit"}
    with at_each_call(script.change, lambda frame: frame.f_code.co_name in pickles), BLOCKS[block](session):
        session.on(0).send(id, script.classes[named])
    script.assert_one_version()


@pytest.mark.parametrize("other", [Script.change_and_send, Script.alter_on_workers])
@pytest.mark.parametrize("named", [0, 1])
def test_another_threads_command_just_before_a_call_is_numbered(session, named, other):
    def is_due(frame):
        is_call = frame.f_code.co_name == "_post" and frame.f_locals["kind"] == 1
        return is_call and not futures

    def interfere():
        futures.append(pool.submit(other, script))
        futures[0].result(60)

    script, futures = Script(session), []
    session.sync()
    with ThreadPoolExecutor(1) as pool, at_each_call(interfere, is_due):
        session.on(0).send(id, script.classes[named])
    assert futures
    script.assert_one_version()


@pytest.mark.parametrize("length", [1, 900_000])
@pytest.mark.parametrize("other", [Script.change_and_send, Script.alter_on_workers])
@pytest.mark.parametrize("named", [0, 1])
def test_another_threads_command_while_a_step_is_held(session, named, other, length):
    script = Script(session, length)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()  # So that its thread is outside the block.
        with session.step():
            session.on(0).send(id, script.classes[named])
            pool.submit(other, script).result(60)
    script.assert_one_version()


@pytest.mark.parametrize("block", BLOCKS)
def test_such_a_calls_arguments_are_still_its_classs_variables(session, block):
    script = Script(session)
    with BLOCKS[block](session):
        is_same = session.on(1).call(
            lambda table, each: each.table() is table, script.names["TABLE"], script.classes[0]()
        )
    assert is_same.get()


@pytest.mark.parametrize("length", [1, 2_000_000])
@pytest.mark.parametrize("depth", [None, 1])
def test_a_step_that_holds_a_definition_runs_if_a_stream_opens_meanwhile(depth, length):
    names = run(SOURCE, ARRAY=None)
    names["CONSTANT"] = bytes(length)
    with oarlock.Session(2) as session, ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        with session.step():
            made = session.on(0).call(names["Constant"])
            other = pool.submit(session.stream, depth).result(60)
            total = session.call(oarlock.allreduce, 1)
            pool.submit(lambda: [other.send(time.sleep, 0.1), session.send(id, other.call(int))]).result(60)
        assert total.gather(60) == [2, 2]
        assert session.on(0).call(lambda each: len(each.read()[0]), made).get() == length


def test_a_change_is_refused_though_a_helper_is_defined_again_between_two_passes():
    """As when two threads both send it to a new stream."""

    class Meanwhile:
        def __reduce__(self):
            names["helper"].__annotations__ = {"return": next(_versions)}
            return int, ()

    names = run(VERSIONS)
    with oarlock.Session(2) as session:
        model, names["CONSTANT"] = session.call(names["Model"]), 1
        with pytest.raises(oarlock.Refused, match="fixed once"):
            session.stream().send(id, [names["Model"], Meanwhile()])
        assert session.call(lambda model: model.read(), model).gather(60) == [[0] * 6] * 2


@pytest.mark.parametrize("repeats", [1, 200])
@pytest.mark.parametrize("place", ["before", "after", "variable"])
def test_a_call_whose_input_failed_on_one_rank_gives_all_ranks_its_variables(place, repeats):
    names = run("""
        TABLE = {"version": 0}
        class Model:
            def read(self): return TABLE["version"]
        def use(*_): pass
    """)
    cls, table = names["Model"], names["TABLE"]
    with oarlock.Session(2) as session:
        model, bad = session.call(cls), session.call(lambda: 1 / oarlock.rank())
        with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
            bad.gather(60)

        def call(ref):
            table.update({"ref": ref} if place == "variable" else {})
            arguments = {"before": (ref, cls), "after": (cls, ref), "variable": (cls,)}[place]
            return session.call(names["use"], *arguments)

        table["version"] = 1
        for _ in range(repeats):
            call(model)
        session.send(lambda model: model.read.__globals__["TABLE"].update(version=2), model)
        with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
            call(bad).gather(60)
        assert session.call(lambda model: model.read(), model).gather(60) == [1, 1]
