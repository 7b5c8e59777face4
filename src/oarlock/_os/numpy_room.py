"""Imports NumPy, whose OpenBLAS ends the process if it has no room for its buffers and threads."""

from __future__ import annotations

import contextlib
import importlib
import mmap
import resource
import subprocess
import sys
from pathlib import Path

from oarlock._os.limits import error_quoted_in

_TRIAL = """
import mmap, resource, sys
room_bytes, *sys.path = sys.argv[1:]
used_bytes = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
hard = resource.getrlimit(resource.RLIMIT_AS)[1]
resource.setrlimit(resource.RLIMIT_AS, (used_bytes + int(room_bytes), hard))
import numpy
"""
_MARGIN_BYTES = 8 << 20


def import_numpy() -> None:
    """Under a limit on address space, another process tries first. Raises `MemoryError` if it lacks room."""
    limit_bytes = resource.getrlimit(resource.RLIMIT_AS)[0]
    if limit_bytes != resource.RLIM_INFINITY and "numpy" not in sys.modules:
        with contextlib.suppress(OSError):
            used_bytes = int(Path("/proc/self/statm").read_text().split()[0]) * mmap.PAGESIZE
            room_bytes = max(limit_bytes - used_bytes - _MARGIN_BYTES, 0)
            command = [sys.executable, "-c", _TRIAL, str(room_bytes), *map(str, sys.path)]
            trial = subprocess.run(command, input="", capture_output=True, errors="replace")
            if trial.returncode and ("Traceback" not in trial.stderr or error_quoted_in(trial.stderr)):
                raise MemoryError(trial.stderr)
    importlib.import_module("numpy")
