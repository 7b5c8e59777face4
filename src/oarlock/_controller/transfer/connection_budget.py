"""Bounds the connections, and so the descriptors and threads, that all the pushes of this process take.

A push gets one connection whatever other sessions hold, so a session that is stuck never holds up another.
"""

from __future__ import annotations

import contextlib
import os
import queue
import resource
import threading
from collections.abc import Iterator
from typing import NamedTuple

from oarlock._controller.generation import Generation
from oarlock._io.byte_stream import ByteStream, Watch
from oarlock._os.locks import interruptible

_SHARED, _IDLE = 128, 80
"""Of the process: past the first number each further push gets only one, and the second stay open."""
_MOST_SHARED, _DESCRIPTORS_EACH = 1024, 8
_PUSHES = 64
"""Of one generation at a time. More wait."""
_LOOK_S = 0.25


class _Share(NamedTuple):
    pool: ConnectionPool
    thread: int
    connections: int


_shares: dict[object, _Share] = {}
_idle: dict[ByteStream, tuple[ConnectionPool, int]] = {}
"""Oldest first. Whoever pops one owns it, so no push under way queues for `_lock` with those that wait."""
_lock = interruptible(threading.Lock())


def _forget() -> None:
    """A forked child has none of its parent's threads, and must not use or close its parent's connections."""
    global _lock
    _lock = interruptible(threading.Lock())
    _shares.clear()
    _idle.clear()


os.register_at_fork(after_in_child=_forget)


class ConnectionPool:
    """One generation's part of the process's connections."""

    def __init__(self, generation: Generation) -> None:
        self._generation = generation
        self.sent_bytes = 0
        """Of requests and chunks, for benchmarks."""
        self._waiting: set[object] = set()
        self._wake_up: queue.SimpleQueue[None] = queue.SimpleQueue()

    @contextlib.contextmanager
    def share(self, wanted: int, check: Watch) -> Iterator[int]:
        """Gives how many connections the caller may use at once: 1 to `wanted`. `check` can end its wait."""
        key = object()
        try:
            while not self._grant(key, wanted):
                with contextlib.suppress(queue.Empty):
                    self._wake_up.get(timeout=_LOOK_S)
                check()
            yield _shares[key].connections
        finally:
            # First, and with no lock, so that Ctrl-C cannot come before it.
            held = _shares.pop(key, None)
            self._waiting.discard(key)
            if held and self._waiting:
                self._wake_up.put(None)

    def _grant(self, key: object, wanted: int) -> bool:
        thread = threading.get_ident()
        with _lock:
            self._waiting.add(key)  # Before looking, so that a share that ends meanwhile wakes this thread.
            shares = _shares.copy().values()
            pushing = [share.thread for share in shares if share.pool is self]
            # A push from a progress callback must not wait for the push that made the call.
            if len(pushing) >= _PUSHES and thread not in pushing:
                return False
            # Half of what is free, so that later pushes narrow by degrees.
            free = _shared() - sum(share.connections for share in shares)
            _shares[key] = _Share(self, thread, max(1, min(wanted, _SHARED // 2, free // 2)))
            self._waiting.discard(key)
            return True

    def reuse(self, rank: int) -> ByteStream | None:
        wanted = self, rank
        for connection, owner in _idle.copy().items():
            if owner == wanted and _idle.pop(connection, None) is not None:
                return connection
        return None

    def keep(self, rank: int, connection: ByteStream) -> None:
        _idle[connection] = self, rank
        if self._generation.cause:  # After it was added, so that either this or `close` sees it.
            self.close()
        _close(list(_idle)[: -(_IDLE * _shared() // _SHARED)])

    def close(self) -> None:
        """The generation must have ended, so that no more connections are kept."""
        _close([connection for connection, (pool, _) in _idle.copy().items() if pool is self])


def _shared() -> int:
    """More where descriptors are plenty, since each of many replicas that load at once needs its own."""
    return max(_SHARED, min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _DESCRIPTORS_EACH, _MOST_SHARED))


def _close(connections: list[ByteStream]) -> None:
    for connection in connections:
        if _idle.pop(connection, None):
            connection.close()
