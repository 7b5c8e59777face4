"""An error reaches its waiter while other ranks are still in the command, even if no fetch can be issued."""

import asyncio
import contextlib
import threading
import time

import pytest

import oarlock
from tests.support.processes import until


def fail_or_wait(gate):
    if oarlock.rank() == 1:
        raise ValueError("at once")
    gate.wait()


def poll(wait):
    while True:
        with contextlib.suppress(TimeoutError):
            return wait(timeout_s=0)
        time.sleep(0.2)


WAITS = {
    "get": lambda session, ref: ref.get(),
    "gather": lambda session, ref: ref.gather(timeout_s=600),
    "sync": lambda session, ref: session.sync(),
    "polled get": lambda session, ref: poll(ref.get),
    "polled sync": lambda session, ref: poll(session.sync),
    "aio get": lambda session, ref: asyncio.run(ref.aio.get()),
    "aio sync": lambda session, ref: asyncio.run(session.aio.sync()),
}


def fill(session):
    for _ in range(20):
        session.send(len, bytes(900_000))


def fill_through_aio(session):
    async def main():
        for _ in range(20):
            await session.aio.send(len, bytes(900_000))

    asyncio.run(main())


@pytest.mark.parametrize(
    ("wait", "filler"),
    [*((wait, fill) for wait in WAITS), ("aio get", fill_through_aio), ("aio sync", fill_through_aio)],
)
def test_an_error_does_not_wait_for_room_in_the_queue(gate, wait, filler):
    errors = []

    def catch():
        with pytest.raises(oarlock.CommandError) as caught:
            WAITS[wait](session, ref)
        errors.append(caught.value)

    with oarlock.Session(2, stall_timeout_s=60, on_error=lambda _: None) as session:
        ref = session.call(fail_or_wait, gate)
        threads = threading.Thread(target=filler, args=(session,)), threading.Thread(target=catch)
        try:
            threads[0].start()
            until(lambda: session._streams.generation.health._blocked)
            threads[1].start()
            until(lambda: errors, 10)
        finally:
            gate.open()
            for thread in filter(threading.Thread.is_alive, threads):
                thread.join()
        assert session.call(oarlock.rank).gather() == [0, 1]


def test_a_sync_with_no_time_raises_an_error_that_is_ripe(gate):
    reported = []
    with oarlock.Session(2, on_error=reported.append) as session:
        session.send(fail_or_wait, gate)
        try:
            until(lambda: reported)
            with pytest.raises(oarlock.CommandError):
                session.sync(0)
        finally:
            gate.open()
