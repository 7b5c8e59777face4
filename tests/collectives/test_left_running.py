"""What a failed command leaves running never meets a later command's collective, and may meet its like."""

import asyncio
import functools
import queue
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support.processes import until


def on_a_thread(job):
    threading.Thread(target=job, daemon=True).start()


def in_an_executor(job):
    (pool := ThreadPoolExecutor(1)).submit(job)
    return pool


def in_a_thread_pool(job):
    (pool := ThreadPool(1)).apply_async(job)
    return pool


def through_asyncio(job):
    return asyncio.new_event_loop().run_in_executor(None, job)


def at_second_hand(job):
    on_a_thread(functools.partial(in_an_executor, job))


def total(x):
    return oarlock.allreduce(x).item()


def queued_total(x):
    """Nobody waits for it, so the stream's helper thread runs it."""
    sums = []
    request = current().queue.submit(lambda: sums.append(total(x)))
    until(lambda: request.done)
    return sums[0]


class Engine:
    """Sums whatever it is asked to, on the thread or job that `start` gave it."""

    def __init__(self):
        self._requests = queue.SimpleQueue()

    def start(self, hand_over, fails=False, add=total):
        def serve():
            while request := self._requests.get():
                request[1].set_result(add(request[0]))

        self._kept = hand_over(serve)
        if fails:
            raise ValueError("no such layer")

    def ask(self, x, is_last=True):
        self._requests.put((x, answer := Future()))
        if is_last:
            self.stop()
        return answer.result()

    def stop(self):
        self._requests.put(None)


def started(session, *args, **options):
    engine = session.call(Engine)
    session.call(Engine.start, engine, *args, **options).fetch().exception()
    return engine


def old_meets_new(engine, add=total):
    """Rank 0 is late with the last step's 100, and rank 1 has gone on to this step's 1."""
    if not oarlock.rank():
        return engine.ask(100)
    engine.stop()
    return add(1)


def in_a_new_job(x):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(total, x).result()


@pytest.mark.parametrize(
    ("hand_over", "old", "new", "transport"),
    [
        (in_an_executor, total, in_a_new_job, "auto"),
        (on_a_thread, total, total, "tcp"),
        (in_a_thread_pool, total, total, "auto"),
        (through_asyncio, total, total, "auto"),
        (at_second_hand, total, total, "auto"),
        (on_a_thread, queued_total, total, "auto"),
    ],
)
def test_what_a_failed_step_left_running_enters_no_later_sum(hand_over, old, new, transport):
    with oarlock.Session(2, transport=transport) as session:
        engine = started(session, hand_over, fails=True, add=old)
        with pytest.raises(oarlock.CollectiveMismatch, match="left running when it failed"):
            session.call(old_meets_new, engine, new).gather()


def test_what_two_failed_steps_left_running_does_not_meet():
    with oarlock.Session(2) as session:
        engines = [started(session, on_a_thread, fails=True) for _ in range(2)]
        with pytest.raises(oarlock.CollectiveMismatch, match="left running when it failed"):
            session.call(lambda *engines: engines[oarlock.rank()].ask(1), *engines).gather()


@pytest.mark.parametrize("hand_over", [on_a_thread, in_an_executor])
def test_what_a_step_started_before_it_failed_may_serve_later_steps(hand_over):
    with oarlock.Session(2) as session:
        engine = started(session, hand_over, fails=True)
        for x in range(3):
            assert session.call(Engine.ask, engine, x, is_last=x == 2).gather() == [2 * x] * 2
            assert session.call(total, x).gather() == [2 * x] * 2


@pytest.mark.parametrize("hand_over", [on_a_thread, in_an_executor])
def test_ranks_may_start_their_threads_in_different_commands_or_have_none(hand_over):
    with oarlock.Session(3) as session:
        engine = session.call(Engine)
        for rank in range(2):
            session.on(rank).call(Engine.start, engine, hand_over).get()
        assert session.call(lambda: on_a_thread(int) or 1 / 0).fetch().exception()
        step = session.call(lambda engine: total(1) if oarlock.rank() == 2 else engine.ask(1), engine)
        assert step.gather() == [3] * 3


def test_threads_that_a_failed_step_happened_to_start_serve_later_steps_as_any_other():
    """Those are a pool's, and the helper for nonblocking collectives. Rank 1 uses neither."""

    def fail(pool):
        pool.submit(int).result()
        queued_total(1)
        raise ValueError("no such layer")

    def step(pool):
        if oarlock.rank():
            return total(1), total(2)
        return pool.submit(total, 1).result(), queued_total(2)

    with oarlock.Session(2) as session:
        pool = session.call(ThreadPoolExecutor, 1)
        assert isinstance(session.call(fail, pool).fetch().exception(), oarlock.CommandError)
        assert session.call(step, pool).gather() == [(2, 4)] * 2


@pytest.mark.xfail(strict=True, reason="its calls are those of a thread that serves later steps on one rank")
def test_a_job_that_a_successful_step_did_not_wait_for_enters_no_later_sum():
    with oarlock.Session(2) as session:
        engine = started(session, in_an_executor)
        with pytest.raises(oarlock.CollectiveMismatch):
            session.call(old_meets_new, engine).gather()


@pytest.mark.xfail(
    strict=True, raises=oarlock.CollectiveMismatch, reason="it cannot be told from the failed step's own work"
)
def test_a_lasting_thread_may_come_from_a_command_that_failed_on_one_rank():
    with oarlock.Session(2) as session:
        engine = started(session, on_a_thread, fails=session.scatter([True, False]))
        assert session.call(Engine.ask, engine, 1).gather() == [2, 2]
