"""Evens out an island's members over the processors, where they outnumber them.

A round lasts as long as the fullest processor takes, and Linux is slow to move threads that are all running.
A member moves only to a processor that another member is on, since an empty one may belong to someone
else.
"""

from __future__ import annotations

import contextlib
import os
from collections import Counter
from collections.abc import Sequence


def better_processor(processors: Sequence[int], place: int) -> int | None:
    """Members that see the same `processors` make the same plan, so they do not all rush to one."""
    loads = Counter(processors)
    fair = -(-len(processors) // len(loads))
    if processors[: place + 1].count(processors[place]) <= fair:
        return None
    seen, ahead = Counter[int](), 0
    for processor in processors[:place]:
        seen[processor] += 1
        ahead += seen[processor] > fair
    return [each for each, load in loads.items() for _ in range(fair - load)][ahead]


def move_to(processor: int) -> None:
    """The thread keeps its affinity, so it stays only for as long as Linux sees no reason to move it."""
    allowed = os.sched_getaffinity(0)
    if processor in allowed:
        with contextlib.suppress(OSError):
            os.sched_setaffinity(0, {processor})
            os.sched_setaffinity(0, allowed)
