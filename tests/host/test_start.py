"""A start imports late. One that goes wrong in a fork helper is an error in time, and leaves nothing."""

import contextlib
import os

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import agent
from tests.support.processes import Process, descendants, part_of, survivors

_MISHAP = """
import errno, os, signal
from pathlib import Path

def fork(real=os.fork, forks=[]):
    if Path("/proc/self/comm").read_text() == "oarlock-forker\\n":
        forks.append(1)
        if len(forks) == 2:
            {}
    return real()

os.fork = fork
"""


@pytest.mark.parametrize(
    ("mishap", "kind", "text"),
    [
        ("raise OSError(errno.ENOMEM, '')", oarlock.OutOfResources, "RLIMIT_AS"),
        ("raise OSError(errno.EACCES, '')", oarlock.HostLost, "a worker: [Errno 13] Permission denied"),
        ("signal.raise_signal(signal.SIGKILL)", oarlock.HostLost, "its fork helper was killed by SIGKILL"),
        pytest.param(
            "signal.raise_signal(signal.SIGSTOP)", oarlock.WorkerFrozen, "is frozen", marks=pytest.mark.long
        ),
    ],
)
def test_a_fork_helper_that_stops_between_two_workers_fails_the_start(
    mishap, kind, text, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(_MISHAP.format(mishap))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig.raises_within(rig.PROMISE_S, kind) as caught:
        oarlock.Session(6)
    assert text in str(caught.value)


_LATE_EXIT = """
import os, signal, time
from pathlib import Path

def leave(status, real=os._exit):
    names = [Path(f"/proc/{{pid}}/comm").read_text() for pid in (os.getpid(), os.getppid())]
    if names == ["oarlock-forker\\n", "oarlock-relay\\n"]:
        {}
    real(status)

os._exit = leave
"""


@pytest.mark.long
def test_a_fork_helper_that_freezes_after_its_last_fork_fails_the_start(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_LATE_EXIT.format("signal.raise_signal(signal.SIGSTOP)"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig.raises_within(rig.PROMISE_S, oarlock.WorkerFrozen):
        oarlock.Session(6)


def test_workers_that_began_before_their_fork_helper_exited_do_not_outlast_their_host(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_LATE_EXIT.format("time.sleep(0.5)"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(6) as session:
        workers, host = [Process(member.pid) for member in session.members], part_of(session, "agent")
        assert {worker.parent.name for worker in workers} == {"oarlock-relay"}
        templates = [each for each in descendants(host.pid) if each.name == "oarlock-templ"]
        relay = workers[0].parent
        for worker in workers[::2]:
            worker.pause()
        for guard in (*templates, host, relay):
            guard.kill()
        assert not survivors(lambda: workers, rig.PROMISE_S)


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
        import oarlock._store.client
        assert set(oarlock.__all__) <= set(dir(oarlock)) and not hasattr(oarlock, "nothing")
        from oarlock import *
        print(store.__module__, [name for name in oarlock.__all__ if name not in globals()])
    """
    assert rig.run(source) == "oarlock._collectives.api []\n"


_OTHER_LIBC = """
import ctypes, errno

def look_up(self, name, real=ctypes.CDLL.__getattr__):
    if name == "mallopt":
        raise AttributeError(name)
    function = real(self, name)
    if name != "prctl":
        return function
    delattr(self, name)  # Or the next use would not come here.

    def prctl(option, *rest):
        ctypes.set_errno(errno.EPERM)
        return -1 if option == {} else function(option, *rest)

    return prctl

ctypes.CDLL.__getattr__ = look_up
"""


def test_a_libc_without_mallopt_and_without_process_names_works(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_OTHER_LIBC.format(15))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with oarlock.Session(2) as session:
        rig.works(session)


@pytest.mark.parametrize(("option", "name"), [(1, "PR_SET_PDEATHSIG"), (36, "PR_SET_CHILD_SUBREAPER")])
def test_a_system_that_forbids_a_needed_prctl_is_named(option, name, tmp_path, monkeypatch, capfd):
    (tmp_path / "sitecustomize.py").write_text(_OTHER_LIBC.format(option))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig.raises_within(rig.PROMISE_S, oarlock.OarlockError) as caught:
        oarlock.Session(2)
    assert name in str(caught.value) + capfd.readouterr().err
