"""Hangs that are still reported late, and work that is still taken for a hang."""

import asyncio
import contextlib
import time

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


@pytest.mark.xfail(strict=True, reason="nothing shows which stream holds the GIL", raises=oarlock.WorkerStuck)
def test_a_gil_that_is_held_inside_busy_gets_no_other_stream_blamed(gate):
    def hold():
        with oarlock.busy(60):
            gate.wait()
            work.hold_the_gil(int(LONG_S))

    def step():
        oarlock.barrier()
        if oarlock.rank() == 0:
            gate.open()
            time.sleep(STALL_S / 2)
        oarlock.barrier()

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.on(0).send(hold)
        session.stream().call(step).get()
