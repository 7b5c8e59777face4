"""`busy` covers another stream whose command waits for a thread, at each point of that thread's life."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.health.test_needed_work import load
from tests.support import work
from tests.support.processes import until

pytestmark = pytest.mark.long


def run(job):
    (thread := threading.Thread(target=job)).start()
    thread.join()


def step(way, folder):
    """On rank 1, some thread asks for the GIL all the time, at the chosen point, until it has been held."""

    def linger(*_):
        (folder / way).touch()
        until((folder / "held").exists)

    class SlowToStart(threading.Thread):
        def _bootstrap_inner(self):
            linger()
            super()._bootstrap_inner()

    class SlowToExit(threading.Thread):
        def _delete(self):
            super()._delete()
            unlisted.set()
            linger()

    class SlowToClose(ThreadPoolExecutor):
        def shutdown(self, *args, **kwargs):
            linger()
            super().shutdown(*args, **kwargs)

    async def use_a_pool():
        asyncio.get_running_loop().set_default_executor(SlowToClose())
        await asyncio.to_thread(int)

    unlisted = threading.Event()
    if not oarlock.rank():
        until((folder / "held").exists)
    elif way == "starting":
        SlowToStart().start()
    elif way == "a helper's is starting":
        run(SlowToStart().start)
    elif way == "a reused id":
        for _ in range(100):
            run(int)
        run(linger)
    elif way == "exiting":
        (thread := SlowToExit()).start()
        unlisted.wait()
        thread.join()
    else:
        asyncio.run(use_a_pool())
    oarlock.barrier()


def test_busy_covers_a_thread_from_its_start_to_its_exit(tmp_path):
    ways = "starting", "a helper's is starting", "a reused id", "exiting", "a loop's end"
    with oarlock.Session(2) as session:
        stepped = [session.stream().call(step, way, tmp_path).fetch() for way in ways]
        until(lambda: all((tmp_path / way).exists() for way in ways))
        session.on(1).call(load, tmp_path, 12).get()
        assert [each.result() for each in stepped] == [None] * len(ways)


def test_a_thread_that_has_started_hides_no_hang(tmp_path):
    def hang():
        threading.Thread(target=until, args=[bool, 600], daemon=True).start()
        (tmp_path / f"started {oarlock.rank()}").touch()
        work.block_forever() if oarlock.rank() else until((tmp_path / "held").exists)
        oarlock.barrier()

    with oarlock.Session(2, stall_timeout_s=4) as session:
        session.stream().send(hang)
        until((tmp_path / "started 1").exists)
        with pytest.raises(oarlock.WorkerStuck, match=r"rank 1 .* of stream 1"):
            session.on(1).call(load, tmp_path, 30).get(timeout_s=20)
