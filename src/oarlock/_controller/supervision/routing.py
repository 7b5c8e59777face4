"""Chooses a replica for a request. Any thread may pick, from what the scheduler has published.

A key falls in a bucket, which ranks the replicas by a hash of itself and their seats. So when a replica comes
or goes, only the keys that rank it first move.

Every request comes here, so the usual pick runs no Python for each replica.
"""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Collection
from typing import Generic, TypeVar

from xxhash import xxh3_64_intdigest

from oarlock._controller.supervision.replica import Replica
from oarlock._native import smallest_set

_T = TypeVar("_T")
_SLACK_BLOCKS = 8
"""A key leaves a replica that has this many open blocks more than twice those of the least busy."""
_BUCKETS = 16381


def fittest(replicas: Collection[Replica[_T]]) -> list[Replica[_T]]:
    """Those that live. One that has gone silent counts only if all have."""
    live = [each for each in replicas if not (each.session.ending or each.ejection)]
    return live if len(live) < 2 else [each for each in live if not each.session._is_suspect()] or live


def preferred(replicas: Collection[Replica[_T]]) -> list[Replica[_T]]:
    """The fittest. One that is shunned counts only if all are."""
    fit = fittest(replicas)
    return [each for each in fit if not each.is_shunned] or fit


class _Table(Generic[_T]):
    def __init__(self, replicas: list[Replica[_T]]) -> None:
        self.replicas, self._blocks = replicas, [each.blocks.open for each in replicas]
        self._homes: dict[int, Replica[_T]] = {}

    def choose(self, key_hash: int | None, turn: int) -> Replica[_T] | None:
        """`turn` breaks ties, so that requests that never overlap are spread too."""
        replicas, blocks = self.replicas, self._blocks
        if (size := len(replicas)) < 2:
            return replicas[0] if size else None
        if key_hash is not None:
            home = self._homes.get(bucket := hash((key_hash,)) % _BUCKETS) or self._find_home(bucket)
            excess = len(home.blocks.open) - _SLACK_BLOCKS
            if excess < 0 or excess < 2 * len(blocks[smallest_set(blocks, 0)]):
                return home
        return replicas[smallest_set(blocks, turn)]

    def _find_home(self, bucket: int) -> Replica[_T]:
        home = self._homes[bucket] = max(
            self.replicas, key=lambda each: xxh3_64_intdigest(b"%d %d" % (bucket, each.seat))
        )
        return home


class Router(Generic[_T]):
    def __init__(self) -> None:
        self._open: Collection[Replica[_T]] = ()
        self._table, self._turns = _Table[_T]([]), itertools.count()
        self.probes: list[Replica[_T]] = []
        """Shunned replicas that are each owed one request, whatever its key."""

    @property
    def replicas(self) -> list[Replica[_T]]:
        """Those that get requests, other than probes."""
        return self._table.replicas

    def publish(self, replicas: Collection[Replica[_T]]) -> None:
        self._open = replicas
        if (best := preferred(replicas)) != self._table.replicas:
            self._table = _Table(best)

    def pick(self, key_hash: int | None) -> Replica[_T] | None:
        turn, replica = next(self._turns), None
        if self.probes:
            with contextlib.suppress(IndexError):
                replica = probed if (probed := self.probes.pop()) in self._open else None
        replica = replica or self._table.choose(key_hash, turn)
        if replica and not (replica.session.ending or replica.ejection or replica.session._is_suspect()):
            return replica
        return _Table(preferred(self._open)).choose(key_hash, turn)  # The table may be a turn behind.
