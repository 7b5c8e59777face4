"""One direction of a stream, in shared memory. It carries the same frames as a pipe or a socket.

A ring never reports a hangup, because nothing tells it of one. Whoever waits on it must be watching.
"""

from __future__ import annotations

from collections.abc import Sequence

from oarlock._native import SLICE_NS as SLICE_NS
from oarlock._native import YIELD_NS as YIELD_NS
from oarlock._native import Ring, slice_ns
from oarlock.wire.streams import Stream, Watch

_LINE_BYTES = 128
_READ_BYTES = 1 << 19
_NAP_NS, _DOZE_NS = 80_000, 1_000_000


class RingStream(Stream):
    def __init__(self, memory: memoryview, *, bounded: bool) -> None:
        super().__init__([])
        self.ring = Ring(memory, _LINE_BYTES, 1 + bounded, 0)
        self.naps = 0
        """Short dozes before the long one. They keep a processor from idling deeply, for a tenth of it."""
        self.doze_ns = _DOZE_NS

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
        """A reader that has just had something dozes first: a writer need not wake it, and may add more."""
        for _ in range(self.naps):
            if self.ring.wait(False, eager * YIELD_NS, _NAP_NS, 0):
                return
            eager = False
        ready = self.ring.wait(False, eager * YIELD_NS, self.doze_ns, SLICE_NS)
        while not ready:
            watch()
            ready = self.ring.wait(False, 0, 0, slice_ns())

    def rest(self, timeout_s: float) -> bool:
        return self.ring.wait(False, 0, 0, int(timeout_s * 1e9))

    def wait_writable(self, watch: Watch) -> None:
        while not self.ring.wait(True, YIELD_NS, 0, SLICE_NS):
            watch()
