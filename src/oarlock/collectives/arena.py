"""A host's shared memory for collectives: a region for each set of its workers that has met lately.

Groups with the same members on this host share one island. That of all the host's workers lasts for the
generation. Of the others each worker holds those that it used last, and lets go of the rest by itself.

All of an island's state is in its region, so a member that comes back carries on from its own counter. The
last to let go frees the region. No member is then part-way through a collective, and none lags by a whole
one, because nobody finishes a round before all have posted it. So the first to take it again starts all from
round zero. Nothing relies on freed pages reading as zeros, since the kernel may refuse to free them.

The memory has no name and is sparse, so only the slots that are used take any, and none outlives the workers.
"""

from __future__ import annotations

import contextlib
import fcntl
import mmap
import os
import time
import weakref
from collections.abc import Iterator

import numpy as np

from oarlock._native import Island
from oarlock.membership.standing import Standing
from oarlock.wire.memory_files import memory_file
from oarlock.wire.pages import Pages, populate

SLOT_BYTES = 512 << 10
"""What one member posts in one round. Small enough that a round stays in the cores' caches."""
HELD, HELD_BYTES = 64, 16 << 20
"""The most islands that a worker holds beside its host's, and the most that its slots in them may take."""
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


def _offset(workers: int, region: int) -> int:
    """First come a line for each worker and the table of regions. The whole host's region has no entry."""
    head_bytes = _whole_pages(workers * (_LINE_BYTES + HELD * _entry(workers).itemsize))
    return head_bytes + region * workers * _stride(workers)


def create_arena(workers: int) -> int:
    fd = memory_file("oarlock-islands")
    os.ftruncate(fd, _offset(workers, workers * HELD + 1))
    return fd


class Seat:
    """This worker's place on an island. Its addresses never change, whatever memory is behind them."""

    def __init__(self, places: tuple[int, ...], place: int) -> None:
        self.places, self.region = places, -1
        self.stride, self.index = _stride(len(places)), places.index(place)
        self.pages = Pages(len(places) * self.stride, huge=False)
        self.island = Island(memory := self.pages.view(), self.stride, len(places), self.index)
        self.rounds = memory.cast("q")[:: self.stride // 8]
        """Each member's round number."""
        self.processors = memory.cast("q")[4 :: self.stride // 8]
        """Where each member ran last."""

    def warm(self) -> None:
        """Faults this member's slots in, so that its first large round does not pay for them."""
        if len(self.places) > 1:
            populate(self.pages.view()[self.index * self.stride :][: self.stride])

    def free(self, start: int, size_bytes: int) -> None:
        """Pages that user code has locked stay as they are, and serve the region's next island."""
        with contextlib.suppress(OSError):
            self.pages.erase(start, size_bytes)


class Arena:
    """`enter` and `leave` are only for the one thread that is in a collective."""

    def __init__(self, fd: int, standing: Standing) -> None:
        self._fd, self._standing = fd, standing
        self._first, self._workers = standing.board.part.first, standing.board.part.count
        self._place = standing.rank - self._first
        head = Pages(_offset(self._workers, 0), huge=False)
        head.share(fd)
        lines_bytes, memory = self._workers * _LINE_BYTES, head.view()
        self._inside = memory[:lines_bytes].cast("q")[:: _LINE_BYTES // 8]
        """The region that each worker may be reading, or zero."""
        table = np.frombuffer(memory, _entry(self._workers), self._workers * HELD, lines_bytes)
        self._members, self._holders = table["members"], table["holders"]
        self._seats = weakref.WeakValueDictionary[tuple[int, ...], Seat]()
        self._held: dict[Seat, int] = {}
        """About how much of its slots this worker has touched on each, the least recently used first."""
        self._alone, self._everybody = self.seat([standing.rank]), self.seat(standing.board.part.ranks)
        self._alone.region = self._everybody.region = 0
        if standing.spec.transport == "auto" and self._workers > 1:
            self._everybody.pages.share(fd, _offset(self._workers, 0))

    def seat(self, ranks: list[int] | range) -> Seat:
        """The one seat among these neighbours. If its `region` is not zero, use it only after `enter`."""
        places = tuple(rank - self._first for rank in ranks)
        return self._seats.get(places) or self._seats.setdefault(places, Seat(places, self._place))

    def enter(self, seat: Seat, size_bytes: int) -> None:
        """`size_bytes` is the most that the collective could post in a round."""
        held, touched_bytes = self._held, min(2 * size_bytes + 4 * mmap.PAGESIZE, 2 * SLOT_BYTES)
        before_bytes = held.pop(seat, 0)
        if touched_bytes > before_bytes:
            while len(held) >= HELD or sum(held.values()) + touched_bytes > HELD_BYTES:
                self._let_go(next(iter(held)))
            if not before_bytes:
                self._take(seat)
        held[seat] = max(touched_bytes, before_bytes)
        self._inside[self._place] = seat.region

    def leave(self) -> None:
        self._inside[self._place] = 0

    def _take(self, seat: Seat) -> None:
        members = sum(1 << place for place in seat.places).to_bytes(self._members.itemsize, "little")
        with self._table():
            # An entry is free when nobody holds it, and there is one for each hold.
            found = np.flatnonzero((self._members == members) & (self._holders > 0))
            entry = int(found[0] if len(found) else self._holders.argmin())
            self._members[entry] = members
            self._holders[entry] += 1
            seat.region = entry + 1
            seat.pages.share(self._fd, _offset(self._workers, seat.region))
            if not len(found):
                np.asarray(seat.rounds)[:] = 0
        seat.island.resume()

    def _let_go(self, seat: Seat) -> None:
        """Frees this worker's slots too, unless a slow member may still be reading its last round."""
        if all(self._inside[place] != seat.region for place in seat.places):
            seat.free(seat.index * seat.stride + mmap.PAGESIZE, seat.stride - mmap.PAGESIZE)
        with self._table():
            self._holders[seat.region - 1] -= 1
            if not self._holders[seat.region - 1]:
                seat.free(0, len(seat.places) * seat.stride)
        seat.pages.unshare()
        seat.region = -1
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
