"""A load that is slow, or whose disk has stalled, neither ends a session nor holds up its end."""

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
from oarlock._controller.transfer import checkpoints
from oarlock._protocol.timing import LINK_SILENCE_S
from tests.support.processes import until
from tests.support.sessions import raises_within, works


@pytest.fixture
def checkpoint(tmp_path):
    save_file({f"w{index}": np.full(1 << 13, index) for index in range(100)}, tmp_path / "model.safetensors")
    return tmp_path


def slow_down_each_tensor(seconds):
    """So that a hundred take as long as a few hundred thousand."""
    make = SliceReader.__init__
    SliceReader.__init__ = lambda *arguments: time.sleep(seconds) or make(*arguments)


def test_a_worker_that_takes_long_to_list_a_checkpoints_tensors_is_not_silent(checkpoint):
    with oarlock.Session(1) as session:
        session.call(slow_down_each_tensor, (LINK_SILENCE_S + 2) / 100).get()
        assert session.load_checkpoint(checkpoint).get()["w99"][-1] == 99


@pytest.mark.parametrize("ending", ["fault", "close"])
@pytest.mark.parametrize("phase", ["headers", "hashing", "sending"])
def test_a_stalled_disk_delays_no_error_restart_or_close(checkpoint, monkeypatch, phase, ending):
    stalled, recovered, threads = threading.Event(), threading.Event(), []
    owner, name = (checkpoints, "find_tensors") if phase == "headers" else (SliceReader, "read")
    read, is_hashed = getattr(owner, name), checkpoint / "hashed"

    def stall(*arguments):
        if phase != "sending" or is_hashed.exists():
            threads.append(threading.current_thread())
            stalled.set()
            recovered.wait(30)
        return read(*arguments)

    def lack_the_files():
        def absent(*_):
            is_hashed.touch()
            raise FileNotFoundError

        SliceReader.read = absent

    monkeypatch.setattr(owner, name, stall)
    with ThreadPoolExecutor(1) as pool, oarlock.Session(2) as session:
        try:
            session.call(lack_the_files).gather()
            load = pool.submit(session.load_checkpoint, checkpoint)
            assert stalled.wait(30)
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
