"""Hangs that are still reported late."""

import asyncio
import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.health.test_other_threads import LONG_S, STALL_S, keep_working, report, start, three_workers
from tests.health.test_simulation import PROMISE_S, each_seed
from tests.support import work


async def hang_beside_a_job():
    asyncio.get_running_loop().run_in_executor(None, report, 2)
    await asyncio.Event().wait()


def hang_beside_collectives():
    start(keep_working)
    work.block_forever()


@pytest.mark.xfail(strict=True, reason="that thread may be doing the command's work", raises=TimeoutError)
@pytest.mark.parametrize("hang", [lambda: asyncio.run(hang_beside_a_job()), hang_beside_collectives])
def test_no_thread_hides_a_hang(hang):
    with three_workers(stall_timeout_s=STALL_S) as session:
        ref = session.on([0, 1]).call(lambda: hang() if oarlock.rank() else oarlock.group([0, 1]).barrier())
        try:
            with pytest.raises(oarlock.WorkerStuck):
                ref.get(timeout_s=2 * LONG_S)
        finally:
            with contextlib.suppress(oarlock.OarlockError):
                session.close(0.1)


@pytest.mark.xfail(strict=True, reason="no poll can speak for the first hold, or for the latest")
def test_repeated_holds_of_the_gil_do_not_delay_a_silent_links_error():
    for seed, world in each_seed(20):
        world.ask("controller", 0)
        world.run(began := world.chance.uniform(1, 3))
        world.halt(("requests", "controller"), began)
        for turn in range(40):
            world.halt("gil", began + 1.25 * turn, 1)
        world.run(began + PROMISE_S)
        assert all(worker.cause for worker in world.workers), seed


def hang_beside_a_report_to_another_rank():
    if oarlock.rank() == 1:
        return oarlock.recv(0), oarlock.recv(0)
    if oarlock.rank() == 2:
        return start(lambda: [oarlock.recv(0) for _ in itertools.count()]) and None
    (first := threading.Thread(target=oarlock.send, args=("settings", 1))).start()
    while first.is_alive():
        time.sleep(0.01)
    start(lambda: [(oarlock.send("alive", 2), time.sleep(0.1)) for _ in itertools.count()])
    return work.block_forever()


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="threads' messages are dated for all peers at once"
)
def test_a_threads_messages_to_one_rank_hide_no_hang_from_another():
    session = oarlock.Session(3, stall_timeout_s=STALL_S)
    try:
        with pytest.raises(oarlock.WorkerStuck):
            session.call(hang_beside_a_report_to_another_rank).get(timeout_s=2 * LONG_S)
    finally:
        with contextlib.suppress(oarlock.OarlockError):
            session.close(0.1)


def flush_through_a_pool(count):
    if oarlock.rank() == 0:
        with ThreadPoolExecutor(1) as pool:
            [pool.submit(oarlock.send, bytes(4 << 20), 1) for _ in range(count)][-1].result()
    for _ in range(count * (oarlock.rank() == 1)):
        oarlock.recv(0)
        time.sleep(0.25)
    oarlock.barrier()


@pytest.mark.xfail(
    strict=True, raises=oarlock.SessionEnded, reason="only the awaited job's sends are progress"
)
def test_a_command_that_waits_for_a_pools_last_send_is_not_stuck():
    with oarlock.Session(3, stall_timeout_s=STALL_S) as session:
        assert session.call(flush_through_a_pool, int(8 * LONG_S)).gather() == [None] * 3
