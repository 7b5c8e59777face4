"""The tasks that an `async def` command leaves go on inside later ones."""

import asyncio
import contextvars
import gc
import queue
import threading
import types
import weakref

import numpy as np
import pytest

import oarlock
from tests.support.processes import until


async def together(work):
    await asyncio.gather(work, reject())


async def in_turn(work):
    task = asyncio.create_task(work)
    await reject()
    await task


async def reject():
    await asyncio.sleep(0)
    raise ValueError("a bad request")


def new_state():
    return types.SimpleNamespace(resume=asyncio.Event(), has_run=asyncio.Event())


async def later(state, function, *arguments, on_a_thread=False):
    await state.resume.wait()
    try:
        await asyncio.to_thread(function, *arguments) if on_a_thread else function(*arguments)
    finally:
        state.has_run.set()


async def let_it_run(state):
    state.resume.set()
    await state.has_run.wait()


@pytest.mark.parametrize("fail, on_a_thread", [(together, False), (in_turn, False), (together, True)])
def test_a_failed_steps_task_enters_no_later_sum(fail, on_a_thread):
    async def step(state):
        if oarlock.rank():
            await let_it_run(state)
        total = oarlock.allreduce(1).item()
        await let_it_run(state)
        return total

    with oarlock.Session(2) as session:
        state = session.call(new_state)
        bad = session.call(lambda s: fail(later(s, oarlock.allreduce, -1000, on_a_thread=on_a_thread)), state)
        assert bad.fetch().exception().type_name == "ValueError"
        assert session.call(step, state).gather() == [2, 2]


def test_nor_does_a_job_that_it_submits_and_the_pool_serves_later_steps():
    async def in_the_pool(function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(None, function, *arguments)

    async def forward(state):
        await state.resume.wait()
        try:
            await in_the_pool(oarlock.allreduce, -1000)
        finally:
            state.has_run.set()

    async def step(state):
        if oarlock.rank():
            await let_it_run(state)
        total = await in_the_pool(oarlock.allreduce, 1)
        await let_it_run(state)
        return total.item()

    with oarlock.Session(2) as session:
        state = session.call(new_state)
        assert session.call(lambda state: together(forward(state)), state).fetch().exception()
        assert [session.call(step, state).gather() for _ in range(2)] == [[2, 2]] * 2


def test_a_failed_steps_task_on_the_programs_own_loop_enters_no_later_sum():
    async def step(state):
        if oarlock.rank():
            await let_it_run(state)
        total = oarlock.allreduce(1).item()
        await let_it_run(state)
        return total

    def fail(loop, state):
        loop.run_until_complete(together(later(state, oarlock.allreduce, -1000)))

    with oarlock.Session(2) as session:
        loop, state = session.call(asyncio.new_event_loop), session.call(new_state)
        assert session.call(fail, loop, state).fetch().exception()
        assert session.call(lambda: loop.run_until_complete(step(state))).gather() == [2, 2]


@pytest.mark.parametrize("fail", [together, in_turn])
def test_a_failed_stages_task_shifts_no_pipeline(fail):
    async def stage(state):
        await let_it_run(state)
        oarlock.send("good", 1)

    with oarlock.Session(2) as session:
        first, state = session.on(0), session.call(new_state)
        assert first.call(lambda s: fail(later(s, oarlock.send, "bad", 1)), state).fetch().exception()
        session.recover()
        with session.step():
            sent = first.call(stage, state)
            answer = session.on(1).call(oarlock.recv, 0)
        assert (sent.get(), answer.get()) == (None, "good")


def test_a_failed_stages_thread_shifts_no_pipeline():
    def fail(state):
        state.resume = threading.Event()
        state.thread = threading.Thread(target=lambda: state.resume.wait() and oarlock.send("bad", 1))
        state.thread.start()
        raise ValueError("a bad request")

    def stage(state):
        state.resume.set()
        state.thread.join()
        oarlock.send("good", 1)

    with oarlock.Session(2) as session:
        first, state = session.on(0), session.call(types.SimpleNamespace)
        assert first.call(fail, state).fetch().exception()
        session.recover()
        with session.step():
            sent = first.call(stage, state)
            answer = session.on(1).call(oarlock.recv, 0)
        assert (sent.get(), answer.get()) == (None, "good")


def test_a_lasting_sender_may_come_from_a_stage_that_failed():
    def fail(state):
        state.outbox = queue.Queue()
        state.thread = threading.Thread(target=lambda: state.outbox.get().run(oarlock.send, "good", 1))
        state.thread.start()
        raise ValueError("a bad request")

    def stage(state):
        state.outbox.put(contextvars.copy_context())
        state.thread.join()

    with oarlock.Session(2) as session:
        first, state = session.on(0), session.call(types.SimpleNamespace)
        assert first.call(fail, state).fetch().exception()
        session.recover()
        with session.step():
            sent = first.call(stage, state)
            answer = session.on(1).call(oarlock.recv, 0)
        assert (sent.get(), answer.get()) == (None, "good")


def test_a_failed_commands_task_may_finish_its_other_work(tmp_path):
    with oarlock.Session(1) as session:
        state = session.call(new_state)
        assert session.call(lambda s: together(later(s, (tmp_path / "log").touch)), state).fetch().exception()
        session.call(let_it_run, state).get()
        assert (tmp_path / "log").exists()


async def start_engine(state, fails=False):
    async def serve():
        await state.resume.wait()
        return state.context.run(oarlock.allreduce, 1).item()

    state.engine = asyncio.create_task(serve())
    if fails:
        await reject()


async def ask_engine(state):
    state.context = contextvars.copy_context()
    state.resume.set()
    return await state.engine


def test_a_lasting_task_outlives_the_failure_of_another_command():
    with oarlock.Session(2) as session:
        state = session.call(new_state)
        session.send(start_engine, state)
        assert session.call(reject).fetch().exception()
        assert session.call(ask_engine, state).gather() == [2, 2]


def test_a_lasting_task_may_come_from_a_command_that_failed():
    with oarlock.Session(2) as session:
        state = session.call(new_state)
        assert session.call(start_engine, state, fails=True).fetch().exception()
        assert session.call(ask_engine, state).gather() == [2, 2]


def test_a_task_that_a_successful_step_did_not_await_enters_no_later_sum():
    async def leave(state):
        state.task = asyncio.create_task(later(state, oarlock.allreduce, -1000))

    async def step(state):
        if oarlock.rank():
            await let_it_run(state)
        total = oarlock.allreduce(1).item()
        await let_it_run(state)
        return total

    with oarlock.Session(2) as session:
        session.send(leave, state := session.call(new_state))
        with pytest.raises(oarlock.CollectiveMismatch, match="left running when it ended"):
            session.call(step, state).gather()


def test_a_failed_async_command_does_not_keep_its_arguments():
    async def step(weights):
        await reject()

    with oarlock.Session(1) as session:
        session.send(gc.disable)
        watch = session.call(weakref.ref, weights := session.call(np.ones, 10))
        assert session.call(step, weights).fetch().exception()
        del weights
        until(lambda: session.call(lambda watch: watch() is None, watch).get())
