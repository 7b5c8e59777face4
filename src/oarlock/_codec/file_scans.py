"""The searches for damage that read all of a checkpoint's file. Whoever can read that file may make one."""

from __future__ import annotations

import hashlib
import os
from array import array
from collections.abc import Callable, Iterator

import numpy as np
from msgspec import Struct

from oarlock._native import read_runs
from oarlock._os.extents import next_data

BLOCK_BYTES, READ_BYTES, WORD_BYTES = 4096, 1 << 16, 8
_STEP_BYTES, _SEAMS_BYTES, _SCAN_BYTES = 1 << 20, 8 << 20, 64 << 20

Finding = str | list[tuple[int, int]]


class Scan(Struct, frozen=True, array_like=True):
    """Finds the runs of zeroed blocks that begin in a range. With no range, it finds the file's SHA-256."""

    encoded_path: bytes
    span: tuple[int, int] | None = None

    def run(self, check: Callable[[], object]) -> Finding:
        """Calls `check` as it gets on. Raises `OSError` or `ValueError`."""
        with open(self.encoded_path, "rb", buffering=0) as file:
            if self.span:
                return [*_zeroed_blocks(self.encoded_path, file.fileno(), *self.span, check)]
            digest, piece = hashlib.sha256(), memoryview(bytearray(_STEP_BYTES))
            while count := file.readinto(piece):
                check()
                digest.update(piece[:count])
        return digest.hexdigest()


def scans_for_zeros(path: str, start: int, stop: int) -> list[Scan]:
    """Together they find the runs that reach into that range."""
    firsts = range(max(start - _STEP_BYTES, 0) // BLOCK_BYTES * BLOCK_BYTES, stop, _SCAN_BYTES)
    return [Scan(os.fsencode(path), (first, min(first + _SCAN_BYTES, stop))) for first in firsts]


def samples(path: bytes, first: int, size_bytes: int, stride_bytes: int, count: int) -> memoryview:
    """Evenly spaced bytes of a file, for one hand-over of the GIL. Raises `OSError` or `ValueError`."""
    found = bytearray(count * size_bytes)
    if not read_runs(path, found, array("Q", [0, size_bytes]), first, stride_bytes, 0):
        raise ValueError(f"{os.fsdecode(path)} changed while it was being read")
    return memoryview(found)


def _zeroed_blocks(
    path: bytes, fd: int, start: int, stop: int, check: Callable[[], object]
) -> Iterator[tuple[int, int]]:
    """Runs of the file's own blocks, between two that have no word of zeros, as a sparse matrix's would."""
    stop = min(stop, (os.fstat(fd).st_size // BLOCK_BYTES - 1) * BLOCK_BYTES)
    for at in range(start, stop, _SEAMS_BYTES):
        check()
        count = -(-min(stop - at, _SEAMS_BYTES) // BLOCK_BYTES)
        seams = samples(path, at + BLOCK_BYTES - WORD_BYTES, 2 * WORD_BYTES, BLOCK_BYTES, count)
        if 0 not in (words := seams.cast("Q"))[1::2].tolist():  # NumPy would give up the GIL.
            continue
        before, after = np.asarray(words).reshape(-1, 2).T
        for index in np.flatnonzero((before != 0) & (after == 0)).tolist():
            first = at + (index + 1) * BLOCK_BYTES
            blocks = _read_blocks(fd, first - BLOCK_BYTES, np.empty(2 * BLOCK_BYTES, np.uint8))
            if not blocks[1:].any() and blocks[:1].all():
                end = end_of_zeros(fd, first) // BLOCK_BYTES * BLOCK_BYTES
                if _read_blocks(fd, end, np.empty(BLOCK_BYTES, np.uint8)).all():
                    yield first, end


def _read_blocks(fd: int, at: int, room: np.ndarray) -> np.ndarray:
    count = os.preadv(fd, [room.data], at)
    return room[: count - count % BLOCK_BYTES].view(np.uint64).reshape(-1, BLOCK_BYTES // WORD_BYTES)


def end_of_zeros(fd: int, at: int) -> int:
    while data := os.pread(fd, READ_BYTES, at := next_data(fd, at)):
        at += len(data)
        if data != bytes(len(data)):
            return at - len(data.lstrip(b"\0"))
    return at
