"""Lets neighbours read large rows straight from each other's memory, which is one copy and not two.

Only an address and a checksum pass through the island. A lender stays until everyone has read. If any read
is forbidden or fails its checksum, all learn that in the same round, and start again through the slots.
"""

from __future__ import annotations

import ctypes
import itertools
import os
from collections.abc import Callable, Iterable
from typing import TypeAlias

import numpy as np

from oarlock._native import checksum
from oarlock.collectives.meeting import FLAGGED, Meeting
from oarlock.collectives.turns import Step
from oarlock.wire.values import bytes_of

LOAN_BYTES = 512 << 10
"""Of one row in one round, and the shortest row that is lent."""

Round: TypeAlias = tuple[dict[int, tuple[int, int]], dict[int, memoryview]]
"""By neighbour's place: the range of the source that it may read, and where to put what it lends."""

_NOTE_BYTES = 24
_libc = ctypes.CDLL(None)


def read_from(pid: int, address: int, into: memoryview) -> bool:
    """Returns whether the system allowed it."""
    span = ctypes.c_size_t * 2
    ours = span(ctypes.addressof(ctypes.c_char.from_buffer(into)), len(into))
    return bool(_libc.process_vm_readv(pid, ours, 1, span(address, len(into)), 1, 0) == len(into))


def by_loan(
    meeting: Meeting, rounds: Callable[[memoryview, memoryview], Iterable[Round]], otherwise: Step
) -> Step:
    """`rounds(source, out)` is resumed after each round's reads. It must leave the source as it is."""
    island, standing, pid = meeting.island, meeting.standing, os.getpid()
    lent, borrowed = np.zeros((2, len(meeting.neighbours), 3), np.uint64)
    reading = borrowed, 0, borrowed.nbytes, _NOTE_BYTES, meeting.place, 0, _NOTE_BYTES
    closing: Round = {}, {}

    def run(source: np.ndarray, out: np.ndarray) -> bool | None:
        data, base, whole = bytes_of(source), source.ctypes.data, True
        for ranges, wanted in itertools.chain(rounds(data, bytes_of(out)), [closing]):
            for place, (start, stop) in ranges.items():
                lent[place] = pid, base + start, checksum(data[start:stop])
            island.post(lent, 0, lent.nbytes, _NOTE_BYTES, meeting.tag, not whole, 0)
            if meeting.persist(island.collect(*reading), island.collect, *reading) == FLAGGED:
                return otherwise(source, out)
            standing.check()
            for place, into in wanted.items():
                lender, address, expected = borrowed[place].tolist()
                whole = whole and read_from(lender, address, into) and checksum(into) == expected
        return False

    return run
