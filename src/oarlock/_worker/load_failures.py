"""Keeps a worker that could not load something from serving beside workers that could.

What the controller sends is a call, a change to a class, or the value of a `put` or a `scatter`. A worker
that misses a command for want of one of these enters a barrier of all the workers that were sent it. If none
could load it, the barrier passes, and their states are still alike. Otherwise the monitor sees a skipped
collective, and ends the generation. The worker that is behind runs nothing in between.
"""

from __future__ import annotations

import time
from collections.abc import Collection
from dataclasses import dataclass

from oarlock._collectives.context import current
from oarlock._health.stream_health import StreamHealth
from oarlock._protocol.commands import split_key
from oarlock._protocol.health import UNLOADED_LABEL

_POLL_S = 0.005


@dataclass
class Unloaded:
    """A value of a `put` or a `scatter` that this worker could not load. It is harmless until used."""

    ranks: Collection[int]
    """Those that were sent it."""
    is_lacked_by_all: bool = False


unloaded: dict[int, Unloaded] = {}
"""By key."""


def agree(ranks: Collection[int], state: str = "") -> None:
    """Returns only if all of `ranks` call it in this command, with the same `state`."""
    if len(ranks) > 1:
        current().group(ranks, f"{state} {UNLOADED_LABEL}").barrier()


def agree_on(value: Unloaded) -> None:
    agree(value.ranks)
    value.is_lacked_by_all = True


def agree_after_skip(health: StreamHealth, key: int, targets: Collection[int]) -> None:
    """A command for only some of a value's ranks leaves it to the CHECK_LOAD on the value's stream."""
    value, (stream, _) = unloaded[key], split_key(key)
    if len(targets) >= len(value.ranks):
        return agree_on(value)
    while stream != health.stream and not value.is_lacked_by_all:
        health.behind(stream)
        time.sleep(_POLL_S)
    health.moved()
