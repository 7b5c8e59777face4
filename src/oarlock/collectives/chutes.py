"""A one-way stream between two workers that share memory. It carries the same frames as a socket would.

Its memory has no name, and goes when both workers do. A death shows through the lease, not as a hangup.
"""

from __future__ import annotations

import mmap
import os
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
        super().__init__(memoryview(mmap.mmap(fd, _MEMORY_BYTES)), bounded=True)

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


def chute_pair() -> tuple[Stream, Stream]:
    """The writing end, and the descriptor from which another process makes the reading end."""
    far = Stream([memory_file("oarlock-chute")])
    os.ftruncate(far.read_fd, _MEMORY_BYTES)
    return Chute(far.read_fd), far
