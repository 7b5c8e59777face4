"""An event for a thread that may get Ctrl-C, or run a signal handler, while it waits.

`threading.Event` runs Python around a lock that its setter needs, and an interrupt can leave that held.
"""

from __future__ import annotations

import math
import threading
import time

_SLICE_S = 0.25


class Latch:
    """Is set once, for any number of waiters. Setting it never blocks."""

    __slots__ = ("_gate", "is_set")

    def __init__(self) -> None:
        self.is_set, self._gate = False, threading.Lock()
        self._gate.acquire()

    def set(self) -> None:
        self.is_set = True
        try:
            self._gate.release()
        except RuntimeError:  # It is open already.
            return

    def wait(self, timeout_s: float | None = None) -> bool:
        expiry_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
        # In slices, because a signal that comes just before a sleep, or to another thread, ends none. They
        # also cover for a waiter that is interrupted before it has let the next one through.
        while not self.is_set and (left_s := expiry_s - time.monotonic()) > 0:
            if self._gate.acquire(True, min(left_s, _SLICE_S)):
                self.set()  # Lets the next one through.
        return self.is_set
