"""The `with` block of `Supervisor.use`, which states how long a request holds a session.

A block is open until its *gate* has closed. That is one native call, so Ctrl-C cannot leave it open. The
same call takes it out of its session's blocks, and notes how it ended.

A program can keep a session beyond its block. Once an update has come, the caller that had the block is
refused. Any other may be working for somebody's open block, as an engine that batches requests does.
"""

from __future__ import annotations

import weakref
from collections import deque
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from functools import partial
from typing import Generic, TypeVar

from oarlock._compat.finalizers import native_method
from oarlock._compat.tasks import calling_job, calling_task
from oarlock._controller.commands.endings import Ending
from oarlock._controller.commands.exclusive_and_busy import Exclusive
from oarlock._controller.commands.tickets import ticket
from oarlock._native import call_then
from oarlock.errors import Refused

_T = TypeVar("_T")
_inside: ContextVar[tuple[Gate, ...]] = ContextVar("oarlock_use", default=())
_KEPT_OUTCOMES = 2000
"""Of one session, between two turns of the scheduler."""
Outcome = tuple[int | None, bool, list[object], list[None]]
"""A request's key, whether it was a probe, and its gate's `closed` and `errors`."""


class Gate(Ending):
    def __init__(self) -> None:
        super().__init__(_inside)
        self.closed = self._kinds
        """Gets an item: the class of the exception that ends the block, or None."""
        self.errors: list[None] = []
        """Gets one if the block's own thread or task is told of a failed command."""
        self.afterwards: list[object] = []
        """Native functions for `end` to call, each followed by its argument."""
        self.end = partial(call_then, self.end, self.afterwards)


def callers_gates() -> tuple[Gate, ...]:
    """Of the open blocks that this thread or task is in, or was started in."""
    return tuple([each for each in _inside.get() if not each.closed])


def has_been_inside() -> bool:
    return _inside.get(None) is not None


def note_inside(gate: Gate) -> None:
    _inside.set((*callers_gates(), gate) if _inside.get() else (gate,))


def _caller() -> object:
    return (own.task if (own := ticket.get()) else calling_task()) or calling_job()


class Blocks:
    """The open blocks of one session. Any thread may call any method."""

    def __init__(self) -> None:
        self.open: set[Callable[[], bool]] = set()
        """Each one's `is_open`."""
        self.outcomes: deque[Outcome] = deque(maxlen=_KEPT_OUTCOMES)
        self.stray_errors: deque[None] = deque(maxlen=_KEPT_OUTCOMES)
        """An item for each failed command that was heard of outside any of them."""
        self._updates = 0
        self._updates_seen = weakref.WeakKeyDictionary[object, int]()
        """By each caller, at its latest block."""

    def add(self, gate: Gate) -> None:
        gate.afterwards += self.open.discard, gate.is_open
        self.open.add(gate.is_open)
        if gate.closed:  # Its own thread has given up meanwhile.
            self.discard(gate)

    def discard(self, gate: Gate) -> None:
        self.open.discard(gate.is_open)

    def count(self) -> int:
        return len(self.open)

    def has_any(self, gates: tuple[Gate, ...]) -> bool:
        return any(gate.is_open in self.open for gate in gates)

    def note_error(self) -> None:
        own = [each for each in _inside.get() if each.is_open in self.open]
        if own:
            own[-1].errors[:] = [None]
        else:
            self.stray_errors.append(None)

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
    """`hold` returns the state in a tuple, or None if the caller must wait for it."""

    __slots__ = "_exit", "_gate", "_hold", "_is_used", "_wait", "_wait_async", "_wishes"

    def __init__(
        self,
        hold: Callable[[Gate, int | None], tuple[_T] | None],
        wait: Callable[[Gate, int | None, float | None], _T],
        wait_async: Callable[[Gate, int | None, float | None], Awaitable[_T]],
        key_hash: int | None,
        timeout_s: float | None,
    ) -> None:
        self._hold, self._wait, self._wait_async, self._is_used = hold, wait, wait_async, False
        self._wishes = key_hash, timeout_s
        self._gate = gate = Gate()
        self._exit = gate.end

    def _begin(self) -> None:
        if self._is_used:
            raise RuntimeError("each `with` needs its own call of use()")
        self._is_used = True

    def __enter__(self) -> _T:
        self._begin()
        try:
            held = self._hold(self._gate, self._wishes[0])
            return held[0] if held else self._wait(self._gate, *self._wishes)
        except BaseException:
            self._exit(None)
            raise

    __exit__ = native_method("_exit")

    async def __aenter__(self) -> _T:
        self._begin()
        try:
            held = self._hold(self._gate, self._wishes[0])
            return held[0] if held else await self._wait_async(self._gate, *self._wishes)
        except BaseException:
            self._exit(None)
            raise

    async def __aexit__(self, kind: object = None, *_: object) -> None:
        self._exit(kind)
