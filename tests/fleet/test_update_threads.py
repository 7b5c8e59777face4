"""An update's function may hand its work to other threads."""

import asyncio
import concurrent.futures
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.fleet.test_update import Model, ask, load
from tests.support.fleet import until


def by_result(pool, model):
    pool.submit(load(1), model).result()


def by_wait(pool, model):
    concurrent.futures.wait([pool.submit(load(1), model) for _ in range(3)])


def by_join(_, model):
    with ThreadPoolExecutor(1) as own:
        own.submit(load(1), model)


@pytest.mark.parametrize("wait", [by_result, by_wait, by_join])
def test_an_update_may_wait_for_a_thread_that_issues_its_commands(wait):
    with ThreadPoolExecutor(2) as pool, oarlock.Supervisor(Model, 1) as supervisor:
        supervisor.replace()
        supervisor.update(lambda model: wait(pool, model))
        assert ask(supervisor) == 1


def test_an_update_may_wait_for_its_own_job_while_a_request_of_that_pool_waits():
    def load_slowly(model):
        has_begun.set()
        until(lambda: len(supervisor._scheduler.waiters) == 2, 60)
        model.load(1)

    has_begun = threading.Event()
    with ThreadPoolExecutor(2) as pool, oarlock.Supervisor(Model, 1) as supervisor:
        request = pool.submit(lambda: has_begun.wait(60) and ask(supervisor))
        supervisor.update(lambda model: pool.submit(load_slowly, model).result())
        assert request.result() == 1


def test_a_thread_may_run_a_coroutine_on_an_updates_loop():
    async def fn(model):
        sending = model.session.aio.send(dict.update, model.weights, value=1)
        sent = asyncio.run_coroutine_threadsafe(sending, asyncio.get_running_loop())
        await asyncio.to_thread(sent.result, 10)

    with oarlock.Supervisor(Model, 1) as supervisor:
        supervisor.update(fn)
        assert ask(supervisor) == 1


def test_an_update_fails_if_only_a_threads_future_shows_it_the_error_of_a_coroutine(tmp_path):
    async def fn(model):
        loading = model.session.aio.load_checkpoint(tmp_path / "absent.safetensors")
        future = asyncio.run_coroutine_threadsafe(loading, asyncio.get_running_loop())
        assert await asyncio.to_thread(future.exception, 30)

    with oarlock.Supervisor(Model, 1) as supervisor, pytest.raises(FileNotFoundError, match="absent"):
        supervisor.update(fn)


def test_an_update_succeeds_if_it_reads_the_error_of_a_coroutine_that_a_thread_ran(tmp_path):
    async def fn(model):
        def load():
            loading = model.session.aio.load_checkpoint(tmp_path / "absent.safetensors")
            return asyncio.run_coroutine_threadsafe(loading, loop)

        def read():
            with pytest.raises(Exception, match="absent"):
                load().result(30)

        loop = asyncio.get_running_loop()
        await asyncio.to_thread(read)
        with pytest.raises(Exception, match="absent"):
            await asyncio.wrap_future(load())

    with oarlock.Supervisor(Model, 1) as supervisor:
        supervisor.update(fn)


def test_an_update_fails_for_the_unread_error_of_a_coroutine_that_a_thread_ran(tmp_path):
    async def fn(model):
        loading = model.session.aio.load_checkpoint(tmp_path / "absent.safetensors")
        loaded = asyncio.run_coroutine_threadsafe(loading, asyncio.get_running_loop())
        await asyncio.to_thread(concurrent.futures.wait, [loaded], 30)

    with oarlock.Supervisor(Model, 1) as supervisor, pytest.raises(Exception, match="absent"):
        supervisor.update(fn)
