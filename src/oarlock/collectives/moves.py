"""Plans the collectives that only move bytes. They differ in who sends, who receives, and what each gets.

Arrays are rows of equal length, one for each member or one in all. Neighbours pass rows through their
island. A row crosses to another island once: straight to its receiver, or to one member who relays it.
Everyone hears from everyone, at least indirectly, so nobody can succeed when members disagree.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import NamedTuple

from oarlock.collectives.arena import SLOT_BYTES
from oarlock.collectives.loans import LOAN_BYTES, Round, by_loan
from oarlock.collectives.meeting import Meeting
from oarlock.collectives.steps import Pieces, copy, empty_round, exchange, island_round, roll_call
from oarlock.collectives.turns import Step, cut, in_turn

_WINDOW_BYTES = 1 << 20
"""How much of a row crosses at a time: little enough to be in cache still, after its checksum."""
_SMALL_BYTES = 64 << 10
"""Up to this much, hops cost more than bytes. It is also the least that is worth a stream of its own."""
_FEW_ISLANDS = 8
_EMPTY = slice(0, 0)


class Pattern(NamedTuple):
    name: str
    from_root: bool = False
    to_root: bool = False
    dealt: bool = False
    """The source has a row for each member. Otherwise all receivers get the whole of it."""
    lent_over_bytes: float = math.inf
    """A larger source is read where it lies. Slots are faster while the arrays stay in cache, where several
    would read the same pages, and where a gather's root would read alone."""


BROADCAST = Pattern("broadcast", from_root=True)
SCATTER = Pattern("scatter", from_root=True, dealt=True, lent_over_bytes=4 << 20)
GATHER = Pattern("gather", to_root=True)
ALLGATHER = Pattern("allgather")
ALLTOALL = Pattern("alltoall", dealt=True, lent_over_bytes=16 << 20)


class Move:
    """This worker's part in moving rows of `row_bytes`."""

    def __init__(self, meeting: Meeting, pattern: Pattern, root: int, row_bytes: int) -> None:
        self._meeting, self._pattern, self._root, self._row_bytes = meeting, pattern, root, row_bytes
        self._me, self._near = meeting.standing.rank, meeting.neighbours
        self._far = [island for island in meeting.islands if island is not self._near]
        self._offsets = {rank: index * row_bytes for index, rank in enumerate(meeting.ranks)}
        self.sends = self._me == root or not pattern.from_root
        self.receives = self._me == root or not pattern.to_root

    def plan(self) -> Step:
        through_slots = in_turn(self._meeting, self._steps())
        large = self._row_bytes * len(self._near) > self._pattern.lent_over_bytes
        if self._far or len(self._near) == 1 or self._row_bytes < LOAN_BYTES or not large:
            return through_slots
        return by_loan(self._meeting, self._loans, through_slots)

    def _loans(self, source: memoryview, out: memoryview) -> Iterator[Round]:
        me, near, place = self._me, self._near, self._meeting.place
        # Each starts at a different neighbour, so that they do not all pin one process's pages at once.
        senders = (
            [near.index(self._root)] if self._pattern.from_root else [*range(place, len(near)), *range(place)]
        )
        for start, stop in cut(0, self._row_bytes, LOAN_BYTES):
            lent = {
                each: (self._offsets[peer] + start, self._offsets[peer] + stop)
                for each, peer in enumerate(near)
                if self.sends and peer != me
            }
            wanted = {each: out[self._in_result(near[each]) :][start:stop] for each in senders}
            own = wanted.pop(place, None)
            yield lent, wanted
            if own is not None:
                own[:] = source[self._in_source(me) :][start:stop]

    def _steps(self) -> Iterator[Step]:
        meeting, pattern = self._meeting, self._pattern
        if not self._far:
            yield from self._within_island(0, self._row_bytes)
            return
        # With a root, the data alone does not bring word from everyone. Where that saves a hop, each
        # island's first member vouches for it in the same exchange, between two rounds of the island.
        rooted = pattern.from_root or pattern.to_root
        vouch = rooted and self._row_bytes <= _SMALL_BYTES and len(meeting.islands) <= _FEW_ISLANDS
        if rooted and not vouch:
            yield roll_call(meeting)
        if pattern is BROADCAST:
            yield from self._down_tree(vouch)
        else:
            for start, stop in cut(0, self._row_bytes, _WINDOW_BYTES):
                yield from self._within_island(start, stop)
                if pattern is ALLGATHER:
                    yield from self._through_relays(start, stop)
                else:
                    yield from self._directly(start, stop, vouch)
        if vouch and len(self._near) > 1:
            yield empty_round(meeting)

    def _in_source(self, receiver: int) -> int:
        return self._offsets[receiver] if self._pattern.dealt else 0

    def _in_result(self, sender: int) -> int:
        return 0 if self._pattern.from_root else self._offsets[sender]

    def _within_island(self, start: int, stop: int) -> Iterator[Step]:
        """Moves bytes `start` to `stop` of each row whose sender and receiver are both on this island."""
        meeting, pattern, near, me = self._meeting, self._pattern, self._near, self._me
        if len(near) == 1:
            if self.sends and self.receives:
                source = self._in_source(me)
                for at, end in cut(start, stop, _WINDOW_BYTES):
                    yield copy(source + at, source + end, self._in_result(me) + at)
            return
        if (pattern.from_root or pattern.to_root) and self._root not in near:
            if not start:
                yield empty_round(meeting)
            return
        piece = meeting.place if pattern.dealt else 0
        first = near.index(self._root) if pattern.from_root else 0
        for at, end in cut(start, stop, SLOT_BYTES // (len(near) if pattern.dealt else 1) & -64):
            posted, read = (
                Pieces(offset(near[0]) + at, offset(near[-1]) + end, end - at, self._row_bytes)
                for offset in (self._in_source, self._in_result)
            )
            yield island_round(
                meeting, posted if self.sends else Pieces(), read if self.receives else Pieces(), piece, first
            )

    def _exchange(
        self, sends: dict[int, slice], receives: dict[int, slice], vouch: bool = False, relayed: bool = False
    ) -> Iterator[Step]:
        if vouch and not self._meeting.place:
            roll = {island[0]: _EMPTY for island in self._far}
            sends, receives = roll | sends, roll | receives
        if sends or receives:
            yield exchange(self._meeting, sends, receives, relayed)

    def _directly(self, start: int, stop: int, vouch: bool) -> Iterator[Step]:
        sends, receives = {}, {}
        for island in self._far:
            for peer in island:
                if self.sends and (peer == self._root or not self._pattern.to_root):
                    sends[peer] = slice(self._in_source(peer) + start, self._in_source(peer) + stop)
                if self.receives and (peer == self._root or not self._pattern.from_root):
                    receives[peer] = slice(self._in_result(peer) + start, self._in_result(peer) + stop)
        return self._exchange(sends, receives, vouch)

    def _through_relays(self, start: int, stop: int) -> Iterator[Step]:
        """Each row goes to one member of every other island: the one in the same place, wrapping round."""
        place, count, offsets = self._meeting.place, len(self._near), self._offsets
        yield from self._exchange(
            {island[place % len(island)]: slice(start, stop) for island in self._far},
            {
                peer: slice(offsets[peer] + start, offsets[peer] + stop)
                for island in self._far
                for peer in island[place::count]
            },
        )
        for island in self._far:
            for low, high in cut(0, len(island), count):
                last = offsets[island[high - 1]] + stop
                yield from self._relay(
                    Pieces(offsets[island[low]] + start, last, stop - start, self._row_bytes)
                )

    def _relay(self, held: Pieces) -> Iterator[Step]:
        """Gives every neighbour all of `held`, of which the first few have a piece each."""
        if len(self._near) > 1:
            mine = held.start + self._meeting.place * held.step
            for at, end in cut(0, held.width, SLOT_BYTES):
                posted = Pieces(min(mine + at, held.stop), min(mine + end, held.stop), end - at)
                read = Pieces(held.start + at, held.stop, end - at, held.step)
                yield island_round(self._meeting, posted, read, relayed=True)

    def _down_tree(self, vouch: bool) -> Iterator[Step]:
        """A broadcast. The larger it is, the fewer islands each one feeds: all, then two, then one.

        An island passes one window on while it gets the next, and several members carry a stripe each.
        """
        meeting, size_bytes = self._meeting, self._row_bytes
        islands = sorted(meeting.islands, key=lambda island: self._root not in island)
        fanout = _FEW_ISLANDS if size_bytes <= _SMALL_BYTES else 2 if size_bytes <= 2 * _WINDOW_BYTES else 1
        lanes = max(1, min(min(map(len, islands)), min(size_bytes, _WINDOW_BYTES) // _SMALL_BYTES))
        index, place = islands.index(self._near), meeting.place
        carriers = [island[place] for island in islands] if place < lanes else []
        children = carriers[index * fanout + 1 :][:fanout]
        onward: dict[int, slice] = {}
        for start, stop in cut(0, size_bytes, _WINDOW_BYTES):
            yield from self._within_island(start, stop)
            width = -(-(stop - start) // lanes)
            stripe = slice(min(start + place * width, stop), min(start + (place + 1) * width, stop))
            if index:
                receives = {carriers[(index - 1) // fanout]: stripe} if carriers else {}
                yield from self._exchange(onward, receives, vouch, relayed=True)
                onward = dict.fromkeys(children, stripe)
                yield from self._relay(Pieces(start, stop, width, width))
            else:
                yield from self._exchange(dict.fromkeys(children, stripe), {}, vouch, relayed=True)
        yield from self._exchange(onward, {}, relayed=True)
