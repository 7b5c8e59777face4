"""`step` blocks never interleave, and `recover` happens only between steps."""

import asyncio
import contextlib
import gc
import random
import threading
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import pytest

import oarlock
from tests.collectives.test_revoked_messages import REFUSED, assert_recovers, failing_session, outcome, stage
from tests.commands.test_interrupt_sweeps import sweep
from tests.support.fleet import state_of
from tests.support.processes import until
from tests.support.steps import InSteps

STAGES = 3


def part(text):
    rank = oarlock.rank()
    value = oarlock.recv(rank - 1) if rank else text
    if value == f"bad at {rank}":
        raise ValueError(value)
    return value if rank == STAGES - 1 else oarlock.send(value, rank + 1)


def requests(client):
    choices = random.Random(client)
    for number in range(25):
        kind = choices.random()
        yield f"bad at {number % STAGES}" if kind < 0.1 else "leaves" if kind < 0.2 else f"{client} {number}"


def is_answered(text, futures):
    """False if it must be issued again."""
    errors = {error.type_name for each in futures if (error := each.exception())}
    if errors != {"MessageRefused"}:
        assert errors - {"MessageRefused"} == ({"ValueError"} if "bad" in text else set())
        assert errors or futures[-1].result() == text
    return errors != {"MessageRefused"}


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_threads_serve_on_through_bad_requests_and_clients_that_leave(layout):
    def serve(client):
        for text in requests(client):
            while True:
                with session.step():
                    refs = [session.on(rank).call(part, text) for rank in range(STAGES)]
                if text == "leaves":
                    break
                futures = [ref.fetch() for ref in refs]
                if futures[-1].exception():
                    session.recover()
                if is_answered(text, futures):
                    break

    with failing_session(STAGES, layout) as session, ThreadPoolExecutor(6) as pool:
        assert session.call(part, "warm-up").get(STAGES - 1) == "warm-up"
        clients = [pool.submit(serve, client) for client in range(6)]
        while not all(each.done() for each in clients):
            session.on(0).call(oarlock.rank).get()  # A health check, outside any step.
        assert [each.exception() for each in clients] == [None] * 6


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_tasks_serve_on_through_bad_requests_and_clients_that_leave_halfway_through_a_step(layout):
    async def answer(text, leaves_at):
        while True:
            futures = []
            async with stream.step():
                for rank in range(STAGES):
                    futures.append((await stream.aio.on(rank).call(part, text)).fetch())
                    if text == "leaves" and rank == leaves_at:
                        asyncio.current_task().cancel()
                    await asyncio.sleep(0)
            await asyncio.gather(*map(asyncio.wrap_future, futures), return_exceptions=True)
            if futures[-1].exception():
                await asyncio.wait_for(stream.aio.recover(), 30)
            if is_answered(text, futures):
                return

    async def serve(client):
        for number, text in enumerate(requests(client)):
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.create_task(answer(text, number % STAGES))

    async def serve_all():
        await asyncio.gather(*map(serve, range(6)))

    with failing_session(STAGES, layout) as session:
        stream = session.stream()
        asyncio.run(serve_all())
        assert_recovers(session, stream)


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_queued_steps_of_one_command_need_no_recover_and_a_bad_one_raises_its_own_error(layout, gate):
    def issue(client):
        return [(text, InSteps(session).call(part, text).fetch(STAGES - 1)) for text in requests(client)]

    with failing_session(STAGES, layout) as session, ThreadPoolExecutor(4) as pool:
        session.send(gate.wait)
        queued = [each for client in pool.map(issue, range(4)) for each in client]
        gate.open()
        assert all(is_answered(text, [future]) for text, future in queued)


@pytest.mark.parametrize("issued", ["s1", "r1"])
def test_a_step_that_an_error_breaks_off_shifts_nothing(issued):
    with failing_session(2) as session:
        with pytest.raises(TypeError), session.step():
            session.on("sr".index(issued[0])).send(stage, issued)
            session.send(stage, (each for each in "cannot be pickled"))
        with session.step():
            session.on(0).send(stage, "s2")
            answer = session.on(1).call(stage, "r2")
        assert outcome(answer) == 2


def test_a_broken_steps_recv_does_not_wait_for_the_next_step():
    with failing_session(2) as session:
        with pytest.raises(ValueError), session.step():
            waiting = session.on(1).call(stage, "r1").fetch()
            int("no number")
        assert isinstance(waiting.exception(10), CancelledError)


def test_a_step_that_raises_before_its_first_command_revokes_nothing():
    with failing_session(2) as session:
        with pytest.raises(ValueError), session.step():
            int("no number")
        session.on(0).send(stage, "s2")
        assert outcome(session.on(1).call(stage, "r2")) == 2


@pytest.mark.parametrize("call", ["lambda: step(1)", "session.recover"])
def test_ctrl_c_never_leaves_half_a_step(call):
    sweep(f"""
        def step(value):
            with session.step():
                session.on(0).send(oarlock.send, value, 1)
                return 1 / value and session.on(1).call(oarlock.recv, 0)

        with oarlock.Session(2, on_error=bool) as session:
            for _ in rounds():
                with contextlib.suppress(ZeroDivisionError):
                    step(0)
                interrupted({call})
                assert step(2).get() == 2
                session.sync()
    """)


def test_recover_neither_waits_for_an_open_step_nor_splits_it():
    def issue():
        with session.step():
            session.on(0).send(stage, "s1")
            begun.set()
            resume.wait()
            return session.on(1).call(stage, "r1")

    begun, resume = threading.Event(), threading.Event()
    with failing_session(2) as session, ThreadPoolExecutor(2) as pool:
        try:
            answer = pool.submit(issue)
            begun.wait()
            session.recover(timeout_s=60)
        finally:
            resume.set()
        assert outcome(answer.result()) == 1


def untagged(session, word):
    """Nothing says which request it belongs to."""
    call = (oarlock.recv, 0) if word[0] == "r" else (oarlock.send, int(word[1]), 1)
    return session.on("sr".index(word[0])).call(*((int, word) if "!" in word else call))


@pytest.mark.parametrize(("first", "rest"), [("s1", "r1"), ("s1!", "r1"), ("r1", "s1"), ("r1!", "s1")])
def test_recover_between_another_threads_bare_stages_shifts_nothing(first, rest):
    with failing_session(2) as session, ThreadPoolExecutor(1) as other:
        other.submit(untagged, session, first).result()
        assert_recovers(session)
        left = other.submit(untagged, session, rest).result()
        later = untagged(session, "s2" if rest == "r1" else "r2")
        assert outcome(left if rest == "r1" else later) == REFUSED
        assert_recovers(session)


def test_threads_that_recover_together_share_one_recovery(gate):
    with failing_session(2) as session, ThreadPoolExecutor(30) as pool:
        held = session.call(gate.wait)
        recoveries = [pool.submit(session.recover) for _ in range(30)]
        until(lambda: len(session._queue.recovering) == 30)
        gate.open()
        assert not any(each.result() for each in recoveries)
        assert session.call(int).command - held.command < 30


@pytest.mark.parametrize("depth", [None, 1])
def test_a_cancelled_recover_logs_nothing_and_still_takes_effect(gate, caplog, depth):
    async def run():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(session.aio.recover(), 0.05)
        if is_closed:
            with contextlib.suppress(oarlock.SessionClosed):
                await asyncio.to_thread(session.close, 0)
        gate.open()
        await asyncio.sleep(0.1)

    for is_closed in False, True:
        with contextlib.suppress(oarlock.SessionClosed), oarlock.Session(2, depth=depth) as session:
            assert outcome(session.on(0).call(stage, "s0!")) == "ValueError"
            session.send(time.sleep, 60) if is_closed else session.send(gate.wait)
            asyncio.run(run())
            if not is_closed:
                assert InSteps(session).on([0, 1]).call(stage, "b1").get(1) == 1
        gc.collect()
    assert not caplog.records


def test_callers_that_recover_together_share_one_recovery(gate):
    async def run():
        recoveries = asyncio.gather(*(session.aio.recover() for _ in range(50)))
        await asyncio.sleep(0)
        gate.open()
        await recoveries

    with failing_session(2) as session:
        held = session.call(gate.wait)
        asyncio.run(run())
        assert session.call(int).command - held.command < 50
        assert_recovers(session)


@pytest.mark.parametrize("in_a_task", [False, True])
def test_an_exclusive_block_never_comes_between_a_steps_stages(in_a_task):
    def serve():
        answers = []
        while not is_done.is_set():
            with stream.step():
                stream.on(0).send(lambda weights: oarlock.send(len(weights), 1), weights)
                begun.set()
                time.sleep(0.001)
                answers.append(stream.on(1).call(lambda weights: oarlock.recv(0) == len(weights), weights))
        return all(each.get() for each in answers)

    async def swap():
        async with contextlib.AsyncExitStack() as stack:
            if in_a_task:
                await stack.enter_async_context(session.aio.exclusive())
            else:
                stack.enter_context(session.exclusive())
            session.send(list.append, weights, 0)

    begun, is_done = threading.Event(), threading.Event()
    with failing_session(2) as session, ThreadPoolExecutor(3) as pool:
        stream, weights = session.stream(), session.call(list)
        clients = [pool.submit(serve) for _ in range(3)]
        try:
            for _ in range(10):
                begun.clear()
                assert begun.wait(60)
                asyncio.run(swap())
        finally:
            is_done.set()
        assert all(each.result() for each in clients)


def test_a_sessions_recover_covers_failed_streams_and_leaves_sound_ones_alone(gate):
    with failing_session(2) as session:
        failed, sound = session.stream(), session.stream()
        assert outcome(InSteps(failed).on(0).call(stage, "s0!")) == "ValueError"
        sound.on(0).send(stage, "s1")
        sound.send(gate.wait)
        session.recover()
        gate.open()
        failed.on(0).send(stage, "s2")
        assert [outcome(sound.on(1).call(stage, "r1")), outcome(failed.on(1).call(stage, "r2"))] == [1, 2]


def test_nothing_waits_for_another_tasks_open_step(tmp_path):
    async def hold():
        async with session.step():
            session.send(int)
            await asyncio.sleep(60)

    async def run():
        holder = asyncio.create_task(hold())
        await asyncio.sleep(0)
        session.recover()
        async with session.aio.exclusive():
            await session.aio.recover()
        with session.exclusive(), session.step():
            session.send(int)
        with session.trace(tmp_path / "trace.json"):
            pass
        holder.cancel()

    with failing_session(2) as session:
        with session.step(), session.step(), pytest.raises(oarlock.Refused, match="between steps"):
            session.recover()
        asyncio.run(run())
        assert_recovers(session)


def test_a_supervisor_replaces_only_a_session_that_keeps_refusing_messages(gate):
    def refuse(session):
        assert outcome(session.on(0).call(stage, "s0!")) == "ValueError"
        assert [outcome(session.on(1).call(stage, "r0")) for _ in range(3)] == [REFUSED] * 3

    endings = []
    with contextlib.ExitStack() as stack:
        options = {"workers": 4, "on_error": bool, "on_failure": endings.append}
        supervisors = [
            stack.enter_context(oarlock.Supervisor(lambda each: each, **options)) for _ in range(2)
        ]
        sound, stuck = (state_of(each) for each in supervisors)
        refuse(sound)
        sound.send(gate.wait)
        with pytest.raises(TimeoutError):  # It still takes effect.
            sound.recover(timeout_s=0)
        gate.open()
        assert [outcome(InSteps(sound).on([0, 1]).call(stage, "b0!<"), 1) for _ in range(5)] == [
            "ValueError"
        ] * 5
        stages = [sound.on(rank).call(oarlock.recv, rank - 1) for rank in (1, 2, 3)]
        assert list(map(outcome, stages)) == [REFUSED] * 3  # One request, whose client has left.
        refuse(stuck)
        until(lambda: endings)
        assert "recover()" in str(endings[0]) and state_of(supervisors[0]) is sound
        assert outcome(state_of(supervisors[1]).on([0, 1]).call(stage, "b1"), 1) == 1
