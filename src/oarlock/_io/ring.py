"""One direction of a stream, in shared memory. It carries the same frames as a pipe or a socket.

A ring never reports a hangup, because nothing tells it of one. Whoever waits on it must be watching.
"""

from __future__ import annotations

from collections.abc import Sequence

from oarlock._io.byte_stream import ByteStream, Watch
from oarlock._native import SLICE_NS as SLICE_NS
from oarlock._native import SPIN_NS as SPIN_NS
from oarlock._native import Ring, slice_ns

_LINE_BYTES = 128
_READ_BYTES = 1 << 19


class RingStream(ByteStream):
    def __init__(self, memory: memoryview, *, bounded: bool) -> None:
        super().__init__([])
        self.ring = Ring(memory, _LINE_BYTES, 1 + bounded, 0)
        self._capacity_bytes = len(memory) - (1 + bounded) * _LINE_BYTES

    def read(self) -> bytes | None:
        return self.ring.read(_READ_BYTES)

    def write(self, buffers: Sequence[bytes | bytearray | memoryview]) -> int:
        total = 0
        for buffer in buffers:
            total += (count := self.ring.write(buffer))
            if count < len(buffer):
                break
        return total

    def wait_readable(self, watch: Watch, eager: bool = False) -> None:
        while not self.ring.wait(False, eager * SPIN_NS, 0, slice_ns()):
            watch()

    def rest(self, timeout_s: float) -> bool:
        return self.ring.wait(False, 0, 0, int(timeout_s * 1e9))

    def wait_writable(self, watch: Watch) -> None:
        self.wait_drained(self._capacity_bytes - 1, watch)

    def wait_drained(self, unread_bytes: int, watch: Watch) -> None:
        """Until the ring holds no more than that."""
        while not self.ring.wait(self._capacity_bytes - unread_bytes, SPIN_NS, 0, SLICE_NS):
            watch()
