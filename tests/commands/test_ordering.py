"""Nothing escapes its place in the order: not a block, a cancelled call, a definition or a coroutine."""

import asyncio
import contextlib
import logging
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from traceback import walk_stack

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.processes import Process, until
from tests.support.sessions import MB
from tests.support.work import Gate, Log


def add_after(gate, log, entry):
    gate.wait()
    log.add(entry)


def test_a_nested_block_orders_its_own_commands(local, gate):
    log, other = local.call(Log), local.stream()
    with local.exclusive():
        other.send(add_after, gate, log, "before")
        with local.exclusive():
            local.send(lambda log: (time.sleep(0.1), log.add("inside")), log)
        other.send(Log.add, log, "after")
    time.sleep(0.3)
    gate.open()
    assert local.call(Log.read, log).gather() == [["before", "inside", "after"]] * 4


def test_a_block_works_on_an_exit_stack_and_lets_an_error_through(local):
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.enter_context(local.exclusive())
        raise KeyError
    with ThreadPoolExecutor(1) as thread:
        thread.submit(rig.works, local).result(60)


def test_a_tasks_block_outlasts_the_block_that_started_the_task(local):
    log = local.call(Log)

    async def child(entered):
        async with local.aio.exclusive():
            await local.aio.send(Log.add, log, "first")
            entered.set()
            await asyncio.sleep(0.2)
            await local.aio.send(Log.add, log, "second")

    async def main():
        async with local.aio.exclusive():
            task = asyncio.create_task(child(entered := asyncio.Event()))
            await entered.wait()
        await local.aio.send(Log.add, log, "outside")
        await task

    asyncio.run(main())
    assert local.call(Log.read, log).get() == ["first", "second", "outside"]


def test_the_blocks_of_two_tasks_inside_one_block_exclude_each_other(local):
    log = local.call(Log)

    async def child(name):
        async with local.aio.exclusive():
            for _ in range(2):
                await local.aio.send(Log.add, log, name)
                await asyncio.sleep(0.05)

    async def main():
        async with local.aio.exclusive():
            await asyncio.gather(child("a"), child("b"))

    asyncio.run(main())
    assert "".join(local.call(Log.read, log).get()) in ("aabb", "bbaa")


def test_a_change_of_a_class_waits_for_another_threads_block(local):
    class Model:
        version = 1

    def upgrade():
        Model.version = 2
        local.send(Model)

    model, other = local.call(Model), threading.Thread(target=upgrade)
    with local.exclusive():
        other.start()
        until(lambda: local._streams.exclusive._held_back)
        inside = local.call(getattr, model, "version")
    other.join()
    assert (inside.get(), local.call(getattr, model, "version").get()) == (1, 2)


def is_waiting_for_room():
    frames = [frame for top in sys._current_frames().values() for frame, _ in walk_stack(top)]
    return any(frame.f_code.co_name == "await_command" and frame.f_locals["expiry_s"] for frame in frames)


async def cancel_a_waiting_call(session, gate, swap, size_bytes):
    """Fills the queue, and cancels `swap` once its call has begun on a thread."""
    await session.aio.send(gate.wait)
    for _ in range(18 if size_bytes < MB else 2):
        await session.aio.send(len, np.zeros(size_bytes, np.uint8))
    task = asyncio.create_task(swap(np.zeros(size_bytes, np.uint8)))
    await asyncio.to_thread(until, is_waiting_for_room)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


@pytest.mark.parametrize("size_bytes", [900_000, 33 * MB], ids=["inline", "staged"])
def test_a_call_that_is_cancelled_while_it_waits_is_never_issued(gate, size_bytes):
    with oarlock.Session(1) as session:
        log = session.call(Log)

        async def main():
            await cancel_a_waiting_call(
                session, gate, lambda entry: session.aio.send(Log.add, log, entry), size_bytes
            )
            gate.open()
            return await (await session.aio.call(Log.read, log)).aio.get()

        assert asyncio.run(main()) == []


def test_a_block_that_is_tried_again_after_a_cancellation_goes_through(gate):
    with oarlock.Session(1) as session:
        log = session.call(Log)

        async def swap(entry, entered=bool):
            async with session.aio.exclusive():
                entered()
                await session.aio.send(Log.add, log, entry)

        async def main():
            await cancel_a_waiting_call(session, gate, swap, 900_000)
            await asyncio.wait_for(swap("again", gate.open), 20)

        asyncio.run(main())
        assert session.call(Log.read, log).get() == ["again"]


@pytest.mark.parametrize("source", ["task", "callback", "earlier command"])
def test_an_exit_in_an_async_command_fails_no_other_command(local, source):
    async def leave(after_s=0):
        await asyncio.sleep(after_s)
        sys.exit(3)

    async def culprit(log):
        if source == "task":
            await asyncio.gather(leave())
        elif source == "callback":
            asyncio.get_running_loop().call_soon(sys.exit, 3)
            await asyncio.sleep(0.1)
            log.add("it went on")
        else:
            log.task = asyncio.create_task(leave(0.05))

    async def step(log, number):
        log.add(number)
        await asyncio.sleep(0.1)
        log.add(number)

    log = local.call(Log)
    first, steps = local.call(culprit, log).fetch(), [local.call(step, log, number) for number in range(3)]
    assert [each.fetch().exception(60) for each in steps] == [None] * 3
    assert local.call(Log.read, log).gather() == [[0, 0, 1, 1, 2, 2]] * 4
    assert getattr(first.exception(60), "type_name", "") == "SystemExit" * (source != "earlier command")


def level():
    return logging.getLogger("ordering").level


def test_log_levels_hold_on_every_stream_and_the_latest_lasts(local, gate):
    slow, logger = local.stream(), logging.getLogger("ordering")
    slow.send(gate.wait)
    try:
        logger.setLevel(logging.DEBUG)
        slow.send(int)
        seen = [local.call(level).get()]
        logger.setLevel(logging.ERROR)
        seen.append(local.call(level).get())
        gate.open()
        local.sync()
        assert [*seen, local.call(level).get()] == [logging.DEBUG, logging.ERROR, logging.ERROR]
    finally:
        logger.setLevel(logging.NOTSET)


def test_a_call_that_is_refused_for_an_old_ref_changes_no_class():
    class Model:
        weights = "default"

    with oarlock.Session(1) as first:
        old = first.put("old")
        with first.restart() as session:
            unrelated = session.put("unrelated")
            assert unrelated.command == old.command
            model, Model.weights = session.call(Model), old
            with pytest.raises(ValueError, match="earlier generation"):
                session.call(Model)
            assert session.call(getattr, model, "weights").get() == "default"


class SlowToLoad:
    def __init__(self, gate):
        self.gate = gate

    def __reduce__(self):
        return Gate.wait, (self.gate,)


def test_a_command_that_is_still_being_decoded_at_the_end_does_not_start(gate, tmp_path):
    with rig.open_session(2, "auto") as session:
        worker = Process(session.members[0].pid)
        session.on(0).send(lambda _: (tmp_path / "started").touch(), SlowToLoad(gate))
        until(lambda: gate.reached)
        Process(session.members[1].pid).kill()
        with pytest.raises(oarlock.WorkerLost):
            session.sync()
        until(lambda: session._generation.output.stopped_ranks)
        gate.open()
        until(lambda: not worker.alive)
    assert not (tmp_path / "started").exists()
