"""A request that fails on every rank, beside a job of its own that is summing, stops no service."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.collectives.test_left_running import HAND_OVERS, on_a_thread, total


@pytest.fixture
def serving():
    """A session that has had a good request."""
    with oarlock.Session(2) as session:
        assert session.call(asyncio.to_thread, total, 1).gather() == [2, 2]
        yield session


def survives(session, *bad_request):
    bad, good = session.call(*bad_request), session.call(total, 1)
    return good.gather() == [2, 2] and isinstance(bad.fetch().exception(), oarlock.CommandError)


def fail_between_sums(hand_over, gap_s):
    """Rank 0 fails before its job's second sum, and rank 1 during it."""
    has_got_there = threading.Event()

    def forward():
        total(100)
        has_got_there.set()
        time.sleep(0 if oarlock.rank() else gap_s)
        total(100)

    kept = hand_over(forward)
    has_got_there.wait()
    time.sleep(0.1 * oarlock.rank())
    raise ValueError(f"a bad request beside {kept}")


@pytest.mark.parametrize("hand_over", HAND_OVERS)
def test_ranks_may_fail_at_different_points_of_their_jobs_sums(serving, hand_over):
    assert survives(serving, fail_between_sums, hand_over, 0.05)


def test_a_task_group_cancels_no_job_that_other_ranks_have_begun(serving):
    async def step():
        pool = ThreadPoolExecutor(1, initializer=time.sleep, initargs=[0.05 * oarlock.rank()])
        asyncio.get_running_loop().set_default_executor(pool)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(asyncio.to_thread(total, 100))
            await asyncio.sleep(0 if oarlock.rank() else 0.05)
            raise ValueError("a bad request")

    assert survives(serving, step)


def test_a_job_that_waits_for_a_thread_can_still_be_cancelled(serving):
    def cancel():
        with ThreadPoolExecutor(1) as pool, (held := threading.Lock()):
            pool.submit(held.acquire)
            return pool.submit(int).cancel()

    assert serving.call(cancel).gather() == [True, True]


def test_an_endless_job_keeps_no_failed_command_running():
    def keep_summing():
        while True:
            oarlock.allreduce(1)
            time.sleep(0.01)

    with oarlock.Session(1, stall_timeout_s=2) as session:
        assert session.call(lambda: on_a_thread(keep_summing) or 1 / 0).fetch().exception(60)
        assert session.call(total, 1).get() == 1


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="a sum cannot be abandoned")
def test_a_failed_commands_job_may_be_far_behind_on_one_rank(serving):
    assert survives(serving, fail_between_sums, on_a_thread, 60)
