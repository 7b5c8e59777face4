"""`sync` returns only over finished work, no error is lost among many, and a poll harms nothing."""

import asyncio
import concurrent.futures
import contextlib
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock import CommandError
from oarlock._controller.commands.failures import KEPT_ERRORS
from oarlock._protocol.health import LONG_BACKLOG
from tests.support import work
from tests.support.processes import until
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
        noisy.on(0).send(int, "noise")
    aged(noisy)
    quiet.send(work.fail_on, [1])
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
        gate.open()
        assert (await read).entries == [1]
        assert following.command - log.command < 10

    asyncio.run(main())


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


class SlowToSend:
    def __reduce__(self):
        time.sleep(0.2)
        return int, (7,)


def test_polls_that_are_each_shorter_than_the_transfer_get_the_value(local):
    ref, polls = local.call(SlowToSend), iter(range(1500))
    for _ in polls:
        with contextlib.suppress(TimeoutError):
            assert ref.get(timeout_s=0.01) == 7
            return
    local.restart().close()
    pytest.fail("the value never came")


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

    return until(poll)


def test_a_poll_of_a_small_value_sees_a_change_that_the_store_has_told_of(local, tmp_path, monkeypatch):
    """As if its timeout were the same as the last poll's."""
    monkeypatch.setattr("oarlock._controller.commands.polls.Poll.could_be_repeated_by", lambda *_: False)
    log = changed_after_a_poll(local, tmp_path, lambda: oarlock.store().set("changed", b""))
    local.store.wait(["changed"], 60)
    assert log.get(timeout_s=60).entries == [1]


def test_a_get_with_time_for_its_own_fetch_sees_any_change_before_it(local, tmp_path):
    log = changed_after_a_poll(local, tmp_path, (tmp_path / "changed").touch, ballast_bytes=2 << 20)
    until((tmp_path / "changed").exists)
    assert log.get(timeout_s=600).entries == [1]


def test_the_wait_for_a_command_does_not_count_as_the_time_of_its_fetch(local, gate, tmp_path):
    later, changed = work.Gate(tmp_path / "later"), tmp_path / "changed"

    def make():
        value = bytearray(2 << 20)
        threading.Thread(target=lambda: (later.wait(), value.append(1), changed.touch())).start()
        gate.wait()
        return value

    ref = local.on(0).call(make)
    time_out(ref.get, 1)
    for poll in list(local._queue.fetches._polls.waiting):
        poll.began_s -= 3600
    time_out(ref.get, 1)
    gate.open()
    local.sync()
    later.open()
    until(changed.exists)
    assert ref.get(timeout_s=600)[-1] == 1


def test_polls_get_the_value_beside_calls_of_the_store(local):
    def poll():
        local.store.add("polls", 1)
        with contextlib.suppress(TimeoutError):
            return ref.get(timeout_s=0)

    ref = local.call(SlowToSend)
    assert until(poll) == 7


def poll_beside(ref, workers):
    def poll():
        workers.call(int).gather()
        with contextlib.suppress(TimeoutError):
            return ref.get(timeout_s=0)

    return until(poll, 40)


def test_polls_get_the_value_beside_another_streams_commands_for_other_ranks(local):
    assert poll_beside(local.on(0).call(SlowToSend), local.stream().on(1)) == 7


@pytest.mark.long
def test_polls_that_another_stream_keeps_overtaking_are_refused(local):
    ref = local.on(0).call(SlowToSend)
    with pytest.raises(RuntimeError, match=r"`fetch\(\)`"):
        poll_beside(ref, local.stream())
    assert ref.fetch().result(30) == ref.get() == 7


@pytest.mark.long
def test_a_patient_get_after_overtaken_polls_has_its_own_chance(local, monkeypatch):
    ref, other, polls = local.on(0).call(SlowToSend), local.stream(), local._queue.fetches._polls
    monkeypatch.setattr("oarlock._controller.commands.polls._STARVED_S", 600)
    while not any(streak.count >= 4 for streak in list(polls.overtaken.values())):
        other.call(int).gather()
        with pytest.raises(TimeoutError):
            ref.get(timeout_s=0)
    other.call(int).gather()
    monkeypatch.setattr("oarlock._controller.commands.polls._STARVED_S", 0)
    assert ref.get(timeout_s=60) == 7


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
