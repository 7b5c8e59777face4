"""`sync` returns only over finished work, no error is lost among many, and a poll harms nothing."""

import asyncio
import concurrent.futures
import contextlib
import functools
import mmap
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock import CommandError
from oarlock._controller.commands.failures import KEPT_ERRORS
from oarlock._protocol.health import LONG_BACKLOG
from tests.support import work
from tests.support.processes import until
from tests.support.steps import InSteps
from tests.support.work import Log


@pytest.mark.parametrize("how", ["blocking", "aio"])
def test_sync_goes_on_waiting_if_somebody_else_sees_the_error_that_woke_it(local, gate, monkeypatch, how):
    failed = local.call(lambda: (work.fail_on([0]), gate.wait([1])))
    fetches, seen = local._queue.fetches, threading.Event()

    def let_a_rival_see_it_first(*arguments, raise_unseen=fetches.raise_unseen):
        assert isinstance(failed.fetch().exception(60), CommandError)
        raise_unseen(*arguments)
        seen.set()

    monkeypatch.setattr(fetches, "raise_unseen", let_a_rival_see_it_first)
    with ThreadPoolExecutor(1) as thread:
        synced = thread.submit(local.sync if how == "blocking" else lambda: asyncio.run(local.aio.sync()))
        try:
            assert seen.wait(60)
            with pytest.raises(TimeoutError):
                synced.result(0.5)
        finally:
            monkeypatch.undo()
            gate.open()
        synced.result(60)


def aged(session):
    """Waits until the errors so far have been reported, and the old ones have given up their text."""
    session.call(int).gather(60)
    until(lambda: not session._queue.fetches._failures.unreported)


def test_sync_raises_an_error_however_many_came_before_it(local, errors):
    noisy, quiet = local.stream(), local.stream()
    for _ in range(3 * KEPT_ERRORS):
        InSteps(noisy).on(0).send(int, "noise")
    aged(noisy)
    InSteps(quiet).send(work.fail_on, [1])
    with pytest.raises(CommandError, match="planned failure"):
        quiet.sync()
    quiet.sync()
    until(lambda: len(errors) == 3 * KEPT_ERRORS + 1)
    assert all("noise" in error.traceback for error in errors if error.rank == 0)
    with pytest.raises(CommandError, match=r"(?s)Nobody has seen 200[01] errors.*noise"):
        noisy.sync()
    assert len(local._generation.results.failures.unseen) <= KEPT_ERRORS
    local.restart().close()


@pytest.mark.parametrize("unread", [0, 1])
def test_old_errors_are_raised_by_sync_only_if_one_was_never_fetched(local, unread):
    refs = [local.on(2).call(int, "bad") for _ in range(KEPT_ERRORS + 100)]
    aged(local)
    for ref in refs[:50] + refs[50 + unread :]:
        with pytest.raises(CommandError) as caught:
            ref.get()
        assert (caught.value.rank, caught.value.command) == (2, ref.command)
    with pytest.raises(CommandError) if unread else contextlib.nullcontext():
        local.sync()
    local.sync()


def test_one_error_keeps_its_traceback_however_many_commands_it_fails(local):
    failed = local.call(work.fail_on, range(4))
    for _ in range(2 * KEPT_ERRORS):
        local.send(abs, failed)
    aged(local)
    with pytest.raises(CommandError, match="planned failure") as caught:
        failed.get()
    assert isinstance(caught.value.exception, ValueError)
    local.sync()


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_a_wrapped_futures_error_is_seen_only_if_its_task_gets_it(local, errors, gate, is_cancelled):
    future = local.call(lambda: (gate.wait(), work.fail_on([1]))).fetch()

    async def wait():
        await asyncio.wrap_future(future)

    async def main():
        task, handed_over = asyncio.create_task(wait()), threading.Event()
        await asyncio.sleep(0)
        future.add_done_callback(lambda _: handed_over.set())
        gate.open()
        assert handed_over.wait(60)
        if is_cancelled:  # After the error has been copied, and before the task wakes.
            asyncio.get_running_loop().call_soon(task.cancel)
        with pytest.raises(asyncio.CancelledError if is_cancelled else CommandError):
            await task

    asyncio.run(main())
    with pytest.raises(CommandError) if is_cancelled else contextlib.nullcontext():
        local.sync()
    local.close()
    assert len(errors) == is_cancelled


def time_out(wait, times):
    for _ in range(times):
        with pytest.raises(TimeoutError):
            wait(timeout_s=0)


@pytest.mark.parametrize("how", ["get", "gather", "sync"])
def test_polls_add_one_command_to_the_queue(session, gate, how):
    ref = session.call(lambda: (gate.wait(), 7)[1])
    try:
        time_out(getattr(session if how == "sync" else ref, how), 50)
        following = session.call(int)
    finally:
        gate.open()
    assert following.command == ref.command + 2
    assert ref.gather() == [7] * 4


def test_cancelled_coroutines_do_not_fill_the_queue_and_see_later_commands(local, gate):
    log = local.call(lambda: (gate.wait(), Log())[1])

    async def main():
        for _ in range(20):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(log.aio.get(), 0.05)
        following = await local.aio.call(Log.add, log, 1)
        read = asyncio.create_task(log.aio.get())
        await asyncio.sleep(0)
        await local.aio.call(Log.add, log, 2)
        gate.open()
        assert (await read).entries == [1]
        assert following.command - log.command < 10

    asyncio.run(main())


async def poll_in_task(ref):
    for _ in range(1500):
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(ref.aio.get(), 0.02)


def test_coroutines_that_poll_side_by_side_add_two_fetches_each_and_get_their_errors(local, gate):
    refs = [local.call(lambda: (gate.wait(), int("bad"))) for _ in range(3)]

    async def main():
        polls = asyncio.gather(*map(poll_in_task, refs), return_exceptions=True)
        await asyncio.sleep(0.3)
        queued = local._queue.sequencer.number - refs[-1].command
        gate.open()
        assert list(map(type, await polls)) == [CommandError] * 3
        assert queued <= 6

    asyncio.run(main())


def test_a_busy_rank_holds_up_no_poll_of_another(session, gate, tmp_path):
    ref, first = session.call(list, [7]), work.Gate(tmp_path / "first")
    session.sync()
    session.on(0).send(first.wait)
    session.on(1).send(gate.wait)
    try:
        for rank in (0, 1):
            time_out(functools.partial(ref.get, rank), 1)
        first.open()
        assert poll_for(ref) == [7]
        time_out(functools.partial(ref.get, 1), 1)
        assert ref.get(0, timeout_s=5) == [7]
    finally:
        gate.open()


def test_a_get_inside_a_block_does_not_resume_one_from_before_it(local, gate, tmp_path):
    log, other, first = local.call(Log), local.stream(), work.Gate(tmp_path / "first")
    other.send(lambda log: (gate.wait(), log.add(1)), log)
    local.send(first.wait)
    time_out(log.get, 1)
    first.open()
    with local.exclusive():
        with pytest.raises(TimeoutError):
            log.get(timeout_s=0.5)
        gate.open()
        assert log.get(timeout_s=60).entries == [1]


def test_a_get_after_a_block_does_not_resume_one_from_inside_it(local, gate):
    log, other = local.call(Log), local.stream()
    with local.exclusive():
        local.send(gate.wait)
        time_out(log.get, 1)
        other.send(lambda log: (gate.wait(), time.sleep(0.3), log.add(1)), log)
    gate.open()
    assert log.get(timeout_s=60).entries == [1]


@pytest.mark.long
def test_fetches_and_frees_do_not_count_as_a_workers_backlog(local):
    first = local.on(0)
    first.send(time.sleep, 11)
    futures = [first.call(int).fetch() for _ in range(LONG_BACKLOG // 2)]
    assert {future.result(60) for future in futures} == {0}


def test_a_callback_may_wait_for_another_future(local, gate):
    seen = queue.SimpleQueue()
    local.call(gate.wait).fetch().add_done_callback(lambda _: seen.put(local.put(7).fetch().result(20)))
    gate.open()
    assert seen.get(timeout=30) == 7


class OutlastsEachPoll:
    def __init__(self, polls):
        self.polls = polls

    def __reduce__(self):
        with contextlib.suppress(FileNotFoundError):
            ended = self.polls.read_text()
            until(lambda: self.polls.read_text() != ended, 60)
        return int, (7,)


def poll_in_vain(get, polls):
    with pytest.raises(TimeoutError):
        get()
    with polls.open("a") as file:
        file.write(".")


@pytest.mark.long
def test_polls_that_are_each_shorter_than_the_transfer_are_told_to_use_fetch(local, tmp_path):
    (polls := tmp_path / "polls").touch()
    ref = local.on(0).call(OutlastsEachPoll, polls)
    with pytest.raises(RuntimeError, match=r"`fetch\(\)`"):
        until(lambda: poll_in_vain(lambda: ref.get(timeout_s=0), polls), 60)
    polls.unlink()
    assert ref.get(timeout_s=60) == ref.fetch().result(60) == 7


def test_coroutines_are_told_so_in_the_log_and_stay_cancelled(local, tmp_path, caplog):
    def get():
        asyncio.run(asyncio.wait_for(ref.aio.get(), 0.02))

    (polls := tmp_path / "polls").touch()
    ref = local.on(0).call(OutlastsEachPoll, polls)
    until(lambda: poll_in_vain(get, polls) or "`fetch()`" in caplog.text, 60)
    polls.unlink()
    assert asyncio.run(ref.aio.get()) == 7


def test_a_client_that_leaves_does_not_put_off_the_next_ones_fetch(local, gate):
    log = local.call(lambda: (gate.wait(), Log())[1])

    async def main():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(log.aio.get(), 0.01)
        read = asyncio.create_task(log.aio.get())
        await asyncio.sleep(0)
        local.send(Log.add, log, 1)
        gate.open()
        assert (await read).entries == []

    asyncio.run(main())


@pytest.mark.parametrize("later", ["send", "aio.send", "a block on another stream", "close"])
def test_nothing_overtakes_a_get_however_many_were_cancelled_before(gate, later):
    async def main(session):
        log, other = session.call(Log), session.stream()
        session.send(gate.wait)
        for _ in range(4):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(log.aio.get(), 0.01)
        read = asyncio.create_task(log.aio.get())
        await asyncio.sleep(0)
        if later == "send":
            session.send(Log.add, log, 1)
        elif later == "aio.send":
            await session.aio.send(Log.add, log, 1)
        elif later != "close":
            with session.exclusive():
                other.send(Log.add, log, 1)
        gate.open()
        session.close() if later == "close" else session.sync()
        assert (await read).entries == []

    with oarlock.Session(1) as session:
        asyncio.run(main(session))


def test_the_error_of_an_abandoned_fetch_goes_to_on_error(local, gate, errors):
    ref = local.call(lambda: (gate.wait(), threading.Lock()))
    time_out(ref.get, 1)
    gate.open()
    assert "cannot pickle" in str(until(lambda: errors)[0])


def test_the_values_of_abandoned_gets_are_freed(local, gate):
    def resident_bytes():
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE

    async def abandon(ref):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(ref.aio.gather(), 0.01)
        time_out(ref.get, 1)

    local.send(gate.wait)
    refs, before = [local.on(0).call(np.ones, 16 << 20, "uint8") for _ in range(12)], resident_bytes()
    for ref in refs:
        asyncio.run(abandon(ref))
    gate.open()
    local.call(int).fetch().result(60)
    assert resident_bytes() - before < 100 << 20


@pytest.mark.parametrize("where", ["same stream", "another, afterwards", "another, before"])
def test_a_get_after_a_timeout_sees_the_commands_in_between(local, gate, tmp_path, where):
    log, other, later = local.call(Log), local.stream(), work.Gate(tmp_path / "later")
    local.send(gate.wait)

    def add():
        (local if where == "same stream" else other).send(lambda log: (later.wait(), log.add(1)), log)

    if where == "another, before":
        add()
    time_out(log.get, 1)
    gate.open()
    local.call(int).gather()
    if where != "another, before":
        add()
    later.open()
    other.sync()
    assert log.get(timeout_s=60).entries == [1]


def changed_after_a_poll(session, folder, tell, ballast_bytes=0):
    """A log whose fetch has timed out, and has then arrived before a thread adds to it and calls `tell`."""
    log, gate, later = session.on(0).call(Log), work.Gate(folder / "gate"), work.Gate(folder / "later")

    def start(log):
        log.ballast = bytes(ballast_bytes)
        threading.Thread(target=lambda: (later.wait(), log.add(1), tell())).start()
        gate.wait()

    session.on(0).send(start, log)
    time_out(log.get, 1)
    gate.open()
    session.sync()
    later.open()
    return log


def poll_for(ref):
    def poll():
        with contextlib.suppress(TimeoutError):
            return ref.get(timeout_s=0)

    return until(poll, 60)


@pytest.mark.parametrize("ballast_bytes", [0, 2 << 20])
@pytest.mark.parametrize("get", [poll_for, lambda ref: ref.get(timeout_s=60)], ids=["short", "patient"])
def test_a_get_after_a_timeout_sees_any_change_before_it(local, tmp_path, get, ballast_bytes):
    log = changed_after_a_poll(local, tmp_path, (tmp_path / "changed").touch, ballast_bytes)
    until((tmp_path / "changed").exists)
    assert get(log).entries == [1]


class ChangesOnceRead:
    def __init__(self, gate, changed):
        self.gate, self.changed, self.version = gate, changed, 0

    def __reduce__(self):
        self.version += 1
        self.changed.touch()
        self.gate.wait()
        return int, (self.version - 1,)


def test_a_coroutine_does_not_take_over_a_cancelled_ones_fetch(local, gate, tmp_path):
    ref = local.on(0).call(ChangesOnceRead, gate, tmp_path / "changed")

    async def main():
        first = asyncio.create_task(ref.aio.get())
        await asyncio.to_thread(until, (tmp_path / "changed").exists)
        first.cancel()
        await asyncio.wait([first])
        second = asyncio.create_task(ref.aio.get())
        await asyncio.sleep(0)
        gate.open()
        return await second

    assert asyncio.run(main()) == 1


def test_polls_with_no_time_get_a_small_value_beside_another_streams_commands(session):
    def poll():
        other.call(int).gather()
        with contextlib.suppress(TimeoutError):
            return ref.get(timeout_s=0)

    other, ref = session.stream(), session.call(lambda: time.sleep(0.1) or [7])
    assert until(poll) == [7]


def test_a_timeout_does_not_call_a_finished_command_unfinished(local, gate):
    ref = local.call(list)
    local.sync()
    local.send(gate.wait)
    try:
        with pytest.raises(TimeoutError, match="has finished, but its value did not arrive"):
            ref.get(timeout_s=0.01)
    finally:
        gate.open()


def test_a_subsets_use_of_another_streams_ref_holds_up_no_other_rank(local, gate):
    other = local.stream()
    slow = local.call(lambda: (gate.wait([1]), oarlock.rank())[1])
    used = other.on(0).call(abs, slow)
    try:
        assert other.call(oarlock.rank).gather(5) == [0, 1, 2, 3]
        time_out(used.get, 1)  # It could yet fail on rank 1.
    finally:
        gate.open()
    assert used.get() == 0


def wait_in_a_thread(future):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(future.result, 30).result()


@pytest.mark.parametrize(
    "wait",
    [
        lambda future: concurrent.futures.wait([future], 30),
        lambda future: list(concurrent.futures.as_completed([future], 30)),
        lambda future: asyncio.run(asyncio.wait_for(future, 30)),
        wait_in_a_thread,
    ],
    ids=["wait", "as_completed", "asyncio", "thread"],
)
def test_a_callback_may_wait_for_another_future_in_any_way(local, gate, wait):
    def first(_):
        wait(others[-1])
        seen.put(others[-1].done() and "first")

    seen = queue.SimpleQueue()
    local.call(gate.wait).fetch().add_done_callback(first)
    others = [local.call(abs, number).fetch() for number in range(3)]
    for other in others:
        other.add_done_callback(lambda future: seen.put(future.result()))
    gate.open()
    assert [seen.get(timeout=60) for _ in range(4)] == ["first", 0, 1, 2]
