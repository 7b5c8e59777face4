"""A worker knows whether its command waits for a pool's job, in each way that Python has of waiting."""

import asyncio
import concurrent.futures as futures
import threading
import time
from multiprocessing.pool import ThreadPool

import pytest

import oarlock
from oarlock._collectives.context import current_health
from oarlock._protocol.timing import PING_S
from tests.support.processes import until


def first_of(*awaitables):
    return asyncio.wait(map(asyncio.ensure_future, awaitables), return_when=asyncio.FIRST_COMPLETED)


def in_a_loop(wait):
    async def main(job):
        await wait(asyncio.to_thread(job))

    return lambda pool, job: asyncio.run(main(job))


async def in_a_group(job):
    async with asyncio.TaskGroup() as group:
        group.create_task(job)


def through_another_threads_loop(pool, job):
    threading.Thread(target=(loop := asyncio.new_event_loop()).run_forever).start()
    asyncio.run_coroutine_threadsafe(asyncio.to_thread(job), loop).result()
    loop.call_soon_threadsafe(loop.stop)


async def behind_it_in_a_loop(pool, job):
    await [asyncio.get_running_loop().run_in_executor(pool, each) for each in (job, int)][-1]


async def leave_to_the_executor(*call):
    asyncio.get_running_loop().run_in_executor(None, *call)


def in_a_thread_pool(wait, threads=1):
    def run(_, *arguments):
        with ThreadPool(threads) as pool:
            wait(pool, *arguments)

    return run


WAITS = {
    "result": lambda pool, job: pool.submit(job).result(),
    "exception": lambda pool, job: pool.submit(job).exception(),
    "wait": lambda pool, job: futures.wait([pool.submit(job)]),
    "as_completed": lambda pool, job: list(futures.as_completed([pool.submit(job)])),
    "map": lambda pool, job: list(pool.map(lambda _: job(), [0])),
    "shutdown": lambda pool, job: (pool.submit(job), pool.shutdown()),
    "a job that waits": lambda pool, job: pool.submit(
        lambda: futures.ThreadPoolExecutor(1).submit(job).result()
    ).result(),
    "a job behind it": lambda pool, job: [pool.submit(each) for each in (job, int, int)][-1].result(),
    "a job behind it, in a loop": lambda pool, job: asyncio.run(behind_it_in_a_loop(pool, job)),
    "await": in_a_loop(lambda job: job),
    "a task": in_a_loop(asyncio.create_task),
    "gather": in_a_loop(asyncio.gather),
    "shield": in_a_loop(asyncio.shield),
    "wait_for": in_a_loop(lambda job: asyncio.wait_for(job, 60)),
    "asyncio.wait": in_a_loop(first_of),
    "asyncio.as_completed": in_a_loop(lambda job: next(iter(asyncio.as_completed([job])))),
    "a task group": in_a_loop(in_a_group),
    "another thread's loop": through_another_threads_loop,
    "the end of asyncio.run": lambda pool, job: asyncio.run(leave_to_the_executor(job)),
    "apply": in_a_thread_pool(lambda pool, job: pool.apply(job)),
    "a ThreadPool's map": in_a_thread_pool(lambda pool, job: pool.map(lambda f: f(), [int, job, int]), 2),
    "imap": in_a_thread_pool(lambda pool, job: list(pool.imap(lambda f: f(), [job]))),
    "imap's next": in_a_thread_pool(lambda pool, job: pool.imap_unordered(lambda f: f(), [job]).next(60)),
    "imap's iterable": in_a_thread_pool(lambda pool, job: list(pool.imap(str, (f() for f in [job])))),
    "a callback": in_a_thread_pool(lambda pool, job: pool.apply_async(int, callback=lambda _: job()).get()),
    "apply behind it": in_a_thread_pool(lambda pool, job: (pool.apply_async(job), pool.apply(int))),
    "a ThreadPool's join": in_a_thread_pool(
        lambda pool, job: (pool.apply_async(job), pool.close(), pool.join())
    ),
    "a ThreadPool's initializer": lambda pool, job: ThreadPool(1, job).apply(int),
}


def beside_a_loop(start):
    async def main(job, done):
        started = start(job)
        while not done():
            await asyncio.sleep(0.01)
        await started

    return lambda pool, job, done: asyncio.run(main(job, done))


async def inside_a_group(job, done):
    async with asyncio.TaskGroup() as group:
        group.create_task(asyncio.to_thread(job))
        while not done():
            await asyncio.sleep(0.01)


def beside_an_awaited_job(pool, job, done):
    (wide := futures.ThreadPoolExecutor(2)).submit(job)
    wide.submit(until, done).result()


def between_results(pool, job, done):
    for _ in futures.as_completed([pool.submit(int), pool.submit(lambda: time.sleep(PING_S) or job())]):
        until(done)


def beside_another_threads_loop(pool, job, done):
    threading.Thread(target=(loop := asyncio.new_event_loop()).run_forever, daemon=True).start()
    unawaited = asyncio.run_coroutine_threadsafe(asyncio.to_thread(job), loop)
    unawaited.add_done_callback(lambda _: loop.call_soon_threadsafe(loop.stop))


NO_WAITS = {
    "another thread's loop": beside_another_threads_loop,
    "nobody": lambda pool, job, done: pool.submit(job),
    "another thread": lambda pool, job, done: threading.Thread(target=pool.submit(job).result).start(),
    "another job": beside_an_awaited_job,
    "between results": between_results,
    "a loop's future": beside_a_loop(lambda job: asyncio.get_running_loop().run_in_executor(None, job)),
    "a loose task": beside_a_loop(lambda job: asyncio.create_task(asyncio.to_thread(job))),
    "a loose gather": beside_a_loop(lambda job: asyncio.gather(asyncio.to_thread(job))),
    "nobody's apply": in_a_thread_pool(lambda pool, job, done: (pool.apply_async(job), until(done))),
    "another apply": in_a_thread_pool(
        lambda pool, job, done: (pool.apply_async(job), pool.apply(until, [done])), 2
    ),
    "another ThreadPool": in_a_thread_pool(
        lambda pool, job, done: (pool.apply_async(job), ThreadPool(1).apply(until, [done]))
    ),
    "apply behind a job that has exchanged": in_a_thread_pool(
        lambda pool, job, done: (pool.apply_async(lambda: (oarlock.barrier(), job())), pool.apply(int))
    ),
    "a task group's body": lambda pool, job, done: asyncio.run(inside_a_group(job, done)),
}


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as session:
        # From Python 3.14, a worker's first pool starts a process that stays, to track semaphores.
        session.call(lambda: ThreadPool(1).terminate()).get()
        yield session


@pytest.mark.parametrize("name", WAITS)
def test_a_job_that_the_command_waits_for_is_not_aside(session, name):
    def run():
        health, seen = current_health(), []
        with futures.ThreadPoolExecutor(1) as pool:
            WAITS[name](pool, lambda: (until(lambda: not health.is_aside()), seen.append(True)))
        return seen

    assert session.call(run).get() == [True]


@pytest.mark.parametrize("name", NO_WAITS)
def test_any_other_job_is(session, name):
    def run():
        health, seen = current_health(), []
        with futures.ThreadPoolExecutor(1) as pool:
            NO_WAITS[name](pool, lambda: (time.sleep(PING_S), seen.append(health.is_aside())), seen.__len__)
            until(seen.__len__)
        return seen

    assert session.call(run).get() == [True]
