"""Allreduce. Every element folds in rank order, whatever the array's size or the route its bytes take."""

from __future__ import annotations

import math

import numpy as np

from oarlock.collectives.folds import Fold
from oarlock.collectives.meeting import Meeting
from oarlock.wire.values import allocate, bytes_of

_ROUND_BYTES = 4 << 20
_ONE_HOP_BYTES = 256 << 10
_PIECE_BYTES = 32 << 10


class Reduction:
    """One operation on one dtype and shape, planned once and run many times."""

    def __init__(self, meeting: Meeting, op: str, dtype: np.dtype, shape: tuple[int, ...]) -> None:
        self._meeting, self._item_bytes, self._count = meeting, dtype.itemsize, math.prod(shape)
        self._fold = Fold(op, dtype, len(meeting.ranks))
        self.result = self._fold.result
        self.what = f"allreduce({op}) of {dtype} {shape}"
        self.fingerprint = meeting.fingerprint(self.what)

    def run(self, source: np.ndarray, out: np.ndarray) -> bool:
        """Both are C-contiguous, and either the same memory or apart. Returns whether a sum overflowed."""
        data, result, overflowed = bytes_of(source), bytes_of(out), False
        step, size, out_size = _ROUND_BYTES // self._item_bytes, self._item_bytes, self.result.itemsize
        for start in range(0, max(self._count, 1), step):
            stop = start + step
            overflowed |= self._combine(
                data[start * size : stop * size], result[start * out_size : stop * out_size]
            )
        return overflowed

    def _combine(self, data: memoryview, out: memoryview) -> bool:
        meeting, me = self._meeting, self._meeting.standing.rank
        others = [rank for rank in meeting.ranks if rank != me]
        if len(data) * len(others) <= _ONE_HOP_BYTES and len(others) < 8:
            return self._gather_and_fold(dict.fromkeys(others, data), data, out)
        count, size, out_size = len(data) // self._item_bytes, self._item_bytes, self.result.itemsize
        owners = meeting.ranks[: max(1, len(data) // _PIECE_BYTES)]
        step = -(-count // len(owners))
        pieces = {rank: data[i * step * size : (i + 1) * step * size] for i, rank in enumerate(owners)}
        results = {
            rank: out[i * step * out_size : (i + 1) * step * out_size] for i, rank in enumerate(owners)
        }
        if me not in owners:
            meeting.exchange(pieces, {})
            return bool(meeting.exchange({}, results))
        mine = results.pop(me)
        overflowed = self._gather_and_fold(pieces, pieces.pop(me), mine)
        return bool(meeting.exchange(dict.fromkeys(others, mine), results, overflowed))

    def _gather_and_fold(self, sends: dict[int, memoryview], mine: memoryview, out: memoryview) -> bool:
        meeting, me = self._meeting, self._meeting.standing.rank
        theirs = {rank: allocate(len(mine)) for rank in meeting.ranks if rank != me}
        meeting.exchange(sends, theirs)
        return self._fold(out, [theirs.get(rank, mine) for rank in meeting.ranks])
