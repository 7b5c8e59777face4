"""Known faults of a script's or a worker's end. The README's known issues describe them."""

import atexit
import ctypes
import subprocess
import sys
import time

import pytest

from tests.support import sessions as rig
from tests.support.faults_in_commands import run_through_a_fault


def run(folder, source, timeout_s):
    (folder / "s.py").write_text(f"import os, sys, time, oarlock\n{source}")
    with rig.Program(sys.executable, "-m", "oarlock", "run", "-n", "2", "s.py", cwd=folder) as program:
        try:
            return program.finish(timeout_s)[0]
        except subprocess.TimeoutExpired:
            program.process.terminate()
            program.process.wait(60)
            return None


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, reason="a rank that hangs outside the runtime cannot be told from one that works"
)
def test_a_script_that_hangs_is_reported_within_the_promise(tmp_path):
    assert run(tmp_path, "time.sleep(600 * oarlock.rank())\noarlock.barrier()", 2 * rig.PROMISE_S) == 1


@pytest.mark.xfail(strict=True, reason="a worker that is still in a command 1 s after a fault is killed")
def test_exit_handlers_run_in_a_worker_that_computes_through_a_fault(tmp_path):
    def work(ready):
        atexit.register((tmp_path / "saved").touch)
        ready()
        time.sleep(600)

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "saved").exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a Python file cannot be flushed without the GIL"
)
def test_a_worker_that_holds_its_gil_through_a_fault_keeps_what_it_wrote(tmp_path):
    def work(_):
        libc = ctypes.PyDLL(None)
        with open(tmp_path / "log", "w") as log:
            log.write("kept")
            libc.creat(bytes(tmp_path / "ready"), 0o600)
            libc.sleep(600)

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "log").read_text() == "kept"


@pytest.mark.xfail(strict=True, reason="a process that really exits, or is replaced, counts as a lost worker")
@pytest.mark.parametrize(
    "ending", ["os.execv(sys.executable, [sys.executable, '-c', ''])", "ctypes.CDLL(None).exit(0)"]
)
def test_a_script_may_end_by_running_another_program(tmp_path, ending):
    source = f"import ctypes; time.sleep(5) if oarlock.rank() else {ending}"
    assert run(tmp_path, source, 60) == 0
