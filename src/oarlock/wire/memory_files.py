"""Files that live in memory and have no path. A sealed one can never change again.

These go through libc and the kernel's own numbers, because a Python built for old systems, as conda's is,
has neither `os.memfd_create` nor the seals in `fcntl`.
"""

from __future__ import annotations

import ctypes
import fcntl
import os

_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS = 1033, 1034
_SEALS = 0b1111
"""Against further seals, shrinking, growing and writing."""

_libc = ctypes.CDLL(None, use_errno=True)


def memory_file(name: str, *, sealable: bool = False) -> int:
    """An empty file's descriptor, which the caller owns. Raises `OSError`."""
    fd: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC | (_MFD_ALLOW_SEALING if sealable else 0))
    if fd < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return fd


def seal(fd: int) -> None:
    """Raises `OSError` while anyone has a shared, writable mapping of the file."""
    fcntl.fcntl(fd, _F_ADD_SEALS, _SEALS)


def is_sealed(fd: int) -> bool:
    return fcntl.fcntl(fd, _F_GET_SEALS) & _SEALS == _SEALS
