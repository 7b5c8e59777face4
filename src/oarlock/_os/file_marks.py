"""Proves that two processes, on any machines, have opened one and the same file, and not two copies.

One locks a byte far beyond the file's end, at a random offset, and the other looks for that lock. Nothing in
a file's status could prove it: an image's builder sets all of that. Where locks do not reach across
machines, the answer is no.
"""

from __future__ import annotations

import fcntl
import os
import secrets
import struct

_F_OFD_GETLK, _F_OFD_SETLK = 36, 37
_LOCK = struct.Struct("hhqqi0q")
_FLAGS = os.O_RDONLY | os.O_NONBLOCK | os.O_CLOEXEC


def open_marked(path: str) -> tuple[int, int]:
    """Returns a descriptor, which the caller owns, and a mark that lasts as long. Raises `OSError`."""
    fd, mark = os.open(path, _FLAGS), (1 << 61) + secrets.randbits(61)
    try:
        fcntl.fcntl(fd, _F_OFD_SETLK, _LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, mark, 1, 0))
    except BaseException:
        os.close(fd)
        raise
    return fd, mark


def has_mark(path: str, mark: int) -> bool:
    """Raises `OSError`."""
    fd = os.open(path, _FLAGS)
    try:
        found = fcntl.fcntl(fd, _F_OFD_GETLK, _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, mark, 1, 0))
    finally:
        os.close(fd)
    return _LOCK.unpack(found)[:4] == (fcntl.F_RDLCK, os.SEEK_SET, mark, 1)
