"""A host's shared memory for collectives: an island for each set of its workers that has met lately.

Groups with the same members on this host share one island. That of all the host's workers lasts for the
generation, and has slots of its own. Any other is only a region with its members' counters. Each worker holds
those that it used last, and lets go of the rest by itself.

A member that comes back to a region carries on from its own counter. When the last lets go, no member is
part-way through a collective, and none lags by a whole one, because nobody finishes a round before all have
posted it. So the first to take it again starts all from round zero.

The slots for these islands belong to the workers. Each has a few *berths*, with a pair of slots in each, and
shows beside its counter which one it uses. It gives a berth to another island only when every member has left
the last collective that used it. So going from group to group touches no new memory.

The memory has no name and is sparse, so only the slots that are used take any, and none outlives the workers.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import mmap
import os
import time
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np

from oarlock._native import Island
from oarlock.membership.messages import Wait
from oarlock.membership.standing import Standing
from oarlock.wire.memory_files import memory_file
from oarlock.wire.pages import Pages, populate

SLOT_BYTES = 512 << 10
"""What one member posts in one round. Small enough that a round stays in the cores' caches."""
HELD, HELD_BYTES = 64, 16 << 20
"""The most islands that a worker holds beside its host's, and the most that its slots for them may take."""
_BERTHS = HELD_BYTES // (2 * SLOT_BYTES)
_LINE_BYTES = 128
_SUMS_BYTES = 2048
_RETRY_S = 50e-6


def _whole_pages(size_bytes: int) -> int:
    return -(-size_bytes // mmap.PAGESIZE) * mmap.PAGESIZE


def _stride(members: int) -> int:
    """A counter and two slots, each with its checksums and room to pad its pieces."""
    return _whole_pages(_LINE_BYTES + 2 * (_SUMS_BYTES + SLOT_BYTES + 64 * members))


def _entry(workers: int) -> np.dtype:
    """A region's members, as a bit for each of the host's workers, and how many of them hold it."""
    return np.dtype([("members", f"S{-(-workers // 8)}"), ("holders", "i4")])


def _head_bytes(workers: int) -> int:
    """A line for each worker, and the table of regions. The regions follow, and then rows of slots."""
    return _whole_pages(workers * (_LINE_BYTES + HELD * _entry(workers).itemsize))


def _region_bytes(workers: int) -> int:
    return _whole_pages(workers * _LINE_BYTES)


def _row_offset(workers: int, row: int) -> int:
    """Row 0 is the whole host's island and its pool. Each of the others has a berth for every worker."""
    strides = row * workers + bool(row)
    return _head_bytes(workers) + workers * HELD * _region_bytes(workers) + strides * _stride(workers)


def create_arena(workers: int) -> int:
    fd = memory_file("oarlock-islands")
    os.ftruncate(fd, _row_offset(workers, 1 + _BERTHS))
    return fd


class Seat:
    """This worker's place on an island. Its addresses never change, whatever memory is behind them."""

    def __init__(self, places: tuple[int, ...], place: int, *berths: Any) -> None:
        """`berths` is their memory and the size of one, unless the island has slots of its own."""
        self.places, self.berthed, self.region, self.berth = places, bool(berths), 0, 0
        self.stride, self.index = _LINE_BYTES if berths else _stride(len(places)), places.index(place)
        self.pages = Pages((len(places) + (not berths)) * self.stride, huge=False)
        self.island = Island(memory := self.pages.view(), self.stride, len(places), self.index, *berths)
        memory = memory[: len(places) * self.stride]
        self.rounds = memory.cast("q")[:: self.stride // 8]
        """Each member's round number."""
        self.processors = memory.cast("q")[4 :: self.stride // 8]
        """Where each member ran last."""
        self.berth_offsets = memory.cast("q")[5 :: self.stride // 8]

    def warm(self) -> None:
        """Faults this member's slots in, so that its first large round does not pay for them."""
        if len(self.places) > 1:
            populate(self.pages.view()[self.index * self.stride :][: self.stride])


class Arena:
    """`enter` and `leave` are only for the one thread that is in a collective."""

    def __init__(self, fd: int, standing: Standing) -> None:
        self._fd, self._standing = fd, standing
        self._first, self._workers = standing.board.part.first, standing.board.part.count
        self._place = standing.rank - self._first
        head = Pages(_head_bytes(self._workers), huge=False)
        head.share(fd)
        lines_bytes, memory = self._workers * _LINE_BYTES, head.view()
        self._inside = memory[:lines_bytes].cast("Q")[:: _LINE_BYTES // 8]
        """The mark of the collective whose berths each worker may be reading, or zero."""
        table = np.frombuffer(memory, _entry(self._workers), self._workers * HELD, lines_bytes)
        self._members, self._holders = table["members"], table["holders"]
        self._seats = weakref.WeakValueDictionary[tuple[int, ...], Seat]()
        self._held: dict[Seat, None] = {}
        """The least recently used first."""
        everybody = tuple(range(self._workers))
        self._alone, self._everybody = Seat((self._place,), self._place), Seat(everybody, self._place)
        self._seats.update({seat.places: seat for seat in (self._alone, self._everybody)})
        if standing.spec.transport == "auto" and self._workers > 1:
            self._everybody.pages.share(fd, _row_offset(self._workers, 0))
        self._berths_at, self._berth_bytes = _row_offset(self._workers, 1), _stride(self._workers)
        self._regions_at = _head_bytes(self._workers)
        self._users, self._marks = [self._alone] * _BERTHS, [1] * _BERTHS
        """For each berth, the seat and the mark of the last collective that used it."""

    @functools.cached_property
    def _berths(self) -> memoryview:
        pages = Pages(_BERTHS * self._workers * self._berth_bytes, huge=False)
        pages.share(self._fd, self._berths_at)
        return pages.view()

    def seat(self, ranks: list[int] | range) -> Seat:
        """The one seat among these neighbours. If it is `berthed`, use it only after `enter`."""
        places = tuple(rank - self._first for rank in ranks)
        return self._seats.get(places) or self._seats.setdefault(
            places, Seat(places, self._place, self._berths, self._berth_bytes)
        )

    def enter(self, seat: Seat, tag: int) -> None:
        """Readies `seat` for the collective with that tag, which must have a round on the island."""
        held, taken = self._held, seat in self._held
        if taken:
            del held[seat]
        else:
            while len(held) >= HELD:
                self._let_go(next(iter(held)))
            self._take(seat)
        held[seat] = None
        if self._users[seat.berth] is not seat:
            seat.berth, taken = self._free_berth(), False
            self._users[seat.berth] = seat
        if not taken:
            seat.berth_offsets[seat.index] = (seat.berth * self._workers + self._place) * self._berth_bytes
        self._inside[self._place] = self._marks[seat.berth] = tag | 1

    def leave(self) -> None:
        self._inside[self._place] = 0

    def _free_berth(self) -> int:
        """Those who keep one are finishing a collective that needs nothing more from this worker.

        Each showed its mark before it posted, and clears it only after it has compared its checksums. That
        comparison, like the one here, keeps the later store behind the loads, on ARM too.
        """
        standing, marks = self._standing, self._marks
        while True:
            inside = self._inside.tolist()
            for berth, mark in enumerate(marks):
                if mark not in inside:
                    standing.moved()
                    return berth
            keepers = [self._first + place for place, mark in enumerate(inside) if mark in marks]
            standing.stall(Wait(standing.command, "a collective that it has left", keepers))
            time.sleep(_RETRY_S)

    def _take(self, seat: Seat) -> None:
        members = sum(1 << place for place in seat.places).to_bytes(self._members.itemsize, "little")
        with self._table():
            # An entry is free when nobody holds it, and there is one for each hold.
            found = np.flatnonzero((self._members == members) & (self._holders > 0))
            entry = int(found[0] if len(found) else self._holders.argmin())
            self._members[entry] = members
            self._holders[entry] += 1
            seat.region = entry
            seat.pages.share(self._fd, self._regions_at + entry * _region_bytes(self._workers))
            if not len(found):
                np.asarray(seat.rounds)[:] = 0
        seat.island.resume()

    def _let_go(self, seat: Seat) -> None:
        with self._table():
            self._holders[seat.region] -= 1
        seat.pages.unshare()
        del self._held[seat]

    @contextlib.contextmanager
    def _table(self) -> Iterator[None]:
        """Nobody waits for anything while holding this lock, and the lease bounds the wait for it."""
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(self._fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            self._standing.check()
            time.sleep(_RETRY_S)
        try:
            yield
        finally:
            fcntl.lockf(self._fd, fcntl.LOCK_UN)
