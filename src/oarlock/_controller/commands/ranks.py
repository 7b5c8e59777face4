"""A set of ranks that one stream's commands are addressed to."""

from __future__ import annotations

import operator
import weakref
from collections.abc import Iterable

from oarlock._compat.finalizers import hide_from_collector
from oarlock._native import lowest_done
from oarlock._protocol.commands import key_of

_MAX_CACHED = 1024


class Ranks:
    """Equal sets of one stream are nearly always one object, so identity is a quick sign of equality."""

    __slots__ = ("__weakref__", "_latest", "first_key", "last", "mask", "members", "order", "stream")

    def __init__(self, stream: int, members: frozenset[int], latest: list[int]) -> None:
        self.stream, self.members, self._latest = stream, members, latest
        self.first_key = key_of(stream, 0)
        """Add a command's number to this, to get its key."""
        self.order = sorted(members)
        bits, size = sum(1 << rank for rank in members), len(latest)
        self.mask = b"" if len(members) == size else bits.to_bytes((size + 7) // 8, "little")
        """Empty when the set is all workers."""
        self.last = 0
        """The number of the latest command that the user gave to this set."""
        hide_from_collector(self)

    def __del__(self) -> None:
        self.raise_to_last(self._latest)

    def raise_to_last(self, latest: list[int]) -> None:
        for rank in self.order:
            if latest[rank] < self.last:  # Not `max`, since another thread could run during a call.
                latest[rank] = self.last

    lowest = lowest_done


class RankSets:
    """A program may address any number of sets, so one lasts only while it is cached or in use."""

    def __init__(self, stream: int, size: int) -> None:
        self._stream, self._size = stream, size
        self._cached: dict[frozenset[int], Ranks] = {}
        self._alive: set[weakref.ref[Ranks]] = set()
        self._latest_of_dropped = [0] * size
        self.fetched = [0] * size
        """For each rank, the number of the latest fetch of one of its values."""
        self.held_up = 0
        """The latest command that had to wait for room. Any rank's next one may have been behind it."""
        self.everyone = self.of(range(size))

    def of(self, ranks: Iterable[int]) -> Ranks:
        members = ranks if type(ranks) is frozenset else frozenset(map(operator.index, ranks))
        if found := self._cached.get(members):
            return found
        if not members:
            raise ValueError("a command needs at least one rank")
        if strays := sorted(rank for rank in members if not 0 <= rank < self._size):
            raise ValueError(f"there is no rank {strays[0]}: ranks go from 0 to {self._size - 1}")
        if len(self._cached) >= _MAX_CACHED:
            self._cached = {self.everyone.members: self.everyone}
        made = self._cached[members] = Ranks(self._stream, members, self._latest_of_dropped)
        self._alive.add(weakref.ref(made, self._alive.discard))
        return made

    def latest(self) -> list[int]:
        """For each rank, the number of the latest command that the user gave it."""
        alive = [ranks for each in self._alive.copy() if (ranks := each())]
        # Second, so that a set which is dropped meanwhile is in one or the other.
        latest = self._latest_of_dropped.copy()
        for ranks in alive:
            ranks.raise_to_last(latest)
        return latest

    def given(self) -> list[int]:
        return [max(*each, self.held_up) for each in zip(self.latest(), self.fetched, strict=True)]
