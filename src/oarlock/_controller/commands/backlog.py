"""What `backlog()` returns."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple


class Backlog(NamedTuple):
    """Counts calls, sends, puts and scatters. One that nobody waits for may be counted 0.25 s too long."""

    commands: int = 0
    """Those that have not finished, whether they are with the workers or wait in the controller."""
    oldest_s: float = 0.0
    """How long ago the oldest of them was issued."""
    waiting: int = 0
    """Those of them that wait in the controller."""
    cancelled: int = 0
    """How many a cancellation has withdrawn so far."""
    expired: int = 0
    """How many a deadline has withdrawn so far."""


def combined(backlogs: Sequence[Backlog]) -> Backlog:
    total = Backlog(*map(sum, zip(*backlogs, strict=True)))
    return total._replace(oldest_s=max(each.oldest_s for each in backlogs))
