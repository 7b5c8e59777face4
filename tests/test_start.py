"""A start imports late. One that goes wrong in a nursery is an error in time, and leaves nothing."""

import ctypes
import os
import signal
from pathlib import Path

import pytest
import rig
from fleet_rig import agent

import oarlock

_PR_GET_PDEATHSIG = 2
_MISHAP = """
import errno, os, signal
from pathlib import Path

def fork(real=os.fork, forks=[]):
    if Path("/proc/self/comm").read_text() == "oarlock-nursery\\n":
        forks.append(1)
        if len(forks) == 2:
            {}
    return real()

os.fork = fork
"""


@pytest.mark.parametrize(
    ("mishap", "kind", "text"),
    [
        ("raise OSError(errno.ENOMEM, '')", oarlock.HostLost, "could not start a worker: Cannot allocate"),
        ("signal.raise_signal(signal.SIGKILL)", oarlock.HostLost, "its nursery was killed by SIGKILL"),
        pytest.param(
            "signal.raise_signal(signal.SIGSTOP)", oarlock.WorkerFrozen, "is frozen", marks=pytest.mark.long
        ),
    ],
)
def test_a_nursery_that_stops_between_two_workers_fails_the_start(mishap, kind, text, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_MISHAP.format(mishap))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig.raises_within(rig.PROMISE_S, kind) as caught:
        oarlock.Session(6)
    assert text in str(caught.value)


_LATE_EXIT = """
import os, signal, time
from pathlib import Path

def leave(status, real=os._exit):
    if Path("/proc/self/comm").read_text() == "oarlock-nursery\\n":
        {}
    real(status)

os._exit = leave
"""


@pytest.mark.long
def test_a_nursery_that_freezes_after_its_last_fork_fails_the_start(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_LATE_EXIT.format("signal.raise_signal(signal.SIGSTOP)"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig.raises_within(rig.PROMISE_S, oarlock.WorkerFrozen):
        oarlock.Session(6)


def test_workers_that_began_before_their_nursery_exited_die_with_the_relay(tmp_path, monkeypatch):
    def death_signal():
        ctypes.CDLL(None).prctl(_PR_GET_PDEATHSIG, ctypes.byref(number := ctypes.c_int()))
        return number.value, Path(f"/proc/{os.getppid()}/comm").read_text()

    (tmp_path / "sitecustomize.py").write_text(_LATE_EXIT.format("time.sleep(0.5)"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with oarlock.Session(6) as session:
        assert session.call(death_signal).gather() == [(signal.SIGKILL, "oarlock-relay\n")] * 6


def test_an_agent_says_that_it_listens_only_once_it_has_loaded(tmp_path):
    slow = "import sys, time\nif '-c' in sys.orig_argv:\n    time.sleep(2)\n    open({!r}, 'w').close()\n"
    (tmp_path / "sitecustomize.py").write_text(slow.format(str(tmp_path / "loaded")))
    with agent("--slots", "1", env=rig.environment(tmp_path)):
        assert (tmp_path / "loaded").exists()


def test_a_local_agent_is_started_before_numpy_is_loaded():
    source = """
        import oarlock, sys
        sys.addaudithook(lambda event, _: event == "subprocess.Popen" and print("numpy" in sys.modules))
        with oarlock.Session(1) as session:
            print(session.call(oarlock.rank).get())
    """
    assert rig.run(source) == "False\n0\n"


def test_every_public_name_is_found_whatever_was_imported_first():
    source = """
        import oarlock.store.client
        assert set(oarlock.__all__) <= set(dir(oarlock)) and not hasattr(oarlock, "nothing")
        from oarlock import *
        print(store.__module__, [name for name in oarlock.__all__ if name not in globals()])
    """
    assert rig.run(source) == "oarlock.collectives.api []\n"
