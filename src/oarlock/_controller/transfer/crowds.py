"""Joins the swarms of this process's sessions that want one shard at the same time. No I/O.

Their hosts form a line, in which each reads from a few neighbours. Each chunk leaves the controller once, for
whichever session is free to take it, and each host fills one copy. Any thread may use it, and nothing is
locked: a race, like a member that fails, costs only time.
"""

from __future__ import annotations

import os
from collections.abc import Collection, Hashable
from typing import Any
from weakref import WeakValueDictionary

_STEPS = (-1, 1, -4, 4)
"""To a host's neighbours. A plain line would do, but for a slow or lost host, and its length."""


class _Crowd:
    def __init__(self) -> None:
        self.members: list[Member] = []
        self.fillers: dict[str, Member] = {}
        self.line: dict[str, Member] = {}
        self.takers: dict[int, Member] = {}
        self.scouts: dict[None, Member] = {}


_crowds = WeakValueDictionary[Hashable, _Crowd]()


class Member:
    """One push's part in the crowd for one shard."""

    def __init__(self, key: Hashable) -> None:
        self.is_over = False
        self.is_alone = False
        """It has found the others too slow, and takes every chunk itself."""
        self.own_rate = 0.0
        """At which the controller has sent it chunks in a trial."""
        self.found: list[Any] | None = None
        """The holders that its latest search gave."""
        self._missing: dict[str, Collection[int]] = {}
        crowd = _crowds.get(key := (os.getpid(), key))
        if not crowd or all(each.is_over for each in crowd.members):
            crowd = _crowds[key] = _Crowd()
        crowd.members.append(self)
        self._crowd = crowd

    @property
    def pushes(self) -> int:
        """Those that are under way."""
        return sum(not each.is_over for each in self._crowd.members) or 1

    @property
    def has_had_company(self) -> bool:
        return len(self._crowd.members) > 1

    @property
    def _has_failed(self) -> bool:
        return self.is_over and any([*self._missing.values()])

    def scout(self) -> Member:
        """The one whose search, and trial of the link, serve all. Each takes dials, and the GIL."""
        if self._crowd.scouts.setdefault(None, self).is_over:
            self._crowd.scouts[None] = self
        return self._crowd.scouts[None]

    def fills(self, host: str, missing: Collection[int]) -> bool:
        """Whether it is this member that fetches the shard for that host. `missing` shrinks as it does."""
        self._missing[host] = missing
        if self._crowd.fillers.setdefault(host, self) is not self and not self.awaited_on(host):
            self._crowd.fillers[host] = self
        return self._crowd.fillers[host] is self

    def awaited_on(self, host: str) -> int:
        """How many chunks another member has yet to fetch there."""
        filler = self._crowd.fillers[host]
        return 0 if filler is self or filler.is_over else len(filler._missing[host])

    def line_up(self, host: str, chunks: int) -> None:
        """Call it once the host has an entry for the shard, on which others can wait."""
        for chunk in {*range(chunks)}.difference(self._missing[host]):
            self._crowd.takers[chunk] = self
        self._crowd.line[host] = self

    def line(self) -> dict[str, int]:
        """The hosts in their order, and how many chunks each lacks."""
        line = self._crowd.line.copy().items()
        return {host: len(each._missing[host]) for host, each in line if not each._has_failed}

    def neighbours(self, host: str, failed: Collection[str]) -> list[str]:
        """Those of other members."""
        line = [each for each in self.line() if each == host or each not in failed]
        if self.is_alone or host not in line:
            return []
        places = (line.index(host) + step for step in _STEPS)
        near = [line[at] for at in places if 0 <= at < len(line)]
        return [each for each in near if self._crowd.line[each] is not self]

    def is_free(self, chunk: int) -> bool:
        """Whether no other member can be counted on to bring that chunk into the crowd."""
        taker = self._crowd.takers.get(chunk, self)
        return taker is self or self.is_alone or taker._has_failed

    def take(self, chunk: int) -> bool:
        """Call it just before sending a chunk from the controller, and leave that out if this is false."""
        self._crowd.takers.setdefault(chunk, self)
        if is_free := self.is_free(chunk):
            self._crowd.takers[chunk] = self
        return is_free
