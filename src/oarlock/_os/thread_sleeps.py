"""How often a thread has gone to sleep, and in what. One that waits for the GIL does so all the time."""

from __future__ import annotations

import os
import re

_COUNT = re.compile(rb"^voluntary_ctxt_switches:\s*(\d+)", re.MULTILINE)
_FUTEX = {"x86_64": 202, "aarch64": 98}.get(os.uname().machine)
_PRIVATE_WAITS, _REALTIME = (0x80, 0x89), 0x100


def count_sleeps(process: int, thread: int) -> int:
    """Zero where /proc does not say."""
    try:
        with open(f"/proc/{process}/task/{thread}/status", "rb") as file:
            found = _COUNT.search(file.read())
    except OSError:
        return 0
    return int(found[1]) if found else 0


def core_times_s(process: int, thread: int) -> tuple[float, float]:
    """For how long it has run, and has waited for a core. Zero where /proc does not say."""
    try:
        with open(f"/proc/{process}/task/{thread}/schedstat", "rb", buffering=0) as file:
            ran_ns, queued_ns, *_ = file.read(64).split()
    except (OSError, ValueError):
        return 0, 0
    return int(ran_ns) / 1e9, int(queued_ns) / 1e9


def is_parked(thread: int, by_python: bool = False) -> bool:
    """Whether only another thread of this process can end its sleep. False where /proc does not say.

    `by_python` takes the waits of Python's locks and of futures, and not OpenMP's for its own threads.
    """
    try:
        with open(f"/proc/self/task/{thread}/syscall", "rb") as file:
            call, _, operation, _, timeout = (int(field, 0) for field in file.read().split()[:5])
    except (OSError, ValueError):
        return False
    return call == _FUTEX and operation & ~_REALTIME in _PRIVATE_WAITS[by_python:] and not timeout
