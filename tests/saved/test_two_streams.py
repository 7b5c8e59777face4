"""A save on another stream than its value's has one place in the order of both."""

import asyncio
import threading

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands.sequencer import Sequencer
from oarlock._protocol.commands import CALL
from tests.support.processes import until
from tests.support.steps import InSteps
from tests.support.work import Gate


class Slow:
    """Its pickling waits at a gate, and only then reads its items."""

    def __init__(self, gate):
        self.gate, self.items = gate, []

    def add(self, item):
        self.items.append(item)

    def __reduce__(self):
        self.gate.wait()
        return list, (self.items.copy(),)


def restored_after_the_chance_to_change(session, gate, future):
    """Lets the session's own stream get as far as it can while the copy is held."""
    until(lambda: gate.reached)
    with pytest.raises(TimeoutError):
        session.call(int).get(timeout_s=0.3)
    gate.open()
    return session.restore(future.result(60)).gather(60)


@pytest.fixture(params=[None, 2], ids=["no depth", "a depth"])
def pair(request, gate):
    with oarlock.Session(2, depth=request.param) as session:
        yield session, session.stream()
        gate.open()


def test_another_threads_command_does_not_run_beside_the_copy(pair, gate, monkeypatch):
    def issue_and_be_overtaken(sequencer, *arguments, **options):
        number = issue(sequencer, *arguments, **options)
        if sequencer is saver._queue.sequencer and arguments[0] == CALL:
            (thread := threading.Thread(target=session.send, args=(Slow.add, state, "later"))).start()
            thread.join()
        return number

    (session, saver), issue = pair, Sequencer.issue
    state = session.call(Slow, gate)
    session.send(Slow.add, state, "earlier")
    session.sync()
    monkeypatch.setattr(Sequencer, "issue", issue_and_be_overtaken)
    monkeypatch.setattr(saver._queue.sequencer, "issue_call", saver._queue.sequencer.issue)
    assert restored_after_the_chance_to_change(session, gate, saver.save(state)) == [["earlier"]] * 2


@pytest.mark.parametrize("is_behind_a_push", [False, True])
def test_a_later_aio_call_does_not_overtake_it(pair, gate, is_behind_a_push):
    async def main():
        ahead = [saver.aio.put(np.ones(1 << 20))] if is_behind_a_push else []
        calls = [session.aio.send(Slow.add, state, word) for word in ("earlier", "later")]
        return (await asyncio.gather(*ahead, calls[0], saver.aio.save(state), calls[1]))[-2]

    session, saver = pair
    state = session.call(Slow, gate)
    assert restored_after_the_chance_to_change(session, gate, asyncio.run(main())) == [["earlier"]] * 2


def test_it_is_ordered_on_its_own_stream_too_whatever_its_rule_brings(pair):
    cut = {"rows": 0}

    class Rule:
        def __call__(self, name):
            return cut[name]

    session, saver = pair
    state = session.put({"rows": np.zeros(1)})
    for stream in (session, saver):
        session.sync()
        stream.send(lambda each: each["rows"].__iadd__(1), state)
    future = saver.on([1, 0]).save(state, axis=Rule())
    for stream in (session, saver):
        stream.send(dict.clear, state)
    assert session.on(0).restore(future.result(60)).get()["rows"].tolist() == [2, 2]


def test_one_that_waits_in_a_line_keeps_its_place_or_expires_whole(gate, tmp_path):
    with oarlock.Session(2, depth=1) as session:
        saver, state, ahead = session.stream(), session.call(Slow, gate), Gate(tmp_path / "ahead")
        session.send(ahead.wait)
        session.send(Slow.add, state, "earlier")
        with session.deadline(0):
            late = saver.save(state)
        assert isinstance(late.exception(60), oarlock.Expired)
        future = saver.save(state)
        session.send(Slow.add, state, "later")
        ahead.open()
        assert restored_after_the_chance_to_change(session, gate, future) == [["earlier"]] * 2


def test_a_deadline_leaves_no_confirmed_save_unguarded(gate, tmp_path):
    with oarlock.Session(2, depth=2) as session:
        saver, state, ahead = session.stream(), session.call(Slow, gate), Gate(tmp_path / "ahead")
        session.sync()
        session.send(ahead.wait)
        with session.deadline(0):
            future = saver.save(state)
        until(lambda: not session.backlog().waiting)
        session.send(Slow.add, state, "later")
        ahead.open()
        assert restored_after_the_chance_to_change(session, gate, future) == [[], []]


def test_withdrawing_it_costs_the_other_stream_no_send_and_no_message(gate):
    with oarlock.Session(2, depth=1) as session:
        saver, done = session.stream(depth=1), session.call(list)
        session.sync()
        for stream in (session, saver):
            stream.send(gate.wait)
        InSteps(session).send(list.append, done, "sent")
        with session.step(), saver.step():
            assert saver.save(done).cancel()
        with saver.step():
            assert saver.save(done).cancel()
        gate.open()
        assert done.gather(60) == [["sent"]] * 2
        with session.step():
            session.on(0).send(oarlock.send, 7, 1)
            received = session.on(1).call(oarlock.recv, 0)
        assert received.get() == 7


def test_a_failed_values_error_is_raised_once(pair):
    session, saver = pair
    for _ in range(100):
        assert isinstance(saver.save(session.call(int, "x")).exception(60), oarlock.CommandError)
        session.sync()


def test_a_restore_of_several_commands_needs_room_for_one():
    with oarlock.Session(2, depth=1) as session:
        saved = session.save(session.call(np.ones, 2), axis=0).result(60)
        session.sync()
        with session.deadline(0):
            assert len(session.on(0).restore(saved).get()) == 4
