"""Chooses a replica for a request. It keeps nothing about keys, so any thread may call it.

A key ranks the replicas by a hash of itself and their seats. So when a replica comes or goes, only the keys
that rank it first move.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import TypeVar

from oarlock._controller.supervision.replica import Replica

_T = TypeVar("_T")
_SLACK_BLOCKS = 8
"""A key leaves a replica that has this many open blocks more than twice those of the least busy."""


def fittest(replicas: Sequence[Replica[_T]]) -> list[Replica[_T]]:
    """Those that live. One that has gone silent counts only if all have."""
    live = [each for each in replicas if not each.session.ending]
    return live if len(live) < 2 else [each for each in live if not each.session._is_suspect()] or live


def choose(replicas: Sequence[Replica[_T]], key_hash: int | None, turn: int) -> Replica[_T]:
    """`turn` breaks ties, so that requests that never overlap are spread too."""
    counts = {each: each.blocks.count() for each in replicas}
    least = min(counts.values())
    if key_hash is not None:
        home = max(replicas, key=lambda each: hash(b"%d %d" % (key_hash, each.seat)))
        if counts[home] < 2 * least + _SLACK_BLOCKS:
            return home
    idlest = [each for each in replicas if counts[each] == least]
    return idlest[turn % len(idlest)]
