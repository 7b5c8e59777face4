"""Statistics, and readings from /proc. The same meters measure every system under test."""

from __future__ import annotations

import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Figures = dict[str, Any]
CpuSeconds = dict[str, float]
"""By machine and process, so that readings taken in several places merge without counting twice."""


def percentile(values: Sequence[float], percent: float) -> float:
    """By nearest rank: always one of the values, so an infinite one stays infinite."""
    return sorted(values)[max(math.ceil(len(values) * percent / 100) - 1, 0)]


def _stat(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")[2].split()


def process_tree(root: int) -> dict[int, list[str]]:
    """`root` and its descendants, each with the fields of its `stat` file after the name."""
    stats = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # It ended after the listing.
            stats[int(name)] = _stat(int(name))
    family = [root]
    for parent in family:
        family.extend(pid for pid, fields in stats.items() if int(fields[1]) == parent)
    return {pid: stats[pid] for pid in family}


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def process_space() -> str:
    """The same wherever a process id means the same process."""
    return boot_id() + os.readlink("/proc/self/ns/pid")


def cpu_seconds(root: int) -> CpuSeconds:
    machine = process_space()
    return {
        f"{machine}/{pid}": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        for pid, fields in process_tree(root).items()
    }


def cores_used(before: CpuSeconds, after: CpuSeconds, elapsed_s: float) -> float:
    return sum(seconds - before.get(process, 0) for process, seconds in after.items()) / elapsed_s


def eldest_python() -> int:
    """The top of the unbroken line of ancestors that run this interpreter. For a worker, its agent."""
    pid = os.getpid()
    with suppress(OSError):  # The next ancestor belongs to another user, or there is none.
        while os.path.samefile(f"/proc/{(parent := int(_stat(pid)[1]))}/exe", "/proc/self/exe"):
            pid = parent
    return pid


def memory_mib(pid: int, field: str = "VmRSS") -> float:
    """A line of the process's `status` file: resident memory by default, "VmHWM" for its peak."""
    status = Path(f"/proc/{pid}/status").read_text(errors="replace")
    return int(status.partition(f"\n{field}:")[2].split()[0]) / 1024


def rounds(duration_s: float, at_least: int = 1) -> Iterator[int]:
    """Counts from 0 until the time is up."""
    end = time.perf_counter() + duration_s
    return takewhile(lambda done: done < at_least or time.perf_counter() < end, count())


def timed(action: Callable[..., T], *args: object) -> tuple[float, T]:
    """The seconds that a call took, and its result."""
    start = time.perf_counter()
    result = action(*args)
    return time.perf_counter() - start, result
