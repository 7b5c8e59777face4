"""Known faults of a script's or a worker's end. The README's known issues describe them."""

import subprocess
import sys

import pytest

from tests.support import sessions as rig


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


@pytest.mark.xfail(strict=True, reason="a process that really exits, or is replaced, counts as a lost worker")
@pytest.mark.parametrize(
    "ending", ["os.execv(sys.executable, [sys.executable, '-c', ''])", "ctypes.CDLL(None).exit(0)"]
)
def test_a_script_may_end_by_running_another_program(tmp_path, ending):
    source = f"import ctypes; time.sleep(5) if oarlock.rank() else {ending}"
    assert run(tmp_path, source, 60) == 0
