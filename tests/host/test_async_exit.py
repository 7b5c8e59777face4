"""A worker's exit ends what its `async def` commands have left, as `asyncio.run` does."""

import asyncio
import atexit
import contextlib
import ctypes
import gc
import gzip
import os
import sqlite3
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

import oarlock
from tests.support.faults_in_commands import run_through_a_fault

either_stream = pytest.mark.parametrize("on_a_stream", [False, True])


@contextlib.asynccontextmanager
async def log_in(path):
    """Ends only with a running loop, a pool that takes jobs, and the thread that began it."""
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        try:
            yield
        finally:
            await asyncio.sleep(0.01)
            database.execute("select 1")
            await asyncio.to_thread(path.write_text, "kept")


async def start(coroutine):
    task = asyncio.create_task(coroutine)
    await asyncio.sleep(0)
    return task


async def in_a_task(path):
    async def wait():
        async with log_in(path):
            await asyncio.sleep(600)

    return await start(wait())


async def in_a_generator(path):
    async def count():
        async with log_in(path):
            yield 1

    await anext(generator := count())
    return generator


async def in_a_dropped_generator(path):
    await in_a_generator(path)


async def in_a_task_that_was_just_served(path):
    async def serve():
        async with log_in(path):
            while True:
                await asyncio.wait_for(requests.get(), 600)

    requests = asyncio.Queue()
    task = await start(serve())
    for request in range(5):
        requests.put_nowait(request)
    return task


async def in_a_task_that_awaits_the_others(path):
    async def supervise():
        async with log_in(path):
            try:
                await asyncio.sleep(600)
            finally:
                await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
                sys.exit(3)

    return await start(supervise())


@either_stream
@pytest.mark.parametrize(
    "begin",
    [
        in_a_task,
        in_a_generator,
        in_a_dropped_generator,
        in_a_task_that_was_just_served,
        in_a_task_that_awaits_the_others,
    ],
)
@pytest.mark.parametrize("keeps_the_ref", [False, True])
def test_a_close_runs_asynchronous_clean_up(begin, on_a_stream, keeps_the_ref, tmp_path):
    with oarlock.Session(1) as session:
        refs = [(session.stream() if on_a_stream else session).call(begin, tmp_path / "log")]
        if not keeps_the_ref:
            refs.clear()
        session.sync()
    assert (tmp_path / "log").read_text() == "kept"


def test_a_close_finalizes_what_a_timer_holds(tmp_path):
    async def write():
        (log := gzip.open(tmp_path / "log.gz", "wt")).write("kept")  # noqa: SIM115
        asyncio.get_running_loop().call_later(600, log.flush)

    with oarlock.Session(1) as session:
        session.send(write)
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept"


def test_an_exit_handler_can_still_use_the_loop(tmp_path):
    async def save():
        (tmp_path / "saved").touch()

    async def register():
        loop = asyncio.get_running_loop()
        atexit.register(lambda: loop.run_until_complete(save()))

    with oarlock.Session(1) as session:
        session.send(register)
    assert (tmp_path / "saved").exists()


@either_stream
@pytest.mark.parametrize("in_a", ["task", "generator"])
def test_a_close_raises_if_it_breaks_off_asynchronous_clean_up(in_a, on_a_stream):
    async def count():
        try:
            yield 1
            await asyncio.sleep(600)
        finally:
            oarlock.store().set("count", b"1")

    async def begin():
        await anext(generator := count())
        return generator if in_a == "generator" else await start(anext(generator))

    with oarlock.Session(1) as session:
        ref = (session.stream() if on_a_stream else session).call(begin)
        session.sync()
        with pytest.raises(oarlock.SessionClosed, match="broke one off"):
            session.close()
    del ref


@pytest.mark.parametrize("on_a_stream, blocks", [(False, False), (False, True), (True, False)])
def test_a_task_that_never_ends_fails_the_close_and_costs_no_exit_handler(on_a_stream, blocks, tmp_path):
    async def persist():
        while True:
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(600)
            time.sleep(600 * blocks)

    with oarlock.Session(1) as session:
        (session.stream() if on_a_stream else session).send(lambda: start(persist()))
        session.call(lambda: bool(atexit.register((tmp_path / "saved").touch))).get()
        session.sync()
        with pytest.raises(oarlock.SessionClosed, match="without waiting for all its threads"):
            session.close(3)
    assert (tmp_path / "saved").exists()


def test_a_fault_ends_a_survivors_tasks(tmp_path):
    async def write():
        with gzip.open(tmp_path / "log.gz", "wt") as log:
            log.write("kept")
            await asyncio.sleep(600)

    async def work(ready):
        await start(write())
        ready()
        oarlock.barrier()

    run_through_a_fault(tmp_path, work)
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept"


def test_after_a_fault_exit_handlers_do_not_wait_for_tasks(tmp_path):
    async def serve():
        try:
            await asyncio.sleep(600)
        finally:
            (tmp_path / "clean-up").touch()

    async def work(ready):
        await start(serve())
        gc.disable()
        atexit.register(lambda: (tmp_path / "order").write_text(str((tmp_path / "clean-up").exists())))
        ready()
        oarlock.barrier()

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "order").read_text() == "False"


def make_slowly(path):
    time.sleep(0.1)
    os.mkdir(path)


@either_stream
@pytest.mark.parametrize("pool_type", [ThreadPoolExecutor, ProcessPoolExecutor])
def test_a_close_cancels_no_pool_job_that_a_task_awaits(pool_type, on_a_stream, tmp_path):
    async def save(job, name):
        try:
            await job
        finally:
            (tmp_path / name / "cleaned up").touch()

    async def begin():
        pool, run = pool_type(1), asyncio.get_running_loop().run_in_executor
        return [await start(save(run(pool, make_slowly, tmp_path / name), name)) for name in "abcde"]

    with oarlock.Session(1) as session:
        (session.stream() if on_a_stream else session).send(begin)
    assert len(list(tmp_path.glob("*/cleaned up"))) == 5


@pytest.mark.parametrize("starts_in_the_exit", [False, True])
def test_a_process_pool_that_ends_as_the_exit_wakes_it_costs_no_threads_work(tmp_path, starts_in_the_exit):
    def start_pool(pools):
        (pool := ProcessPoolExecutor(1)).submit(int).result()
        manager = pool._executor_manager_thread
        pipe = manager.thread_wakeup._writer

        def write_late(data):
            descriptor = pipe.fileno()
            type(pipe)._send(pipe, data)  # Wakes the pool's thread, as its last result would.
            manager.join(2)
            os.write(descriptor, data)

        pipe._send = write_late
        pools.append(pool)

    def save(_pools):
        threading.main_thread().join()
        (tmp_path / "saved").touch()

    def begin():
        threading.Thread(target=save, args=[pools := []]).start()
        threading._register_atexit(start_pool, pools) if starts_in_the_exit else start_pool(pools)

    with oarlock.Session(1) as session:
        session.call(begin).get()
    assert (tmp_path / "saved").exists()


@pytest.mark.parametrize("has_a_task", [False, True])
def test_a_timer_that_needs_the_session_does_not_fail_a_close(has_a_task, tmp_path):
    async def begin():
        def beat():
            if (tmp_path / "begun").exists():
                (tmp_path / "late").touch()
                oarlock.store().set("alive", b"1")
            loop.call_later(0.01, beat)

        loop = asyncio.get_running_loop()
        if has_a_task:
            await start(asyncio.sleep(600))
        beat()

    with oarlock.Session(1) as session:
        session.call(begin).get()
        (tmp_path / "begun").touch()
        time.sleep(0.02)
    assert has_a_task or not (tmp_path / "late").exists()


@pytest.mark.parametrize("on_a_stream, has_a_queue", [(False, False), (True, False), (False, True)])
def test_a_job_may_last_until_its_tasks_clean_up_stops_it(on_a_stream, has_a_queue, tmp_path):
    """A job that is still queued behind it is lost, and then `close` must say so."""

    async def watch():
        pool, stop, run = ThreadPoolExecutor(1), threading.Event(), asyncio.get_running_loop().run_in_executor
        try:
            await asyncio.gather(*[run(pool, stop.wait) for _ in range(1 + has_a_queue)])
        finally:
            stop.set()
            (tmp_path / "saved").touch()

    with oarlock.Session(1) as session:
        (session.stream() if on_a_stream else session).call(lambda: start(watch()))
        session.sync()
        with pytest.raises(oarlock.SessionClosed) if has_a_queue else contextlib.nullcontext():
            session.close(4)
    assert (tmp_path / "saved").exists()


def test_a_fault_flushes_files_and_runs_exit_handlers_though_native_code_keeps_a_tasks_loop(tmp_path):
    async def write():
        with gzip.open(tmp_path / "log.gz", "wt") as packed, open(tmp_path / "log", "w") as plain:
            atexit.register(packed.close)
            packed.write("kept"), plain.write("kept")
            await asyncio.sleep(600)

    async def work(ready):
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(asyncio.get_running_loop()))
        await start(write())
        ready()
        oarlock.barrier()

    run_through_a_fault(tmp_path, work)
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"kept"
    assert (tmp_path / "log").read_text() == "kept"
