"""The thread that shuts a session down. Whoever wants that only asks, in one step, and then waits.

So neither Ctrl-C, nor a signal handler, nor a finalizer can leave a shutdown half done. The thread starts
with the session, because `close` must need no new one, and Python may start none at exit.
"""

from __future__ import annotations

import contextlib
import math
import queue
import threading
import time
from collections.abc import Callable

from oarlock._os.latch import Latch
from oarlock._os.threads import start_thread
from oarlock._protocol.timing import PING_S

_HELD_S = 2.0
"""A start can fail of a hold this long, since the shortest time in which anything must answer is 3 s."""
_NEEDED = {
    f"oarlock-{job}"
    for job in ("console", "holds", "io", "io-watch", "leases", "line", "output", "owner", "push", "warm")
}
"""The threads that a shutdown waits for."""


def is_runtime_thread() -> bool:
    """Whether the caller is a finalizer on a thread that this session or another cannot do without."""
    return threading.current_thread().name in _NEEDED


class Owner:
    """Carries out the first request that it gets, and no other."""

    def __init__(self) -> None:
        self._requests: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        self.ask: Callable[[Callable[[], object]], object] = self._requests.put
        self._done, self._errors = Latch(), list[BaseException]()
        self.hurried_at = math.inf
        """When somebody lost patience with the shutdown."""
        self.is_starting, self._was_held, self._ran_at = True, False, time.monotonic()
        self._thread: threading.Thread | None = None

    def start(self) -> None:
        self._thread = start_thread("oarlock-owner", self._run)

    @property
    def was_held(self) -> bool:
        """While `is_starting`: whether this process has been paused, or its GIL held, for long."""
        return time.monotonic() - self._ran_at > _HELD_S or self._was_held

    def _next_request(self) -> Callable[[], object]:
        while self.is_starting:
            with contextlib.suppress(queue.Empty):
                return self._requests.get(timeout=PING_S)
            now = time.monotonic()
            self._was_held, self._ran_at = self._was_held or now - self._ran_at > _HELD_S, now
        return self._requests.get()

    def _run(self) -> None:
        try:
            self._next_request()()
        except BaseException as error:
            self._errors.append(error)
        self.ask = bool  # Later requests would only keep their session alive.
        self._done.set()

    def wait(self) -> None:
        """Blocks until the request has been carried out. One caller gets what it raised."""
        if self._thread:
            self._done.wait()
            self._thread.join()
        if self._errors:
            raise self._errors.pop()
