"""Decides whose connections a crowded listener gives up, by their addresses. It does no I/O.

An address proves nothing, so it admits nobody. It only decides who has to dial again.

The address with the most connections loses its oldest, and one from which the secret has been proved has 64
times the share of any other. While connections queue up, an unknown address with 8 failed handshakes is shut
out, or every unknown one once 256 have failed. A session's own processes dial again.
"""

from __future__ import annotations

import itertools
from collections import Counter, OrderedDict

_MOST_KNOWN, _MOST_FAILING, _MOST_LISTED = 1 << 16, 256, 512
_MANY_FAILURES, _FORGIVEN_AFTER_S = 8, 10.0
_KNOWN_SHARE = 64
"""A known address may have so many times the handshakes of any other under way."""


class Strangers:
    def __init__(self) -> None:
        self._known: OrderedDict[str, None] = OrderedDict()
        """The addresses from which the secret has been proved."""
        self._under_way, self._failures = Counter[str](), Counter[str]()
        self._failed_at = 0.0

    def begin(self, address: str) -> None:
        self._under_way[address] += 1

    def end(self, address: str) -> None:
        self._under_way[address] -= 1
        if not self._under_way[address]:
            del self._under_way[address]

    def note_proof(self, address: str) -> None:
        self._known[address] = None
        self._known.move_to_end(address)
        if len(self._known) > _MOST_KNOWN:
            self._known.popitem(last=False)

    def note_failure(self, address: str, now: float) -> None:
        if address not in self._known:
            self._failed_at = now
            if address in self._failures or len(self._failures) < _MOST_FAILING:
                self._failures[address] += 1

    def is_flooding(self, address: str, now: float) -> bool:
        """With failures from too many addresses to tell apart, every unknown one is."""
        if now - self._failed_at > _FORGIVEN_AFTER_S:
            self._failures.clear()
        return address not in self._known and (
            self._failures[address] >= _MANY_FAILURES or len(self._failures) >= _MOST_FAILING
        )

    def listing(self) -> tuple[list[str], bool]:
        """For a filter: the flooding addresses and False, or else the latest known ones and True."""
        if len(self._failures) >= _MOST_FAILING:
            return list(itertools.islice(reversed(self._known), _MOST_LISTED)), True
        return [each for each in self._failures if self.is_flooding(each, self._failed_at)], False

    def greediest(self) -> str:
        """The address that is furthest over its share of the handshakes under way."""
        counts = self._under_way
        return max(counts, key=lambda each: counts[each] * (1 if each in self._known else _KNOWN_SHARE))
