"""The part of a reduction that crosses between islands, on streams. Islands fold in order.

Little data crosses in one hop: everyone sends to everyone, and all fold. More is cut into pieces, each
folded by one owner and sent back, which moves fewer bytes but takes two hops. On one host a hop costs no
more than a send, so there little data is gathered by doubling, which takes the fewest sends.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TypeAlias

from oarlock._native import fold, width
from oarlock.collectives.meeting import Chores, Meeting
from oarlock.wire.values import allocate

_HOP_BYTES = 128 << 10
"""Sending this much more takes about as long as one more hop."""
_ONE_HOP_PEERS = 8
_PIECE_BYTES = 32 << 10
_DOUBLING_BYTES = {"tcp": 128 << 10, "pipe": 64 << 10}
"""Of all members together. Past this the bytes that doubling passes on cost more than the sends it saves."""

Trip: TypeAlias = Callable[[Chores, Chores], bool]
"""Does the first chores before it writes its result, and the second after it has read its data.

It returns whether an integer did not fit, anywhere in the lane.
"""


def stay(first: Chores, second: Chores) -> bool:
    """The trip of a worker that is in no lane."""
    for chore in (*first, *second):
        chore()
    return False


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
        self._others = [rank for rank in ranks if rank != self._me]
        self._in_bytes, self._out_bytes = width(recipe, False), width(recipe, True)
        extra = lanes * len(self._others) * (self._in_bytes - (self._in_bytes + self._out_bytes) / len(ranks))
        self._one_hop_items = 0.0 if len(ranks) > _ONE_HOP_PEERS else _HOP_BYTES / max(extra, 1e-9)

    def plan(self, data: memoryview, out: memoryview) -> Trip:
        """`out` may be `data`."""
        size, out_size, me, exchange = self._in_bytes, self._out_bytes, self._me, self._meeting.exchange
        if len(data) * len(self._ranks) <= self._doubling_bytes:
            return self._plan_doubling(data, out)
        if (items := len(data) // size) < self._one_hop_items:
            return self.plan_fold(dict.fromkeys(self._others, data), data, out)
        owners = self._ranks[: max(1, len(data) // _PIECE_BYTES)]
        step = -(-items // len(owners))
        pieces = {rank: data[i * step * size : (i + 1) * step * size] for i, rank in enumerate(owners)}
        results = {
            rank: out[i * step * out_size : (i + 1) * step * out_size] for i, rank in enumerate(owners)
        }
        if me not in pieces:
            return lambda first, second: bool(
                exchange(pieces, {}, 0, first) | exchange({}, results, 0, second)
            )
        mine = results.pop(me)
        fold_mine, sends = self.plan_fold(pieces, pieces.pop(me), mine), dict.fromkeys(self._others, mine)
        return lambda first, second: bool(exchange(sends, results, fold_mine(first, ()), second))

    def plan_fold(self, sends: dict[int, memoryview], mine: memoryview, out: memoryview) -> Trip:
        """Sends, and folds what arrives from each of the others with `mine`."""
        size, exchange, recipe = len(mine), self._meeting.exchange, self._recipe
        block = _arrivals.take(size * len(self._others))
        theirs = {rank: block[i * size : (i + 1) * size] for i, rank in enumerate(self._others)}
        sources = [theirs.get(rank, mine) for rank in self._ranks]

        def run(first: Chores, second: Chores) -> bool:
            exchange(sends, theirs, 0, first)
            overflowed = fold(recipe, out, sources)
            for chore in second:
                chore()
            return overflowed

        return run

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

        def run(first: Chores, second: Chores) -> bool:
            sources[place][:] = data
            stay(first, second)
            for sends, receives in hops:
                exchange(sends, receives)
            return fold(recipe, out, sources)

        return run
