"""Settings of this process that only libc can change."""

from __future__ import annotations

import ctypes
import os

_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_IOLBF = 1
_MADV_COLLAPSE, _HUGE_PAGE_BYTES = 25, 2 << 20
_MOST_COLLAPSED_BYTES = 1 << 30
"""A larger mapping is mostly reserved addresses, as a sanitizer's terabytes are, and too long to walk."""

_libc = ctypes.CDLL(None, use_errno=True)


def _prctl(option: int, value: int, purpose: str) -> None:
    if _libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))):
        code = ctypes.get_errno()
        raise OSError(code, f"this system does not allow prctl to {purpose}: {os.strerror(code)}")


def signal_on_parent_exit(number: int) -> None:
    """Has the kernel send this process a signal when its parent exits. Zero cancels. Raises `OSError`."""
    _prctl(_PR_SET_PDEATHSIG, number, "end a process with its parent (PR_SET_PDEATHSIG)")


def adopt_orphans() -> None:
    """Makes this process the parent of descendants whose own parent exits. Raises `OSError`."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1, "adopt orphans (PR_SET_CHILD_SUBREAPER)")


def set_name(name: str) -> None:
    """The name that `ps` and `top` show, cut to 15 bytes. Nothing depends on it, so a failure is ignored."""
    _libc.prctl(_PR_SET_NAME, name.encode(), 0, 0, 0)


def keep_freed_memory() -> None:
    """Workers make and drop arrays of the same few sizes. Keeping that memory saves faulting it in again."""
    if mallopt := getattr(_libc, "mallopt", None):  # musl has none.
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, 64 << 20)


def move_heap_to_huge_pages() -> None:
    """A fork copies an entry for each page, and an exit frees them. Does nothing before Linux 6.1."""
    with open("/proc/self/maps", "rb") as maps:
        rows = [line.split() for line in maps]
    for addresses, access, _, _, _, *name in rows:
        if access == b"rw-p" and name in ([], [b"[heap]"]):
            start, stop = (int(each, 16) for each in addresses.split(b"-"))
            if stop - start > _MOST_COLLAPSED_BYTES:
                continue
            # One at a time, since the kernel gives up on a range at its first empty huge page.
            for page in range(-(-start // _HUGE_PAGE_BYTES), stop // _HUGE_PAGE_BYTES):
                _libc.madvise(
                    *map(ctypes.c_size_t, (page * _HUGE_PAGE_BYTES, _HUGE_PAGE_BYTES)), _MADV_COLLAPSE
                )


def exit_as_c_does(status: int) -> None:
    """Runs C's exit handlers and destructors, but nothing of Python's. No other thread gets the GIL."""
    ctypes.PyDLL(None).exit(status)


def flush_c_streams() -> None:
    _libc.fflush(None)


def line_buffer_c_stdout() -> None:
    """On a pipe, C would hold back what `printf` writes until its buffer is full."""
    _libc.setvbuf(ctypes.c_void_p.in_dll(_libc, "stdout"), None, _IOLBF, ctypes.c_size_t(0))
