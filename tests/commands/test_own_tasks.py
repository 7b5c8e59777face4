"""An `exclusive` block or an update fails if a task that it started fails unread, or outlasts it."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import gc
import queue
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock


@pytest.fixture(autouse=True)
def no_grace_for_endless_tasks(request, monkeypatch):
    if "work" in request.fixturenames and request.getfixturevalue("work") is leave_a_task:
        monkeypatch.setattr("oarlock._controller.commands.own_tasks.GRACE_S", 0)


def read():
    raise FileNotFoundError("half of the weights")


async def fail():
    read()


async def fail_later():
    await asyncio.sleep(0)
    read()


async def by_wait():
    await asyncio.wait([asyncio.create_task(fail())])
    gc.collect()


async def by_first_exception():
    await asyncio.wait([asyncio.create_task(fail())], return_when=asyncio.FIRST_EXCEPTION)


async def by_a_gather_that_nobody_awaits():
    asyncio.gather(fail_later())


async def by_a_gather_that_returns_it():
    task = asyncio.create_task(fail())
    await asyncio.sleep(0)
    await asyncio.gather(task, return_exceptions=True)


async def by_the_second_of_a_gather():
    with contextlib.suppress(FileNotFoundError):
        await asyncio.gather(fail(), fail())


async def by_a_shield():
    await asyncio.wait([asyncio.shield(fail())])


async def by_a_bare_task():
    await asyncio.wait([asyncio.Task(fail())])


async def fail_in_another_context():
    await asyncio.wait([asyncio.create_task(fail(), context=contextvars.Context())])


async def by_a_tasks_task():
    await asyncio.create_task(by_wait())


async def by_a_callbacks_task():
    asyncio.get_running_loop().call_soon(asyncio.create_task, fail())
    await asyncio.sleep(0.01)


async def by_an_executor():
    await asyncio.wait([asyncio.get_running_loop().run_in_executor(None, read)])


async def by_another_loop():
    await asyncio.to_thread(asyncio.run, by_wait())


async def by_an_eager_task():
    (loop := asyncio.get_running_loop()).set_task_factory(getattr(asyncio, "eager_task_factory", None))
    await asyncio.gather(fail(), return_exceptions=True)
    loop.set_task_factory(None)


async def leave_a_task():
    leave_a_task.task = asyncio.create_task(asyncio.Event().wait())


async def leave_a_task_to_another_loops_end():
    await asyncio.to_thread(asyncio.run, leave_a_task())


async def catch():
    with contextlib.suppress(FileNotFoundError):
        await asyncio.create_task(fail())


async def catch_through_others():
    for work in (asyncio.wait_for, asyncio.gather, asyncio.shield):
        with contextlib.suppress(FileNotFoundError):
            await work(fail_later(), *[60] * (work is asyncio.wait_for))
    with contextlib.suppress(FileNotFoundError):
        await asyncio.to_thread(read)


async def catch_a_group():
    with contextlib.suppress(ExceptionGroup):
        async with asyncio.TaskGroup() as group:
            for each in (fail(), fail(), asyncio.Event().wait()):
                group.create_task(each)


async def ask_for_the_error():
    await asyncio.wait([task := asyncio.create_task(fail())], return_when=asyncio.FIRST_EXCEPTION)
    assert task.exception()


async def cancel_tasks():
    tasks = [asyncio.create_task(asyncio.Event().wait()) for _ in range(2)]
    await asyncio.sleep(0)
    for each in tasks:
        each.cancel()
    for each in tasks:
        with contextlib.suppress(asyncio.CancelledError):
            await each


async def time_out():
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.Event().wait(), 0.01)


async def catch_in_another_loop():
    await asyncio.to_thread(asyncio.run, catch())
    with contextlib.suppress(FileNotFoundError):
        await asyncio.to_thread(asyncio.run, fail())


async def drop_a_generator():
    async def numbers():
        yield 1
        yield 2

    async for _ in numbers():
        break


UNREAD = [value for name, value in list(globals().items()) if name.startswith("by_")]
LEFT = [leave_a_task, leave_a_task_to_another_loops_end]
WRONG = [*((each, FileNotFoundError) for each in UNREAD), *((each, oarlock.Refused) for each in LEFT)]
RIGHT = [catch, catch_through_others, catch_a_group, ask_for_the_error, cancel_tasks, time_out]
RIGHT += [catch_in_another_loop, drop_a_generator]


async def swap(session, model, work):
    await session.aio.send(dict.update, model, a=1)
    await work()


def in_an_async_block(session, model, work):
    async def main():
        async with session.aio.exclusive():
            await swap(session, model, work)

    asyncio.run(main())


def in_a_plain_block(session, model, work):
    async def main():
        with session.exclusive():
            await swap(session, model, work)
            await asyncio.sleep(0.01) if work is drop_a_generator else None

    asyncio.run(main())


def in_a_blocks_own_loop(session, model, work):
    with session.exclusive():
        asyncio.run(swap(session, model, work))


BLOCKS = [in_an_async_block, in_a_plain_block, in_a_blocks_own_loop]


@pytest.mark.parametrize(("work", "error"), WRONG)
@pytest.mark.parametrize("block", BLOCKS)
def test_a_block_fails_with_its_task(block, work, error):
    with oarlock.Session(1) as session:
        model = session.put({})
        with pytest.raises((error, oarlock.Refused), match="await"):
            block(session, model, work)
        with pytest.raises(oarlock.CollectiveMismatch, match="half of a change"):
            model.get()


@pytest.mark.parametrize("block", BLOCKS)
def test_a_block_may_catch_its_tasks_errors_and_cancel_them(block):
    with oarlock.Session(1) as session:
        for work in RIGHT:
            block(session, model := session.put({}), work)
            assert model.get() == {"a": 1}


def set_up(session):
    return session, session.put({})


async def async_update(state, work):
    await swap(*state, work)


def plain_update(state, work):
    asyncio.run(swap(*state, work))


def weights_of(supervisor):
    with supervisor.use() as (_, model):
        return model.get()


@pytest.mark.parametrize(("work", "error"), [*WRONG, (fail_in_another_context, FileNotFoundError)])
@pytest.mark.parametrize("update", [async_update, plain_update])
def test_an_update_fails_for_a_tasks_own_unread_error(update, work, error):
    with oarlock.Supervisor(set_up, 1) as supervisor:
        with pytest.raises(error if update is async_update else (error, oarlock.Refused), match="await"):
            supervisor.update(update, work)
        assert weights_of(supervisor) == {}


@pytest.mark.parametrize("update", [async_update, plain_update])
def test_an_update_may_catch_its_tasks_errors_and_cancel_them(update):
    with oarlock.Supervisor(set_up, 1) as supervisor:
        for work in RIGHT:
            supervisor.update(update, work)
        assert weights_of(supervisor) == {"a": 1}


def test_a_block_fails_for_a_late_tasks_error_that_only_an_outsider_reads():
    async def outsider():
        with contextlib.suppress(FileNotFoundError):
            await (await started)

    async def main():
        nonlocal started
        started, reading = asyncio.Future(), asyncio.create_task(outsider())
        with pytest.raises(FileNotFoundError):
            async with session.aio.exclusive():
                started.set_result(asyncio.create_task(fail_later()))
        await reading

    started = None
    with oarlock.Session(1) as session:
        asyncio.run(main())
        assert session.call(int).get() == 0  # The block had no call.


def test_a_block_owns_no_other_task_and_leaves_the_loop_as_it_was():
    async def outsider():
        await has_begun.wait()
        others.extend(map(asyncio.create_task, (fail(), asyncio.Event().wait())))

    async def main():
        before, others[:] = set(vars(loop := asyncio.get_running_loop())), [asyncio.create_task(outsider())]
        async with session.aio.exclusive():
            has_begun.set()
            await asyncio.sleep(0.01)
        await asyncio.sleep(0)
        assert others[1].exception() and not others[2].done() and set(vars(loop)) == before

    has_begun, others = asyncio.Event(), []
    with oarlock.Session(1) as session:
        asyncio.run(main())


def test_a_block_keeps_no_finished_tasks_result():
    async def main():
        async with session.aio.exclusive():
            shard = weakref.ref(await asyncio.create_task(asyncio.sleep(0, np.ones(4))))
            await asyncio.sleep(0)
            assert shard() is None

    with oarlock.Session(1) as session:
        asyncio.run(main())


def test_a_plain_block_owns_a_task_that_calls_from_a_loop_elsewhere():
    async def rest():
        await session.aio.send(int)
        has_called.set()
        await asyncio.Event().wait()

    loop, has_called = asyncio.new_event_loop(), threading.Event()
    with oarlock.Session(1) as session, contextlib.closing(loop), ThreadPoolExecutor(1) as pool:
        pool.submit(loop.run_forever)
        try:
            with pytest.raises(oarlock.Refused, match="await that task"), session.exclusive():
                running = asyncio.run_coroutine_threadsafe(rest(), loop)
                assert has_called.wait(60)
            running.cancel()
            asyncio.run_coroutine_threadsafe(asyncio.sleep(0.01), loop).result(60)
        finally:
            loop.call_soon_threadsafe(loop.stop)
        with pytest.raises(oarlock.CollectiveMismatch):
            session.sync()


def call_plainly(session):
    session.send(int)


def call_in_a_step(session):
    with session.step():
        session.send(int)


def call_in_a_block(session):
    with session.exclusive():
        session.send(int)


@pytest.mark.parametrize("call", [call_plainly, call_in_a_step, call_in_a_block])
@pytest.mark.parametrize("depth", [None, 2])
def test_a_threads_call_after_its_block_ends_the_generation(call, depth):
    with oarlock.Session(1, depth=depth) as session, oarlock.Session(1) as other:
        with session.exclusive():
            session.send(int)
            late = contextvars.copy_context()
        assert late.run(other.call, int).get() == 0
        with pytest.raises(oarlock.Refused, match="outlived"):
            late.run(call, session)
        with pytest.raises(oarlock.CollectiveMismatch, match="half of a change"):
            session.call(int).get()


def test_a_threads_call_after_a_block_with_no_call_is_only_refused():
    with oarlock.Session(1) as session:
        with session.exclusive():
            late = contextvars.copy_context()
        with pytest.raises(oarlock.Refused, match="outlived"):
            late.run(session.send, sys.exit)
        assert session.call(int).get() == 0


def test_a_threads_call_after_its_update_ends_the_generation():
    contexts = []
    with oarlock.Supervisor(set_up, 1, on_failure=id) as supervisor:
        supervisor.update(lambda state: contexts.append((contextvars.copy_context(), *state)))
        late, session, model = contexts[0]
        with pytest.raises(oarlock.Refused, match="outlived"):
            late.run(session.send, dict.update, model, a=1)
        with pytest.raises(oarlock.CollectiveMismatch, match="half of a change"):
            session.sync()
        assert weights_of(supervisor) == {}


def test_a_threads_call_after_its_update_is_no_part_of_the_next():
    def meanwhile(state):
        with contextlib.suppress(oarlock.Refused):
            contexts[0].run(state[0].send, dict.update, state[1], a=1)

    contexts = []
    with oarlock.Supervisor(set_up, 1, on_failure=id) as supervisor:
        supervisor.update(lambda _: contexts.append(contextvars.copy_context()))
        with pytest.raises(oarlock.CollectiveMismatch, match="half of a change"):
            supervisor.update(meanwhile)
        assert weights_of(supervisor) == {}


def by_a_map_that_nobody_reads(pool):
    pool.map(lambda _: read(), range(2))
    pool.shutdown()


def by_a_wait_for_the_first_exception(pool):
    concurrent.futures.wait([job := pool.submit(read)])
    concurrent.futures.wait([job], return_when=concurrent.futures.FIRST_EXCEPTION)


@pytest.mark.parametrize("work", [by_a_map_that_nobody_reads, by_a_wait_for_the_first_exception])
def test_a_pools_job_that_fails_unread_fails_its_update(work):
    def update(state):
        state[0].send(dict.update, state[1], a=1)
        with ThreadPoolExecutor(2) as pool:
            work(pool)

    with oarlock.Supervisor(set_up, 1, on_failure=id) as supervisor:
        with pytest.raises(FileNotFoundError):
            supervisor.update(update)
        assert weights_of(supervisor) == {}


def test_a_pools_job_that_outlasts_its_block_ends_the_generation():
    with ThreadPoolExecutor(1) as pool, oarlock.Session(1) as session:
        model = session.put({"a": 0, "b": 0})
        with pytest.raises(oarlock.Refused, match="left a task running"), session.exclusive():
            session.send(dict.update, model, a=1)
            pool.submit(session.send, dict.update, model, b=1)
        with pytest.raises(oarlock.CollectiveMismatch):
            model.get()


def test_a_block_may_read_its_jobs_errors_and_cancel_them():
    with oarlock.Session(1) as session, ThreadPoolExecutor(1) as pool:
        model, go = session.put({}), threading.Event()
        with session.exclusive():
            session.send(dict.update, model, a=1)
            assert pool.submit(read).exception()
            with contextlib.suppress(FileNotFoundError):
                list(pool.map(lambda _: read(), [0]))
            first = pool.submit(go.wait)
            assert pool.submit(read).cancel()
            go.set()
            first.result()
        assert model.get() == {"a": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its call looks like the next request")
def test_a_block_serves_no_mixture_if_a_thread_without_its_context_makes_the_rest():
    with oarlock.Session(1) as session, ThreadPoolExecutor(1) as pool:
        model, has_served = session.put({"a": 0, "b": 0}), threading.Event()
        rest = queue.SimpleQueue()
        pool.submit(lambda: has_served.wait(60) and session.send(dict.update, model, rest.get()))
        with session.exclusive():
            session.send(dict.update, model, a=1)
            rest.put({"b": 1})
        served = model.get()
        has_served.set()
        assert served["a"] == served["b"]
