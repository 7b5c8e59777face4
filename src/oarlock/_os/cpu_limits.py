"""How much of this machine a process may use, given its affinity and its control groups."""

from __future__ import annotations

import contextlib
import functools
import hashlib
import math
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_ROOT = Path("/")


def _groups(root: Path, controller: str) -> Iterator[Path]:
    """The folders of this process's group and of each above it, under either version of control groups."""
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, group = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                for level in (path := Path(group.lstrip("/")), *path.parents):
                    yield root / "sys/fs/cgroup" / (controllers and controller) / level


def _limit(group: Path, unified: str, *legacy: str) -> list[int]:
    """The numbers in whichever of those files the group has, or nothing if it sets no limit."""
    for files in ((unified,), legacy):
        with contextlib.suppress(OSError, ValueError):  # Absent, or "max".
            numbers = [int(word) for file in files for word in (group / file).read_text().split()]
            if min(numbers) > 0:
                return numbers
    return []


class Quota(NamedTuple):
    cores: float = math.inf
    """How many cores' worth of time the process's group may use."""
    throttled: int = 0
    """How often Linux has stopped the group because it had used that."""


@functools.lru_cache(1)
def _read_quota(root: Path, second: int) -> Quota:
    cores, throttled = Quota()
    for group in _groups(root, "cpu"):
        if limit := _limit(group, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            cores = min(cores, limit[0] / limit[1])
            with contextlib.suppress(OSError, ValueError):
                words = (group / "cpu.stat").read_text().split()
                throttled += int(words[words.index("nr_throttled") + 1])
    return Quota(cores, throttled)


def quota() -> Quota:
    """A container can be resized while it runs, so ask each time. The answer is at most a second old."""
    return _read_quota(_ROOT, int(time.monotonic()))


def usable_cores() -> int:
    return math.ceil(min(len(os.sched_getaffinity(0)), quota().cores))


def share_of_cores(sharers: int) -> int:
    return max(1, usable_cores() // sharers)


def cores_identity() -> int:
    """The same for processes that may use the same cores of one machine."""
    name = f"{os.uname().nodename} {sorted(os.sched_getaffinity(0))}".encode(errors="replace")
    with contextlib.suppress(OSError):
        name += (_ROOT / "proc/sys/kernel/random/boot_id").read_bytes()
    return int.from_bytes(hashlib.sha256(name).digest()[:7])


def usable_memory_bytes() -> int:
    groups = _groups(_ROOT, "memory")
    limits = (limit for group in groups for limit in _limit(group, "memory.max", "memory.limit_in_bytes"))
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *limits])


def available_memory_bytes() -> int:
    """How much more this process's group can take, if files' cached pages make way."""

    def fields(file: Path) -> dict[str, int]:
        return {words[0]: int(words[1]) for words in map(str.split, file.read_text().splitlines())}

    rooms = [usable_memory_bytes()]
    with contextlib.suppress(OSError, KeyError):
        rooms.append(fields(_ROOT / "proc/meminfo")["MemAvailable:"] << 10)
    for group in _groups(_ROOT, "memory"):
        if limit := _limit(group, "memory.max", "memory.limit_in_bytes"):
            with contextlib.suppress(OSError, ValueError):
                used = sum(_limit(group, "memory.current", "memory.usage_in_bytes"))
                stat = fields(group / "memory.stat")
                lists = "active_file", "inactive_file"
                cached = sum(stat.get(f"total_{each}", stat.get(each, 0)) for each in lists)
                rooms.append(limit[0] - used + cached)
    return max(0, min(rooms))
