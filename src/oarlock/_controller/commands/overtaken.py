"""Keeps a call that a swap has overtaken from putting back the variables that it captured before.

A call can wait between its capture and its place in the order: for a push, or for an `exclusive` block.
"""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

from oarlock._codec.marks import Brought, Known
from oarlock._controller.commands.exclusive_and_busy import Exclusive, from_line
from oarlock.errors import Refused

captured_ns = ContextVar("oarlock_captured", default=0)
"""When the call that is being issued began to capture its variables."""


class Overtaken(Refused):
    """The call has not been issued."""


@contextlib.contextmanager
def captured_at(time_ns: int) -> Iterator[None]:
    try:
        captured_ns.set(time_ns)
        yield
    finally:
        captured_ns.set(0)


class Swaps:
    def __init__(self, exclusive: Exclusive, known: Known) -> None:
        self._exclusive, self._known = exclusive, known
        self._captured_ns = weakref.WeakKeyDictionary[Any, int]()
        """By what holds variables, the latest capture of them that an `exclusive` block or an update made."""
        self._latest_ns = 0

    def admit(self, brought: Brought) -> None:
        """The caller is about to give its call a place. Hold `Exclusive.lock`. Raises `Overtaken`."""
        if not (own_ns := captured_ns.get()) or from_line.get():
            return
        if own_ns < self._latest_ns:
            passed = {
                key: new for key, new in brought.marks.items() if own_ns < self._captured_ns.get(key, 0)
            }
            if names := self._known.changed_names(passed) or (
                passed and brought.mutable and [brought.mutable]
            ):
                raise Overtaken(
                    f"an exclusive() block or an update brought {names[0] or 'a class'!r} to the workers "
                    "while this call waited with an older copy, so it ran on no worker: make the call again"
                )
        if self._exclusive.changes and self._exclusive.callers_change():
            self._latest_ns = max(own_ns, self._latest_ns)
            for key in brought.marks:
                self._captured_ns[key] = max(own_ns, self._captured_ns.get(key, 0))
