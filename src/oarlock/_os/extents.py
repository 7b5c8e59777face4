"""Which parts of a file were never written. A file system that cannot tell has none."""

from __future__ import annotations

import contextlib
import errno
import fcntl
import os
import struct
from collections.abc import Iterator

from oarlock._os.linux import SEEK_DATA, SEEK_HOLE

_FS_IOC_FIEMAP, _FIEMAP_FLAG_SYNC, _FIEMAP_EXTENT_UNWRITTEN = 0xC020660B, 1, 0x800
_REQUEST, _EXTENT, _EXTENTS_A_CALL = struct.Struct("=QQIII4x"), struct.Struct("=Q8xQ16xI12x"), 256


def next_data(fd: int, offset: int) -> int:
    """Passes over a hole, at most to the end of the file. It moves the file's position."""
    return _seek(fd, offset, SEEK_DATA, offset)


def unwritten_ranges(fd: int) -> list[tuple[int, int]]:
    """Holes, and space that was only allocated. They may overlap. It moves the file's position."""
    size_bytes, stop, ranges = os.fstat(fd).st_size, 0, []
    while (start := _seek(fd, stop, SEEK_HOLE, size_bytes)) < (stop := next_data(fd, start)):
        ranges.append((start, stop))
    with contextlib.suppress(OSError):
        ranges += _only_allocated(fd, size_bytes)
    return ranges


def _seek(fd: int, offset: int, whence: int, if_unsupported: int) -> int:
    try:
        return os.lseek(fd, offset, whence)
    except OSError as error:
        if error.errno not in (errno.ENXIO, errno.EINVAL):
            raise
        return os.fstat(fd).st_size if error.errno == errno.ENXIO else if_unsupported


def _only_allocated(fd: int, size_bytes: int) -> Iterator[tuple[int, int]]:
    """`lseek` calls these data, once anybody has read them."""
    stop = 0
    while stop < size_bytes:
        request = _REQUEST.pack(stop, size_bytes - stop, _FIEMAP_FLAG_SYNC, 0, _EXTENTS_A_CALL)
        fcntl.ioctl(fd, _FS_IOC_FIEMAP, answer := bytearray(request + bytes(_EXTENTS_A_CALL * _EXTENT.size)))
        if not (count := _REQUEST.unpack_from(answer)[3]):
            return
        for start, length_bytes, flags in _EXTENT.iter_unpack(
            answer[_REQUEST.size :][: count * _EXTENT.size]
        ):
            stop = start + length_bytes
            if flags & _FIEMAP_EXTENT_UNWRITTEN:
                yield start, stop
