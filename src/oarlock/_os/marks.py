"""Tells which generation a process on this machine belongs to, and how much it has run.

A relay sets one resource limit to a random number, its *mark*. Whatever it starts inherits that, and any
process of the same user can read it. The limit is `RLIMIT_LOCKS`, which Linux has not enforced since 2.4.25.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections import defaultdict

from oarlock._os.linux import prlimit

RLIMIT_LOCKS = 10
BUSY_CORES = 0.25
"""A session that uses less is idle."""


def mark_of(pid: int) -> int | None:
    """It lasts until the process has been reaped. Another user's process has none that can be read."""
    return limit if (limit := limit_of(pid)) >> 61 == 1 else None


def limit_of(pid: int) -> int:
    try:
        return prlimit(pid, RLIMIT_LOCKS)[0]
    except OSError:
        return 0


def all_pids() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def processes_by_mark(cores: frozenset[int]) -> dict[int, list[int]]:
    """Those that cannot run on `cores` are left out."""
    processes = defaultdict[int, list[int]](list)
    for pid in all_pids():
        if mark := mark_of(pid):
            with contextlib.suppress(OSError):
                if not cores.isdisjoint(os.sched_getaffinity(pid)):
                    processes[mark].append(pid)
    return processes


def cpu_ns(pid: int) -> int:
    """Of all of a process's threads. Raises `OSError` if it has gone."""
    return time.clock_gettime_ns(~pid << 3 | 2)  # As clock_getcpuclockid makes it.
