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
from collections.abc import Callable
from contextvars import ContextVar
from types import NoneType
from typing import Any

from oarlock._collectives.revocation import Doubts
from oarlock._controller.commands.steps import Steps, inside

_KEPT_COMMANDS, _KEPT_ENDED_ISSUERS = 4096, 1024
NOT_ISSUING = 1 << 62
recovered_at_s = ContextVar("oarlock_recovered_at", default=0.0)
"""When the caller last called `recover`, or the task that started it had."""


class Issuer:
    __slots__ = ("caller", "issuing_after", "numbers", "step")

    def __init__(
        self, caller: Callable[[], Any] = NoneType, numbers: deque[int] | None = None, step: int = 0
    ) -> None:
        self.caller, self.step = caller, step
        self.numbers: deque[int] = deque(maxlen=_KEPT_COMMANDS) if numbers is None else numbers
        """Replaced between steps, and never cleared, since waiting commands get their numbers later."""
        self.issuing_after = NOT_ISSUING
        """While it has a command that is not yet in `numbers`, an earlier one."""

    def as_of_now(self) -> Issuer:
        return Issuer(self.caller, self.numbers, self.step)


Callers = list[tuple[Issuer, bool]]
"""Each with whether it is alive."""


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
        self._forgotten = self._forgotten_late = 0
        """The latest command of the ended issuers for which there was no room."""
        self._sweep_at = 2 * _KEPT_ENDED_ISSUERS

    def of(self, task: Any) -> Issuer:
        """The caller's, given the task that it is or works for, if any."""
        if inside.get() and (step := self.steps.callers_number()):
            return Issuer(NoneType, self._in_steps.numbers, step)
        if not (issuer := self._all.get(key := weakref.ref(task or threading.current_thread()))):
            with self.steps.lock:
                if len(self._all) >= self._sweep_at:
                    self._sweep()
                issuer = self._all.setdefault(key, Issuer(key))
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
                issuer.numbers = deque(maxlen=_KEPT_COMMANDS)

    def note_late(self, issuer: Issuer, number: int) -> None:
        """Its command has waited, and it may have been swept meanwhile."""
        if issuer.numbers is not self._in_steps.numbers and issuer.caller not in self._all:
            self._forgotten_late = number

    def is_whole_step(self, issuer: Issuer) -> bool:
        return issuer.numbers is self._in_steps.numbers or recovered_at_s.get() >= self.doubted_at_s

    def callers(self) -> Callers:
        return [(issuer.as_of_now(), _is_live(key())) for key, issuer in self._all.copy().items()]

    def doubts(self, recovered_in: int, latest: int, earlier: Callers) -> tuple[Doubts, Doubts]:
        """Of the live callers, and of the rest. `latest` is the stream's last command, as of before this.

        A `recover` that has waited must also doubt the `earlier` ones, which it found when it was called.
        """
        live, ended = list[Issuer](), list[Issuer]()
        with self.steps.lock:
            for key, issuer in list(self._all.items()):
                (live if _is_live(key()) else ended).append(issuer)
            for issuer, is_live in earlier:
                (live if is_live else ended).append(issuer)
            forgotten = max(self._forgotten, self._forgotten_late)
            of_ended = _doubts(ended, forgotten, recovered_in, NOT_ISSUING)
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
