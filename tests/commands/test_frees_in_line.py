"""With a depth, a dropped ref keeps its place among the commands that wait."""

import gc
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands import queue
from oarlock._protocol import commands
from tests.support.processes import until


class Lease:
    def __init__(self, leases):
        self.leases = leases
        leases.append(1)

    def __del__(self):
        self.leases.pop()


def count_arrays():
    return sum(isinstance(each, np.ndarray) for each in commands.held.copy().values())


@pytest.fixture
def session():
    gc.disable()
    try:
        with oarlock.Session(2) as session:
            yield session
    finally:
        gc.enable()


@pytest.mark.parametrize("use", ["none", "argument", "fetch"])
@pytest.mark.parametrize("made", ["before the depth", "at once", "after a wait"])
def test_a_dropped_ref_is_finalized_between_the_commands_around_it(session, gate, made, use):
    leases, stream = session.call(list), session.stream()
    lease = stream.call(Lease, leases) if made == "before the depth" else None
    (narrow := session.stream(depth=1)).send(gate.wait)
    try:
        lease = stream.call(Lease, leases) if made == "at once" else lease
        stream.send(id, narrow.call(int))
        lease = lease or stream.call(Lease, leases)
        if use == "argument":
            stream.send(id, lease)
        elif use == "fetch":
            lease.fetch()
        before = [stream.call(len, leases) for _ in range(3)]
        del lease
        after = [stream.call(len, leases) for _ in range(3)]
    finally:
        gate.open()
    assert [each.gather() for each in before + after] == [[1, 1]] * 3 + [[0, 0]] * 3


def test_a_dropped_ref_outlasts_the_waiting_commands_of_a_stream_that_used_it(session, gate):
    lease = session.call(Lease, leases := session.call(list))
    (stream := session.stream(depth=1)).send(gate.wait)
    stream.send(id, lease)
    counts = [stream.call(len, leases) for _ in range(50)]
    del lease
    gate.open()
    while stream.backlog().commands:
        session.call(int).get()
    assert {each.get() for each in counts} == {1}
    session.sync()
    assert session.call(len, leases).gather() == [0, 0]


@pytest.mark.parametrize("is_shared", [False, True])
def test_dropped_arrays_do_not_wait_for_a_line(session, gate, is_shared):
    stream, other = session.stream(), session.stream()
    (narrow := session.stream(depth=1)).send(gate.wait)
    try:
        array = stream.call(np.ones, 4)
        (other if is_shared else stream).call(len, array).get()
        stream.send(id, narrow.call(int))
        assert session.call(count_arrays).gather() == [1, 1]
        del array
        until(lambda: session.call(count_arrays).gather() == [0, 0])
    finally:
        gate.open()


class Noted:
    def __init__(self, log, number):
        self.log, self.number = log, number

    def __del__(self):
        self.log.append(self.number)


@pytest.mark.parametrize("waiting", [0, 4, 8])
def test_refs_are_finalized_in_the_order_in_which_they_were_dropped(session, gate, waiting):
    stream, log, refs = session.stream(depth=10), session.call(list), []
    for number in range(8):
        for _ in range(10 * (number == 8 - waiting)):
            stream.send(gate.wait)
        refs.append(stream.call(Noted, log, number))
        if number % 3 == 0:
            stream.send(id, refs[-1])
    for number in (order := [7, 0, 1, 6, 2, 3, 5, 4]):
        refs[number] = None
    gate.open()
    assert stream.call(list, log).gather() == [order] * 2


def test_refs_may_pass_between_streams_while_the_first_depth_opens(session, monkeypatch):
    other, make_gate, used = session.stream(), queue.Gate, []

    def use():
        refs.clear()
        return other.call(abs, session.call(int, -1)).get()

    def make_late(made_for, admission):
        if made_for.index == 1:
            used.append(pool.submit(use))
            wait(used, 0.5)
        return make_gate(made_for, admission)

    other.send(id, *(refs := [session.call(int)]))
    monkeypatch.setattr(queue, "Gate", make_late)
    with ThreadPoolExecutor(1) as pool:
        session.stream(depth=1)
    assert used[0].result() == 1


def test_a_waiting_call_may_use_dropped_refs_of_several_streams(session, gate):
    other, narrow = session.stream(), session.stream(depth=1)
    narrow.send(gate.wait)
    try:
        answer = narrow.call(max, session.call(int, 1), other.call(int, 2))
        until(lambda: len(narrow._queue.gate.line.kept) == 2 or session.ending)
    finally:
        gate.open()
    assert answer.get() == 2
