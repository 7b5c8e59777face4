"""The memory files of saved parts. Small parts share one, so that their number needs no descriptors.

No range of a shared file is used twice. So pages that a socket has yet to send never get other bytes.
"""

from __future__ import annotations

import os

from oarlock._compat.finalizers import Finalizer
from oarlock._host.holds import cost_bytes
from oarlock._host.shard_server import Entry
from oarlock._os.memfd import free_range, memory_file, reach, seal, sparse_file
from oarlock._os.pages import LEAST_ENLARGED_BYTES, Pages
from oarlock._protocol.holds import OWN_FILE_BYTES

_SHARED_FILE_BYTES = 1 << 40


def _adopt(name: str, fd: int) -> Entry:
    try:
        return Entry(name, fd)
    finally:
        os.close(fd)


class _Range(Entry):
    """Its pages are freed when it is dropped, and the file is closed with its last range."""

    def __init__(self, name: str, file: Entry, start: int, size_bytes: int) -> None:
        self.name, self.fd, self.start, self.size_bytes = name, file.fd, start, size_bytes
        self.chunks, self.watchers, self.is_released = file.chunks, file.watchers, True
        Finalizer(self, _free, file, start, size_bytes)

    @property
    def is_whole(self) -> bool:
        return True


def _free(file: Entry, start: int, size_bytes: int) -> None:
    free_range(file.fd, start, cost_bytes(size_bytes))


def write_chunk(fd: int, at: int, data: memoryview, part_bytes: int) -> None:
    """Into a draft's file. Raises `OSError` or `MemoryError`."""
    if part_bytes >= LEAST_ENLARGED_BYTES:
        pages = Pages(len(data))
        pages.share(fd, at)
        pages.enlarge(0, len(data))
    while data:
        count = os.pwrite(fd, data, at)
        at, data = at + count, data[count:]


class Draft:
    """A part that is being filled, and that no reader sees yet. Other processes may each write some of it.

    Its methods raise `OSError` or `MemoryError`.
    """

    def __init__(self, entry: Entry) -> None:
        self.entry, self.fd = entry, entry.fd

    def write(self, at: int, data: memoryview) -> None:
        write_chunk(self.fd, self.entry.start + at, data, self.entry.size_bytes)

    def finish(self) -> Entry:
        if self.entry.size_bytes > OWN_FILE_BYTES:
            seal(self.fd)
        return self.entry


class PartFiles:
    """Its methods raise `OSError`."""

    def __init__(self) -> None:
        self._file: Entry | None = None
        self._used_bytes = 0

    def _new_range(self, name: str, size_bytes: int) -> Entry:
        if not self._file or self._used_bytes + size_bytes > self._file.size_bytes:
            self._file, self._used_bytes = _adopt("", sparse_file("oarlock-saved", _SHARED_FILE_BYTES)), 0
            reach(self._file.fd, size_bytes)
        start, self._used_bytes = self._used_bytes, self._used_bytes + cost_bytes(size_bytes)
        return _Range(name, self._file, start, size_bytes)

    def draft(self, name: str, size_bytes: int) -> Draft:
        if size_bytes <= OWN_FILE_BYTES:
            return Draft(self._new_range(name, size_bytes))
        entry = _adopt(name, memory_file(f"oarlock-saved-{name}", sealable=True))
        os.ftruncate(entry.fd, size_bytes)
        entry.size_bytes = size_bytes
        return Draft(entry)

    def take(self, name: str, fd: int) -> Entry:
        """Of a worker's sealed file, which stays the caller's."""
        if (size_bytes := os.fstat(fd).st_size) > OWN_FILE_BYTES:
            return Entry(name, fd)
        entry, at = self._new_range(name, size_bytes), 0
        os.lseek(entry.fd, entry.start, os.SEEK_SET)
        while at < size_bytes:
            at += os.sendfile(entry.fd, fd, at, size_bytes - at)
        return entry
