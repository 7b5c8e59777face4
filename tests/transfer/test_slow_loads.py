"""A load that is slow, or whose disk has stalled, neither ends a session nor holds up its end."""

import contextlib
import ctypes
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock._codec.tensor_slices import SliceReader
from oarlock._controller.transfer import checkpoints, shard_names
from oarlock._protocol.timing import LINK_SILENCE_S
from oarlock._worker.receiver import Receiver
from oarlock._worker.staging import Staged
from tests.support.processes import until
from tests.support.proxy import proxied_session
from tests.support.sessions import PROMISE_S, open_session, raises_within, works
from tests.support.work import hold_the_gil


@pytest.fixture
def checkpoint(tmp_path):
    save_file({f"w{index}": np.full(1 << 13, index) for index in range(100)}, tmp_path / "model.safetensors")
    return tmp_path


def slow_down_each_tensor(seconds):
    """So that a hundred take as long as a few hundred thousand."""
    make = SliceReader.__init__
    SliceReader.__init__ = lambda *arguments: time.sleep(seconds) or make(*arguments)


@pytest.mark.long
def test_a_worker_that_takes_long_to_list_a_checkpoints_tensors_is_not_silent(checkpoint):
    with oarlock.Session(1) as session:
        session.call(slow_down_each_tensor, (LINK_SILENCE_S + 2) / 100).get()
        assert session.load_checkpoint(checkpoint).get()["w99"][-1] == 99


@pytest.mark.parametrize("ending", ["fault", "close"])
@pytest.mark.parametrize("phase", ["headers", "inline", "hashing", "sending"])
def test_a_stalled_disk_delays_no_error_restart_or_close(checkpoint, monkeypatch, phase, ending):
    stalled, recovered, threads = threading.Event(), threading.Event(), []
    owner, name = (checkpoints, "find_tensors") if phase == "headers" else (SliceReader, "read")
    read, digests_of, hashed = getattr(owner, name), shard_names.digests_of, threading.Event()

    def stall(*arguments):
        if phase != "sending" or hashed.is_set():
            threads.append(threading.current_thread())
            stalled.set()
            recovered.wait(30)
            recovered.set()
        return read(*arguments)

    def lack_the_files():
        def absent(*_):
            raise FileNotFoundError

        SliceReader.read = absent

    monkeypatch.setattr(owner, name, stall)
    monkeypatch.setattr(shard_names, "digests_of", lambda *given: (digests_of(*given), hashed.set())[0])
    rule = {"w0": None, "*": oarlock.SKIP} if phase == "inline" else None
    with ThreadPoolExecutor(1) as pool, oarlock.Session(2) as session:
        try:
            session.call(lack_the_files).gather()
            load = pool.submit(session.load_checkpoint, checkpoint, rule)
            assert stalled.wait(30), load.done() and load.result()
            with raises_within(10, oarlock.SessionEnded):
                if ending == "close":
                    session.close(timeout_s=5)
                else:
                    os.kill(session.members[1].pid, signal.SIGKILL)
                    until(lambda: session.ending)
                    with session.restart() as restarted:
                        works(restarted)
                load.result()
        finally:
            recovered.set()
    until(lambda: not any(thread.is_alive() for thread in threads))


@contextlib.contextmanager
def steps_that_keep_the_gil(session, folder, step_s, most_s):
    """Each step is too short to count as a held GIL."""

    def steps():
        expiry_s, sleep = time.monotonic() + most_s, ctypes.PyDLL(None).usleep
        (folder / f"began{oarlock.rank()}").touch()
        while time.monotonic() < expiry_s and not (folder / "done").exists():
            for _ in range(int(1 / step_s)):
                sleep(int(step_s * 1e6))

    session.send(steps)
    until(lambda: len(list(folder.glob("began*"))) == len(session.members))
    try:
        yield
    finally:
        (folder / "done").touch()


def lose_the_gil_before_staging(times):
    """As at each system call, unless the thread happens to be back before another has woken."""
    empty = Staged.empty
    Staged.empty = lambda *arguments: [time.sleep(0.01) for _ in range(times)] and empty(*arguments)


@pytest.mark.parametrize("layout", ["auto", "hosts"])
@pytest.mark.long
def test_steps_that_keep_the_gil_only_slow_a_push_down(layout, tmp_path):
    with open_session(2, layout) as session:
        session.send(lose_the_gil_before_staging, 50)
        with steps_that_keep_the_gil(session, tmp_path, 0.2, 2 * LINK_SILENCE_S):
            pushed = session.scatter([np.full(1 << 20, rank) for rank in range(2)], keep=True)
        assert session.call(np.sum, pushed).gather() == [0, 1 << 20]


@pytest.mark.parametrize("direction", ["in", "out"])
@pytest.mark.long
def test_such_steps_do_not_hide_a_silent_link(tmp_path, direction):
    with pytest.raises(oarlock.LinkFailed, match="push"), proxied_session() as (session, proxy):
        first_push = proxy.connections
        session.call(len, session.put(value := np.ones(1 << 20))).get()  # Its connections stay open.
        with steps_that_keep_the_gil(session, tmp_path, 0.05, 60):
            proxy.filter = lambda piece, way, number: (
                b"" if way == direction and number >= first_push else piece
            )
            with raises_within(PROMISE_S, oarlock.LinkFailed) as caught:
                session.put(value)
        raise caught.value


@pytest.mark.long
def test_a_receiver_that_is_stuck_is_still_found():
    def block_for_ever():
        Receiver._fetch = lambda *_: threading.Event().wait()

    with oarlock.Session(1) as session:
        session.call(block_for_ever).get()
        with raises_within(PROMISE_S, oarlock.LinkFailed):
            session.put(np.ones(1 << 20))


@pytest.mark.long
def test_a_push_outlasts_a_gil_that_both_of_its_ends_hold(gate):
    def hold_at_the_next_push(seconds):
        empty = Staged.empty
        Staged.empty = lambda *arguments: gate.open() or hold_the_gil(seconds) or empty(*arguments)

    with oarlock.Session(1) as session, ThreadPoolExecutor(1) as pool:
        session.call(hold_at_the_next_push, 12).get()
        push = pool.submit(session.put, np.ones(1 << 20))
        gate.wait()
        time.sleep(0.3)  # Some polls find nothing, and the monitor has yet to notice the worker's hold.
        hold_the_gil(8)
        assert session.call(np.sum, push.result()).get() == 1 << 20
