"""Bounds the lanes, and so the descriptors and threads, that all the pushes of this process take together.

A push gets one lane whatever other sessions hold, so a session that is stuck never holds up another.
"""

from __future__ import annotations

import contextlib
import os
import queue
import threading
from collections.abc import Iterator
from typing import NamedTuple

from oarlock.controller.generation import Generation
from oarlock.wire.locks import interruptible
from oarlock.wire.streams import Stream

_SHARED, _IDLE = 128, 80
"""Lanes of the process: past the first number each further push gets only one, and the second are kept."""
_PUSHES = 64
"""Of one generation at a time. More wait."""
_LOOK_S = 0.25


class _Share(NamedTuple):
    pool: LanePool
    thread: int
    lanes: int


_shares: dict[object, _Share] = {}
_idle: list[tuple[LanePool, int, Stream]] = []
_lock = interruptible(threading.Lock())


def _forget() -> None:
    """A forked child has none of its parent's threads, and must not use or close its parent's lanes."""
    global _lock
    _lock = interruptible(threading.Lock())
    _shares.clear()
    _idle.clear()


os.register_at_fork(after_in_child=_forget)


class LanePool:
    """One generation's part of the process's lanes."""

    def __init__(self, generation: Generation) -> None:
        self._generation = generation
        self._waiting: set[object] = set()
        self._bell: queue.SimpleQueue[None] = queue.SimpleQueue()

    @contextlib.contextmanager
    def share(self, wanted: int) -> Iterator[int]:
        """Gives how many lanes the caller may use at once, from one to `wanted`. Raises `SessionEnded`."""
        key = object()
        try:
            while not self._grant(key, wanted):
                with contextlib.suppress(queue.Empty):
                    self._bell.get(timeout=_LOOK_S)
                self._generation.check()
            yield _shares[key].lanes
        finally:
            # First, and with no lock, so that Ctrl-C cannot come before it.
            held = _shares.pop(key, None)
            self._waiting.discard(key)
            if held and self._waiting:
                self._bell.put(None)

    def _grant(self, key: object, wanted: int) -> bool:
        thread = threading.get_ident()
        with _lock:
            self._waiting.add(key)  # Before looking, so that a share that ends meanwhile rings the bell.
            shares = _shares.copy().values()
            pushing = [share.thread for share in shares if share.pool is self]
            # A push from a progress callback must not wait for the push that made the call.
            if len(pushing) >= _PUSHES and thread not in pushing:
                return False
            # Half of what is free, so that later pushes narrow by degrees.
            free = _SHARED - sum(share.lanes for share in shares)
            _shares[key] = _Share(self, thread, max(1, min(wanted, free // 2)))
            self._waiting.discard(key)
            return True

    def reuse(self, rank: int) -> Stream | None:
        with _lock:
            found = next((i for i, (pool, to, _) in enumerate(_idle) if pool is self and to == rank), None)
            return None if found is None else _idle.pop(found)[2]

    def keep(self, rank: int, lane: Stream) -> None:
        with _lock:
            if self._generation.cause:
                return lane.close()
            _idle.append((self, rank, lane))
            if len(_idle) > _IDLE:
                _idle.pop(0)[2].close()

    def close(self) -> None:
        """The generation must have ended, so that no more lanes are kept."""
        with _lock:
            for index in reversed(range(len(_idle))):
                if _idle[index][0] is self:
                    _idle.pop(index)[2].close()
