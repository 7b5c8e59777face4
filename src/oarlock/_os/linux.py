"""Numbers and calls of Linux's that a Python built for old systems, as some of conda's are, does not have."""

from __future__ import annotations

import ctypes
import os

CLOCK_BOOTTIME = 7
F_SETPIPE_SZ, F_GETPIPE_SZ = 1031, 1032
MADV_HUGEPAGE = 14
SEEK_DATA, SEEK_HOLE = 3, 4

_Limits = ctypes.c_int64 * 2
_libc = ctypes.CDLL(None, use_errno=True)


def prlimit(pid: int, resource: int, new: tuple[int, int] | None = None) -> tuple[int, int]:
    """As `resource.prlimit`."""
    if _libc.prlimit(pid, resource, new and _Limits(*new), old := _Limits()):
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return old[0], old[1]
