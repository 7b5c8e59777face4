"""A queue of bytes in a temporary file with no name, for output that its reader is not taking."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator
from typing import BinaryIO

LIMIT_BYTES = 1 << 30


class Spool:
    """It never refuses: what the file cannot take stays in memory, and makes it full. The caller locks."""

    def __init__(self) -> None:
        self._file: BinaryIO | None = None
        self._taken = self._added = 0
        """Counts of the file's bytes. It is a ring."""
        self._overflow = bytearray()

    def __len__(self) -> int:
        return self._added - self._taken + len(self._overflow)

    @property
    def overflow_bytes(self) -> int:
        return len(self._overflow)

    def add(self, data: bytes) -> None:
        self._overflow += data
        self._store()

    def _store(self) -> None:
        if self._overflow and len(self) <= LIMIT_BYTES:
            with contextlib.suppress(OSError):  # No folder, no descriptor, or no room.
                import tempfile

                self._file = self._file or tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
                for offset, size_bytes in _spans(self._added, len(self._overflow)):
                    written = os.pwrite(self._file.fileno(), self._overflow[:size_bytes], offset)
                    self._added += written
                    del self._overflow[:written]
                    if written < size_bytes:
                        return

    def take(self, most_bytes: int) -> bytes:
        """The oldest bytes, up to that many."""
        if not self._file or self._taken == self._added:
            data = bytes(self._overflow[:most_bytes])
            del self._overflow[:most_bytes]
        else:
            offset, size_bytes = next(_spans(self._taken, min(most_bytes, self._added - self._taken)))
            data = os.pread(self._file.fileno(), size_bytes, offset)
            self._taken += len(data)
            if self._taken == self._added:
                self._file.close()
                self._file, self._taken, self._added = None, 0, 0
        self._store()
        return data


def _spans(count: int, size_bytes: int) -> Iterator[tuple[int, int]]:
    """Where that many bytes lie in the ring, after the first `count`."""
    offset = count % LIMIT_BYTES
    yield offset, (first_bytes := min(size_bytes, LIMIT_BYTES - offset))
    if first_bytes < size_bytes:
        yield 0, size_bytes - first_bytes
