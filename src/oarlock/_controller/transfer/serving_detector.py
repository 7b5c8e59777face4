"""Tells whether a session on this machine's cores is at work, so that a push can use them all when none is.

Other sessions are found and judged as an agent does to divide cores: by their marks and CPU time. The push's
own session uses CPU time for the push, so it is judged by its commands. A wrong answer only costs time.
journal/one-path-for-pushes.md has the measurements.
"""

from __future__ import annotations

import contextlib
import itertools
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable

from oarlock._os.locks import interruptible
from oarlock._os.marks import BUSY_CORES, cpu_ns, mark_of, processes_by_mark
from oarlock._protocol.timing import PING_S

_SERVING_COMMANDS_S = 1000
"""Not fewer, since a loop of large pushes issues some commands itself."""
_LINGER_S = 0.5
_LOOK_S, _STALE_S = 0.1, 1.0
"""Looks are at least so far apart, which spans a few steps, and an older one says nothing about now."""


class Serving:
    """`issued()` counts each stream's commands. One thread calls `tick`, every `PING_S`."""

    def __init__(self, issued: Callable[[], list[int]], worker_pids: Iterable[int]) -> None:
        self.issued, self._until_s = issued, 0.0
        self._at_ticks = deque[list[int]]([issued()], maxlen=2)
        self._own_marks = set(map(mark_of, worker_pids))
        self._looking, self._looked_s = interruptible(threading.Lock()), -math.inf
        self._cpu_ns: dict[int, int] = {}
        self._neighbour_is_busy = False

    def tick(self) -> None:
        self._at_ticks.append(counts := self.issued())
        if sum(counts) - sum(self._at_ticks[0]) >= _SERVING_COMMANDS_S * PING_S:
            self.note()

    def note(self) -> None:
        """Records that this session is serving."""
        self._until_s = time.monotonic() + PING_S + _LINGER_S

    def beside(self, stream: int) -> bool:
        """Whether this session is serving, or has issued commands on another stream lately."""
        counts = enumerate(itertools.zip_longest(self.issued(), self._at_ticks[0], fillvalue=0))
        return time.monotonic() < self._until_s or any(
            now > before + 1 and index != stream for index, (now, before) in counts
        )

    def anywhere(self, may_look: bool) -> bool:
        """A look at the other sessions takes a few milliseconds. Without one, the last verdict stands."""
        if time.monotonic() < self._until_s:
            return True
        with self._looking:
            if may_look and time.monotonic() >= self._looked_s + _LOOK_S:
                with contextlib.suppress(OSError):  # /proc may be missing, or restricted.
                    self._look()
            return self._neighbour_is_busy

    def _look(self) -> None:
        """A neighbour counts as busy until two looks have shown that it is not."""
        elapsed_s, self._looked_s = (now_s := time.monotonic()) - self._looked_s, now_s
        before, self._cpu_ns, most_ns = self._cpu_ns, {}, 0
        for mark, pids in processes_by_mark(frozenset(os.sched_getaffinity(0))).items():
            used_ns = 0
            for pid in () if mark in self._own_marks else pids:
                with contextlib.suppress(OSError):
                    self._cpu_ns[pid] = cpu_ns(pid)
                    used_ns += self._cpu_ns[pid] - before.get(pid, 0)
            most_ns = max(most_ns, used_ns)
        self._looked_s = time.monotonic()  # Or a slow look would make the next see too little use.
        self._neighbour_is_busy = most_ns > (0 if elapsed_s > _STALE_S else BUSY_CORES * elapsed_s * 1e9)
