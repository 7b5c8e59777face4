"""Known bugs of hosts and supervisors. Each test shows one, and is expected to fail."""

import contextlib
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

import oarlock
from tests.host.test_environments import permitted
from tests.host.test_leftovers import start_unmarked_child
from tests.support import sessions as rig
from tests.support.fleet import COMMAND, running
from tests.support.processes import Process, part_of, survivors, until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing marks it as the generation's any more")
def test_a_child_that_leaves_its_group_and_changes_its_limit_is_killed_after_its_relay():
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(1) as session:
        child = Process(session.call(start_unmarked_child).get())
        part_of(session, "relay").kill()
        until(lambda: session.ending)
    try:
        assert survivors(lambda: [child], 3) == []
    finally:
        child.kill()


@pytest.mark.xfail(
    strict=True,
    raises=subprocess.TimeoutExpired,
    reason="the kernel drops a signal to PID 1 until Python has started and can set a handler",
)
def test_an_agent_that_is_pid_1_obeys_a_sigterm_during_pythons_own_start(tmp_path):
    container = permitted("unshare", "-Urpf", "--kill-child", "--mount-proc")
    ours, theirs = socket.socketpair()
    hold = f"import os\nos.write({theirs.fileno()}, b'.'), os.read({theirs.fileno()}, 1), os.remove(__file__)"
    (tmp_path / "sitecustomize.py").write_text(hold)
    options = {"env": rig.environment(tmp_path), "pass_fds": [theirs.fileno()]}
    with ours, theirs, running([*container, *COMMAND, "agent", "--listen", "127.0.0.1:0"], **options) as box:
        ours.settimeout(60)
        ours.recv(1)
        os.kill(int(Path(f"/proc/{box.pid}/task/{box.pid}/children").read_text()), signal.SIGTERM)
        ours.send(b".")
        box.wait(5)
