"""A planned collective is a series of steps, each short enough to show progress.

A step is called with the source and the result, both C-contiguous. Its offsets are fixed when it is made.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from typing import TypeAlias

import numpy as np

from oarlock.collectives.meeting import Meeting

Step: TypeAlias = Callable[[np.ndarray, np.ndarray], bool | None]
"""Returns true if an integer did not fit."""


def cut(start: int, stop: int, most: int) -> Iterator[tuple[int, int]]:
    """Consecutive ranges. There is always one, so that members meet even with nothing to move."""
    for at in range(start, max(stop, start + 1), most):
        yield at, min(at + most, stop)


def in_turn(meeting: Meeting, steps: Iterable[Step]) -> Step:
    """Shows progress, and checks the lease, between the steps."""
    first, *rest = steps
    standing = meeting.standing

    def run(source: np.ndarray, out: np.ndarray) -> bool | None:
        overflowed = first(source, out)
        for step in rest:
            standing.moved()
            standing.check()
            overflowed = step(source, out) or overflowed
        return overflowed

    return run if rest else first
