"""Large mappings, on huge pages where the kernel allows. Each lasts as long as any view of it.

They are made through libc because `mmap.mmap` holds a descriptor for each, cannot be aligned or replaced in
place, and keeps the GIL while it advises the kernel. NumPy is imported late, since agents must do without.
"""

from __future__ import annotations

import ctypes
import errno
import mmap
import operator
import os
from collections.abc import Callable
from functools import partial

from oarlock._compat.finalizers import native_method
from oarlock._os.linux import MADV_HUGEPAGE

HUGE_BYTES = 2 << 20
LEAST_ENLARGED_BYTES = 16 << 20
"""For a smaller file, huge pages save a few milliseconds, and asking for them can take seconds."""
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_MADV_FREE, _MADV_POPULATE_WRITE, _MADV_COLLAPSE = 8, 23, 25
_ANONYMOUS = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
_RELEASE_BYTES = 32 << 20

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)
_libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
_libc.memchr.argtypes = (ctypes.c_void_p, ctypes.c_int, ctypes.c_size_t)
_Span = ctypes.c_size_t * 2
_libc.process_vm_readv.restype = ctypes.c_ssize_t
_libc.process_vm_readv.argtypes = (ctypes.c_int, _Span, ctypes.c_ulong, _Span, ctypes.c_ulong, ctypes.c_ulong)


def _map(address: int, size_bytes: int, flags: int, fd: int = -1, offset: int = 0) -> int:
    mapped: int = _libc.mmap(address, size_bytes, mmap.PROT_READ | mmap.PROT_WRITE, flags, fd, offset)
    if mapped == -1:
        raise MemoryError(f"cannot map {size_bytes} bytes: {os.strerror(ctypes.get_errno())}")
    return mapped


def _dropping_steps(address: int, size_bytes: int) -> list[partial[object]]:
    return [
        partial(_libc.madvise, address + start, min(_RELEASE_BYTES, size_bytes - start), mmap.MADV_DONTNEED)
        for start in range(0, size_bytes, _RELEASE_BYTES)
    ]


def _unmapper(address: int, size_bytes: int) -> Callable[[], object]:
    """Drops the pages in steps first, since `munmap` would lock the address space for all of them.

    What it returns runs no Python, because a Ctrl-C that landed in a finalizer would be lost.
    """
    steps = _dropping_steps(address, size_bytes)
    return partial(list, map(operator.call, [*steps, partial(_libc.munmap, address, size_bytes)]))


def _address_of(memory: memoryview) -> int:
    import numpy as np

    return np.frombuffer(memory, np.uint8).ctypes.data


def populate(memory: memoryview) -> None:
    """Faults pages in now, where the kernel can, so that the first large message does not pay for them."""
    address = _address_of(memory)
    _libc.madvise(address - address % mmap.PAGESIZE, memory.nbytes, _MADV_POPULATE_WRITE)


def copy_if_mapped(address: int, into: memoryview) -> bool:
    """Copies this process's memory through the kernel, so that pages which have gone are no crash."""
    target, size_bytes = _address_of(into), into.nbytes
    ours, theirs = _Span(target, size_bytes), _Span(address, size_bytes)
    copied_bytes = _libc.process_vm_readv(os.getpid(), ours, 1, theirs, 1, 0)
    if copied_bytes < 0 and ctypes.get_errno() != errno.EFAULT:  # Some sandboxes have no such call.
        ctypes.memmove(target, address, size_bytes)
        return True
    return bool(copied_bytes == size_bytes)


def map_file(fd: int, size_bytes: int, offset: int = 0) -> memoryview:
    """Shared, also with forked children. The file stays the caller's, and must be long enough."""
    pages = Pages(size_bytes, huge=False)
    _map(pages._address, size_bytes, mmap.MAP_SHARED | _MAP_FIXED, fd, offset)
    return pages.view()


class Pages:
    """Private memory, until a file is mapped over it."""

    _unmap: Callable[[], object] = bool
    __del__ = native_method("_unmap")

    def __init__(self, size_bytes: int, huge: bool = True) -> None:
        reserved_bytes = size_bytes + huge * HUGE_BYTES
        base = _map(0, reserved_bytes, _ANONYMOUS | (0 if huge else _MAP_NORESERVE))
        self._unmap = _unmapper(base, reserved_bytes)
        self._address, self.size_bytes = base + huge * (-base % HUGE_BYTES), size_bytes
        self.__array_interface__ = {"data": (self._address, False), "shape": (size_bytes,), "typestr": "|u1"}
        if huge:
            self._advise(MADV_HUGEPAGE)

    def _advise(self, advice: int) -> None:
        _libc.madvise(self._address, self.size_bytes, advice)

    def view(self) -> memoryview:
        import numpy as np

        return np.asarray(self).data

    def mark_reclaimable(self) -> None:
        """Lets the kernel take any private page that it needs, until that page is next written."""
        self._advise(_MADV_FREE)

    def share(self, fd: int, offset: int = 0) -> None:
        """From now on, views read and write the file. It stays the caller's, and must be long enough."""
        _map(self._address, self.size_bytes, mmap.MAP_SHARED | _MAP_FIXED, fd, offset)
        self._advise(mmap.MADV_DONTFORK)

    def unshare(self) -> None:
        """From now on, views are of private zeros."""
        _map(self._address, self.size_bytes, _ANONYMOUS | _MAP_FIXED)

    def unmap_in_steps(self) -> None:
        """For a shared file, which loses nothing. Mapping over all its pages would lock the address space."""
        for step in _dropping_steps(self._address, self.size_bytes):
            step()

    def map_privately(self, fd: int) -> None:
        """From now on, views read the file, and a write goes to a private copy of its page."""
        _map(self._address, self.size_bytes, mmap.MAP_PRIVATE | _MAP_FIXED, fd)
        self._advise(MADV_HUGEPAGE)

    def enlarge(self, start: int, stop: int) -> None:
        """Asks for huge pages under a range of a shared file. It is quickest before that is written.

        Small shared pages are several times slower to make, map and free. Most systems give shared memory
        no huge pages by default, but since Linux 6.1 they honour this request. A refusal costs only speed.
        The request waits for every core, and for any other process that has made one, however starved.
        """
        start, stop = start + -start % HUGE_BYTES, stop - stop % HUGE_BYTES
        if start < stop:
            # The kernel collapses only ranges that have a page already. This faults one in, without the GIL.
            for at in range(start, stop, HUGE_BYTES):
                _libc.memchr(self._address + at, 1, 1)
            _libc.madvise(self._address + start, stop - start, _MADV_COLLAPSE)
