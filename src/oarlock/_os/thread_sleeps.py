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


def is_parked(thread: int) -> bool:
    """Whether only another thread of this process can end its sleep. False where /proc does not say."""
    try:
        with open(f"/proc/self/task/{thread}/syscall", "rb") as file:
            call, _, operation, _, timeout = (int(field, 0) for field in file.read().split()[:5])
    except (OSError, ValueError):
        return False
    return call == _FUTEX and operation & ~_REALTIME in _PRIVATE_WAITS and not timeout
