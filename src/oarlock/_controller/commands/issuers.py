"""Remembers which thread or task issued each of a stream's commands outside a `step` block. No I/O.

Nothing shows where such a caller's steps begin and end. So until it opens a block or calls `recover` itself,
any of those commands may be the first part of a step whose rest is still to come.
"""

from __future__ import annotations

import threading
import weakref
from collections import deque
from typing import Any

from oarlock._collectives.revocation import Doubts
from oarlock._controller.commands.steps import Steps, inside

_KEPT_COMMANDS, _KEPT_ENDED_ISSUERS = 4096, 1024
NOT_ISSUING = 1 << 62


class Issuer:
    __slots__ = ("issuing_after", "numbers")

    def __init__(self) -> None:
        self.numbers = deque[int](maxlen=_KEPT_COMMANDS)
        self.issuing_after = NOT_ISSUING
        """While it has a command that is not yet in `numbers`, an earlier one."""


class _OfThread(threading.local):
    issuer: Issuer | None = None


class Issuers:
    def __init__(self) -> None:
        self.steps = Steps()
        self.of_thread = _OfThread()
        self._all: dict[weakref.ref[Any], Issuer] = {}
        """By thread or task."""
        self._in_steps = Issuer()
        self._forgotten = 0
        """The latest command of the ended issuers for which there was no room."""
        self._sweep_at = 2 * _KEPT_ENDED_ISSUERS

    def of(self, task: Any) -> Issuer:
        """The caller's, given the task that it is or works for, if any."""
        if inside.get() and self.steps.note_command():
            return self._in_steps
        if not (issuer := self._all.get(key := weakref.ref(task or threading.current_thread()))):
            with self.steps.lock:
                if len(self._all) >= self._sweep_at:
                    self._sweep()
                issuer = self._all.setdefault(key, Issuer())
        if not task:
            self.of_thread.issuer = issuer
        return issuer

    def _sweep(self) -> None:
        for key in [key for key in self._all if key() is None][:-_KEPT_ENDED_ISSUERS]:
            self._forgotten = max([self._forgotten, *self._all[key].numbers])
            del self._all[key]
        self._sweep_at = len(self._all) + _KEPT_ENDED_ISSUERS

    def note_between_steps(self, task: Any) -> None:
        """Of the caller. A task speaks for its thread's own code too, which is waiting for the loop."""
        for each in filter(None, [task, threading.current_thread()]):
            if issuer := self._all.get(weakref.ref(each)):
                issuer.numbers.clear()

    def doubts(self, recovered_in: int, latest: int) -> Doubts:
        """`latest` is the stream's last command, as of before this call."""
        with self.steps.lock:
            up_to, issuers, listed = self._forgotten, list(self._all.values()), set[int]()
        for issuer in issuers:
            latest = min(latest, issuer.issuing_after)
            if len(numbers := list(issuer.numbers)) == _KEPT_COMMANDS:
                up_to = max(up_to, numbers[0])
            listed.update(each for each in numbers if each > recovered_in)
        return up_to, frozenset(listed), latest
