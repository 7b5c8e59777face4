"""A step's commands are issued together as its block ends, or not at all."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import gc
import os
import signal
import weakref
from concurrent.futures import CancelledError, ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands import held, steps
from oarlock._protocol import commands
from tests.commands.test_interrupt_sweeps import sweep
from tests.support.outsiders import Outsiders
from tests.support.processes import until
from tests.support.work import fail_on

LARGE = np.arange(1 << 20)


@pytest.fixture(params=["no depth", "a depth", "a full stream", "hosts"])
def pair(request):
    """In the third, every step waits in its line."""
    options = {"transport": "tcp"} if request.param == "hosts" else {}
    depth = 1 if request.param.startswith("a ") else None
    with oarlock.Session(2, depth=depth, on_error=id, **options) as session:
        if request.param == "a full stream":
            session._queue.gate.is_clear = bool
        yield session


def test_nothing_runs_until_the_block_ends(pair):
    log = pair.put([])
    with Outsiders(1) as other, pair.step():
        pair.send(list.append, log, 1)
        length = pair.call(len, log)
        assert other.submit(log.get).result(60) == [] and length.command == 0
    assert length.get() == 1 and length.command > 0


def test_if_an_exception_ends_the_block_nothing_runs_and_nothing_is_kept(pair):
    log = pair.put([])
    with pytest.raises(KeyError), pair.step():
        pair.send(list.append, log, 1)
        length, pushed = pair.call(len, log), pair.put(LARGE)
        futures = length.fetch(), log.fetch()
        raise KeyError
    assert all(isinstance(each.exception(60), CancelledError) for each in (*futures, pushed.fetch()))
    with pytest.raises(CancelledError, match="an exception ended"):
        length.get()
    with pytest.raises(oarlock.Refused, match="does not exist"):
        pair.call(abs, length)
    assert log.get() == [] and not pair.sync()


def test_calls_values_and_fetches_keep_their_order_and_may_use_each_others_results(pair):
    earlier = pair.put([0])
    with pair.step():
        log = pair.call(list, earlier)
        futures = [log.fetch(), earlier.fetch()]
        pair.send(list.append, log, pair.call(len, pair.put(LARGE)))
        pair.send(list.append, earlier, pair.scatter([1, [log]]))
        futures += [log.fetch(), earlier.fetch(), pair.call(lambda: len(log)).fetch(1)]
    assert [each.result(60) for each in futures] == [[0], [0], [0, 1 << 20], [0, 1], 2]
    assert pair.stream().call(len, log).gather() == [2, 2]


def test_arguments_are_captured_at_each_call(pair):
    array = np.zeros(1000)
    with pair.step():
        sums = [pair.call(np.sum, np.add(array, 1, out=array)) for _ in range(3)]
        array[:] = 0
    assert [each.get() for each in sums] == [1000, 2000, 3000]


def test_an_input_that_fails_on_another_rank_fails_the_result(pair):
    with pair.step():
        answer = pair.on(0).call(id, pair.call(fail_on, [1]))
        future = pair.on(0).call(id, answer).fetch()
    assert future.exception(60).rank == 1
    with pytest.raises(oarlock.CommandError, match="rank 1"):
        answer.get()


def test_results_and_aliases_are_freed(pair):
    def count():
        return pair.call(lambda: len(commands.held) + len(commands.aliases)).get()

    before = count()
    for _ in range(20):
        with pair.step():
            last = pair.call(abs, pair.call(abs, -1))
        assert last.get() == 1
    del last
    until(lambda: count() <= before + 2)


@pytest.mark.parametrize(
    "wait", ["ref.get()", "ref.gather()", "ref.fetch().result()", "earlier.get()", "pair.sync()"]
)
def test_a_wait_inside_the_block_is_refused_and_the_step_goes_on(pair, wait):
    earlier = pair.put(1)
    with pair.step():
        assert earlier.get() == 1
        ref = pair.call(abs, -7)
        with pytest.raises(oarlock.Refused, match="after the `step"):
            eval(wait)
    assert ref.get() == 7


def test_so_is_an_await(pair):
    async def run():
        async with pair.step():
            ref = await pair.aio.call(abs, -7)
            for wait in ref.aio.get, ref.fetch, pair.aio.sync:
                with pytest.raises(oarlock.Refused, match="after the `step"):
                    await wait()
        return await ref.aio.get()

    assert asyncio.run(run()) == 7


def test_a_wait_that_nothing_shows_is_refused_in_the_end(pair, monkeypatch):
    monkeypatch.setattr(steps, "PATIENCE_S", 0.3)
    with Outsiders(1) as other, pair.step():
        ref = pair.call(abs, -7)
        (done,), _ = concurrent.futures.wait([ref.fetch()], 60)
        for error in done.exception(), other.submit(ref.get).exception(60):
            assert isinstance(error, oarlock.Refused) and "after the `step" in str(error)
    assert ref.get() == 7


def test_another_thread_may_wait_for_a_result_but_not_use_it_before_the_block_ends(pair):
    side = pair.stream()
    with Outsiders(2) as other:
        with pair.step():
            ref = pair.call(abs, -7)
            waiting = other.submit(ref.get)
            assert "that step's own" in str(other.submit(pair.call, abs, ref).exception(60))
            with pytest.raises(oarlock.Refused, match="that step's own"):
                side.call(abs, ref)
        assert waiting.result(60) == 7


def test_a_fetch_that_another_thread_begins_as_the_block_ends_gets_the_value(pair):
    with pair.step():
        ref = pair.call(abs, -7)
        asked = contextvars.Context().run(ref._request, 1)
    pair.sync()
    assert pair._queue.fetches.fetch(*asked, 0).result(60) == 7


def test_an_inner_block_ends_with_the_outer_one_or_not_at_all(pair):
    log = pair.put([])
    for is_broken in True, False:
        with contextlib.suppress(KeyError), pair.step():
            first = pair.call(int, 1)
            with pair.step():
                pair.send(list.append, log, first)
            with contextlib.suppress(KeyError), pair.step():
                pair.send(list.append, log, "broken")
                raise KeyError
            pair.send(list.append, log, 2)
            if is_broken:
                raise KeyError
    assert log.get() == [1, 2]


def test_a_step_of_large_arguments_may_exceed_the_window(pair):
    with pair.step():
        lengths = [pair.call(len, bytes(size)) for size in [900_000] * 25 + [60_000] * 20]
    assert sum(each.get() for each in lengths) == 25 * 900_000 + 20 * 60_000


def test_a_step_of_too_many_commands_is_refused_whole(pair, monkeypatch):
    monkeypatch.setattr(held, "MOST_BYTES", 100_000)
    log = pair.put([])
    with pytest.raises(oarlock.Refused, match="several steps"), pair.step():
        for _ in range(1000):
            pair.send(list.append, log, 1)
    assert log.get() == []


@pytest.mark.parametrize("ending", ["cancel", "close", "kill"])
def test_a_step_that_waits_for_room_runs_not_at_all_if_it_is_given_up(gate, ending):
    async def request(futures):
        async with session.step():
            for _ in range(5):
                await session.aio.send(list.append, log, bytes(900_000))
            futures.append(log.fetch())

    async def run():
        while not session._sequencer.window.waits:
            task = asyncio.create_task(request(futures := []))
            while not (task.done() or session._sequencer.window.waits):
                await asyncio.sleep(0.001)
            issued.append(futures[0])
        if ending == "cancel":
            task.cancel()
        elif ending == "kill":
            os.kill(session.members[0].pid, signal.SIGKILL)
        else:
            with contextlib.suppress(oarlock.SessionClosed):
                await asyncio.to_thread(session.close, 0)
        await asyncio.wait([task])
        assert task.cancelled() if ending == "cancel" else isinstance(task.exception(), oarlock.SessionEnded)
        assert isinstance(issued.pop().exception(60), CancelledError | oarlock.SessionEnded)

    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(1) as session:
        log, issued = session.put([]), []
        session.send(gate.wait)
        asyncio.run(run())
        gate.open()
        if ending == "cancel":
            assert session.call(len, log).get() == 5 * len(issued) > 0


def test_threads_steps_never_interleave(pair):
    def serve(client):
        for _ in range(100):
            with pair.step():
                for _ in range(3):
                    pair.send(list.append, log, client)
            pair.send(list.extend, log, [-1] * 3)

    log = pair.put([])
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(serve, range(4)))
    entries = log.get()
    assert len(entries) == 2400 and entries[::3] == entries[1::3] == entries[2::3]


def test_a_context_that_keeps_a_block_keeps_no_session():
    with oarlock.Session(1) as session, session.step():
        session.call(int).fetch()
        kept, generation = contextvars.copy_context(), weakref.ref(session._generation)
    del session
    until(lambda: gc.collect() < 0 or not generation())
    assert len(kept)


@pytest.mark.parametrize("state", ["no depth", "a depth", "a full stream"])
def test_after_ctrl_c_a_step_has_run_whole_or_not_at_all_as_its_futures_say(state):
    source = """
        def step():
            with session.step():
                first = session.on(0).call(list.append, log, turn)
                futures.append(first.fetch())
                second = session.on(0).call(lambda log, _: log.append(log[-1]), log, first)
                futures.append(second.fetch())

        with oarlock.Session(2, depth=None if sys.argv[1] == "no depth" else 1) as session:
            if sys.argv[1] == "a full stream":
                session._queue.gate.is_clear = bool
            log = session.put([])
            for turn in rounds():
                futures = []
                interrupted(step)
                count = session.on(0).call(list.count, log, turn).get(timeout_s=60)
                assert count in (0, 2) and session._streams.steps.is_clear(), turn
                assert all(bool(each.exception(60)) == (not count) for each in futures), turn
    """
    sweep(source, state)
