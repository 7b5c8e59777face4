"""Other threads' messages cannot hide a hung command, and do not get a working one blamed."""

import asyncio
import contextlib
import importlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work

STALL_S = 2
LONG_S = 2.5 * STALL_S


@contextlib.contextmanager
def three_workers(**settings):
    with oarlock.Session(3, **settings) as session:
        with session.busy(60):  # Importing this module may take longer than the limits here.
            session.call(lambda: importlib.import_module(__name__) and None).get()
        yield session


def start(target, *arguments):
    def quietly():
        with contextlib.suppress(oarlock.SessionEnded):
            target(*arguments)

    (thread := threading.Thread(target=quietly, daemon=True)).start()
    return thread


def report(to, seconds=600):
    for _ in range(int(seconds * 10)):
        oarlock.send("alive", to)
        time.sleep(0.1)


def work_and_send(to, seconds):
    with oarlock.busy(600):
        time.sleep(seconds)
    oarlock.send("done", to)


def keep_working():
    while True:
        oarlock.group([oarlock.rank()]).barrier()
        time.sleep(0.1)


ASIDES = {
    "sends": lambda: start(report, 2),
    "listens": lambda: start(oarlock.recv, 2),
    "a job that nobody awaits sends": lambda: ThreadPoolExecutor(1).submit(report, 2),
}
NEEDS = {
    "a sum": lambda: oarlock.group([0, 1]).allreduce(1),
    "a recv": lambda: oarlock.recv(1),
    "a send": lambda: oarlock.send(work.pattern(8 * rig.MB), 1),
}


@pytest.mark.parametrize("need", NEEDS)
@pytest.mark.parametrize("aside", ASIDES)
def test_another_threads_messages_do_not_hide_a_hang(aside, need):
    def hang_or_wait():
        if oarlock.rank() == 0:
            return NEEDS[need]()
        ASIDES[aside]()
        work.block_forever()

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.on(2).send(keep_working)
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            session.on([0, 1]).call(hang_or_wait).get(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 1 and "Another thread's messages count only" in caught.value.cause


@pytest.mark.parametrize("aside", ASIDES)
def test_another_threads_messages_do_not_hide_a_deadlock(aside):
    def deadlock():
        ASIDES[aside]()
        oarlock.recv(1 - oarlock.rank())

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.on(2).send(keep_working)
        with pytest.raises(oarlock.WorkerStuck, match="cycle of waits"):
            session.on([0, 1]).call(deadlock).get(timeout_s=rig.PROMISE_S)


def test_another_threads_messages_do_not_put_off_the_command_timeout():
    with three_workers(command_timeout_s=STALL_S) as session:
        session.on(1).send(lambda: start(report, 2))
        with pytest.raises(oarlock.WorkerStuck, match="command_timeout_s"):
            session.on(1).call(work.block_forever).get(timeout_s=rig.PROMISE_S)


async def in_a_loop(*call):
    await asyncio.to_thread(*call)


WAYS = {
    "join": lambda *call: start(*call).join(),
    "two joins": lambda *call: start(lambda: start(*call).join()).join(),
    "future": lambda *call: ThreadPoolExecutor(1).submit(*call).result(),
    "to_thread": lambda *call: asyncio.run(in_a_loop(*call)),
}


@pytest.mark.parametrize("sends", [True, False], ids=["sends", "receives"])
@pytest.mark.parametrize("way", WAYS)
def test_the_messages_of_a_thread_that_the_command_waits_for_are_its_own(way, sends):
    def step():
        if oarlock.rank() == 1:
            WAYS[way](*((report, 2, LONG_S) if sends else (oarlock.recv, 2)))
        return int(oarlock.group([0, 1]).allreduce(1))

    with three_workers(stall_timeout_s=STALL_S) as session:
        if not sends:
            session.on(2).send(work_and_send, 1, LONG_S)
        assert session.on([0, 1]).call(step).gather() == [2, 2]


@pytest.mark.parametrize("command", ["idle", "computes", "waits for the receiver"])
def test_a_thread_that_passes_values_on_answers_to_its_own_peer(command, gate):
    def forward():
        oarlock.send("ready", 0)
        oarlock.send(oarlock.recv(2), 0)

    def receive():
        values = oarlock.recv(1), oarlock.recv(1)
        oarlock.send("thanks", 1)
        gate.open()
        return values

    def run():
        start(forward)
        {"idle": int, "computes": gate.wait, "waits for the receiver": lambda: oarlock.recv(0)}[command]()

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.on(2).send(work_and_send, 1, LONG_S)
        session.on(1).send(run)
        assert session.on(0).call(receive).get() == ("ready", "done")
