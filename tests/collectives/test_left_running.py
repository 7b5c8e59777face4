"""Only a running command communicates: what it leaves behind never meets a later command's calls."""

import asyncio
import contextvars
import functools
import queue
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._native import current_permit
from tests.support.processes import until
from tests.support.steps import slow_step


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
    """Calls whatever it is asked to, on the thread or job that `start` gave it."""

    def __init__(self):
        self._requests = queue.SimpleQueue()

    def start(self, hand_over=on_a_thread, fails=False):
        def serve():
            while request := self._requests.get():
                try:
                    request[1].set_result(request[0]())
                except Exception as error:
                    request[1].set_exception(error)

        self._kept = hand_over(serve)
        if fails:
            raise ValueError("no such layer")

    def ask(self, *call, is_last=True):
        self._requests.put((functools.partial(*call), answer := Future()))
        if is_last:
            self.stop()
        return answer.result()

    def ask_in_context(self, *call, is_last=True):
        return self.ask(contextvars.copy_context().run, *call, is_last=is_last)

    def stop(self):
        self._requests.put(None)


def started(session, *args, **options):
    engine = session.call(Engine)
    session.call(Engine.start, engine, *args, **options).fetch().exception()
    return engine


def old_meets_new(engine):
    """Rank 0 is late with the last step's 100, and rank 1 has gone on to this step's 1."""
    if oarlock.rank():
        engine.stop()
    else:
        with pytest.raises(RuntimeError, match="left running when it failed"):
            engine.ask(total, 100)
    return total(1)


HAND_OVERS = [in_an_executor, on_a_thread, in_a_thread_pool, through_asyncio, at_second_hand]
LEFT_RUNNING = r"left running when it ended.*copy_context"


@pytest.mark.parametrize("hand_over", HAND_OVERS)
def test_what_a_failed_step_left_running_gets_an_error_and_enters_no_later_sum(hand_over):
    with oarlock.Session(2, transport="tcp" if hand_over is on_a_thread else "auto") as session:
        assert session.call(old_meets_new, started(session, hand_over, fails=True)).gather() == [2, 2]


@pytest.mark.parametrize("hand_over", HAND_OVERS)
def test_a_job_that_a_successful_step_did_not_wait_for_enters_no_later_sum(hand_over):
    with oarlock.Session(2) as session, pytest.raises(oarlock.CollectiveMismatch, match=LEFT_RUNNING):
        session.call(old_meets_new, started(session, hand_over)).gather()


CALLS = {
    "send": lambda: functools.partial(oarlock.send, "old", 1),
    "recv": lambda: functools.partial(oarlock.recv, 1),
    "a kept group's barrier": lambda: oarlock.group([0]).barrier,
    "a kept group's send": lambda: functools.partial(oarlock.group([0, 1]).send, "old", 1),
}


@pytest.mark.parametrize("name", CALLS)
def test_a_lasting_thread_is_refused_every_kind_of_call(name):
    with oarlock.Session(2) as session, pytest.raises(oarlock.CollectiveMismatch, match=LEFT_RUNNING):
        first = session.on(0)
        first.call(Engine.ask, started(first), first.call(CALLS[name])).get()


def start_or_ask(engine, starts):
    engine.start() if starts else engine.ask(total, 1)


def test_each_of_a_run_of_small_commands_ends_for_its_threads(gate):
    with oarlock.Session(1) as session, pytest.raises(oarlock.CollectiveMismatch, match=LEFT_RUNNING):
        engine, spare = session.call(Engine), session.call(Engine)
        session.send(start_or_ask, spare, True)
        session.send(gate.wait)
        for each, starts in [(spare, True), (engine, True), (engine, False)]:
            session.send(start_or_ask, each, starts)
        gate.open()
        session.sync()


@pytest.mark.parametrize("others", [0, 200])
@pytest.mark.parametrize("changed", ["neither", "the copy", "the original"])
def test_a_kept_context_never_becomes_a_later_commands(changed, others):
    """A permit that nobody has kept is used again, and contexts share more or less of their tables."""

    def keep(kept):
        for _ in range(others):
            contextvars.ContextVar("other").set(0)
        kept.append(contextvars.copy_context())
        if changed != "neither":
            change = contextvars.ContextVar("last").set
            kept[0].run(change, 0) if changed == "the copy" else change(0)

    with oarlock.Session(1) as session, pytest.raises(oarlock.CollectiveMismatch, match=LEFT_RUNNING):
        session.send(keep, kept := session.call(list))
        session.call(lambda kept: kept[0].run(total, 1), kept).get()


def test_what_two_failed_steps_left_running_does_not_meet():
    with oarlock.Session(2) as session:
        engines = [started(session, fails=True) for _ in range(2)]
        with pytest.raises(oarlock.CommandError, match="left running when it failed"):
            session.call(lambda *engines: engines[oarlock.rank()].ask(total, 1), *engines).gather()
        assert session.call(total, 1).gather() == [2, 2]


@pytest.mark.parametrize("fails", [(False, False), (True, True), (True, False)])
@pytest.mark.parametrize("hand_over", [on_a_thread, in_an_executor])
def test_a_lasting_thread_serves_any_command_that_passes_its_context(hand_over, fails):
    with oarlock.Session(2) as session:
        engine = started(session, hand_over, fails=session.scatter(list(fails)))
        for x, stream in enumerate([session, session, session.stream()]):
            assert (
                stream.call(Engine.ask_in_context, engine, total, x, is_last=x == 2).gather() == [2 * x] * 2
            )
            assert session.call(total, x).gather() == [2 * x] * 2


def test_ranks_may_start_their_threads_in_different_commands_or_have_none():
    def step(engine):
        return total(1) if oarlock.rank() == 2 else engine.ask_in_context(total, 1)

    with oarlock.Session(3) as session:
        engine = session.call(Engine)
        for rank in range(2):
            session.on(rank).call(Engine.start, engine).get()
        assert session.call(lambda: on_a_thread(int) or 1 / 0).fetch().exception()
        assert session.call(step, engine).gather() == [3] * 3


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


def leave_a_thread_in_a_collective(seen, fails):
    """That collective has two rounds, and rank 1 enters the first once rank 0's command has returned."""
    if fails is None:
        return seen.append(total(1))
    if oarlock.rank():
        oarlock.store().wait(["returned"], 60)
        seen.append(oarlock.allgather_object(1))
    else:
        permit = current_permit.get()
        on_a_thread(lambda: seen.append(oarlock.allgather_object(0)))
        on_a_thread(lambda: (until(lambda: permit.has_expired), oarlock.store().set("returned", b"")))
        until(current().health.is_waiting)
    if fails:
        raise ValueError("a bad request")


@pytest.mark.parametrize(("verb", "fails"), [("call", False), ("call", True), ("send", False)])
def test_a_command_ends_only_after_a_collective_that_its_thread_is_in(verb, fails, gate):
    with oarlock.Session(2) as session:
        seen = session.call(list)
        session.send(gate.wait)
        first = getattr(session, verb)(leave_a_thread_in_a_collective, seen, fails)
        session.send(leave_a_thread_in_a_collective, seen, None)
        gate.open()
        assert bool(first is not None and first.fetch().exception()) == fails
        session.call(lambda seen: until(lambda: len(seen) == 2), seen).gather()
        assert [sorted(each, key=str) for each in seen.gather()] == [[2, [0, 1]]] * 2


def test_a_send_or_recv_that_waits_as_its_command_ends_keeps_its_place():
    def leave_waiting(*call):
        job = ThreadPoolExecutor(1).submit(*call)
        until(current().health.is_waiting)
        return job

    with oarlock.Session(2) as session, slow_step():
        first, second = session.on(0), session.on(1)
        job = first.call(leave_waiting, oarlock.recv, 1)
        session.sync()
        later = first.call(oarlock.recv, 1)
        second.send(lambda: [oarlock.send(word, 0) for word in ("old", "new")])
        assert (first.call(Future.result, job).get(), later.get()) == ("old", "new")

        first.send(lambda: leave_waiting(oarlock.send, np.zeros(1 << 22), 1))
        session.sync()
        first.send(oarlock.send, "new", 1)
        assert second.call(lambda: [len(oarlock.recv(0)) for _ in range(2)]).get() == [1 << 22, 3]


def test_a_send_that_is_still_pickling_as_its_command_ends_is_not_overtaken():
    def leave_pickling():
        permit, has_begun = oarlock._native.current_permit.get(), threading.Event()

        class Slow:
            def __reduce__(self):
                has_begun.set()
                until(lambda: permit.has_expired)
                return str, ("old",)

        on_a_thread(lambda: oarlock.send(Slow(), 1))
        has_begun.wait()

    with oarlock.Session(2) as session:
        with session.step():
            session.on(0).send(leave_pickling)
            session.on(0).send(oarlock.send, "new", 1)
            answer = session.on(1).call(lambda: [oarlock.recv(0), oarlock.recv(0)])
        assert answer.get() == ["old", "new"]


def test_a_recv_that_a_failed_step_left_waiting_takes_no_later_steps_value():
    def fail():
        ThreadPoolExecutor(1).submit(oarlock.recv, 0)
        until(current().health.is_waiting)
        raise ValueError("a bad request")

    def step():
        return [oarlock.recv(0) if oarlock.rank() else oarlock.send(x, 1) for x in range(3)]

    with oarlock.Session(2) as session:
        assert session.on(1).call(fail).fetch().exception().type_name == "ValueError"
        with session.step():
            answer = session.call(step)
        assert answer.get(1) == [0, 1, 2]


def test_a_collective_that_bypasses_the_public_calls_gets_no_later_commands_tag():
    with oarlock.Session(1) as session, pytest.raises(oarlock.CollectiveMismatch, match="does not work for"):
        session.call(lambda engine: engine.ask(current().world.barrier), started(session)).get()


def test_a_stream_that_has_run_nothing_bars_no_thread(gate):
    def load():
        gate.wait()
        until(lambda: any(each.name == "oarlock-stream1" for each in threading.enumerate()))
        (engine := Engine()).start()
        return engine.ask(total, 1)

    with oarlock.Session(2) as session:
        model = session.call(load)
        answer = session.stream().call(abs, model)
        gate.open()
        assert answer.gather() == [2, 2]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="nothing shows that a command waits for it")
def test_a_command_hears_that_a_failed_commands_thread_was_refused():
    def start(requests, answers):
        on_a_thread(lambda: answers.put(total(requests.get())))
        raise ValueError("a bad request")

    def ask(requests, answers):
        requests.put(1)
        answers.get(timeout=2)

    with oarlock.Session(1) as session:
        queues = session.call(queue.Queue), session.call(queue.Queue)
        assert session.call(start, *queues).fetch().exception()
        if session.call(ask, *queues).fetch().exception().type_name == "Empty":
            raise TimeoutError


@pytest.mark.xfail(
    strict=True, raises=oarlock.CollectiveMismatch, reason="only a command's number pairs calls"
)
def test_a_session_outlives_a_thread_that_sums_after_its_command():
    with oarlock.Session(1) as session:
        requests, answers = session.call(queue.Queue), session.call(queue.Queue)
        session.send(lambda asked, told: on_a_thread(lambda: told.put(total(asked.get()))), requests, answers)
        session.send(queue.Queue.put, requests, 1)
        assert session.call(queue.Queue.get, answers).get() == 1
