"""Tells whether a command is waiting for another thread, whose messages are then the command's own."""

from __future__ import annotations

import functools
import threading

from oarlock._compat.threads import runs_awaited_job

_joined: dict[int, threading.Thread] = {}
"""By the id of the thread that is in `join`."""


def track_joins() -> None:
    """Call it once in a worker. Python has no hook for this, so it wraps `Thread.join`."""
    original = threading.Thread.join

    @functools.wraps(original)
    def join(thread: threading.Thread, timeout: float | None = None) -> None:
        try:
            _joined[threading.get_ident()] = thread
            original(thread, timeout)
        finally:
            _joined.pop(threading.get_ident(), None)

    threading.Thread.join = join  # type: ignore[method-assign, assignment]


def is_awaited_by(waiter: int | None) -> bool:
    """Whether the thread with that id is joining the caller, perhaps through others, or its job is wanted."""
    for _ in range(len(_joined)):
        if not (thread := _joined.get(waiter or 0)):
            break
        if (waiter := thread.ident) == threading.get_ident():
            return True
    return runs_awaited_job()
