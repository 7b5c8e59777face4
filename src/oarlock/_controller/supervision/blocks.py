"""The `with` block of `Supervisor.use`, which states how long a request holds a session.

A block is open while its *gate*, a bare lock, is held. Leaving it is one native call, so Ctrl-C cannot leave
it open. Whoever next counts a session's blocks takes the closed ones away.
"""

from __future__ import annotations

import contextlib
import threading
from _thread import LockType as Gate
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from itertools import filterfalse
from typing import Generic, TypeVar

from oarlock._compat.finalizers import native_method

__all__ = ["Blocks", "Gate", "Use", "callers_gates", "note_inside"]
_T = TypeVar("_T")
_inside: ContextVar[tuple[Gate, ...]] = ContextVar("oarlock_use", default=())


def callers_gates() -> tuple[Gate, ...]:
    """Of the open blocks that this thread or task is in, or was started in."""
    return tuple(filter(Gate.locked, _inside.get()))


def has_been_inside() -> bool:
    return bool(_inside.get())


def note_inside(gate: Gate) -> None:
    _inside.set((*callers_gates(), gate))


class Blocks:
    """The open blocks of one session. Any thread may call any method, since each change is one step."""

    def __init__(self) -> None:
        self._gates: set[Gate] = set()
        self.add, self.discard = self._gates.add, self._gates.discard

    def count(self) -> int:
        closed = filterfalse(Gate.locked, self._gates.copy())
        self._gates.difference_update(closed)
        return len(self._gates)

    def has_any(self, gates: tuple[Gate, ...]) -> bool:
        return any(gate in self._gates and gate.locked() for gate in gates)


class Use(Generic[_T]):
    def __init__(self, enter: Callable[[Gate], _T], enter_async: Callable[[Gate], Awaitable[_T]]) -> None:
        self._enter, self._enter_async, self._is_used = enter, enter_async, False
        self._gate = threading.Lock()
        self._gate.acquire()
        self._exit = self._gate.__exit__

    def _begin(self) -> None:
        if self._is_used:
            raise RuntimeError("each `with` needs its own call of use()")
        self._is_used = True

    def __enter__(self) -> _T:
        self._begin()
        try:
            return self._enter(self._gate)
        except BaseException:
            self._gate.release()
            raise

    __exit__ = native_method("_exit")

    async def __aenter__(self) -> _T:
        self._begin()
        with contextlib.ExitStack() as undo:
            undo.callback(self._gate.release)
            value = await self._enter_async(self._gate)
            undo.pop_all()
        return value

    async def __aexit__(self, *_: object) -> None:
        self._gate.release()
