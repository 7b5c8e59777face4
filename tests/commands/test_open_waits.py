"""Waits in the controller that last longer than they should."""

import asyncio
import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import oarlock
from tests.commands.test_place_in_the_order import held_up, scaler
from tests.support.work import Gate


@pytest.fixture
def brief_patience(monkeypatch):
    monkeypatch.setattr("oarlock._controller.commands.shared_state.LASTING_S", 4)


def ends_beside_a_late_loop(slow_commands, folder):
    """Whether a change is refused or made, if each command begins during the wait for the one before."""
    cls, set_factor = scaler()
    gates = [Gate(folder / str(each)) for each in range(slow_commands + 1)]
    with oarlock.Session(1) as session, ThreadPoolExecutor() as pool:
        other = session.stream()
        session.call(cls).get()
        other.send(gates[0].wait)
        set_factor(2)
        change = pool.submit(lambda: session.call(cls).get())
        for running, following in itertools.pairwise(gates):
            time.sleep(1)
            other.send(following.wait)
            running.open()
        has_ended = bool(wait([change], 10).done)
        gates[-1].open()
        return has_ended


def test_a_change_is_refused_behind_a_loop_that_began_during_its_wait(brief_patience, tmp_path):
    assert ends_beside_a_late_loop(1, tmp_path)


@pytest.mark.xfail(
    raises=AssertionError, reason="a race: a change waits twice, since a stream may never idle"
)
def test_a_change_is_refused_behind_a_loop_that_began_during_its_last_wait(brief_patience, tmp_path):
    assert ends_beside_a_late_loop(2, tmp_path)


@pytest.mark.xfail(strict=True, raises=oarlock.Refused, reason="a fresh copy of a variable runs alone")
def test_a_loop_whose_class_reads_a_mutable_variable_can_be_stopped(brief_patience, gate):
    cls, set_factor = scaler()
    set_factor([1])
    with oarlock.Session(1) as session, contextlib.ExitStack() as stack:
        stack.callback(gate.open)
        other = session.stream()
        session.call(cls).get()
        loop = other.call(lambda: gate.wait() or cls().apply(1))
        session.send(gate.open)
        assert loop.get(timeout_s=10) == [1]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a depth counts each command outside a step")
def test_a_stage_outside_a_step_leaves_room_for_its_partner(gate):
    with oarlock.Session(2, depth=1) as session, contextlib.ExitStack() as stack:
        stack.callback(gate.open)
        first = session.on(0).call(gate.wait)
        session.on(1).send(gate.open)
        assert first.get(timeout_s=10) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a withdrawal needs a place in the line")
def test_a_call_that_a_block_keeps_out_expires_on_time():
    def request():
        with session.deadline(0.1), contextlib.suppress(oarlock.Expired):
            session.call(int).get()

    with oarlock.Session(1, depth=1) as session, ThreadPoolExecutor() as pool:
        with session.exclusive():
            on_time = wait([pool.submit(request)], 2).done
        assert on_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stream's aio calls keep their order")
def test_a_finished_answer_passes_other_tasks_waiting_calls(gate):
    async def main(session):
        answer, first = session.call(int), held_up(session, gate)
        fetch = asyncio.create_task(answer.aio.get())
        on_time, _ = await asyncio.wait([fetch], timeout=2)
        gate.open()
        await asyncio.gather(first, fetch)
        return on_time

    with oarlock.Session(2, depth=2) as session:
        assert asyncio.run(main(session))
