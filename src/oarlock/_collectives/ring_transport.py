"""A one-way stream between two workers that share memory. It carries messages as a `SocketTransport` does.

Its memory has no name, and goes when both workers do. A death shows through the lease, not as a hangup.
"""

from __future__ import annotations

import mmap
import os
import threading

import numpy as np

from oarlock._io.byte_stream import ByteStream, OnProgress
from oarlock._io.ring import SLICE_NS, SPIN_NS, RingStream
from oarlock._native import read_chunks, write_message
from oarlock._os.memfd import memory_file

_MEMORY_BYTES = 1 << 20


class RingTransport(RingStream):
    def __init__(self, fd: int) -> None:
        """`fd` stays the caller's."""
        self._mapping = mmap.mmap(fd, _MEMORY_BYTES)
        super().__init__(memoryview(self._mapping), bounded=True)
        self._positions = memoryview(self._mapping).cast("q")[:32:16]
        """The ring's two counters: the bytes written, and the bytes read."""
        self.writing, self._trimmed_at = threading.Lock(), 0

    def trim(self) -> None:
        """Frees the pages of an empty ring, unless it has gone all the way round since last time."""
        with self.writing:
            written, read = self._positions
            if written == read and written - self._trimmed_at < _MEMORY_BYTES:
                self._mapping.madvise(mmap.MADV_REMOVE, mmap.PAGESIZE)
            self._trimmed_at = written

    def send_message(
        self, header: bytes, detail: int, number: int, array: np.ndarray, on_progress: OnProgress
    ) -> None:
        before = 0
        while True:
            with self.writing:
                at = write_message(self.ring, header, array, before, detail, number)
            if at == len(header) + array.nbytes:
                return
            on_progress(at > before)
            before = at

    def has_bytes(self) -> bool:
        written, read = self._positions
        return written != read

    def receive_header(self, on_progress: OnProgress) -> tuple[int, bytes]:
        ring, yield_ns = self.ring, SPIN_NS
        while not (ring.wait(False, yield_ns, 0, SLICE_NS) and (frames := ring.frames(1))):
            yield_ns = 0
            on_progress(False)
        _, detail, _, payload = frames[0]
        return detail, bytes(payload)

    def receive_chunks(self, number: int, array: np.ndarray, on_progress: OnProgress) -> None:
        before = 0
        while (at := read_chunks(self.ring, array, before, number)) < array.nbytes:
            on_progress(at > before)
            before = at


_written_here: list[RingTransport] = []


def trim_rings() -> None:
    """Any thread may call this. Only a ring's writer can know that it stays empty meanwhile."""
    for ring in _written_here:
        ring.trim()


def ring_pair() -> tuple[ByteStream, ByteStream]:
    """The writing end, and the descriptor from which another process makes the reading end."""
    far = ByteStream([memory_file("oarlock-messages")])
    os.ftruncate(far.read_fd, _MEMORY_BYTES)
    _written_here.append(near := RingTransport(far.read_fd))
    return near, far
