"""Commands that wait in the controller: they keep their order, and run on every worker or on none."""

import asyncio
import concurrent.futures
import logging
import math
import os
import sys
import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands import lines
from tests.support.processes import until
from tests.support.steps import InSteps
from tests.support.work import Gate, Log, Tracked, fail_on


@pytest.fixture
def held(local, gate):
    """A stream of depth 1 whose room is taken until the gate opens, and a log on its workers."""
    stream = local.stream(depth=1)
    log = stream.call(Log)
    stream.sync()
    stream.send(gate.wait)
    yield stream, log
    gate.open()


def logged(stream, log):
    first, *others = stream.call(Log.read, log).gather(60)
    assert others == [first] * len(others)
    return first


def pipeline(stream, value):
    first = stream.on(1).call(oarlock.recv, 0).fetch()
    return first, stream.on(0).call(oarlock.send, value, 1).fetch()


@pytest.mark.parametrize("depth", [1, 3])
def test_only_commands_past_the_depth_can_be_cancelled(session, gate, errors, depth):
    stream = session.stream(depth=depth)
    log = stream.call(Log)
    stream.sync()
    stream.send(gate.wait)
    futures = [stream.call(Log.add, log, turn).fetch() for turn in range(1, 8)]
    assert stream.backlog()[::2] == (8, 8 - depth, 0)
    assert [each.cancel() for each in futures[:5]] == [turn >= depth for turn in range(1, 6)]
    assert concurrent.futures.wait(futures[depth - 1 : 5], 0).not_done == set()
    assert (session.backlog().waiting, session.backlog().cancelled) == (2, 6 - depth)
    gate.open()
    assert logged(stream, log) == [*range(1, depth), 6, 7]
    session.sync()
    assert session.backlog()[:3] == (0, 0, 0) and errors == []


def test_without_a_depth_nothing_is_withdrawn(local, gate):
    local.send(gate.wait)
    with local.deadline(0):
        future = local.call(abs, -1).fetch()
    assert not future.cancel()
    assert local.backlog().commands == 2 and local.backlog().oldest_s > 0
    gate.open()
    assert future.result(60) == 1


def test_a_sessions_depth_outlasts_a_restart(gate):
    with oarlock.Session(1, depth=1, preload=["json"]) as first, first.restart() as session:
        session.send(gate.wait)
        assert session.call(int).fetch().cancel()
        gate.open()


@pytest.mark.parametrize("bad", [0, -1, 1.5, "2", True])
def test_a_bad_depth_is_refused(bad):
    with pytest.raises((TypeError, ValueError), match="depth must be"):
        oarlock.Session(1, depth=bad)


def test_a_bad_deadline_is_refused(local):
    for bad in (-1, math.nan, None, "1"):
        with pytest.raises(ValueError, match="deadline needs"):
            local.deadline(bad)


def test_a_deadline_withdraws_only_its_own_callers_waiting_calls(local, held, gate):
    stream, log = held
    with local.deadline(0.01), stream.deadline(math.inf), ThreadPoolExecutor(1) as pool:
        late = stream.call(Log.add, log, "late")
        stream.send(Log.add, log, "sent")
        pool.submit(stream.call, Log.add, log, "other").result()
    with local.stream().deadline(0):
        stream.call(Log.add, log, "after")
    with pytest.raises(oarlock.Expired, match=r"0\.01 s") as caught:
        late.get(timeout_s=60)
    assert isinstance(caught.value, TimeoutError) and stream.backlog().expired == 1
    assert not late.fetch().cancel()
    gate.open()
    assert logged(stream, log) == ["sent", "other", "after"]
    with stream.deadline(0):
        assert stream.call(abs, -1).get() == 1


def test_what_needs_a_withdrawn_result_fails_with_it_on_any_stream(local, held, gate):
    stream, log = held
    source = stream.call(int)
    near = stream.call(Log.add, log, source).fetch()
    far = local.call(lambda: log.add([source]))
    farther = InSteps(local).on(1).call(abs, far).fetch()
    behind = local.call(abs, -3).fetch()
    assert local.backlog().waiting == 5 and not behind.cancel()
    assert source.fetch().cancel()
    for each in (near, farther, stream.scatter([source] * 4).fetch()):
        assert isinstance(each.exception(60), CancelledError)
    assert behind.result(60) == 3
    gate.open()
    assert logged(stream, log) == []


def test_a_send_that_needs_a_withdrawn_result_is_reported(held, gate):
    stream, log = held
    stream.send(Log.add, log, source := stream.call(int))
    assert source.fetch().cancel()
    gate.open()
    with pytest.raises(oarlock.CommandError, match="was withdrawn"):
        stream.sync()
    assert logged(stream, log) == []


def test_a_waiting_result_can_be_used_in_any_way_and_is_freed(local, held, gate):
    stream, _ = held
    value, tracked, bad = stream.call(oarlock.rank), stream.call(Tracked), InSteps(stream).call(fail_on, [3])

    class Holder:
        kept = value

    uses = [
        stream.call(abs, value),
        local.call(lambda: value),
        local.call(lambda: Holder.kept),
        local.call(sum, stream.put([value])),
        stream.scatter([value] * 4),
    ]
    local.send(id, tracked)
    spoiled = local.on(0).call(id, bad).fetch()
    del tracked
    gate.open()
    assert [each.gather(60) for each in uses] == [[0, 1, 2, 3]] * 5
    assert spoiled.exception(60).command == bad.command
    until(lambda: local.call(Tracked.count).get() + stream.call(Tracked.count).get() == 0)


@pytest.mark.parametrize("count", [10, 300_000, 1_000_000])
def test_a_waiting_call_has_captured_its_arrays(held, gate, count):
    stream, array = held[0], np.ones(count)
    kept, dropped, placed = stream.call(np.sum, array), stream.call(np.sum, array), stream.put(array)
    array[:] = 0
    assert dropped.fetch().cancel()
    gate.open()
    assert kept.get() == stream.call(np.sum, placed).get() == count


def test_a_fetch_keeps_its_place_among_waiting_commands(held, gate):
    stream, log = held
    stream.send(Log.add, log, 1)
    between = log.fetch()
    stream.send(Log.add, log, 2)
    with pytest.raises(TimeoutError):
        log.get(timeout_s=0.01)
    with pytest.raises(TimeoutError, match="still waited"):
        stream.call(Log.add, log, 3).get(timeout_s=0.01)
    with pytest.raises(TimeoutError):
        stream.sync(0.01)
    gate.open()
    assert between.result(60).entries == [1]
    assert logged(stream, log) == [1, 2, 3]


def test_a_step_counts_as_one_and_its_withdrawal_stops_no_pipeline(held, gate):
    stream, log = held
    steps = []
    for value in range(4):
        with stream.step():
            steps.append(pipeline(stream, value))
            if value == 2:
                assert steps[2][1].cancel()
            stream.send(Log.add, log, value)
    with stream.step(), stream.deadline(0):
        stream.send(Log.add, log, "no result")
    assert steps[0][1].cancel() and steps[0][0].cancelled()
    gate.open()
    assert [steps[each][0].result(60) for each in (1, 3)] == [1, 3]
    assert logged(stream, log) == [1, 3, "no result"]


def test_another_threads_command_between_two_stages_does_not_hold_up_the_second(local):
    stream = local.stream(depth=1)
    with stream.step(), ThreadPoolExecutor(1) as pool:
        received = stream.on(1).call(oarlock.recv, 0)
        pool.submit(stream.put, 1).result()
        stream.on(0).send(oarlock.send, 5, 1)
    assert received.get(timeout_s=60) == 5


def test_a_withdrawn_stage_has_messages_refused_until_recover(local, held, gate):
    stream, _ = held
    stream.on(0).send(oarlock.send, "stale", 1)
    assert InSteps(stream).on(1).call(oarlock.recv, 0).fetch().cancel()
    with stream.step():
        refused = pipeline(stream, "refused")
    gate.open()
    assert isinstance(refused[0].exception(60).exception, oarlock.MessageRefused)
    assert stream.call(lambda: oarlock.allreduce(1).item()).get() == 4
    local.recover()
    with stream.step():
        fresh = pipeline(stream, "fresh")
    assert fresh[0].result(60) == "fresh"


def test_a_broken_step_behind_a_waiting_recover_refuses_nothing(held, gate):
    stream, _ = held
    with pytest.raises(TimeoutError), stream.deadline(0):
        stream.recover(0.01)
    with pytest.raises(KeyError), stream.step():
        stream.on(0).send(oarlock.send, "stale", 1)
        raise KeyError
    with stream.step():
        fresh = pipeline(stream, "fresh")
    gate.open()
    assert fresh[0].result(60) == "fresh"
    assert stream.backlog().expired == 0


def test_an_exclusive_block_keeps_its_place_and_is_never_withdrawn(local, held, gate):
    (stream, log), other = held, local.stream(depth=1)
    stream.send(Log.add, log, "before")
    with local.exclusive(), local.deadline(0):
        assert not other.call(Log.add, log, "inside").fetch().cancel()
        with other.step():
            received, _ = pipeline(other, 7)
    local.send(Log.add, log, "after")
    gate.open()
    assert logged(local, log) == ["before", "inside", "after"] and received.result(60) == 7


def test_a_waiting_exclusive_block_that_fails_on_some_workers_ends_the_generation(local, held, gate):
    with local.exclusive():
        held[0].send(fail_on, [1])
    gate.open()
    until(lambda: local.ending)
    with pytest.raises(oarlock.CollectiveMismatch):
        local.sync()


def test_a_block_behind_a_loop_and_its_backlog_ends_in_an_error(gate):
    def loop():
        with oarlock.busy(600):
            gate.wait()

    with oarlock.Session(1, command_timeout_s=3) as session:
        stream = session.stream(depth=1)
        with session.busy(600):
            stream.send(loop)
            stream.send(int)
        with session.exclusive(), pytest.raises(oarlock.WorkerStuck):
            session.call(int).get(timeout_s=60)


def test_waiting_commands_see_the_path_and_levels_of_their_own_time(held, gate, tmp_path, monkeypatch):
    def look():
        return str(tmp_path) in sys.path, logging.getLogger("waiting").level

    old = held[0].call(look)
    monkeypatch.syspath_prepend(tmp_path)
    logging.getLogger("waiting").setLevel(7)
    new = held[0].call(look)
    logging.getLogger("waiting").setLevel(0)
    gate.open()
    assert (old.get(), new.get()) == ((False, 0), (True, 7))


def test_a_withdrawn_command_still_brings_its_definitions(gate):
    offset = 10

    class Model:
        scale = 1

        def read(self):
            return self.scale + offset

    def first_sent_with_it(*_):
        return 5

    with oarlock.Session(2, depth=1) as session:
        session.send(gate.wait)
        assert session.call(first_sent_with_it, Model).fetch().cancel()
        gate.open()
        assert session.call(Model().read).gather() == [11, 11]
        assert session.call(first_sent_with_it).get() == 5


def test_a_waiting_command_keeps_its_busy_block(local, held, gate, tmp_path):
    second = Gate(tmp_path / "second")
    with local.busy(100):
        held[0].send(second.wait)
    gate.open()
    until(lambda: local.status()[0].state == "busy")
    second.open()


@pytest.mark.parametrize(("limit", "value"), [("MAX_WAITING", 3), ("MAX_WAITING_BYTES", 2500)])
def test_a_full_line_blocks_its_caller_until_there_is_room_or_the_deadline(held, monkeypatch, limit, value):
    monkeypatch.setattr(lines, limit, value)
    stream, _ = held
    futures = [stream.call(len, bytes(1000)).fetch() for _ in range(3)]
    with stream.deadline(0.01), pytest.raises(oarlock.Expired):
        stream.call(int).get()
    with ThreadPoolExecutor(1) as pool:
        blocked = pool.submit(stream.call, int)
        with pytest.raises(TimeoutError):
            blocked.result(0.1)
        assert futures[1].cancel()
        blocked.result(60)
    assert stream.backlog().waiting == 3


def test_cancel_succeeds_for_a_step_whose_commands_need_each_other(held, gate):
    stream, log = held
    with stream.step():
        ref = stream.call(Log.add, log, stream.call(Log.add, log, 1))
    assert ref.fetch().cancel()
    gate.open()
    assert logged(stream, log) == []


def test_a_command_is_withdrawn_when_the_last_await_of_it_is_cancelled(held, gate):
    stream, log = held

    async def main():
        async with stream.aio.step(), stream.aio.deadline(600):
            ref = await stream.aio.call(Log.add, log, "left")
        shared = ref.fetch()
        tasks = [asyncio.ensure_future(each) for each in (ref.aio.get(), shared, ref.aio.gather(), shared)]
        await asyncio.sleep(0)
        for task in tasks:
            assert stream.aio.backlog().waiting == 1
            task.cancel()
            await asyncio.wait([task])
        assert shared.cancelled()
        for wait in (lambda ref: ref.aio.get(), lambda ref: asyncio.wrap_future(ref.fetch())):
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0.01):
                    await wait(stream.call(Log.add, log, "late"))
        await stream.aio.send(Log.add, log, "kept")
        assert stream.backlog().cancelled == 3
        asyncio.get_running_loop().call_soon(gate.open)
        await stream.aio.sync()
        assert stream.backlog().commands == 0

    asyncio.run(main())
    assert logged(stream, log) == ["kept"]


def test_close_runs_the_waiting_commands_or_says_that_it_did_not(gate, tmp_path):
    before = set(threading.enumerate())
    with oarlock.Session(1, depth=1) as session:
        for turn in range(50):
            session.send(os.mkdir, tmp_path / str(turn))
    assert len(os.listdir(tmp_path)) == 50
    session = oarlock.Session(1, depth=1)
    session.send(gate.wait)
    future = session.call(int).fetch()
    with pytest.raises(oarlock.SessionClosed):
        session.close(0.05)
    assert not future.cancel() and isinstance(future.exception(0), oarlock.SessionClosed)
    assert not [each for each in set(threading.enumerate()) - before if each.name == "oarlock-line"]
