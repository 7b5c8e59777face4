"""Coroutines issue commands in order without blocking their loop, and commands may be coroutines."""

import asyncio
import contextlib
import copy
import operator
import os
import signal
import sys
import threading
from traceback import walk_stack

import numpy as np
import pytest

import oarlock
from tests.support import work
from tests.support.processes import until
from tests.support.sessions import MB
from tests.support.work import Log


def test_every_call_has_a_coroutine(session):
    async def main(stream):
        shards = await stream.aio.scatter(np.full(MB, rank) for rank in range(4))
        assert (await (await stream.aio.allreduce(shards)).aio.get(3) == 6).all()
        some = await stream.aio.on([1, 2]).call(
            max, await stream.aio.put(0), await stream.aio.call(oarlock.rank)
        )
        assert await some.aio.gather() == [1, 2]
        async with stream.aio.step():
            await stream.aio.send(work.fail_on, [2])
        with pytest.raises(oarlock.CommandError, match="planned"):
            await stream.aio.sync()
        await session.aio.sync()

    asyncio.run(main(session))
    asyncio.run(main(session.stream()))


@pytest.mark.parametrize("size_bytes", [MB // 2, 8 * MB], ids=["inline", "staged"])
def test_a_full_queue_blocks_neither_the_loop_nor_another_stream(session, gate, size_bytes):
    async def main():
        log, other, ballast = session.call(Log), session.stream(), np.zeros(size_bytes, np.uint8)
        session.send(gate.wait)
        sends = [
            asyncio.create_task(
                session.aio.send(lambda log, n, _: log.add(n), log, n, ballast[: n % 2 or None])
            )
            for n in range(100)
        ]
        read = asyncio.create_task(session.aio.call(Log.read, log))
        for number in range(20):
            assert await (await other.aio.call(abs, -number)).aio.get() == number
        assert not sends[-1].done()
        sends[-1].cancel()
        await asyncio.sleep(0.01)
        gate.open()
        assert await (await read).aio.gather() == [list(range(99))] * 4

    asyncio.run(main())


def test_exclusive_covers_its_own_task_and_holds_back_the_others(local):
    async def main():
        log, entered = local.call(Log), asyncio.Event()

        async def outsider():
            await entered.wait()
            with pytest.raises(RuntimeError, match="aio"):
                local.send(int)
            await local.aio.send(Log.add, log, "later")

        task = asyncio.create_task(outsider())
        async with local.aio.exclusive():
            entered.set()
            await asyncio.sleep(0.1)
            await local.aio.send(Log.add, log, await local.aio.put("inside"))
        await task
        assert local.call(Log.read, log).get() == ["inside", "later"]

    asyncio.run(main())


@pytest.mark.parametrize("wrap", [lambda future: future, asyncio.wrap_future], ids=["awaited", "wrapped"])
def test_a_cancelled_wait_leaves_its_error_to_on_error(local, errors, gate, wrap):
    future = local.call(lambda: (gate.wait(), work.fail_on([1]))).fetch()

    async def main():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(wrap(future), 0.05)
        await asyncio.sleep(0)

    asyncio.run(main())
    gate.open()
    assert until(lambda: errors)[0].rank == 1
    assert future.exception(60).rank == 1
    local.sync()
    assert len(errors) == 1


def test_an_async_command_runs_to_its_end_on_a_loop_that_lasts(local):
    async def note(log):
        await asyncio.sleep(0.01)
        return log.add(id(asyncio.get_running_loop()))

    async def fail():
        await asyncio.sleep(0)
        raise KeyError("late")

    for stream in (local, local.stream()):
        log = stream.call(Log)
        stream.send(note, log)
        assert stream.call(note, log).gather() == [2] * 4
        assert len(set(stream.call(Log.read, log).get())) == 1
        with pytest.raises(oarlock.CommandError, match="late"):
            stream.call(fail).get()


@contextlib.contextmanager
def held_back(session):
    """Another thread is in an exclusive block, so every call must wait."""
    entered, released = threading.Event(), threading.Event()

    def hold():
        with session.exclusive():
            entered.set()
            released.wait()

    (thread := threading.Thread(target=hold)).start()
    try:
        entered.wait()
        yield
    finally:
        released.set()
        thread.join()


async def echo_while_changing(session, value, change, echo=copy.copy):
    with held_back(session):
        call = asyncio.create_task(session.aio.call(echo, value))
        await asyncio.sleep(0)
        change()
    return await (await call).aio.get()


@pytest.mark.parametrize("make", [list, np.array, lambda items: np.array(items * 1000)[::2]])
def test_a_call_that_must_wait_has_captured_its_arguments(session, make):
    value = make([1, 1])
    assert asyncio.run(echo_while_changing(session, value, lambda: value.__setitem__(0, 2)))[0] == 1


def test_a_cancelled_push_reads_its_array_no_more(session):
    array, reads = np.zeros(32 * MB, np.uint8), []

    async def main():
        for _ in range(5):
            push = asyncio.create_task(session.aio.put(array))
            while not (session._queue.streams.open_transfers or push.done()):
                await asyncio.sleep(0)
            await asyncio.sleep(0.005)
            push.cancel()
            await asyncio.wait([push])
            frames = [frame for top in sys._current_frames().values() for frame, _ in walk_stack(top)]
            reads.append(any(frame.f_code.co_name == "deliver" for frame in frames))
            array[:] += 1
            await session.aio.sync()

    asyncio.run(main())
    assert not any(reads)


def test_close_raises_a_fault_that_only_a_cancelled_call_met(gate):
    session = oarlock.Session(2)

    async def main():
        session.send(gate.wait)
        for _ in range(3):  # The last waits for room, which the gate keeps it from getting.
            push = asyncio.create_task(session.aio.put(np.zeros(40 * MB, np.uint8)))
            await asyncio.wait([push], timeout=None if len(session._queue._staged) < 2 else 0.2)
        push.cancel()
        await asyncio.wait([push])

    asyncio.run(main())
    os.kill(session.members[0].pid, signal.SIGKILL)
    until(lambda: session._generation.cause and not session._queue.bridge._outside.calls)
    with pytest.raises(oarlock.WorkerLost):
        session.close()


def test_a_new_function_that_must_wait_has_captured_its_arguments(local):
    value = [1]
    assert asyncio.run(echo_while_changing(local, value, value.clear, lambda items: [*items])) == [1]


def test_the_variables_of_a_call_that_must_wait_overtake_no_earlier_call(local):
    scale = 1

    class Model:
        def scale(self):
            return scale

    model, step = local.call(Model), operator.methodcaller("scale")
    local.on(0).call(Model.scale, model).get()

    async def later():
        nonlocal scale
        scale = 2
        return await local.aio.on(0).call(Model.scale, model)

    async def main():
        calls = local.aio.put(np.zeros(32 * MB, np.uint8)), local.aio.call(step, model), later()
        return await asyncio.gather(*calls)

    _, earlier, changing = asyncio.run(main())
    assert (set(earlier.gather()), changing.get(), set(local.call(step, model).gather())) == ({1}, 2, {2})


def test_a_call_that_is_cancelled_between_its_push_and_its_number_is_never_issued(local, monkeypatch):
    log, pushed, cancelled = local.call(Log), threading.Event(), threading.Event()
    pusher = local._queue.streams.pusher

    def push_and_wait(*arguments, push=pusher.push, **options):
        push(*arguments, **options)
        pushed.set()
        cancelled.wait(60)

    async def main():
        monkeypatch.setattr(pusher, "push", push_and_wait)
        call = asyncio.create_task(local.aio.send(Log.add, log, np.zeros(8 * MB, np.uint8)))
        assert await asyncio.to_thread(pushed.wait, 60)
        call.cancel()
        await asyncio.wait([call])
        cancelled.set()
        return await (await local.aio.call(Log.read, log)).aio.get()

    assert not asyncio.run(main())


def test_a_call_of_some_hundred_kilobytes_that_must_wait_has_captured_its_arguments(local):
    value = list(range(100_000))
    assert asyncio.run(echo_while_changing(local, value, value.reverse))[0] == 0
