"""Signs of life that need no GIL, for the time after a generation's own heartbeats have ended."""

from __future__ import annotations

import contextlib
import os
from array import array
from collections.abc import Iterable, Iterator

from oarlock._native import repeat
from oarlock._os.threads import start_thread


@contextlib.contextmanager
def repeating(frame: bytes, fds: Iterable[int], period_s: float) -> Iterator[None]:
    """A thread writes the short `frame` to each of `fds`, which must stay open during the block."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, stop_fd := os.eventfd(0))
        how = memoryview(array("i", fds)), frame, stop_fd, int(period_s * 1000)
        stack.callback(start_thread("oarlock-heartbeat", repeat, *how).join)
        stack.callback(os.eventfd_write, stop_fd, 1)
        yield
