"""Judges the load on this host's cores, which decides how workers wait for commands.

On a host with idle cores, commands travel for the least delay. On a crowded one they travel for the least CPU
time (journal/batches-and-polls.md). A busy hypervisor gives away the cores that sleep, and returns them
milliseconds late, so under one the workers keep theirs (journal/steal-time.md). Under a CPU quota, idle
cores are not free, so spinning is rationed (journal/waiting-under-a-quota.md).
"""

from __future__ import annotations

import contextlib
import math
import os
from typing import NamedTuple

from oarlock._os.cpu_limits import quota, usable_cores
from oarlock._queues.memory import Load

PERIOD_S = 0.5
_CROWDED_ABOVE = {Load.LIGHT: 0.5, Load.CROWDED: 0.35, Load.STOLEN: 0.8}
"""Shares of the cores' time. They differ, because each way of waiting takes its own share."""
_STOLEN_SHARE, _STOLEN_TICKS = 0.03, 8
"""A period counts as stolen above this share of the time that was used, and from a sixth of a core."""
_MEMORY_PERIODS = 120
"""Spinning hides steal time, and sleeping hides a lack of cores. So either is remembered for a minute."""
_SPINNING_SHARE = 1 / 16
"""Of a quota that is short."""


class _Ticks(NamedTuple):
    total: int = 0
    idle: int = 0
    stolen: int = 0
    cores: frozenset[bytes] = frozenset()


def _read_ticks() -> _Ticks:
    """Of the cores that this process may use."""
    names, total, idle, stolen = {b"cpu%d" % core for core in os.sched_getaffinity(0)}, 0, 0, 0
    with contextlib.suppress(OSError, ValueError), open("/proc/stat", "rb") as file:
        for line in file:
            name, _, rest = line.partition(b" ")
            if name in names:
                ticks = list(map(int, rest.split()[:8]))
                total, idle, stolen = total + sum(ticks), idle + sum(ticks[3:5]), stolen + sum(ticks[7:])
            elif not name.startswith(b"cpu"):
                break
    return _Ticks(total, idle, stolen, frozenset(names))


class Theft:
    """What an agent tells searches of its hypervisor. Sessions leave such a host, so it always has room."""

    PERIOD_S = 4.0
    _BUSY, _ROBBED, _MEMORY_PERIODS = 0.25, 0.3, 150
    """Shares of all the time, and of that which was used. Every wake-up of an idle core counts as stolen."""

    def __init__(self) -> None:
        self._ticks, self._share, self._idle_periods = _Ticks(), 0.0, 0

    @property
    def is_robbed(self) -> bool:
        return self._share > self._ROBBED

    def update(self) -> None:
        before, self._ticks = self._ticks, _read_ticks()
        total, idle, stolen = (now - then for now, then in zip(self._ticks[:3], before[:3], strict=True))
        if before.cores == self._ticks.cores and total - idle > self._BUSY * total > 0:
            self._share, self._idle_periods = (self._share + stolen / (total - idle)) / 2, 0
        elif (periods := self._idle_periods + 1) < self._MEMORY_PERIODS:
            self._idle_periods = periods
        else:
            self._share = 0


class CpuLoad:
    def __init__(self, workers: int = 1) -> None:
        self.load, self._workers, self._quota = Load.LIGHT, workers, quota()
        self.used = self.stolen = 0.0
        """The share of the cores' time that was used, and the share of that which the hypervisor took."""
        self._ticks = _Ticks()
        self._period = self._stolen_until = self._short_of_cores_until = self._throttled_until = 0

    def allowance(self) -> tuple[int, int, bool]:
        """The present values of the status table's `CORES`, `SPIN_PRICE` and `IS_STOLEN`."""
        is_short = self._quota.cores < min(self._workers, len(os.sched_getaffinity(0)))
        is_short |= self._period < self._throttled_until
        price = is_short * math.ceil(self._workers / self._quota.cores / _SPINNING_SHARE)
        return usable_cores(), price, self._period < self._stolen_until

    def update(self) -> None:
        """Judges the time since the last call. Call it every `PERIOD_S`."""
        self._period += 1
        old, self._quota = self._quota, quota()
        if is_throttled := self._quota.throttled > old.throttled:
            self._throttled_until = self._period + _MEMORY_PERIODS
        before, self._ticks = self._ticks, _read_ticks()
        total, idle, stolen = (now - then for now, then in zip(self._ticks[:3], before[:3], strict=True))
        if not before.total or before.cores != self._ticks.cores or total <= 0:
            return
        used = total - idle
        self.used, self.stolen = used / total, max(stolen, 0) / max(used, stolen + 1, 1)
        if stolen >= max(_STOLEN_TICKS, _STOLEN_SHARE * used):
            self._stolen_until = self._period + _MEMORY_PERIODS
        if is_throttled or used > _CROWDED_ABOVE[self.load] * total:
            if self.load is Load.STOLEN:
                self._short_of_cores_until = self._period + _MEMORY_PERIODS
            self.load = Load.CROWDED
        elif self._short_of_cores_until <= self._period < self._stolen_until:
            self.load = Load.STOLEN
        else:
            self.load = Load.LIGHT
