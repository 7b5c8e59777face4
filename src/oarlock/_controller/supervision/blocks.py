"""The `with` block of `Supervisor.use`, which states how long a request holds a session.

A block is open until its *gate* has closed. That is one native call, so Ctrl-C cannot leave it open.
Whoever next counts a session's blocks takes the closed ones away.

A program can keep a session beyond its block. Once an update has come, the caller that had the block is
refused. Any other may be working for somebody's open block, as an engine that batches requests does.
"""

from __future__ import annotations

import contextlib
import operator
import weakref
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Generic, TypeVar

from oarlock._compat.finalizers import native_method
from oarlock._compat.tasks import calling_job, calling_task
from oarlock._controller.commands.endings import Ending
from oarlock._controller.commands.exclusive_and_busy import Exclusive
from oarlock._controller.commands.tickets import ticket
from oarlock.errors import Refused

_T = TypeVar("_T")
_inside: ContextVar[tuple[Gate, ...]] = ContextVar("oarlock_use", default=())
_is_closed = operator.attrgetter("closed")


class Gate(Ending):
    def __init__(self) -> None:
        super().__init__(_inside)
        self.closed = self._kinds
        """Gets an item."""


def callers_gates() -> tuple[Gate, ...]:
    """Of the open blocks that this thread or task is in, or was started in."""
    return tuple([each for each in _inside.get() if not each.closed])


def has_been_inside() -> bool:
    return _inside.get(None) is not None


def note_inside(gate: Gate) -> None:
    _inside.set((*callers_gates(), gate))


def _caller() -> object:
    return (own.task if (own := ticket.get()) else calling_task()) or calling_job()


class Blocks:
    """The open blocks of one session. Any thread may call any method, since each change is one step."""

    def __init__(self) -> None:
        self._gates: set[Gate] = set()
        self.add, self.discard = self._gates.add, self._gates.discard
        self._updates = 0
        self._updates_seen = weakref.WeakKeyDictionary[object, int]()
        """By each caller, at its latest block."""

    def count(self) -> int:
        self._gates.difference_update(filter(_is_closed, self._gates.copy()))
        return len(self._gates)

    def has_any(self, gates: tuple[Gate, ...]) -> bool:
        return any(gate in self._gates and not gate.closed for gate in gates)

    def note_caller(self, gate: Gate, exclusive: Exclusive) -> None:
        self._updates_seen[_caller()] = self._updates
        exclusive.has_left_use.set(gate.closed)

    def note_update(self, exclusive: Exclusive) -> None:
        """From now on, a call that follows its caller's block has either got its place, or is refused."""

        def check() -> None:
            if (seen := self._updates_seen.get(_caller())) is None:
                exclusive.has_left_use.set(None)  # It has only inherited that, so its calls can be quick.
            elif seen < self._updates and not self.has_any(_inside.get()):
                raise Refused(
                    "this thread or task has left its use() block, and an update has come since, so its "
                    "request could mix two versions: make all of a request's calls inside one block"
                )

        with exclusive.lock:
            exclusive.check_after_use, self._updates = check, self._updates + 1


class Use(Generic[_T]):
    def __init__(self, enter: Callable[[Gate], _T], enter_async: Callable[[Gate], Awaitable[_T]]) -> None:
        self._enter, self._enter_async, self._is_used = enter, enter_async, False
        self._gate = Gate()
        self._exit = self._gate.end

    def _begin(self) -> None:
        if self._is_used:
            raise RuntimeError("each `with` needs its own call of use()")
        self._is_used = True

    def __enter__(self) -> _T:
        self._begin()
        try:
            return self._enter(self._gate)
        except BaseException:
            self._exit(None)
            raise

    __exit__ = native_method("_exit")

    async def __aenter__(self) -> _T:
        self._begin()
        with contextlib.ExitStack() as undo:
            undo.callback(self._exit, None)
            value = await self._enter_async(self._gate)
            undo.pop_all()
        return value

    async def __aexit__(self, *_: object) -> None:
        self._exit(None)
