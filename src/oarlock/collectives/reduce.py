"""Allreduce: fold inside each island, cross between islands, and share the result inside each again.

Every element folds in the same order whatever the array's size or the route that its bytes take: by rank
within an island, then by island. Everyone hears from everyone, at least indirectly, even with no elements,
so nobody can succeed when members disagree.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from types import MethodType
from typing import NamedTuple

import numpy as np

from oarlock._native import width
from oarlock.collectives.arena import SLOT_BYTES
from oarlock.collectives.crossing import Crossing, Scratch
from oarlock.collectives.folds import WIDE_IN, WIDE_OUT, recipe_for, result_type
from oarlock.collectives.meeting import FLAGGED, Meeting
from oarlock.wire.values import bytes_of

_ONE_ROUND_BYTES = 16 << 10
"""Up to this much in all, every member folds everything, which saves a second round of waiting."""
_LANE_BYTES = 4 << 10
"""The least that is worth a lane, for each stream that the lane needs."""
_CROSSING_BYTES = 4 << 20
"""What a lane carries at a time: enough to hide a network's round trip."""

_partials, _results = Scratch(), Scratch()


class _Round(NamedTuple):
    """Elements `start` to `stop`, cut into pieces of `piece`. This worker's has `mine` of them."""

    start: int
    stop: int
    piece: int
    mine: int


class Reduction:
    """One operation on one dtype and shape, planned once and run many times.

    `run(source, out)` takes C-contiguous arrays that are either the same memory or apart, and returns
    whether an integer did not fit.
    """

    def __init__(self, meeting: Meeting, op: str, dtype: np.dtype, shape: tuple[int, ...]) -> None:
        self._meeting, self._count = meeting, math.prod(shape)
        self._recipe = recipe = recipe_for(op, dtype, len(meeting.ranks))
        self.result = result_type(op, dtype)
        self.what = f"allreduce({op}) of {dtype} {shape}"
        self.fingerprint = meeting.fingerprint(self.what)
        self._size, self._out_size = dtype.itemsize, self.result.itemsize
        islands, size_bytes = meeting.islands, self._count * dtype.itemsize
        if len(islands) == len(meeting.ranks):
            self._crossing = Crossing(meeting, list(meeting.ranks), recipe, 1)
            self._way = Reduction._between_loners
        elif len(islands) > 1:
            lanes = max(1, min(min(map(len, islands)), size_bytes // (_LANE_BYTES * (len(islands) - 1))))
            lane = [island[min(meeting.place, lanes - 1)] for island in islands]
            self._crossing = Crossing(meeting, lane, recipe | WIDE_IN, lanes)
            self._wide_size = width(recipe | WIDE_IN, False)
            rounds = self._rounds(lanes)
            step = max(1, _CROSSING_BYTES // (rounds[0].piece * self._wide_size))
            self._batches = [rounds[at : at + step] for at in range(0, len(rounds), step)]
            self._in_lane = meeting.place < lanes
            self._way = Reduction._across_islands
        elif size_bytes * len(meeting.ranks) <= _ONE_ROUND_BYTES:
            self._way = Reduction._in_one_round
        else:
            size, out_size = self._size, self._out_size
            self._steps = [
                (
                    (start * size, stop * size, piece * size),
                    (recipe, meeting.place, piece * size, mine),
                    (start * out_size, stop * out_size, piece * out_size, 0, 0, piece * out_size),
                )
                for start, stop, piece, mine in self._rounds(len(meeting.ranks))
            ]
            self._way = Reduction._within_island

    @property
    def run(self) -> Callable[[np.ndarray, np.ndarray], bool]:
        """Bound afresh, so that a dropped plan is no cycle, which would wait for a full collection."""
        return MethodType(self._way, self)

    def _rounds(self, owners: int) -> list[_Round]:
        rounds, step = [], SLOT_BYTES // max(self._size, self._out_size)
        line = 64 // self._size
        for start in range(0, max(self._count, 1), step):
            items = min(step, self._count - start)
            piece = max(1, -(-items // (owners * line))) * line  # Whole cache lines.
            mine = max(0, min(piece, items - self._meeting.place * piece))
            rounds.append(_Round(start, start + items, piece, mine))
        return rounds

    def _in_one_round(self, source: np.ndarray, out: np.ndarray) -> bool:
        meeting, size_bytes = self._meeting, self._count * self._size
        island, piece_bytes = meeting.island, size_bytes or 1
        island.post(source, 0, size_bytes, piece_bytes, meeting.tag, 0, 0)
        args = self._recipe, 0, piece_bytes, self._count, out, 0
        if (status := island.fold_into(*args)) >= 0:
            status = meeting.persist(status, island.fold_into, *args)
        return status == FLAGGED

    def _within_island(self, source: np.ndarray, out: np.ndarray) -> bool:
        meeting, overflowed = self._meeting, False
        island, tag = meeting.island, meeting.tag
        for (start, stop, piece_bytes), folding, collecting in self._steps:
            if start:
                meeting.standing.moved()
                meeting.standing.check()
            island.post(source, start, stop, piece_bytes, tag, 0, 0)
            if (status := island.fold_and_post(*folding)) >= 0:
                meeting.persist(status, island.fold_and_post, *folding)
            if (status := island.collect(out, *collecting)) >= 0:
                status = meeting.persist(status, island.collect, out, *collecting)
            overflowed |= status == FLAGGED
        return overflowed

    def _between_loners(self, source: np.ndarray, out: np.ndarray) -> bool:
        data, result, overflowed = bytes_of(source), bytes_of(out), False
        step, size, out_size = _CROSSING_BYTES // self._size, self._size, self._out_size
        for start in range(0, max(self._count, 1), step):
            stop = start + step
            if start:
                self._meeting.standing.moved()
                self._meeting.standing.check()
            overflowed |= self._crossing.combine(
                data[start * size : stop * size], result[start * out_size : stop * out_size]
            )
        return overflowed

    def _across_islands(self, source: np.ndarray, out: np.ndarray) -> bool:
        meeting, overflowed = self._meeting, False
        island, tag = meeting.island, meeting.tag
        size, wide_size, out_size = self._size, self._wide_size, self._out_size
        for batch in self._batches:
            if batch[0].start:
                meeting.standing.moved()
                meeting.standing.check()
            items = sum(each.mine for each in batch)
            partial, result, at = _partials.take(items * wide_size), _results.take(items * out_size), 0
            for start, stop, piece, mine in batch:
                island.post(source, start * size, stop * size, piece * size, tag, 0, 0)
                folding = self._recipe | WIDE_OUT, meeting.place, piece * size, mine, partial, at
                if (status := island.fold_into(*folding)) >= 0:
                    meeting.persist(status, island.fold_into, *folding)
                at += mine * wide_size
            lost, at = self._in_lane and self._crossing.combine(partial, result), 0
            for start, stop, piece, mine in batch:
                piece_bytes = piece * out_size
                island.post(result, at, at := at + mine * out_size, piece_bytes, tag, lost, 0)
                collecting = out, start * out_size, stop * out_size, piece_bytes, 0, 0, piece_bytes
                if (status := island.collect(*collecting)) >= 0:
                    status = meeting.persist(status, island.collect, *collecting)
                overflowed |= status == FLAGGED
        return overflowed
