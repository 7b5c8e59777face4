"""Remembers which thread or task issued each of a stream's commands outside a `step` block. No I/O.

Nothing shows where such a caller's steps begin and end. So until it opens a block or calls `recover` itself,
any of those commands may be the first part of a step whose rest is still to come.

A caller that has ended can do neither, and another may have the rest of its step. `recover` then counts only
for commands that cannot be that rest: those in blocks, and those of its own caller.
"""

from __future__ import annotations

import threading
import weakref
from collections import deque
from contextvars import ContextVar
from typing import Any

from oarlock._collectives.revocation import Doubts
from oarlock._controller.commands.steps import Steps, inside

_KEPT_COMMANDS, _KEPT_ENDED_ISSUERS = 4096, 1024
NOT_ISSUING = 1 << 62
recovered_at_s = ContextVar("oarlock_recovered_at", default=0.0)
"""When the caller last called `recover`, or the task that started it had."""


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
        self.doubted_at_s = 0.0
        """That of the latest `recover` which followed commands of callers that had ended."""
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

    def is_whole_step(self, issuer: Issuer) -> bool:
        return issuer is self._in_steps or recovered_at_s.get() >= self.doubted_at_s

    def doubts(self, recovered_in: int, latest: int) -> tuple[Doubts, Doubts]:
        """Of the live callers, and of the rest. `latest` is the stream's last command, as of before this."""
        live, ended = list[Issuer](), list[Issuer]()
        with self.steps.lock:
            for key, issuer in list(self._all.items()):
                (live if _is_live(key()) else ended).append(issuer)
            of_ended = _doubts(ended, self._forgotten, recovered_in, NOT_ISSUING)
        if of_ended[0] > recovered_in or of_ended[1:] != (frozenset(), NOT_ISSUING):
            self.doubted_at_s = max(self.doubted_at_s, recovered_at_s.get())
        return _doubts(live, 0, recovered_in, latest), of_ended


def _is_live(caller: Any) -> bool:
    return caller.is_alive() if isinstance(caller, threading.Thread) else bool(caller and not caller.done())


def _doubts(issuers: list[Issuer], up_to: int, recovered_in: int, latest: int) -> Doubts:
    listed = set[int]()
    for issuer in issuers:
        latest = min(latest, issuer.issuing_after)
        if len(numbers := list(issuer.numbers)) == _KEPT_COMMANDS:
            up_to = max(up_to, numbers[0])
        listed.update(each for each in numbers if each > recovered_in)
    return up_to, frozenset(listed), latest
