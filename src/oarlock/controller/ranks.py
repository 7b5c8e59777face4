"""A set of ranks that commands are addressed to."""

from __future__ import annotations

import operator
from collections.abc import Iterable


class Ranks:
    """There is one object for each set in a generation, so identity is equality."""

    __slots__ = ("last", "mask", "members", "order")

    def __init__(self, members: frozenset[int], size: int) -> None:
        self.members = members
        self.order = sorted(members)
        bits = sum(1 << rank for rank in members)
        self.mask = b"" if len(members) == size else bits.to_bytes((size + 7) // 8, "little")
        """Empty when the set is all workers."""
        self.last = 0
        """The number of the latest command that the user gave to this set."""

    def lowest(self, done: list[int]) -> int:
        return min([done[rank] for rank in self.order] if self.mask else done)


class RankSets:
    def __init__(self, size: int) -> None:
        self._size = size
        self.known: dict[frozenset[int], Ranks] = {}
        self.everyone = self.of(range(size))

    def of(self, ranks: Iterable[int]) -> Ranks:
        members = frozenset(map(operator.index, ranks))
        if found := self.known.get(members):
            return found
        if not members:
            raise ValueError("a command needs at least one rank")
        if strays := sorted(rank for rank in members if not 0 <= rank < self._size):
            raise ValueError(f"there is no rank {strays[0]}: ranks go from 0 to {self._size - 1}")
        return self.known.setdefault(members, Ranks(members, self._size))
