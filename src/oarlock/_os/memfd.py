"""Files that live in memory and have no path. A sealed one can never change again.

These go through libc and the kernel's own numbers, because a Python built for old systems, as conda's is,
has neither `os.memfd_create` nor the seals in `fcntl`.
"""

from __future__ import annotations

import ctypes
import fcntl
import os
import resource

_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS = 1033, 1034
_FIXED_SIZE = 0b111
"""The seals against further seals, shrinking and growing."""
_NO_WRITES, _NO_NEW_WRITERS = 8, 16
_PUNCH_HOLE = 0b11

_libc = ctypes.CDLL(None, use_errno=True)


def memory_file(name: str, *, sealable: bool = False) -> int:
    """An empty file's descriptor, which the caller owns. Raises `OSError`."""
    fd: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC | (_MFD_ALLOW_SEALING if sealable else 0))
    if fd < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return fd


def sparse_file(name: str, size_bytes: int) -> int:
    """Like `memory_file`, and that long, or as long as `ulimit -f` allows. Call `reach` before mapping it."""
    limit_bytes = resource.getrlimit(resource.RLIMIT_FSIZE)[0]
    fd = memory_file(name)
    os.ftruncate(fd, size_bytes if limit_bytes == resource.RLIM_INFINITY else min(size_bytes, limit_bytes))
    return fd


def reach(fd: int, size_bytes: int) -> None:
    """Makes the file at least that long. Raises `OSError`."""
    if os.fstat(fd).st_size < size_bytes:
        os.posix_fallocate(fd, size_bytes - 1, 1)  # Truncating could undo what another process has added.


def free_range(fd: int, start: int, size_bytes: int) -> None:
    """Gives those pages back to the system. They then read as zeros."""
    _libc.fallocate(fd, _PUNCH_HOLE, ctypes.c_int64(start), ctypes.c_int64(size_bytes))


def seal(fd: int) -> None:
    """The caller must have no shared, writable mapping of the file left. Raises `OSError`."""
    try:
        # The stricter seal waits, and then fails, while a socket still refers to pages that were sent.
        fcntl.fcntl(fd, _F_ADD_SEALS, _FIXED_SIZE | _NO_NEW_WRITERS)
    except OSError:  # Linux before 5.1.
        fcntl.fcntl(fd, _F_ADD_SEALS, _FIXED_SIZE | _NO_WRITES)


def is_sealed(fd: int) -> bool:
    return bool(fcntl.fcntl(fd, _F_GET_SEALS) & (_NO_WRITES | _NO_NEW_WRITERS))
