"""Allreduce: fold inside each island, cross between islands, and share the result inside each again.

Every element folds in the same order whatever the array's size or the route that its bytes take: by rank
within an island, then by island. Everyone hears from everyone, at least indirectly, even with no elements,
so nobody can succeed when members disagree.
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from oarlock._native import width
from oarlock.collectives.arena import SLOT_BYTES
from oarlock.collectives.conveyor import LAG, Batch, convey
from oarlock.collectives.crossing import Crossing, Leg, Scratch
from oarlock.collectives.folds import WIDE_IN, WIDE_OUT, recipe_for
from oarlock.collectives.meeting import FLAGGED, Meeting
from oarlock.collectives.turns import Step, cut, in_turn
from oarlock.wire.values import bytes_of

_ONE_ROUND_BYTES = 16 << 10
"""Up to this much in all, every member folds everything, which saves a second round of waiting."""
_PIECE_BYTES = 1 << 10
"""The least that is worth fetching from every other member."""
_LANE_BYTES = 4 << 10
"""The least that is worth a lane, for each stream that the lane needs."""
_CROSSING_BYTES = 2 << 20
"""What a lane carries in one batch. `LAG` of them are enough to hide a network's round trip."""
_STAGED_BYTES = 64 << 10
"""Copying up to this much in and out costs less than planning a crossing afresh for the caller's arrays."""

_partials, _results = ([Scratch() for _ in range(LAG + 1)] for _ in range(2))


class _Round(NamedTuple):
    """Elements `start` to `stop`, cut into pieces of `piece`. This worker's has `mine` of them."""

    start: int
    stop: int
    piece: int
    mine: int


class _Batch(NamedTuple):
    """What crosses at one time: rounds, each with room for this worker's piece before and after."""

    rounds: list[tuple[_Round, memoryview, memoryview]]
    legs: list[Leg]


def plan_allreduce(meeting: Meeting, op: str, dtype: np.dtype, items: int) -> Step:
    """The step takes C-contiguous arrays that are either the same memory or apart."""
    recipe, members = recipe_for(op, dtype, len(meeting.ranks)), len(meeting.ranks)
    if len(meeting.islands) == members:
        return _between_loners(meeting, recipe, items)
    if len(meeting.islands) > 1:
        return _across_islands(meeting, recipe, items)
    if items * dtype.itemsize * members <= _ONE_ROUND_BYTES:
        return _in_one_round(meeting, recipe, items)
    # Where members take turns on processors, nobody should have to be switched in just to fold a piece.
    pooled = meeting.cores < members and not meeting.seat.berthed
    reduce = meeting.island.reduce_pooled if pooled else meeting.island.reduce
    rounds = _rounds(meeting, recipe, items, meeting.cores if pooled else members)
    return in_turn(meeting, (_in_pieces(meeting, reduce, recipe, *each[:3]) for each in rounds))


def _rounds(meeting: Meeting, recipe: int, items: int, owners: int) -> Iterator[_Round]:
    size = width(recipe, False)
    for start, stop in cut(0, items, SLOT_BYTES // max(size, width(recipe, True))):
        # Whole cache lines, before the fold and after it.
        piece = max(-(-(stop - start) // (owners * 64)) * 64, _PIECE_BYTES // size)
        yield _Round(start, stop, piece, max(0, min(piece, stop - start - meeting.place * piece)))


def _in_one_round(meeting: Meeting, recipe: int, items: int) -> Step:
    post, fold_into, size_bytes = meeting.island.post, meeting.island.fold_into, items * width(recipe, False)

    def run(source: np.ndarray, out: np.ndarray) -> bool:
        post(source, 0, size_bytes, size_bytes or 1, meeting.tag, 0, 0)
        args = recipe, 0, size_bytes, items, out, 0
        if (status := fold_into(*args)) >= 0:
            status = meeting.persist(status, fold_into, *args)
        return status == FLAGGED

    return run


def _in_pieces(
    meeting: Meeting, reduce: Callable[..., int], recipe: int, start: int, stop: int, piece: int
) -> Step:
    def run(source: np.ndarray, out: np.ndarray) -> bool:
        if (status := reduce(source, out, meeting.tag, recipe, start, stop, piece)) >= 0:
            status = meeting.persist(status, reduce, source, out, meeting.tag, recipe, start, stop, piece)
        return status == FLAGGED

    return run


def _between_loners(meeting: Meeting, recipe: int, items: int) -> Step:
    crossing = Crossing(meeting, list(meeting.ranks), recipe, 1)
    size, out_size = width(recipe, False), width(recipe, True)

    def run_whole(source: np.ndarray, out: np.ndarray) -> bool:
        return crossing.plan(bytes_of(source), bytes_of(out))()

    def run_batches(source: np.ndarray, out: np.ndarray) -> bool:
        data, result, lost = bytes_of(source), bytes_of(out), set[bool]()
        views = (
            (data[start * size : stop * size], result[start * out_size : stop * out_size])
            for start, stop in cut(0, items, _CROSSING_BYTES // size)
        )
        convey(meeting, crossing.others, ((crossing.legs(*each), lost.add) for each in views))
        return True in lost

    if items * size > _STAGED_BYTES:
        return run_batches if items * size > _CROSSING_BYTES else run_whole
    data, result = _partials[0].take(items * size), _results[0].take(items * out_size)
    cross = crossing.plan(data, result)

    def run_staged(source: np.ndarray, out: np.ndarray) -> bool:
        data[:] = bytes_of(source)
        overflowed = cross()
        bytes_of(out)[:] = result
        return overflowed

    return run_staged


def _across_islands(meeting: Meeting, recipe: int, items: int) -> Step:
    """Each of the first few workers on a host carries its piece over a lane of its own."""
    islands, wide_size, out_size = meeting.islands, width(recipe | WIDE_IN, False), width(recipe, True)
    worth = items * wide_size // (_LANE_BYTES * (len(islands) - 1))
    lanes = max(1, min(*map(len, islands), worth))
    lane = [island[min(meeting.place, lanes - 1)] for island in islands]
    crossing = Crossing(meeting, lane, recipe | WIDE_IN, lanes)

    @functools.cache
    def load(turn: int, *sizes: int) -> tuple[list[memoryview], list[Leg], list[memoryview]]:
        """Room for pieces of these sizes before the crossing and after it, and the crossing itself."""
        partial = _partials[turn].take(sum(sizes) * wide_size)
        result = _results[turn].take(sum(sizes) * out_size)
        starts = list(itertools.accumulate(sizes, initial=0))[:-1]
        legs = crossing.legs(partial, result) if meeting.place < lanes else []
        return [partial[at * wide_size :] for at in starts], legs, [result[at * out_size :] for at in starts]

    rounds = list(_rounds(meeting, recipe, items, lanes))
    batches: list[_Batch] = []
    for start, stop in cut(0, len(rounds), max(1, _CROSSING_BYTES // (rounds[0].piece * wide_size))):
        partials, legs, results = load(len(batches) % (LAG + 1), *(each.mine for each in rounds[start:stop]))
        batches.append(_Batch(list(zip(rounds[start:stop], partials, results, strict=True)), legs))
    carrier = _Carrier(meeting, recipe, crossing, batches)
    return carrier.run_whole if len(batches) == 1 else carrier.run_batches


class _Carrier:
    """Folds each batch on the island before it crosses, and shares it there afterwards."""

    def __init__(self, meeting: Meeting, recipe: int, crossing: Crossing, batches: list[_Batch]) -> None:
        self._meeting, self._crossing, self._batches = meeting, crossing, batches
        self._recipe, self._size = recipe | WIDE_OUT, width(recipe, True)
        self._fold_mine, self._share_mine = meeting.island.fold_mine, meeting.island.share_mine
        self._overflowed = False

    def run_whole(self, source: np.ndarray, out: np.ndarray) -> bool:
        self._overflowed, batch = False, self._batches[0]
        self._fold(batch, source)
        self._share(batch, out, self._crossing.travel(batch.legs))
        return self._overflowed

    def run_batches(self, source: np.ndarray, out: np.ndarray) -> bool:
        def folded() -> Iterator[Batch]:
            for batch in self._batches:
                self._fold(batch, source)
                yield batch.legs, functools.partial(self._share, batch, out)

        self._overflowed = False
        convey(self._meeting, self._crossing.others, folded())
        return self._overflowed

    def _fold(self, batch: _Batch, source: np.ndarray) -> None:
        for (start, stop, piece, _), mine, _ in batch.rounds:
            args = source, mine, self._meeting.tag, self._recipe, start, stop, piece
            if (status := self._fold_mine(*args)) >= 0:
                self._meeting.persist(status, self._fold_mine, *args)

    def _share(self, batch: _Batch, out: np.ndarray, lost: bool) -> None:
        for (start, stop, piece, _), _, mine in batch.rounds:
            args = mine, out, self._meeting.tag, lost, self._size, start, stop, piece
            if (status := self._share_mine(*args)) >= 0:
                status = self._meeting.persist(status, self._share_mine, *args)
            self._overflowed |= status == FLAGGED
