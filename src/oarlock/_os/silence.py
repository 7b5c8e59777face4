"""Dates what a link owes to a thread that waits on it.

The wall clock counts, through any pause of the process. But nothing is owed while the thread is *held*: its
process runs and it does not, as behind the GIL, a lock or a signal handler, so the answer may lie unread. The
process's heartbeats tell the two apart, because a pause stops those too.
"""

from __future__ import annotations

import operator
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, TypeAlias

from oarlock._os.clocks import now_s

Clock: TypeAlias = Callable[[], Any]
"""Gives the time, and how many heartbeats this process has had."""

HELD_BEATS = 3
"""Between two looks, one heartbeat may come before a pause and one after it."""


def clock_of(words: memoryview, beats_at: int) -> Clock:
    """Unpacking what it gives runs no Python, so the thread cannot be held between the two readings."""
    return partial(map, operator.call, (now_s, partial(operator.getitem, words, beats_at)))


class Silence(NamedTuple):
    since: float
    looked_at: float
    """When the waiting thread last ran."""
    beats: int
    """How many heartbeats its process had had by then."""

    def owed_since(self, now: float, beats: int) -> float:
        return self.since + (max(now - self.looked_at, 0) if beats - self.beats >= HELD_BEATS else 0)

    def look(self, now: float, beats: int) -> Silence:
        """For the waiting thread, after each slice of its wait."""
        return Silence(self.owed_since(now, beats), now, beats)
