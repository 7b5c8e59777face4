"""Keeps a shadow from harming the generation whose slots it shares.

A shadow *gives way* until it serves, or until that generation has ended. Meanwhile its threads get a core
only when no other wants it, and it goes first when memory runs out. The generation that has ended then does
so for a moment, since its workers' exit is heavy work. journal/shadows.md has the measurements.

Where the replica leaves no time at all, a shadow would never be ready, and an update would never end. So one
that has starved for a tick takes turns with the replica for the next.
"""

from __future__ import annotations

import contextlib
import functools
import os
import resource
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from oarlock._health.causes import of_host
from oarlock._host.containment import descendants
from oarlock._host.relay_handle import RelayHandle
from oarlock._os.cpu_limits import available_memory_bytes, usable_cores, usable_memory_bytes
from oarlock._os.marks import cpu_ns
from oarlock._os.process_stat import stat_of
from oarlock._protocol.timing import now_s
from oarlock.errors import OutOfResources

_FIRST_TO_BE_KILLED = "1000"
_LEAST_SHARE = 0.2
"""Of the time that it could use. With less, a shadow starves."""
_REMEDY = "load the weights with keep=True and do not copy them, or use a standby on other hosts"


def _reserve_bytes() -> int:
    """What a shadow must leave free."""
    return min(usable_memory_bytes() // 32, 1 << 30)


def _anonymous_bytes(pid: int) -> int:
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_bytes().split(b"RssAnon:")[1].split()[0]) << 10
    return 0


def private_bytes(relay: RelayHandle | None) -> int:
    """About what a second generation like it would add. Its relay has what all share with their template."""
    if not (pid := relay and relay.living_pid):
        return 0
    shared = _anonymous_bytes(pid)
    return sum(max(0, _anonymous_bytes(each) - shared) for each in descendants(pid))


def shortage(needed_bytes: int, promised_bytes: int) -> str:
    """Why a shadow may not start, if it may not. `promised_bytes` are what other shadows have yet to take."""
    room = max(0, available_memory_bytes() - _reserve_bytes() - promised_bytes)
    if room and needed_bytes <= room:
        return ""
    return (
        f"has too little memory for a second session in the same slots: the first takes {needed_bytes >> 20} "
        f"MiB of its own, and {room >> 20} MiB are to spare. Free some, {_REMEDY}"
    )


@functools.cache
def _low_policy() -> int:
    """Linux lets a thread leave `SCHED_IDLE` only at the word of a process that may raise priorities."""
    limit, nice = resource.getrlimit(resource.RLIMIT_NICE)[0], os.getpriority(os.PRIO_PROCESS, 0)
    if limit == resource.RLIM_INFINITY or limit >= 20 - nice:
        return os.SCHED_IDLE
    with contextlib.suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, 0, nice - 1)
        os.setpriority(os.PRIO_PROCESS, 0, nice)
        return os.SCHED_IDLE
    return os.SCHED_OTHER


def _threads(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        return list(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


def _processes(relay: RelayHandle) -> Iterator[int]:
    """The relay is given before the rest are sought, since what it starts inherits its settings."""
    if pid := relay.living_pid:
        yield pid
        yield from descendants(pid)


def _change(relay: RelayHandle, old_policy: int, policy: int, kill_score: str) -> None:
    """A policy that others have set stays."""
    for pid in _processes(relay):
        with contextlib.suppress(OSError):
            Path(f"/proc/{pid}/oom_score_adj").write_text(kill_score)
        for thread in _threads(pid):
            with contextlib.suppress(OSError):
                if os.sched_getscheduler(thread) == old_policy:
                    os.sched_setscheduler(thread, policy, os.sched_param(0))


class _Demand(NamedTuple):
    at_s: float
    ran_s: dict[int, float]
    runnable: set[int]

    @classmethod
    def of(cls, relay: RelayHandle) -> _Demand:
        demand = cls(now_s(), {}, set())
        for pid in _processes(relay):
            with contextlib.suppress(OSError):
                demand.ran_s[pid] = cpu_ns(pid) / 1e9
                demand.runnable.update(
                    each for each in _threads(pid) if stat_of(f"{pid}/task/{each}")[0] == b"R"
                )
        return demand

    def has_starved_since(self, before: _Demand) -> bool:
        cores = min(len(self.runnable & before.runnable), usable_cores())
        ran_s = sum(total_s - before.ran_s.get(pid, 0) for pid, total_s in self.ran_s.items())
        return ran_s < _LEAST_SHARE * cores * (self.at_s - before.at_s)


def _may_be_crowded() -> bool:
    """It counts the whole machine's runnable threads, the caller's too."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0]) > usable_cores()
    return True


class GivingWay:
    def __init__(self) -> None:
        self._relays: set[RelayHandle] = set()
        self._just_raised: set[RelayHandle] = set()
        """A thread may have been born low meanwhile."""
        self._demands: dict[RelayHandle, _Demand] = {}
        self._fed: set[RelayHandle] = set()
        self._own_score = "0"
        with contextlib.suppress(OSError):
            self._own_score = Path("/proc/self/oom_score_adj").read_text()

    def limit_to(self, relays: Iterable[RelayHandle]) -> None:
        before, self._relays = self._relays, set(relays)
        for relay in before - self._relays:
            self._raise(relay)
            self._just_raised.add(relay)
        for relay in self._relays - before:
            _change(relay, os.SCHED_OTHER, _low_policy(), _FIRST_TO_BE_KILLED)

    def _raise(self, relay: RelayHandle) -> None:
        _change(relay, _low_policy(), os.SCHED_OTHER, self._own_score)

    def _feed(self) -> None:
        for relay in self._fed & self._relays:
            _change(relay, os.SCHED_OTHER, _low_policy(), _FIRST_TO_BE_KILLED)
        may_starve = self._relays and _low_policy() != os.SCHED_OTHER and _may_be_crowded()
        before = self._demands
        self._demands = now = {each: _Demand.of(each) for each in self._relays if may_starve and each.is_live}
        self._fed = {
            each for each in now.keys() & before if now[each].has_starved_since(before[each])
        } - self._fed
        for relay in self._fed:
            _change(relay, _low_policy(), os.SCHED_OTHER, _FIRST_TO_BE_KILLED)

    def tick(self) -> None:
        self._feed()
        raised, self._just_raised = self._just_raised - self._relays, set()
        for relay in raised:
            self._raise(relay)
        if self._relays and (left := available_memory_bytes()) < _reserve_bytes():
            for relay in self._relays:
                text = f"has only {left >> 20} MiB of memory left, so it ended a shadow: {_REMEDY}"
                relay.end(of_host(relay.node, OutOfResources, text))
