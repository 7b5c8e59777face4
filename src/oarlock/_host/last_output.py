"""The last bytes that each of a generation's workers printed, in a memory file that outlasts their relay.

Each worker has its own ring, so that one which prints much cannot push out another's last words. A ring
follows the count of all that it has been given.
"""

from __future__ import annotations

import contextlib
import os
import struct

from oarlock._protocol.output import LAST_BYTES_A_HOST, LAST_BYTES_A_WORKER

_COUNT = struct.Struct("<Q")


class LastOutput:
    """No error of the system's escapes, since only a log is at stake. The descriptor stays the caller's."""

    def __init__(self, fd: int, ranks: range) -> None:
        self._fd, self._ranks = fd, ranks
        self._ring_bytes = min(LAST_BYTES_A_WORKER, LAST_BYTES_A_HOST // len(ranks))

    def _find(self, rank: int) -> tuple[int, int]:
        """Where its ring starts, and its count."""
        at = self._ranks.index(rank) * (_COUNT.size + self._ring_bytes)
        return at + _COUNT.size, int.from_bytes(os.pread(self._fd, _COUNT.size, at), "little")

    def add(self, rank: int, data: bytes) -> None:
        with contextlib.suppress(OSError):
            (start, count), kept = self._find(rank), data[-self._ring_bytes :]
            at = (count + len(data) - len(kept)) % self._ring_bytes
            os.pwrite(self._fd, kept[: self._ring_bytes - at], start + at)
            if wrapped := kept[self._ring_bytes - at :]:
                os.pwrite(self._fd, wrapped, start)
            os.pwrite(self._fd, _COUNT.pack(count + len(data)), start - _COUNT.size)

    def read(self) -> dict[int, bytes]:
        """By rank, of those that printed. What has lost its beginning starts with three dots."""
        found = {}
        with contextlib.suppress(OSError):
            for rank in self._ranks:
                start, count = self._find(rank)
                ring, at = os.pread(self._fd, min(count, self._ring_bytes), start), count % self._ring_bytes
                if count:
                    found[rank] = b"..." * (count > self._ring_bytes) + ring[at:] + ring[:at]
        return found
