"""The part of a reduction that crosses between islands, on streams. Islands fold in order.

Little data crosses in one hop: everyone sends to everyone, and all fold. More is cut into pieces, each
folded by one owner and sent back, which moves fewer bytes but takes two hops.
"""

from __future__ import annotations

from collections.abc import Callable

from oarlock._native import fold, width
from oarlock.collectives.meeting import Meeting
from oarlock.wire.values import allocate

_HOP_BYTES = 128 << 10
"""Sending this much more takes about as long as one more hop."""
_ONE_HOP_PEERS = 8
_PIECE_BYTES = 32 << 10
_BATCH_BYTES = 4 << 20


class Scratch:
    """Memory that is kept between collectives, because fresh pages cost more than the copy into them.

    A plan may hold on to what it took. Blocks double, so all the old ones together are less than the newest.
    """

    def __init__(self) -> None:
        self._block = allocate(0)

    def take(self, size_bytes: int) -> memoryview:
        if size_bytes > len(self._block):
            self._block = allocate(1 << (size_bytes - 1).bit_length())
        return self._block[:size_bytes]


_arrivals = Scratch()


class Crossing:
    """One lane: a worker in each island, all carrying the same slice. The host has `lanes` of them."""

    def __init__(self, meeting: Meeting, ranks: list[int], recipe: int, lanes: int) -> None:
        self._meeting, self._ranks, self._recipe = meeting, ranks, recipe
        self._me = meeting.standing.rank
        self.batch_bytes = _BATCH_BYTES
        self._others = [rank for rank in ranks if rank != self._me]
        self._in_bytes, self._out_bytes = width(recipe, False), width(recipe, True)
        extra = lanes * len(self._others) * (self._in_bytes - (self._in_bytes + self._out_bytes) / len(ranks))
        self._one_hop_items = 0.0 if len(ranks) > _ONE_HOP_PEERS else _HOP_BYTES / max(extra, 1e-9)

    def plan(self, data: memoryview, out: memoryview) -> Callable[[], bool]:
        """`out` may be `data`. A run returns whether an integer did not fit, anywhere in the lane."""
        size, out_size, me, exchange = self._in_bytes, self._out_bytes, self._me, self._meeting.exchange
        if (items := len(data) // size) < self._one_hop_items:
            return self.plan_fold(dict.fromkeys(self._others, data), data, out)
        owners = self._ranks[: max(1, len(data) // _PIECE_BYTES)]
        step = -(-items // len(owners))
        pieces = {rank: data[i * step * size : (i + 1) * step * size] for i, rank in enumerate(owners)}
        results = {
            rank: out[i * step * out_size : (i + 1) * step * out_size] for i, rank in enumerate(owners)
        }
        if me not in pieces:
            return lambda: bool(exchange(pieces, {}) | exchange({}, results))
        mine = results.pop(me)
        fold_mine, sends = self.plan_fold(pieces, pieces.pop(me), mine), dict.fromkeys(self._others, mine)
        return lambda: bool(exchange(sends, results, fold_mine()))

    def plan_fold(
        self, sends: dict[int, memoryview], mine: memoryview, out: memoryview
    ) -> Callable[[], bool]:
        """Sends, and folds what arrives from each of the others with `mine`."""
        size, exchange, recipe = len(mine), self._meeting.exchange, self._recipe
        block = _arrivals.take(size * len(self._others))
        theirs = {rank: block[i * size : (i + 1) * size] for i, rank in enumerate(self._others)}
        sources = [theirs.get(rank, mine) for rank in self._ranks]

        def run() -> bool:
            exchange(sends, theirs)
            return fold(recipe, out, sources)

        return run
