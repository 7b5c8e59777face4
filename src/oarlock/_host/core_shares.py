"""Gives each busy session its own cores, while the machine's sessions together keep it busy.

A collective waits for its slowest member. So a member that has to wait for another session's turn on its
core holds up all the rest, and does so again in the next round. On cores of their own the members only take
turns with each other, which costs microseconds. journal/sharing-cores.md has the measurements.

An agent confines only its own sessions. But it counts those of any other agent that the same user runs on
these cores, so several agents reach the same division without a word between them.

Nothing is confined unless two sessions are busy, and all is undone afterwards. A thread whose affinity
somebody else has set is left alone. None of this needs privileges.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from oarlock._host.containment import session_of
from oarlock._io.loop import Loop
from oarlock._os.marks import BUSY_CORES, cpu_ns, processes_by_mark

_PERIOD_S = 0.1
_REST_RATIO = 50
"""It rests this many times as long as a look took, so that looking takes at most 2% of a core."""
_CROWDED = 0.5
"""Steps come in bursts, so they begin to collide long before the average load fills the cores."""
_HALF_LIFE_S = 1.0
"""How fast a session that has gone quiet is forgotten. A busier one counts at once."""
_LIFTING_LOOKS = 3
_MOST_THREADS_A_CORE = 16
"""With more, a session's relay and store would get too little time to show that they live."""


def divide(cores: Sequence[int], wanted: Mapping[int, float]) -> dict[int, frozenset[int]]:
    """Runs of `cores` for the busy sessions, or nothing if they need not, or cannot, be kept apart.

    Shares are equal, except that nobody gets more than twice what it wants while another has less than that.
    """
    busy = sorted(session for session, want in wanted.items() if want >= BUSY_CORES)
    if not 2 <= len(busy) <= len(cores) or sum(wanted.values()) <= _CROWDED * len(cores):
        return {}
    counts = dict.fromkeys(busy, 1)
    for _ in range(len(cores) - len(busy)):
        counts[min(busy, key=lambda each: (counts[each] >= 2 * wanted[each], counts[each]))] += 1
    if any(wanted[each] > _MOST_THREADS_A_CORE * counts[each] for each in busy):
        return {}
    rest = iter(cores)
    return {session: frozenset(next(rest) for _ in range(count)) for session, count in counts.items()}


def _read(path: str) -> list[bytes]:
    fd = os.open(path, os.O_RDONLY)
    try:
        return os.read(fd, 256).split()
    finally:
        os.close(fd)


def _runnable_ns(pid: int) -> int:
    """How long all of a process's threads have run, and its first has waited for a core."""
    return cpu_ns(pid) + int(_read(f"/proc/{pid}/schedstat")[1])


class CoreShares:
    def __init__(self, loop: Loop, own_sessions: Callable[[], Iterable[int]]) -> None:
        """`own_sessions()` gives the mark of each of this agent's sessions."""
        self._loop, self._own_sessions = loop, own_sessions
        self._wanted: dict[int, float] = {}
        """How many threads each session has lately had runnable, on average."""
        self._runnable_ns: dict[int, int] = {}
        self._looked_ns = self._lifting = 0
        self._given: dict[int, set[frozenset[int]]] = {}
        """For each confined session, every affinity that its threads may have had from here, or inherited."""
        loop.after(_PERIOD_S, self._tick)

    def _tick(self) -> None:
        start_s = time.thread_time()
        with contextlib.suppress(OSError):  # /proc may be missing, or restricted.
            self.look()
        self._loop.after(max(_PERIOD_S, _REST_RATIO * (time.thread_time() - start_s)), self._tick)

    def look(self) -> None:
        own, cores = set(map(session_of, self._own_sessions())), frozenset(os.sched_getaffinity(0))
        self._given = {session: given for session, given in self._given.items() if session in own}
        if not own or not (
            self._given or int(_read("/proc/loadavg")[3].split(b"/")[0]) > _CROWDED * len(cores)
        ):
            return
        processes = defaultdict[int, list[int]](list)
        for mark, pids in processes_by_mark(cores).items():
            processes[session_of(mark)] += pids
        self._measure(processes)
        shares = divide(sorted(cores), self._wanted)
        for session in own & (shares.keys() | self._given.keys()):
            share, given = shares.get(session, cores), self._given.setdefault(session, {cores})
            given.add(share)
            for pid in processes[session]:
                _confine(pid, share, given)
        # A thread may have been born confined, or have restored its share, as that was being lifted.
        self._lifting = 0 if shares else self._lifting + 1
        if self._lifting > _LIFTING_LOOKS:
            self._given, self._lifting = {}, 0

    def _measure(self, processes: Mapping[int, list[int]]) -> None:
        before, self._runnable_ns = self._runnable_ns, {}
        elapsed_ns, self._looked_ns = (now_ns := time.monotonic_ns()) - self._looked_ns, now_ns
        wanted, fading = dict.fromkeys(processes, 0.0), 0.5 ** (elapsed_ns / 1e9 / _HALF_LIFE_S)
        for session, pids in processes.items():
            for pid in pids:
                with contextlib.suppress(OSError):
                    total_ns = self._runnable_ns[pid] = _runnable_ns(pid)
                    wanted[session] += (total_ns - before.get(pid, total_ns)) / elapsed_ns
        self._wanted = {each: max(want, fading * self._wanted.get(each, 0)) for each, want in wanted.items()}


def _confine(pid: int, share: frozenset[int], replaceable: set[frozenset[int]]) -> None:
    with contextlib.suppress(OSError):
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            if (affinity := frozenset(os.sched_getaffinity(thread))) != share and affinity in replaceable:
                os.sched_setaffinity(thread, share)
