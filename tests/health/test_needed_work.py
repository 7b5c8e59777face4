"""Work that a waiter needs is progress wherever it happens, and the same work hides no hang."""

import asyncio
import ctypes
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from multiprocessing.pool import ThreadPool

import pytest

import oarlock
from tests.health.test_command_timeout import LIMIT_S, LONG_S, pass_on, queue_steps
from tests.health.test_others_commands import fill_the_queue
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import until
from tests.support.proxy import proxied_session
from tests.support.steps import slow_step


@pytest.mark.long
@pytest.mark.parametrize("is_whole", [False, True])
def test_a_rank_that_others_wait_for_may_get_its_command_slowly(is_whole):
    with proxied_session(stall_timeout_s=2) as (session, proxy):
        rig.works(session)
        with session.step() if is_whole else slow_step():
            size = session.on(0).call(lambda: len(oarlock.recv(2))).fetch()
            proxy.crawl(rig.PROMISE_S, bytes_per_s=50_000)
            session.on(2).send(oarlock.send, bytes(900_000), 0)
        assert size.result() == 900_000


def test_another_ranks_slow_command_hides_no_recv_that_will_never_be_answered():
    with proxied_session(stall_timeout_s=2) as (session, proxy):
        rig.works(session)
        answer = session.on(0).call(oarlock.recv, 2).fetch()
        proxy.crawl(2 * rig.PROMISE_S, bytes_per_s=50_000)
        session.on(3).send(len, bytes(900_000))
        with pytest.raises(oarlock.WorkerStuck, match="rank 2"):
            answer.result(rig.PROMISE_S)


@pytest.mark.long
def test_stages_that_are_issued_last_to_first_may_wait_for_a_backlog():
    with oarlock.Session(4, command_timeout_s=LIMIT_S) as session:
        with session.step():
            queue_steps(session.on(0), LONG_S)
            results = [session.on(rank).call(pass_on) for rank in (3, 2, 1, 0)]
        assert results[0].get() == "value"


def test_a_later_backlog_does_not_put_off_their_timeout():
    with oarlock.Session(3, command_timeout_s=LIMIT_S) as session:
        for rank in (2, 1):
            session.on(rank).send(pass_on)
        with pytest.raises(oarlock.WorkerStuck, match="command_timeout_s"):
            queue_steps(session.on(0), 30).get(timeout_s=rig.PROMISE_S)


class HangsInAFetch:
    def __reduce__(self):
        time.sleep(600)


class HangsWhenFreed:
    def __del__(self):
        time.sleep(600)


def hold_the_gil(folder, seconds):
    ctypes.PyDLL(None).system(f"touch {folder}/held; sleep {seconds}".encode())


def hold_on_another_stream(session, folder, seconds):
    rig.works(session)
    session.on(0).call(int).get()
    session.sync()
    session.stream().on(0).send(hold_the_gil, folder, seconds)
    until((folder / "held").exists)


def expect_a_hang_behind_a_full_queue(where, folder, command_timeout_s):
    with (
        pytest.raises(oarlock.WorkerStuck, match="commands queued up behind it") as caught,
        oarlock.Session(3, stall_timeout_s=2, command_timeout_s=command_timeout_s) as session,
    ):
        if where == "a fetch":
            (ref := session.on(0).call(HangsInAFetch)).fetch()
        elif where == "a finalizer":
            ref = session.on(0).call(HangsWhenFreed)
            session.sync()
            del ref
        else:
            hold_on_another_stream(session, folder, 30)
            session.on(0).send(int)
        fill_the_queue(session.on([1, 2]))
        fill_the_queue(session.on([1, 2]))
    assert caught.value.rank == 0


@pytest.mark.parametrize("where", ["a fetch", "its GIL"])
def test_a_rank_that_hangs_outside_a_call_is_stuck_once_the_queue_behind_it_is_full(where, tmp_path):
    expect_a_hang_behind_a_full_queue(where, tmp_path, 2 * rig.PROMISE_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow one could not be declared")
def test_a_rank_that_hangs_in_a_finalizer_is_stuck_once_the_queue_behind_it_is_full(tmp_path):
    expect_a_hang_behind_a_full_queue("a finalizer", tmp_path, rig.PROMISE_S)


@pytest.mark.long
def test_a_rank_with_nothing_in_a_full_queue_may_keep_its_gil(tmp_path):
    with oarlock.Session(3, stall_timeout_s=4) as session:
        hold_on_another_stream(session, tmp_path, rig.PROMISE_S)
        fill_the_queue(session.on([1, 2]))
        rig.works(session)


def relay_a_threads_value(delay_s, busy_s):
    if oarlock.rank() == 1:
        return oarlock.send(oarlock.recv(0), 0)
    if delay_s:
        (thread := threading.Timer(delay_s, oarlock.send, ["value", 1])).daemon = True
        thread.start()
    with oarlock.busy(busy_s):
        return oarlock.recv(1)


@pytest.mark.long
def test_a_command_may_wait_for_its_own_thread_through_another_rank():
    with oarlock.Session(2, stall_timeout_s=2) as session:
        assert session.call(relay_a_threads_value, rig.PROMISE_S, 60).get() == "value"


@pytest.mark.parametrize(("delay_s", "busy_s"), [(0, 60), (600, 1)], ids=["no thread", "busy is over"])
def test_that_needs_both_busy_and_a_thread_of_the_same_command(delay_s, busy_s):
    with oarlock.Session(2, stall_timeout_s=2) as session:
        session.send(lambda: threading.Thread(target=time.sleep, args=[600], daemon=True).start())
        with pytest.raises(oarlock.WorkerStuck, match="cycle"):
            session.call(relay_a_threads_value, delay_s, busy_s).get(timeout_s=rig.PROMISE_S)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the thread could still send")
def test_a_thread_that_never_sends_hides_no_cycle_inside_busy():
    with oarlock.Session(2, stall_timeout_s=2) as session, pytest.raises(oarlock.WorkerStuck, match="cycle"):
        session.call(relay_a_threads_value, 600, 60).get(timeout_s=rig.PROMISE_S)


def wait_through(way, job):
    if way == "join":
        (thread := threading.Thread(target=job)).start()
        thread.join()
    elif way == "asyncio":
        asyncio.run(asyncio.to_thread(job))
    elif way == "ThreadPool":
        with ThreadPool(2) as pool:
            pool.apply(job)
    else:
        with ThreadPoolExecutor() as pool:
            pool.submit(*([wait_through, "join", job] if way == "a job's thread" else [job])).result()


def load(folder, seconds):
    time.sleep(1)
    with oarlock.busy(60):
        hold_the_gil(folder, seconds)


@pytest.mark.long
def test_busy_covers_a_stream_that_opens_while_it_keeps_the_gil(tmp_path):
    with oarlock.Session(2) as session:
        session.on(1).send(load, tmp_path, 10)
        until((tmp_path / "held").exists)
        assert session.stream().call(oarlock.allreduce, 1).get() == 2


def step(way, folder, hangs=False):
    def job():
        (folder / way).touch()
        work.block_forever() if hangs else until((folder / "held").exists)

    wait_through(way, job) if oarlock.rank() else until((folder / "held").exists)
    oarlock.barrier()


@pytest.mark.long
def test_busy_covers_another_stream_whose_job_waits_for_the_gil(tmp_path):
    ways = "a future", "join", "asyncio", "ThreadPool", "a job's thread"
    with oarlock.Session(2) as session:
        stepped = [session.stream().call(step, way, tmp_path).fetch() for way in ways]
        until(lambda: all((tmp_path / way).exists() for way in ways))
        session.on(1).call(load, tmp_path, 12).get()
        assert [each.result() for each in stepped] == [None] * len(ways)


@pytest.mark.long
def test_it_covers_a_job_of_an_earlier_command_or_of_a_process(tmp_path):
    def submit(way):
        pool = ProcessPoolExecutor(1) if way == "a process" else ThreadPoolExecutor(1)
        return pool, pool.submit(until, (tmp_path / "held").exists)

    async def finish(way, pool_and_job):
        pool, job = pool_and_job
        (tmp_path / f"{way} {oarlock.rank()}").touch()
        with pool:
            await asyncio.wrap_future(job) if way == "asyncio" else wait([job])
        oarlock.barrier()

    ways = "a process", "asyncio", "wait"
    with oarlock.Session(2) as session:
        jobs = {way: session.call(submit, way) for way in ways}
        session.sync()
        finished = [session.stream().call(finish, *each).fetch() for each in jobs.items()]
        until(lambda: all((tmp_path / f"{way} 1").exists() for way in ways))
        session.on(1).call(load, tmp_path, 10).get()
        assert [each.result() for each in finished] == [None] * len(ways)


@pytest.mark.long
def test_it_covers_no_job_that_hangs_beside_a_thread_that_nobody_waits_for(tmp_path):
    def watched_step():
        threading.Thread(target=until, args=[bool, 600], daemon=True).start()
        step("a future", tmp_path, hangs=True)

    with oarlock.Session(2, stall_timeout_s=4) as session:
        session.stream().send(watched_step)
        until((tmp_path / "a future").exists)
        with pytest.raises(oarlock.WorkerStuck, match=r"rank 1 .* of stream 1"):
            session.on(1).call(load, tmp_path, 30).get(timeout_s=2 * rig.PROMISE_S)
