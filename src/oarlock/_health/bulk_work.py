"""Fits a worker's bulk transfers into the gaps between its steps.

A step needs a core for each worker at once, and a clear link, at each of its collectives. So work that takes
a tenth of either can make it several times as slow. A wrong guess here only costs time.
journal/bulk-traffic-gives-way.md has the measurements.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterator
from typing import TypeAlias

from oarlock._health.status_table import ENTERED_IN, IN_GROUPS, MOVED_NS, STREAMS, Row, StatusTable
from oarlock._protocol.commands import RECENT_S
from oarlock._protocol.timing import now_s

Piece: TypeAlias = Callable[[], contextlib.AbstractContextManager[None]]
"""`BulkWork.piece`, or `nullcontext` for a transfer that must not wait."""
BULK_BYTES = 4 << 20
"""A smaller value never waits, as it is likely to be a step's own."""
_MOST_OWN_BYTES, _OWN_COMMANDS = 64 << 20, 32
"""So is an argument or result up to this size, within so many commands of its stream's last collective."""
_WAIT_PER_WORK, _LONGEST_WAIT_S = 7, 0.15
"""So a transfer has an eighth of the time even if steps leave no gaps, and is never taken for silent."""
_STILL_S = 0.03
"""A command that has finished no collective for this long is computing, or waiting for something else."""
_LOOK_S = 0.001


class BulkWork:
    """Any thread may use it. They share one allowance, in which time that overlaps counts once."""

    def __init__(self, table: StatusTable, rank: int) -> None:
        self._table, self._rank = table, rank
        self._allowance_s, self._counted_to_s = _LONGEST_WAIT_S, 0.0

    @contextlib.contextmanager
    def piece(self) -> Iterator[None]:
        """Goes around the work on about a chunk. Afterwards it waits for any step that is under way."""
        began_s = now_s()
        yield
        self._count(began_s, _WAIT_PER_WORK)
        while self._allowance_s > 0 and any(map(_is_in_step, self._rows())):
            began_s = now_s()
            time.sleep(_LOOK_S)
            self._count(began_s, -1)

    def piece_for(self, stream: int, size_bytes: int) -> Piece:
        """For an argument or result of that stream. Pausing a step's own would only delay that step."""
        row = self._table.row(self._rank, stream)
        has_steps = _entered_in(row) > max(row.words[0] - _OWN_COMMANDS, 0)
        is_own = size_bytes < BULK_BYTES or (has_steps and size_bytes <= _MOST_OWN_BYTES)
        return contextlib.nullcontext if is_own else self.piece

    def is_beside_others(self, stream: int) -> bool:
        """Whether any other stream of this worker has been at work lately."""
        return any(row.stream != stream and _still_s(row) < RECENT_S for row in self._rows())

    def _count(self, began_s: float, weight: float) -> None:
        began_s, self._counted_to_s = max(began_s, self._counted_to_s), now_s()
        self._allowance_s = min(self._allowance_s + weight * (self._counted_to_s - began_s), _LONGEST_WAIT_S)

    def _rows(self) -> list[Row]:
        used = self._table.row(self._rank, 0).words[STREAMS] | 1
        return [self._table.row(self._rank, each) for each in range(used.bit_length()) if used >> each & 1]


def _still_s(row: Row) -> float:
    return now_s() - row.words[MOVED_NS] / 1e9


def _entered_in(row: Row) -> int:
    return max([row.words[ENTERED_IN], *(row.pairs_entered_in if row.words[IN_GROUPS] else ())])


def _is_in_step(row: Row) -> bool:
    return _entered_in(row) > row.words[0] and _still_s(row) < _STILL_S
