"""A set of ranks that commands are addressed to."""

from __future__ import annotations

import operator
import weakref
from collections.abc import Iterable

_MAX_CACHED = 1024


class Ranks:
    """Equal sets are nearly always one object, so identity is a quick sign of equality."""

    __slots__ = ("__weakref__", "_bequeathed", "last", "mask", "members", "order")

    def __init__(self, members: frozenset[int], bequeathed: list[int]) -> None:
        self.members, self._bequeathed = members, bequeathed
        self.order = sorted(members)
        bits, size = sum(1 << rank for rank in members), len(bequeathed)
        self.mask = b"" if len(members) == size else bits.to_bytes((size + 7) // 8, "little")
        """Empty when the set is all workers."""
        self.last = 0
        """The number of the latest command that the user gave to this set."""

    def __del__(self) -> None:
        self.raise_to_last(self._bequeathed)

    def raise_to_last(self, latest: list[int]) -> None:
        for rank in self.order:
            if latest[rank] < self.last:  # Not `max`, since another thread could run during a call.
                latest[rank] = self.last

    def lowest(self, done: list[int]) -> int:
        return min([done[rank] for rank in self.order] if self.mask else done)


class RankSets:
    """A program may address any number of sets, so one lasts only while it is cached or in use."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._cached: dict[frozenset[int], Ranks] = {}
        self._alive: set[weakref.ref[Ranks]] = set()
        self._bequeathed = [0] * size
        """For each rank, the latest command among the sets that have gone."""
        self.everyone = self.of(range(size))

    def of(self, ranks: Iterable[int]) -> Ranks:
        members = frozenset(map(operator.index, ranks))
        if found := self._cached.get(members):
            return found
        if not members:
            raise ValueError("a command needs at least one rank")
        if strays := sorted(rank for rank in members if not 0 <= rank < self._size):
            raise ValueError(f"there is no rank {strays[0]}: ranks go from 0 to {self._size - 1}")
        if len(self._cached) >= _MAX_CACHED:
            self._cached = {self.everyone.members: self.everyone}
        made = self._cached[members] = Ranks(members, self._bequeathed)
        self._alive.add(weakref.ref(made, self._alive.discard))
        return made

    def latest(self) -> list[int]:
        """For each rank, the number of the latest command that the user gave it."""
        alive = [ranks for each in self._alive.copy() if (ranks := each())]
        latest = self._bequeathed.copy()  # Second, so that a set which goes meanwhile is in one or the other.
        for ranks in alive:
            ranks.raise_to_last(latest)
        return latest
