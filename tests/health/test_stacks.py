"""Looking at a worker's stack shows the right one, and never harms the worker."""

import copy
import ctypes
import gc
import os
import signal
import subprocess
import sys

import pytest

import oarlock
from oarlock._worker.main import STACK_SIGNAL
from tests.support import sessions as rig
from tests.support.processes import until


def churn(gate):
    """Pushes and pops frames as fast as it can, through C and back, until the gate opens."""
    open(gate._path + ".reached", "w").close()
    while not os.path.exists(gate._path):
        sorted(range(200), key=lambda number: copy.deepcopy([number]))


def test_status_shows_every_streams_stack_while_they_run(gate):
    with rig.fleet_of(1) as hosts, oarlock.Session(1, hosts=hosts, name="busy") as session:
        ref = session.stream().call(churn, gate)
        until(lambda: gate.reached)
        with rig.command_line("status", "busy", "--hosts", hosts[0], *["--stack", "0"] * 5) as program:
            first, _, second = program.output().partition("Stream 1")
        gate.open()
        ref.get()
    assert ("Stream 0" in first, "in churn" in first, "Stream 1" in second) == (True, False, False)


def test_a_stream_that_loops_is_named_with_its_own_stack():
    def spin():
        while True:
            copy.deepcopy([[[[[0]]]]])

    def step():
        return oarlock.barrier() if oarlock.rank() else spin()

    with (
        oarlock.Session(2, stall_timeout_s=1) as session,
        pytest.raises(oarlock.WorkerStuck, match="in spin"),
    ):
        session.stream().call(step).get()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel restarts no sleep after a handler")
def test_a_look_cuts_no_native_sleep_short(gate):
    def sleep():
        open(gate._path + ".reached", "w").close()
        return ctypes.CDLL(None).sleep(20)

    with rig.fleet_of(1) as hosts, oarlock.Session(1, hosts=hosts, name="asleep") as session:
        left_s = session.call(sleep)
        until(lambda: gate.reached)
        with rig.command_line("status", "asleep", "--hosts", hosts[0], "--stack", "0") as program:
            program.output()
        assert left_s.get() == 0


SIGNALLER = """
import os, sys, time
for _ in range(40_000):
    os.kill(*map(int, sys.argv[1:]))
    time.sleep(0.00005)
"""


def test_a_look_that_lands_between_two_frames_is_survived(gate):
    """About one look in 6,000 does. The signal is blocked nowhere, so the main thread takes it."""
    with oarlock.Session(1) as session:
        ref = session.call(churn, gate)
        until(lambda: gate.reached)
        subprocess.run([sys.executable, "-c", SIGNALLER, str(session.members[0].pid), str(int(STACK_SIGNAL))])
        gate.open()
        assert ref.get() is None


def test_a_real_crash_still_ends_the_worker_after_a_look():
    def crash():
        signal.raise_signal(STACK_SIGNAL)
        signal.raise_signal(signal.SIGSEGV)

    with oarlock.Session(1) as session, pytest.raises(oarlock.WorkerLost, match="SIGSEGV"):
        session.call(crash).get()


def test_a_look_after_pythons_teardown_is_survived():
    def look_from_an_exit_handler_of_c():
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["raise"], ctypes.c_void_p(STACK_SIGNAL), None)
        gc.freeze()  # So that the teardown is not skipped.

    with oarlock.Session(1) as session:
        session.call(look_from_an_exit_handler_of_c).get()
