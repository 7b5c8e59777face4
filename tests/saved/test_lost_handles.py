"""A save whose handle nobody can get is released, and no other is."""

import asyncio
import contextlib
import copy
import dataclasses
import gc
import pickle
import signal
import time
import weakref

import pytest

import oarlock
from oarlock._controller.saved.placing import Placing
from tests.saved.agents import PATIENCE_S, held
from tests.support.fleet import until
from tests.support.sessions import python, run


@pytest.fixture
def saver(monkeypatch):
    """Its `settle` waits until that many saves have been confirmed, and every lost one has been released."""

    def end(placing, outcome):
        real_end(placing, outcome)
        ended.append(None)

    def settle(count, left):
        until(lambda: len(ended) >= count and held(*fleet.hosts).values <= left, PATIENCE_S)
        witness = session.save(session.ref)  # Releases are sent in order, so this one is the last.
        witness.exception(PATIENCE_S)
        del witness
        until(lambda: held(*fleet.hosts).values <= left, PATIENCE_S)
        assert held(*fleet.hosts).values == left

    real_end, ended = Placing._end, []
    monkeypatch.setattr(Placing, "_end", end)
    with oarlock.local_fleet(1, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts) as session:
        session.ref, session.settle = session.put(7), settle
        gc.disable()  # An idle program may never collect.
        try:
            yield session
        finally:
            gc.enable()


async def in_a_timeout(future):
    async with asyncio.timeout(0):
        await future


async def in_a_cancelled_task(future, wrap=lambda future: future):
    async def request():
        await wrap(future)

    task = asyncio.create_task(request())
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])


async def with_a_blocking_timeout(future):
    future.result(0)


async def after_cancel(future):
    assert not future.cancel()


LOSSES = {
    "dropped": lambda future: asyncio.sleep(0),
    "cancel": after_cancel,
    "result": with_a_blocking_timeout,
    "timeout": in_a_timeout,
    "wait_for": lambda future: asyncio.wait_for(future, 0.001),
    "task": in_a_cancelled_task,
    "shield": lambda future: in_a_cancelled_task(future, asyncio.shield),
    "wrap_future": lambda future: in_a_cancelled_task(future, asyncio.wrap_future),
}


async def give_up(session, gate, way):
    await session.aio.send(gate.wait)
    future = await session.aio.save(session.ref)
    with contextlib.suppress(TimeoutError):
        await LOSSES[way](future)
    gate.open()
    return [future]


@pytest.mark.parametrize("way", LOSSES)
def test_a_save_that_was_given_up_lasts_only_while_its_future_does(saver, gate, way):
    futures = asyncio.run(give_up(saver, gate, way))
    if way == "shield":
        gc.collect()  # From Python 3.12, it leaves a cycle of its own around any awaitable.
    saver.settle(1, left=1)
    futures.clear()
    saver.settle(2, left=0)


@pytest.mark.parametrize("way", LOSSES)
def test_a_future_that_was_given_up_can_still_be_read(saver, gate, way):
    saved = asyncio.run(give_up(saver, gate, way)).pop().result(PATIENCE_S)
    saver.settle(1, left=1)
    assert saver.restore(saved).get() == 7


def test_a_handle_that_a_failed_gather_has_lost_is_released(saver):
    async def main():
        async def save_and_fail():
            handles.append(weakref.ref(await first))
            await (await saver.aio.save(saver.ref, copies=2))

        first = await saver.aio.save(saver.ref)
        with contextlib.suppress(oarlock.Refused):
            await asyncio.gather(first, save_and_fail())

    handles = []
    asyncio.run(main())
    until(lambda: gc.collect() >= 0 and not handles[0](), PATIENCE_S)  # The error is in a cycle.
    saver.settle(2, left=0)


class Rescuer:
    def __init__(self, saved, rescued):
        self.saved, self.rescued, self.cycle = saved, rescued, self

    def __del__(self):
        time.sleep(1)
        self.rescued.append(self.saved)


def test_an_awaited_save_lasts_while_its_handle_is_anywhere(saver):
    async def awaited():
        return await (await saver.aio.save(saver.ref))

    ways = (lambda each: each), copy.copy, dataclasses.replace, pickle.dumps, saver.put
    *handles, pickled, on_worker = (way(asyncio.run(awaited())) for way in ways)
    Rescuer(asyncio.run(awaited()), handles)
    gc.collect()
    saver.settle(6, left=6)
    assert [saver.restore(each).get() for each in (*handles, pickle.loads(pickled), on_worker.get())] == [
        7
    ] * 6


def test_dropping_what_result_has_returned_frees_nothing(saver):
    saver.save(saver.ref).result(PATIENCE_S)
    saver.settle(1, left=1)


START = """
import asyncio, atexit, os, pickle, sys, time, warnings, oarlock
atexit.register(lambda: globals().get("at_exit", bool)())
with oarlock.Session(1, hosts=sys.argv[1:]) as session:
    future = session.save(session.put(7))
    future.exception(60)
"""


def test_a_save_whose_program_is_interrupted_before_it_reads_the_handle_is_released(agents):
    with python(START + "    print(flush=True)\n    time.sleep(600)", *(hosts := agents.add(1))) as program:
        program.line()
        assert held(*hosts).values == 1
        program.process.send_signal(signal.SIGINT)
        assert "KeyboardInterrupt" in program.finish(PATIENCE_S)[2]
    assert not held(*hosts).values


@pytest.mark.parametrize(
    "ending",
    [
        "at_exit = lambda: print(pickle.dumps(future.result()).hex())",
        """
warnings.simplefilter("ignore")
reader, writer = os.pipe()
if not os.fork():
    os.close(writer), os.read(reader, 1)
    print(pickle.dumps(future.result()).hex(), flush=True)
    os._exit(0)
del future
""",
    ],
    ids=["an exit handler", "a forked child"],
)
def test_a_save_is_kept_for_whoever_reads_its_future_last(agents, ending):
    handle = run(START + ending, *(hosts := agents.add(1)))
    with oarlock.Session(1, hosts=hosts) as session:
        assert session.restore(pickle.loads(bytes.fromhex(handle))).get() == 7
