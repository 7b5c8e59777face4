"""The time, and ways to count it that leave out pauses."""

from __future__ import annotations

import functools
import time

from oarlock import _native
from oarlock._os.linux import CLOCK_BOOTTIME

TICK_S = 0.25
PAUSE_S = 0.6
"""A longer gap between things that are due every `TICK_S` means that somebody was not running."""
_MAX_PAUSES = 256
_ADJACENT_S = 0.02

now_ns = _native.now_ns
"""A clock that keeps counting while the machine is suspended."""
now_s = functools.partial(time.clock_gettime, CLOCK_BOOTTIME)


class Pauses:
    """Spans of time that do not count against somebody. Add them in order."""

    def __init__(self) -> None:
        self._spans: list[tuple[float, float]] = []

    def add(self, start: float, end: float) -> None:
        spans = self._spans
        spans.append((start, end))
        if len(spans) > 1 and start - spans[-2][1] < _ADJACENT_S:
            self._merge(len(spans) - 2)
        elif len(spans) > _MAX_PAUSES:
            self._merge(0)

    def _merge(self, index: int) -> None:
        """Moves a span up against the next, so that the total stays the same."""
        (start, end), (next_start, next_end) = self._spans[index : index + 2]
        self._spans[index : index + 2] = [(next_start - (end - start), next_end)]

    def forget_before(self, moment: float) -> None:
        while self._spans and self._spans[0][1] <= moment:
            del self._spans[0]

    def total_s(self, since: float) -> float:
        total_s = 0.0
        for start, end in reversed(self._spans):
            if end <= since:
                break
            total_s += end - max(start, since)
        return total_s


class RunningClock:
    """Counts only the time in which its owner ran. Tick it at least every `TICK_S`."""

    def __init__(self, now: float) -> None:
        self.ticked_at = now
        self._pauses = Pauses()

    def tick(self, now: float) -> None:
        if now - self.ticked_at > PAUSE_S:
            self._pauses.add(self.ticked_at + TICK_S, now)
        self.ticked_at = max(self.ticked_at, now)

    def elapsed_s(self, since: float) -> float:
        """From `since` to the last tick."""
        return self.ticked_at - since - self._pauses.total_s(since)
