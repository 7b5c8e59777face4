"""The searches for damage that read all of a checkpoint's file. Whoever can read that file may make one."""

from __future__ import annotations

import hashlib
import os
from collections.abc import Callable, Iterator

import numpy as np
from msgspec import Struct

from oarlock._os.extents import next_data

BLOCK_BYTES, READ_BYTES, WORD_BYTES = 4096, 1 << 16, 8
_STEP_BYTES, _SCAN_BYTES = 1 << 20, 64 << 20

Finding = str | list[tuple[int, int]]


class Scan(Struct, frozen=True, array_like=True):
    """Finds the runs of zeroed blocks that begin in a range. With no range, it finds the file's SHA-256."""

    encoded_path: bytes
    span: tuple[int, int] | None = None

    def run(self, check: Callable[[], object]) -> Finding:
        """Calls `check` as it gets on. Raises `OSError`."""
        with open(self.encoded_path, "rb", buffering=0) as file:
            if self.span:
                return [*_zeroed_blocks(file.fileno(), *self.span, check)]
            digest, piece = hashlib.sha256(), memoryview(bytearray(_STEP_BYTES))
            while count := file.readinto(piece):
                check()
                digest.update(piece[:count])
        return digest.hexdigest()


def scans_for_zeros(path: str, start: int, stop: int) -> list[Scan]:
    """Together they find the runs that reach into that range."""
    firsts = range(max(start - _STEP_BYTES, 0) // BLOCK_BYTES * BLOCK_BYTES, stop, _SCAN_BYTES)
    return [Scan(os.fsencode(path), (first, min(first + _SCAN_BYTES, stop))) for first in firsts]


def _zeroed_blocks(fd: int, start: int, stop: int, check: Callable[[], object]) -> Iterator[tuple[int, int]]:
    """Runs of the file's own blocks, between two that have no word of zeros, as a sparse matrix's would."""
    room = np.empty(_STEP_BYTES + BLOCK_BYTES, np.uint8)
    for at in range(start, stop, _STEP_BYTES):
        check()
        blocks = _read_blocks(fd, at, room)
        for index in np.flatnonzero((blocks[:-1, -1] != 0) & (blocks[1:, 0] == 0)).tolist():
            if not blocks[index + 1].any() and blocks[index].all():
                first = at + (index + 1) * BLOCK_BYTES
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
