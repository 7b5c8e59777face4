"""The part of a reduction that crosses between islands, on streams. Islands fold in order.

Little data crosses in one hop: everyone sends to everyone, and all fold. More is cut into pieces, each
folded by one owner and sent back, which moves fewer bytes but takes two hops.
"""

from __future__ import annotations

from oarlock._native import fold, width
from oarlock.collectives.meeting import Meeting
from oarlock.wire.values import allocate

_HOP_BYTES = 128 << 10
"""Sending this much more takes about as long as one more hop."""
_ONE_HOP_PEERS = 8
_PIECE_BYTES = 32 << 10


class Scratch:
    """Memory that is kept between collectives, because fresh pages cost more than the copy into them."""

    def __init__(self) -> None:
        self._block = allocate(0)

    def take(self, size_bytes: int) -> memoryview:
        if size_bytes > len(self._block):
            self._block = allocate(size_bytes)
        return self._block[:size_bytes]


_arrivals = Scratch()


class Crossing:
    """One lane: a worker in each island, all carrying the same slice. The host has `lanes` of them."""

    def __init__(self, meeting: Meeting, ranks: list[int], recipe: int, lanes: int) -> None:
        self._meeting, self._ranks, self._recipe = meeting, ranks, recipe
        self._me = meeting.standing.rank
        self._others = [rank for rank in ranks if rank != self._me]
        self._in_bytes, self._out_bytes = width(recipe, False), width(recipe, True)
        extra = lanes * len(self._others) * (self._in_bytes - (self._in_bytes + self._out_bytes) / len(ranks))
        self._one_hop_items = 0.0 if len(ranks) > _ONE_HOP_PEERS else _HOP_BYTES / max(extra, 1e-9)

    def combine(self, data: memoryview, out: memoryview) -> bool:
        """`out` may be `data`. Returns whether an integer did not fit, anywhere in the lane."""
        size, out_size, me = self._in_bytes, self._out_bytes, self._me
        if (items := len(data) // size) < self._one_hop_items:
            return self.gather_and_fold(dict.fromkeys(self._others, data), data, out)
        owners = self._ranks[: max(1, len(data) // _PIECE_BYTES)]
        step = -(-items // len(owners))
        pieces = {rank: data[i * step * size : (i + 1) * step * size] for i, rank in enumerate(owners)}
        results = {
            rank: out[i * step * out_size : (i + 1) * step * out_size] for i, rank in enumerate(owners)
        }
        if me not in pieces:
            self._meeting.exchange(pieces, {})
            return bool(self._meeting.exchange({}, results))
        mine = results.pop(me)
        overflowed = self.gather_and_fold(pieces, pieces.pop(me), mine)
        return bool(self._meeting.exchange(dict.fromkeys(self._others, mine), results, overflowed))

    def gather_and_fold(self, sends: dict[int, memoryview], mine: memoryview, out: memoryview) -> bool:
        size = len(mine)
        block = _arrivals.take(size * len(self._others))
        theirs = {rank: block[i * size : (i + 1) * size] for i, rank in enumerate(self._others)}
        self._meeting.exchange(sends, theirs)
        return fold(self._recipe, out, [theirs.get(rank, mine) for rank in self._ranks])
