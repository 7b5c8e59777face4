"""A one-way stream between two workers that share memory. It carries letters as a `Courier` does.

Its memory has no name, and goes when both workers do. A death shows through the lease, not as a hangup.
"""

from __future__ import annotations

import mmap
import os
import threading

import numpy as np

from oarlock._native import drain, pour
from oarlock.wire.frames import CHUNK
from oarlock.wire.memory_files import memory_file
from oarlock.wire.rings import SLICE_NS, YIELD_NS, RingStream
from oarlock.wire.streams import Beat, Stream

_MEMORY_BYTES = 1 << 20


class Chute(RingStream):
    def __init__(self, fd: int) -> None:
        """`fd` stays the caller's."""
        self._mapping = mmap.mmap(fd, _MEMORY_BYTES)
        super().__init__(memoryview(self._mapping), bounded=True)
        self._positions = memoryview(self._mapping).cast("q")[:32:16]
        """The ring's two counters: the bytes written, and the bytes read."""
        self._writing, self._tidied_at = threading.Lock(), 0

    def tidy(self) -> None:
        """Frees the pages of an empty ring, unless it has gone all the way round since last time."""
        with self._writing:
            written, read = self._positions
            if written == read and written - self._tidied_at < _MEMORY_BYTES:
                self._mapping.madvise(mmap.MADV_REMOVE, mmap.PAGESIZE)
            self._tidied_at = written

    def send_letter(self, heading: bytes, detail: int, number: int, array: np.ndarray, beat: Beat) -> None:
        before = 0
        while True:
            with self._writing:
                at = pour(self.ring, heading, array, before, CHUNK, detail, number)
            if at == len(heading) + array.nbytes:
                return
            beat(at > before)
            before = at

    def receive_heading(self, beat: Beat) -> tuple[int, bytes]:
        ring, yield_ns = self.ring, YIELD_NS
        while not (ring.wait(False, yield_ns, 0, SLICE_NS) and (frames := ring.frames(1))):
            yield_ns = 0
            beat(False)
        _, detail, _, payload = frames[0]
        return detail, bytes(payload)

    def receive_chunks(self, number: int, array: np.ndarray, beat: Beat) -> None:
        before = 0
        while (at := drain(self.ring, array, before, number)) < array.nbytes:
            beat(at > before)
            before = at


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
