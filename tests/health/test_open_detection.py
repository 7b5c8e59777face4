"""Hangs that are still reported late."""

import asyncio
import contextlib

import pytest

import oarlock
from tests.health.test_other_threads import LONG_S, STALL_S, keep_working, report, start, three_workers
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
