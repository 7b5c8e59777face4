"""A one-way stream between two workers that share memory. It carries the same frames as a socket would.

Its memory has no name, and goes when both workers do. A death shows through the lease, not as a hangup.
"""

from __future__ import annotations

import mmap
import os
import threading
from collections.abc import Sequence

from oarlock.wire.memory_files import memory_file
from oarlock.wire.rings import SLICE_NS, YIELD_NS, RingStream
from oarlock.wire.streams import Stream, Watch

_MEMORY_BYTES = 1 << 20
_READ_BYTES = 64 << 10
"""A ring hands over new bytes, which are copied again. This many are still in cache for that."""


class Chute(RingStream):
    def __init__(self, fd: int) -> None:
        """`fd` stays the caller's."""
        self._mapping = mmap.mmap(fd, _MEMORY_BYTES)
        super().__init__(memoryview(self._mapping), bounded=True)
        self._positions = memoryview(self._mapping).cast("q")[:32:16]
        """The ring's two counters: the bytes written, and the bytes read."""
        self._writing, self._tidied_at = threading.Lock(), 0

    def write(self, buffers: Sequence[bytes | bytearray | memoryview]) -> int:
        with self._writing:
            return RingStream.write(self, buffers)

    def tidy(self) -> None:
        """Frees the pages of an empty ring, unless it has gone all the way round since last time."""
        with self._writing:
            written, read = self._positions
            if written == read and written - self._tidied_at < _MEMORY_BYTES:
                self._mapping.madvise(mmap.MADV_REMOVE, mmap.PAGESIZE)
            self._tidied_at = written

    def read_into(self, buffers: Sequence[memoryview]) -> int | None:
        total, read = 0, self.ring.read
        for buffer in buffers:
            at, size_bytes = 0, len(buffer)
            while at < size_bytes:
                if (data := read(min(size_bytes - at, _READ_BYTES))) is None:
                    return total + at or None
                buffer[at : (at := at + len(data))] = data
            total += at
        return total

    def wait_readable(self, watch: Watch, eager: bool = False) -> None:
        yield_ns = YIELD_NS
        while not self.ring.wait(False, yield_ns, 0, SLICE_NS):
            yield_ns = 0
            watch()


_written_here: list[Chute] = []


def tidy_chutes() -> None:
    """Any thread may call this. Only a ring's writer can know that it stays empty meanwhile."""
    for chute in _written_here:
        chute.tidy()


def chute_pair() -> tuple[Stream, Stream]:
    """The writing end, and the descriptor from which another process makes the reading end."""
    far = Stream([memory_file("oarlock-chute")])
    os.ftruncate(far.read_fd, _MEMORY_BYTES)
    _written_here.append(near := Chute(far.read_fd))
    return near, far
