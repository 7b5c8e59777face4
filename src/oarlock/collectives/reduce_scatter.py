"""Plans a reduction that leaves each member one row of the result.

Elements fold exactly as in an allreduce: by rank within an island, staying wide, and then by island. Each
island sends one partial row to each member elsewhere, empty or not, so everyone hears from everyone.
"""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np

from oarlock._native import width
from oarlock.collectives.arena import SLOT_BYTES
from oarlock.collectives.crossing import Crossing, Scratch
from oarlock.collectives.folds import WIDE_IN, WIDE_OUT, recipe_for
from oarlock.collectives.meeting import FLAGGED, Meeting
from oarlock.collectives.reduce import plan_allreduce
from oarlock.collectives.turns import Step, cut, in_turn
from oarlock.wire.values import bytes_of

_CROSSING_BYTES = 4 << 20
"""Of all rows together, at a time."""

_partials = Scratch()


class ReduceScatter:
    """This worker's part in reducing rows of `items` elements."""

    def __init__(self, meeting: Meeting, op: str, dtype: np.dtype, items: int) -> None:
        self._meeting, self._items, self._count = meeting, items, len(meeting.ranks)
        self._recipe = recipe = recipe_for(op, dtype, self._count)
        self._size, self._out_size = dtype.itemsize, width(recipe, True)
        self._can_overflow = dtype.kind in "iu" and op in ("sum", "prod")
        # Leaves room in the slot for each piece's padding, whichever island its row is for.
        self._round_items = (SLOT_BYTES // self._count - 64 * (len(meeting.islands) > 1) & -64) // self._size

    def plan(self) -> Step:
        meeting = self._meeting
        reduce = in_turn(meeting, self._steps())
        if not self._can_overflow:
            return reduce
        flag = np.zeros(1, np.uint8)
        spread = plan_allreduce(meeting, "max", flag.dtype, 1)

        def run(source: np.ndarray, out: np.ndarray) -> bool:
            flag[0] = bool(reduce(source, out))
            spread(flag, flag)
            return bool(flag[0])

        return run

    def _steps(self) -> Iterator[Step]:
        meeting = self._meeting
        if len(meeting.islands) == 1:
            for start, stop in cut(0, self._items, self._round_items):
                yield self._round(self._recipe, start, stop, [(meeting.place, start * self._out_size)])
        else:
            window = _CROSSING_BYTES // self._count // width(self._recipe | WIDE_IN, False)
            for start, stop in cut(0, self._items, window):
                yield self._across_islands(start, stop)

    def _round(self, recipe: int, start: int, stop: int, rows: list[tuple[int, int]]) -> Step:
        """Posts elements `start` to `stop` of every row. Folds each of `rows` into its offset."""
        meeting, size, row_bytes = self._meeting, self._size, self._items * self._size
        post, fold_into, items = meeting.island.post, meeting.island.fold_into, stop - start
        first, last, piece_bytes = (
            start * size,
            (self._count - 1) * row_bytes + stop * size,
            items * size or 1,
        )

        def run(source: np.ndarray, out: np.ndarray) -> bool:
            post(source, first, last, piece_bytes, meeting.tag, 0, row_bytes)
            for row, at in rows:
                if (status := fold_into(recipe, row, piece_bytes, items, out, at)) >= 0:
                    status = meeting.persist(status, fold_into, recipe, row, piece_bytes, items, out, at)
            # Of several rows none can overflow, because they stay wide.
            return status == FLAGGED

        return run

    def _across_islands(self, start: int, stop: int) -> Step:
        """On every island, a member's row is folded by the one in the same place, wrapping round."""
        meeting, me, ranks = self._meeting, self._meeting.standing.rank, self._meeting.ranks
        alone = len(meeting.islands) == self._count
        recipe = self._recipe if alone else self._recipe | WIDE_IN
        size = width(recipe, False)
        part_bytes = (stop - start) * size
        rows = [
            ranks.index(rank)
            for island in meeting.islands
            for rank in island[meeting.place :: len(meeting.neighbours)]
        ]
        lane = [island[meeting.place % len(island)] for island in meeting.islands]
        crossing = Crossing(meeting, lane, recipe, 1)
        if alone:
            offsets, rounds = [(row * self._items + start) * size for row in rows], []
        else:
            offsets = [index * part_bytes for index in range(len(rows))]
            rounds = [
                self._round(
                    self._recipe | WIDE_OUT,
                    at,
                    end,
                    [(row, offset + (at - start) * size) for row, offset in zip(rows, offsets, strict=True)],
                )
                for at, end in cut(start, stop, self._round_items)
            ]

        def run(source: np.ndarray, out: np.ndarray) -> bool:
            data = bytes_of(source) if alone else _partials.take(len(rows) * part_bytes)
            for fold in rounds:
                fold(source, np.asarray(data))
            parts = {ranks[row]: data[at : at + part_bytes] for row, at in zip(rows, offsets, strict=True)}
            result = bytes_of(out)[start * self._out_size : stop * self._out_size]
            return crossing.travel([crossing.folding_leg(parts, parts.pop(me), result)])

        return run
