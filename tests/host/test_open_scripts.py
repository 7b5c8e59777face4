"""Known faults of a script's or a worker's end. The README's known issues describe them."""

import atexit
import ctypes
import os
import subprocess
import sys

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


@pytest.mark.xfail(strict=True, reason="no Python can run while a native call keeps the GIL")
def test_exit_handlers_run_in_a_worker_that_keeps_the_gil_through_a_fault(tmp_path):
    def work(ready):
        atexit.register((tmp_path / "saved").touch)
        ctypes.PyDLL(None).system(os.fsencode(f"touch '{tmp_path}/ready'; sleep 60"))

    run_through_a_fault(tmp_path, work)
    assert (tmp_path / "saved").exists()
