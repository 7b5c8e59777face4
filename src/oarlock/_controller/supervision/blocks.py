"""The `with` block of `Supervisor.use`, which states how long a request holds a session.

A block is open until its *gate* has closed. That is one native call, so Ctrl-C cannot leave it open. The
same call takes it out of its session's blocks, and notes how it ended.

A program can keep a session beyond its block. Once an update has come, the caller that had the block is
refused. Any other may be working for somebody's open block, as an engine that batches requests does.
"""

from __future__ import annotations

import weakref
from collections import deque
from collections.abc import Callable
from contextvars import ContextVar
from typing import Generic, Protocol, TypeVar

from oarlock._compat.tasks import calling_job, calling_task
from oarlock._controller.commands.exclusive_and_busy import Exclusive
from oarlock._controller.commands.tickets import ticket
from oarlock._native import Ending
from oarlock.errors import Refused

_T = TypeVar("_T")
_T_co = TypeVar("_T_co", covariant=True)
_inside: ContextVar[tuple[Gate, ...]] = ContextVar("oarlock_use", default=())
_USED = "each `with` needs its own call of use()"
_KEPT_OUTCOMES = 2000
"""Of one session, between two turns of the scheduler."""
Outcome = tuple[int | None, bool, list[object], list[None]]
"""A request's key, whether it was a probe, and its gate's `closed` and `errors`."""


class Gate(Ending):
    __slots__ = ("errors",)
    inside = _inside

    def __init__(self) -> None:
        self.errors: list[None] = []
        """Gets one if the block's own thread or task is told of a failed command."""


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
        gate.afterwards.extend((self.open.discard, is_open := gate.is_open))
        self.open.add(is_open)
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


class Source(Protocol[_T_co]):
    """A supervisor, as its blocks see it."""

    def _hold(self, gate: Gate, key_hash: int | None) -> tuple[_T_co] | None: ...
    def _take(self, gate: Gate, key_hash: int | None, timeout_s: float | None) -> _T_co: ...
    async def _take_async(self, gate: Gate, key_hash: int | None, timeout_s: float | None) -> _T_co: ...


class Use(Gate, Generic[_T]):
    __slots__ = ("_wishes",)

    def __init__(self, source: Source[_T], key_hash: int | None, timeout_s: float | None) -> None:
        self.errors = []
        self._wishes: tuple[Source[_T], int | None, float | None] | None = source, key_hash, timeout_s
        """Until it is entered, since contexts keep a block for longer than its supervisor."""

    def __enter__(self) -> _T:
        if not self._wishes:
            raise RuntimeError(_USED)
        (source, key_hash, timeout_s), self._wishes = self._wishes, None
        try:
            return (
                held[0] if (held := source._hold(self, key_hash)) else source._take(self, key_hash, timeout_s)
            )
        except BaseException:
            self.end(None)
            raise

    __exit__ = Ending.end

    async def __aenter__(self) -> _T:
        if not self._wishes:
            raise RuntimeError(_USED)
        (source, key_hash, timeout_s), self._wishes = self._wishes, None
        try:
            held = source._hold(self, key_hash)
            return held[0] if held else await source._take_async(self, key_hash, timeout_s)
        except BaseException:
            self.end(None)
            raise

    async def __aexit__(self, kind: object = None, *_: object) -> None:
        self.end(kind)
