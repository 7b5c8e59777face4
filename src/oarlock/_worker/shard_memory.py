"""The memory that pushes arrive in, and the thread that gives a worker's unused memory back to the system.

A dropped block waits a moment for the next push, because clearing fresh pages costs as much as filling them.
Meanwhile the kernel may take a large one's pages if it needs them. Blocks in use and spare ones together
never exceed the most that was in use at once. A thread of its own frees them, so commands go on.
"""

from __future__ import annotations

import contextlib
import ctypes
import queue
import threading
import time
from collections import deque
from dataclasses import dataclass

import numpy as np

from oarlock._codec.values import allocate
from oarlock._collectives.ring_transport import trim_rings
from oarlock._compat.finalizers import Finalizer
from oarlock._os import cpu_limits
from oarlock._os.pages import Pages
from oarlock._os.threads import start_thread

SPARE_S = 1.0
TIDY_S = 30.0
_OWN_PAGES_BYTES, _HUGE_PAGES_BYTES = 128 << 10, 4 << 20
_MOST_SPARES = 256
_LOOK_S, _URGENT_BYTES = 0.05, 32 << 20
"""While there are spares, the sweeper looks this often, and only the drop of a large block wakes it."""
_SLACK = 1.125
"""How much larger than a push a block may be, to be reused for it."""
_MOST_RESERVE_BYTES, _MOST_TAKERS = 256 << 20, 64
"""So many workers may be taking what is left at once."""

_libc = ctypes.CDLL(None)


@dataclass(eq=False)
class _Spare:
    pages: Pages
    until_s: float
    reclaimable: bool = False


class Headroom:
    """Refuses a push before its host is so short of memory that the kernel would kill a worker."""

    def __init__(self) -> None:
        self._unchecked_bytes, self._until_s = 0, 0.0

    def take(self, size_bytes: int) -> None:
        """Call it before writing that much. It looks more often as less is left. Raises `MemoryError`."""
        self._unchecked_bytes -= size_bytes
        if self._unchecked_bytes < 0 or time.monotonic() > self._until_s:
            reserve_bytes = min(cpu_limits.usable_memory_bytes() // 16, _MOST_RESERVE_BYTES)
            if (left_bytes := cpu_limits.available_memory_bytes() - reserve_bytes - size_bytes) < 0:
                raise MemoryError
            self._unchecked_bytes, self._until_s = left_bytes // _MOST_TAKERS, time.monotonic() + SPARE_S


class Memory:
    def __init__(self, phase: float) -> None:
        """`phase` is from 0 to 1, and keeps a host's workers from all tidying at once."""
        self._lock = threading.Lock()
        # A block may be dropped anywhere, even under the lock, so that only touches these two.
        self._dropped: deque[_Spare] = deque()
        self._wake_up: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._spares: list[_Spare] = []
        self._looking = False
        tidy_at_s = time.monotonic() + (1 + phase) * TIDY_S
        start_thread("oarlock-sweep", self._sweep, tidy_at_s)

    def block(self, size_bytes: int) -> memoryview:
        """Its contents are unspecified."""
        if size_bytes < _OWN_PAGES_BYTES:
            return allocate(size_bytes)
        pages = self._reuse(size_bytes) or Pages(size_bytes, huge=size_bytes >= _HUGE_PAGES_BYTES)
        return self.view(pages, SPARE_S)[:size_bytes]

    def view(self, pages: Pages, spare_s: float = 0.0) -> memoryview:
        """When the last view of this one is dropped, the pages are spare for `spare_s` and then freed."""
        array = np.asarray(pages)
        Finalizer(array, self._drop, pages, spare_s)
        return array.data

    def _drop(self, pages: Pages, spare_s: float) -> None:
        self._dropped.append(_Spare(pages, spare_s and time.monotonic() + spare_s))
        if not self._looking or pages.size_bytes >= _URGENT_BYTES:
            self._wake_up.put(None)

    def _gather(self) -> list[_Spare]:
        while self._dropped:
            self._spares.append(self._dropped.popleft())
        return self._spares

    def _reuse(self, size_bytes: int) -> Pages | None:
        with self._lock:
            usable = [spare for spare in self._gather() if spare.until_s]
            for spare in reversed(usable):
                if size_bytes <= spare.pages.size_bytes <= size_bytes * _SLACK:
                    self._spares.remove(spare)
                    return spare.pages
            for spare in usable:
                if size_bytes > 0:
                    spare.until_s, size_bytes = 0.0, size_bytes - spare.pages.size_bytes
                    self._wake_up.put(None)
        return None

    def _sweep(self, tidy_at_s: float) -> None:
        while True:
            self._looking = False  # First, so that a block which `_expire` misses wakes this thread.
            self._looking = self._expire()
            with contextlib.suppress(queue.Empty):
                self._wake_up.get(timeout=_LOOK_S if self._looking else max(tidy_at_s - time.monotonic(), 0))
            if time.monotonic() >= tidy_at_s:
                _tidy()
                tidy_at_s = time.monotonic() + TIDY_S

    def _expire(self) -> bool:
        """Frees the spares whose time is up, on returning. Says whether any are left."""
        with self._lock:
            spares, now_s = self._gather(), time.monotonic()
            self._spares = [spare for spare in spares[-_MOST_SPARES:] if spare.until_s > now_s]
            for spare in self._spares:
                # Under the lock, since marking a block that is being filled again would lose its bytes.
                if not spare.reclaimable and spare.pages.size_bytes >= _HUGE_PAGES_BYTES:
                    spare.pages.mark_reclaimable()
                    spare.reclaimable = True
            return bool(self._spares)


def _tidy() -> None:
    """Left alone, the heap and each message ring stay as large as they have ever been."""
    with contextlib.suppress(OSError):  # Locked pages cannot be freed, and the sweeper must go on.
        trim_rings()
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(ctypes.c_size_t(0))
