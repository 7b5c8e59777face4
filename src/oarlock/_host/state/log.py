"""A table in a file that only grows, until it is written anew. Its methods block, and raise `OSError`.

A line is a checksum, a space, and a key with its value in JSON. A later line replaces an earlier one, and
`null` deletes the key. So a line that is torn or damaged costs only itself. The first line has the format.
"""

from __future__ import annotations

import contextlib
import errno
import os
from collections.abc import Iterator, Mapping

import msgspec
from xxhash import xxh3_64_hexdigest

from oarlock._version import VERSION

FORMAT = 1
"""Of the whole folder. Later ones must keep the first line of each log as it is."""
DELETED = b"null"
_FORMAT_KEY = "format"
_SLACK_BYTES = 1 << 20
_LINE = msgspec.json.Decoder(tuple[str, msgspec.Raw])


class LaterFormat(Exception):
    """The folder must be left as it is."""


def write_all(fd: int, data: bytes | memoryview, at: int) -> None:
    rest = memoryview(data)
    while rest:
        count = os.pwrite(fd, rest, at)
        rest, at = rest[count:], at + count


@contextlib.contextmanager
def opened(path: str, flags: int) -> Iterator[int]:
    fd = os.open(path, flags, 0o600)
    try:
        yield fd
    finally:
        os.close(fd)


def sync_folder(path: str) -> None:
    with opened(path, os.O_RDONLY) as fd:
        os.fsync(fd)


def _line(key: str, value: bytes) -> bytes:
    text = msgspec.json.encode((key, msgspec.Raw(value)))
    return b"%b %b\n" % (xxh3_64_hexdigest(text).encode(), text)


class Log:
    def __init__(self, path: str) -> None:
        self._path, self._fd = path, -1
        """The descriptor is open only while the file is known to hold the whole table, on disk."""
        self._size_bytes = self._limit_bytes = 0
        self.table: dict[str, bytes] = {}
        self.damaged_lines = 0

    def _lines(self) -> Iterator[tuple[str, bytes]]:
        self.damaged_lines = 0
        with contextlib.suppress(FileNotFoundError), open(self._path, "rb") as file:
            for line in file:
                checksum, _, text = line.removesuffix(b"\n").partition(b" ")
                if checksum == xxh3_64_hexdigest(text).encode():
                    key, value = _LINE.decode(text)
                    yield key, bytes(value)
                else:
                    self.damaged_lines += 1

    def check_format(self) -> None:
        key, value = next(self._lines(), ("", b""))
        if key == _FORMAT_KEY and int(value) > FORMAT:
            raise LaterFormat(
                f"it has format {int(value)}, and Oarlock {VERSION} reads only up to {FORMAT}: "
                "upgrade Oarlock, or give the agent another --state-dir"
            )

    def read(self) -> None:
        self._apply(dict(self._lines()))
        self.table.pop(_FORMAT_KEY, None)

    def _apply(self, changes: Mapping[str, bytes]) -> None:
        for key, value in changes.items():
            if value == DELETED:
                self.table.pop(key, None)
            else:
                self.table[key] = value

    def commit(self, changes: Mapping[str, bytes]) -> None:
        """Returns once the table is on disk. After a failure nothing says what is, so all is written anew."""
        lines = b"".join(
            _line(*each) for each in changes.items() if self.table.get(each[0], DELETED) != each[1]
        )
        self._apply(changes)
        try:
            if self._fd < 0 or self._size_bytes > self._limit_bytes:
                self._rewrite()
            elif lines:
                write_all(self._fd, lines, self._size_bytes)
                os.fdatasync(self._fd)
                self._size_bytes += len(lines)
            if not os.path.samestat(os.fstat(self._fd), os.stat(self._path)):
                raise FileNotFoundError(errno.ENOENT, "its log was replaced")
        except BaseException:
            self._close()
            raise

    def _rewrite(self) -> None:
        self._close()
        whole = b"".join(_line(*each) for each in [(_FORMAT_KEY, b"%d" % FORMAT), *self.table.items()])
        self._fd = os.open(draft := f"{self._path}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        write_all(self._fd, whole, 0)
        os.fsync(self._fd)
        os.replace(draft, self._path)
        sync_folder(os.path.dirname(self._path))
        self._size_bytes, self._limit_bytes = len(whole), 2 * len(whole) + _SLACK_BYTES

    def _close(self) -> None:
        fd, self._fd = self._fd, -1
        if fd >= 0:
            os.close(fd)
