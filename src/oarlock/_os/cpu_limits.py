"""How much of this machine a process may use, given its affinity and its control groups."""

from __future__ import annotations

import contextlib
import hashlib
import math
import os
from collections.abc import Iterator
from pathlib import Path

_ROOT = Path("/")


def _limits(controller: str, unified: str, *legacy: str) -> Iterator[list[int]]:
    """The numbers in those files, for this process's group and each above it that sets a limit."""
    with contextlib.suppress(OSError):
        for line in (_ROOT / "proc/self/cgroup").read_text().splitlines():
            _, controllers, group = line.split(":", 2)
            if controllers and controller not in controllers.split(","):
                continue
            mount, files = (controller, legacy) if controllers else ("", (unified,))
            for level in (path := Path(group.lstrip("/")), *path.parents):
                folder = _ROOT / "sys/fs/cgroup" / mount / level
                with contextlib.suppress(OSError, ValueError):  # Absent, or "max".
                    yield [int(word) for file in files for word in (folder / file).read_text().split()]


def usable_cores() -> int:
    quotas = _limits("cpu", "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
    shares = (math.ceil(quota / period) for quota, period in quotas if quota > 0)
    return min([len(os.sched_getaffinity(0)), *shares])


def cores_identity() -> int:
    """The same for processes that may use the same cores of one machine."""
    name = f"{os.uname().nodename} {sorted(os.sched_getaffinity(0))}".encode(errors="replace")
    with contextlib.suppress(OSError):
        name += (_ROOT / "proc/sys/kernel/random/boot_id").read_bytes()
    return int.from_bytes(hashlib.sha256(name).digest()[:7])


def usable_memory_bytes() -> int:
    limits = (size_bytes for (size_bytes,) in _limits("memory", "memory.max", "memory.limit_in_bytes"))
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *limits])
