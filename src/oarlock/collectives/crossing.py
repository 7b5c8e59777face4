"""The part of a reduction that crosses between islands, on streams. Islands fold in order.

Little data crosses in one hop: everyone sends to everyone, and all fold. More is cut into pieces, each
folded by one owner and sent back, which moves fewer bytes but takes two hops. On one host a hop costs no
more than a send, so there little data is gathered by doubling, which takes the fewest sends.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeAlias

from oarlock._native import fold, width
from oarlock.collectives.meeting import Meeting, Views
from oarlock.wire.values import allocate

_HOP_BYTES = 128 << 10
"""Sending this much more takes about as long as one more hop."""
_ONE_HOP_PEERS = 8
_PIECE_BYTES = 32 << 10
_DOUBLING_BYTES = {"tcp": 128 << 10, "pipe": 64 << 10}
"""Of all members together. Past this the bytes that doubling passes on cost more than the sends it saves."""

Trip: TypeAlias = Callable[[], bool]
"""Returns whether an integer did not fit, anywhere in the lane."""


class Leg(NamedTuple):
    """One hop, and the fold that follows it, which says whether an integer did not fit."""

    sends: Views
    receives: Views
    fold: Callable[[], bool] = bool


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
        spec = meeting.standing.spec
        on_one_host = spec.part_of(ranks[0]) is spec.part_of(ranks[-1])
        self._doubling_bytes = _DOUBLING_BYTES.get(spec.transport, 0) if on_one_host else -1
        self.others = [rank for rank in ranks if rank != self._me]
        self._in_bytes, self._out_bytes = width(recipe, False), width(recipe, True)
        extra = lanes * len(self.others) * (self._in_bytes - (self._in_bytes + self._out_bytes) / len(ranks))
        self._one_hop_items = -1.0 if len(ranks) > _ONE_HOP_PEERS else _HOP_BYTES / max(extra, 1e-9)

    def plan(self, data: memoryview, out: memoryview) -> Trip:
        """`out` may be `data`."""
        if len(data) * len(self._ranks) <= self._doubling_bytes:
            return self._plan_doubling(data, out)
        return partial(self.travel, self.legs(data, out))

    def travel(self, legs: list[Leg]) -> bool:
        flags = 0
        for sends, receives, fold_them in legs:
            flags = self._meeting.exchange(sends, receives, flags) | fold_them()
        return bool(flags)

    def legs(self, data: memoryview, out: memoryview) -> list[Leg]:
        """Every member of the lane gets the same number, one or two."""
        size, out_size, me = self._in_bytes, self._out_bytes, self._me
        if (items := len(data) // size) <= self._one_hop_items:
            return [self.folding_leg(dict.fromkeys(self.others, data), data, out)]
        owners = self._ranks[: max(1, len(data) // _PIECE_BYTES)]
        step = -(-items // len(owners))
        pieces = {rank: data[i * step * size : (i + 1) * step * size] for i, rank in enumerate(owners)}
        results = {
            rank: out[i * step * out_size : (i + 1) * step * out_size] for i, rank in enumerate(owners)
        }
        if me not in pieces:
            return [Leg(pieces, {}), Leg({}, results)]
        mine = results.pop(me)
        return [
            self.folding_leg(pieces, pieces.pop(me), mine),
            Leg(dict.fromkeys(self.others, mine), results),
        ]

    def folding_leg(self, sends: Views, mine: memoryview, out: memoryview) -> Leg:
        """Folds what arrives from each of the others with `mine`."""
        size = len(mine)
        block = _arrivals.take(size * len(self.others))
        theirs = {rank: block[i * size : (i + 1) * size] for i, rank in enumerate(self.others)}
        sources = [theirs.get(rank, mine) for rank in self._ranks]
        return Leg(sends, theirs, partial(fold, self._recipe, out, sources))

    def _plan_doubling(self, data: memoryview, out: memoryview) -> Trip:
        """Row `k` of the block is from the member `k` places after this one. Each hop doubles the rows."""
        ranks, size, exchange, recipe = self._ranks, len(data), self._meeting.exchange, self._recipe
        count, place = len(ranks), ranks.index(self._me)
        block, hops = _arrivals.take(size * count), []
        for rows in (1 << hop for hop in range((count - 1).bit_length())):
            stop = min(2 * rows, count) * size
            sent, received = block[: stop - rows * size], block[rows * size : stop]
            hops.append(({ranks[place - rows]: sent}, {ranks[(place + rows) % count]: received}))
        sources = [block[(index - place) % count * size :][:size] for index in range(count)]

        def run() -> bool:
            sources[place][:] = data
            for sends, receives in hops:
                exchange(sends, receives)
            return fold(recipe, out, sources)

        return run
