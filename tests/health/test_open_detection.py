"""Hangs that are still reported late."""

import asyncio
import contextlib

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
