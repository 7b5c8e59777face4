"""Keeps generations that give way off the cores that their family's replica needs.

`SCHED_IDLE` does that best, but Linux lets only a privileged process take a thread out of it again. Any other
agent stops their workers for most of the time. journal/shadows.md has the measurements of both.
"""

from __future__ import annotations

import contextlib
import functools
import os
import resource
import signal
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from oarlock._host.containment import descendants
from oarlock._host.relay_handle import RelayHandle
from oarlock._io.loop import Loop
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.marks import BUSY_CORES, cpu_ns
from oarlock._os.process_stat import stat_of
from oarlock._protocol.timing import now_s

Yielding = Mapping[RelayHandle, RelayHandle]
"""To whom each gives way."""
_LEAST_SHARE = 0.2
"""Of the time that it could use."""
_ROUND_S = 0.02
_WATCHED_S = 1.0
"""After it last wanted a core. Later, it is looked at only once a tick."""


@functools.cache
def may_use_idle_policy() -> bool:
    limit, nice = resource.getrlimit(resource.RLIMIT_NICE)[0], os.getpriority(os.PRIO_PROCESS, 0)
    if limit == resource.RLIM_INFINITY or limit >= 20 - nice:
        return True
    with contextlib.suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, 0, nice - 1)
        os.setpriority(os.PRIO_PROCESS, 0, nice)
        return nice > -20
    return False


def processes(relay: RelayHandle) -> Iterator[int]:
    """The relay is given before the rest are sought, since what it starts inherits its settings."""
    if pid := relay.living_pid:
        yield pid
        yield from descendants(pid)


def _threads(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        return list(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


class _Demand(NamedTuple):
    at_s: float
    ran_s: dict[int, float]
    runnable: dict[int, int]
    """The process of each such thread."""

    @classmethod
    def of(cls, relay: RelayHandle) -> _Demand:
        demand = cls(now_s(), {}, {})
        for pid in processes(relay):
            with contextlib.suppress(OSError):
                demand.ran_s[pid] = cpu_ns(pid) / 1e9
                for thread in _threads(pid):
                    if stat_of(f"{pid}/task/{thread}")[0] == b"R":
                        demand.runnable[thread] = pid
        return demand

    def cores_since(self, before: _Demand) -> float:
        ran_s = sum(total_s - before.ran_s.get(pid, 0) for pid, total_s in self.ran_s.items())
        return ran_s / max(self.at_s - before.at_s, _ROUND_S)

    def has_starved_since(self, before: _Demand) -> bool:
        wanted = min(len(self.runnable.keys() & before.runnable), usable_cores())
        return self.cores_since(before) < _LEAST_SHARE * wanted


def _set_idle(relay: RelayHandle, is_idle: bool) -> None:
    """A policy that others have set stays."""
    old, new = (os.SCHED_OTHER, os.SCHED_IDLE) if is_idle else (os.SCHED_IDLE, os.SCHED_OTHER)
    for thread in (each for pid in processes(relay) for each in _threads(pid)):
        with contextlib.suppress(OSError):
            if os.sched_getscheduler(thread) == old:
                os.sched_setscheduler(thread, new, os.sched_param(0))


def _may_be_crowded() -> bool:
    """It counts the whole machine's runnable threads, the caller's too."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0]) > usable_cores()
    return True


class IdlePolicy:
    """Where the replica leaves no time at all, a shadow would never be ready, and an update would never end.

    So one that has starved for a tick takes turns with the replica for the next.
    """

    def __init__(self) -> None:
        self._relays: Yielding = {}
        self._just_raised: set[RelayHandle] = set()
        """A thread may have been born idle meanwhile."""
        self._demands: dict[RelayHandle, _Demand] = {}
        self._fed: set[RelayHandle] = set()

    def limit_to(self, relays: Yielding) -> None:
        before, self._relays = self._relays, relays
        for relay in before.keys() - relays:
            _set_idle(relay, False)
            self._just_raised.add(relay)
        for relay in relays.keys() - before:
            _set_idle(relay, True)

    def tick(self) -> None:
        for relay in self._just_raised | self._fed:
            _set_idle(relay, relay in self._relays)
        before, watched = self._demands, self._relays if self._relays and _may_be_crowded() else {}
        self._demands = now = {each: _Demand.of(each) for each in watched if each.is_live}
        starved = {each for each in now.keys() & before if now[each].has_starved_since(before[each])}
        self._just_raised, self._fed = set(), starved - self._fed
        for relay in self._fed:
            _set_idle(relay, False)


def _signal(pids: set[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)


class Rationing:
    """While a replica is busy and the cores would not do for both, workers run for a part of each round.

    Rounds follow the wall clock, so that hosts agree. A relay is never stopped, so it ends its workers if
    the agent is lost.
    """

    def __init__(self, loop: Loop) -> None:
        self._loop, self._is_in_rounds = loop, False
        self._relays: Yielding = {}
        self._stopped: dict[RelayHandle, set[int]] = {}
        self._wanted_at: dict[RelayHandle, float] = {}
        self._replicas: dict[RelayHandle, _Demand] = {}
        self._idle: set[RelayHandle] = set()

    def limit_to(self, relays: Yielding) -> None:
        before, self._relays = self._relays, relays
        self._wanted_at = {each: self._wanted_at.get(each, now_s()) for each in relays}
        for relay in self._stopped.keys() - relays:
            _signal(self._stopped.pop(relay), signal.SIGCONT)
        if relays.keys() - before:
            self._begin_rounds()

    def tick(self) -> None:
        before = self._replicas
        self._replicas = now = {each: _Demand.of(each) for each in set(self._relays.values())}
        self._idle = {
            each for each in now.keys() & before if now[each].cores_since(before[each]) < BUSY_CORES
        }
        self._begin_rounds()

    def _begin_rounds(self) -> None:
        if not self._is_in_rounds and any(each not in self._idle for each in self._relays.values()):
            self._is_in_rounds = True
            self._loop.after(0, self._stop)

    def _stop(self) -> None:
        busy = {relay: replica for relay, replica in self._relays.items() if replica not in self._idle}
        try:
            for relay, replica in busy.items():
                wanting = [pid for pid in _Demand.of(relay).runnable.values() if pid != relay.pid]
                if wanting and len(wanting) + replica.node.count > usable_cores():
                    self._stopped[relay], self._wanted_at[relay] = set(wanting), now_s()
                    _signal(self._stopped[relay], signal.SIGSTOP)
        finally:
            self._loop.after(-time.time() % _ROUND_S, self._resume)

    def _resume(self) -> None:
        while self._stopped:
            _signal(self._stopped.popitem()[1], signal.SIGCONT)
        self._is_in_rounds = any(now_s() < each + _WATCHED_S for each in self._wanted_at.values())
        if self._is_in_rounds:
            self._loop.after(_LEAST_SHARE * _ROUND_S, self._stop)
