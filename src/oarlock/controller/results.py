"""Matches replies and acknowledgements to those who wait for them. It does no I/O; callers hold `lock`.

A request succeeds only when every worker that got its command, or a command that fed it, has finished that
command without error. Errors always arrive before the acknowledgement that covers them.

A failure is remembered for as long as a ref or a request depends on it, or another rank may yet report it.
"""

from __future__ import annotations

import heapq
import itertools
import threading
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any, Protocol, TypeAlias

from oarlock.controller.ranks import Ranks
from oarlock.errors import Cause, CommandError, OarlockError
from oarlock.membership import commands
from oarlock.membership.messages import Failure, Spec
from oarlock.wire.frames import Frame, Payload, unpack
from oarlock.wire.locks import interruptible
from oarlock.wire.pages import HUGE_BYTES, Pages
from oarlock.wire.values import allocate

KEPT_ERRORS = 1000
"""Beyond this many, older failures are remembered without their tracebacks."""

Need: TypeAlias = tuple[int, Ranks]
"""A command, and the ranks that must have finished it."""


def _room(size_bytes: int) -> memoryview:
    """A large reply gets pages of its own, or the heap of each thread that had read one would keep them."""
    return Pages(size_bytes).view() if size_bytes >= HUGE_BYTES else allocate(size_bytes)


class Heir(Protocol):
    """A ref that fails if any of its sources does."""

    sources: tuple[Need, ...]


class Request:
    """A fetch of `count` values from `command`, or with none, a wait for acknowledgements."""

    __slots__ = ("count", "error", "id", "needs", "on_settled", "pending", "values")

    def __init__(self, needs: list[Need], count: int, on_settled: Callable[[], object]) -> None:
        self.needs, self.pending, self.count, self.on_settled = needs, needs.copy(), count, on_settled
        self.id = 0
        self.values: dict[int, tuple[int, Any]] = {}
        self.error: OarlockError | None = None


class Results:
    def __init__(self, spec: Spec) -> None:
        self._spec = spec
        self.lock = interruptible(threading.RLock())
        self.done = [0] * spec.size
        self.watched = 0
        """A command that its caller saw every worker finish. To save that caller time, `done` may lag."""
        self.requests: dict[int, Request] = {}
        self._ids = itertools.count(1)
        self._queues: dict[Ranks, list[tuple[int, int]]] = {}
        self._arriving: dict[int, tuple[memoryview, int]] = {}
        self.failed: dict[int, CommandError] = {}
        self.heirs: weakref.WeakSet[Heir] = weakref.WeakSet()
        self._released: set[int] = set()
        """Failed commands that have no ref of their own."""
        self._sweep_at = KEPT_ERRORS
        self._detailed: deque[int] = deque()
        self._forgotten = CommandError(-1, "?", -1, f"It failed more than {KEPT_ERRORS} errors ago.")
        self.unseen: dict[int, CommandError] = {}
        self.unreported: deque[CommandError] = deque()
        self.offer: tuple[int, Payload] = 0, b""
        """The last result that came unasked, and its command."""
        self.bulky = 0
        """The last OFFER whose result is not tiny on some rank."""
        self._cause: Cause | None = None

    def finished_everywhere(self) -> int:
        return max(self.watched, min(self.done))

    def add(self, request: Request) -> None:
        request.id = next(self._ids)
        self.requests[request.id] = request
        if self._cause:
            self.end(self._cause)
        else:
            self._advance(request)

    def end(self, cause: Cause) -> None:
        self._cause = cause
        self._arriving.clear()
        for request in list(self.requests.values()):
            request.values.clear()
            self._settle(request, cause.error(self._spec.generation))

    def acknowledge(self, first: int, done: list[int]) -> None:
        self.done[first : first + len(done)] = done
        for ranks, queue in list(self._queues.items()) if self._queues else ():
            reached = ranks.lowest(self.done)
            while queue and queue[0][0] <= reached:
                if request := self.requests.get(heapq.heappop(queue)[1]):
                    request.pending.pop()
                    self._advance(request)
            if not queue:
                del self._queues[ranks]

    def _advance(self, request: Request) -> None:
        while request.pending:
            command, ranks = request.pending[-1]
            if ranks.lowest(self.done) < command:
                heapq.heappush(self._queues.setdefault(ranks, []), (command, request.id))
                return
            request.pending.pop()
        if self.failed:
            for command, _ in request.needs:
                if command in self.failed:
                    return self._settle(request, self.failed[command])
        if request.error or len(request.values) == request.count:
            self._settle(request, request.error)

    def _settle(self, request: Request, error: OarlockError | None) -> None:
        del self.requests[request.id]
        request.error = error
        if isinstance(error, CommandError) and request.count and error in self.unreported:
            self.unreported.remove(error)  # A fetch has it, so it need not be reported as well.
        request.on_settled()

    def hear(self, frame: Frame) -> None:
        kind, rank, number, payload = frame
        if kind == commands.OFFERED:
            if payload:
                self.offer = number, payload
            else:
                self.bulky = number
            return
        if kind == commands.FAILURE:
            return self._fail(unpack(payload, commands.FAILURE_REPORT))
        if kind == commands.RELEASED:
            return self._release(number)
        if not (request := self.requests.get(number)):
            self._arriving.pop(rank, None)
            return
        if kind == commands.NO_VALUE:
            request.error = self._error(unpack(payload, commands.FAILURE_REPORT))
        elif kind == commands.VALUE_START:
            self._arriving[rank] = _room(int.from_bytes(payload, "little")), 0
        elif kind == commands.VALUE_CHUNK:
            block, start = self._arriving.pop(rank)
            stop = start + len(payload)
            block[start:stop] = payload
            if stop < len(block):
                self._arriving[rank] = block, stop
            else:
                request.values[rank] = commands.VALUE, block
        else:
            request.values[rank] = kind, payload
        if not request.pending:
            self._advance(request)

    def _error(self, failure: Failure) -> CommandError:
        return CommandError(
            failure.rank, self._spec.part_of(failure.rank).host, failure.root, failure.traceback
        )

    def _fail(self, failure: Failure) -> None:
        """A command has one error, however many ranks raised. So has a chain of them, until it is seen."""
        if failure.command in self.failed:
            return
        error = self.unseen.get(failure.root)
        if not error:
            error = self._error(failure)
            if len(self.unseen) < KEPT_ERRORS:
                self.unseen[failure.root] = error
            self.unreported.append(error)
        self.failed[failure.command] = error
        self._detailed.append(failure.command)
        if len(self._detailed) > KEPT_ERRORS and (oldest := self._detailed.popleft()) in self.failed:
            self.failed[oldest] = self._forgotten

    def _release(self, command: int) -> None:
        self._released.add(command)
        if len(self._released) < self._sweep_at:
            return
        needs = [request.needs for request in self.requests.values()], [heir.sources for heir in self.heirs]
        wanted, reached = {command for each in itertools.chain(*needs) for command, _ in each}, min(self.done)
        for command in [each for each in self._released - wanted if each <= reached]:
            self._released.remove(command)
            self.failed.pop(command, None)
        # In step with what was looked at, so that sweeping costs a constant for each failure.
        self._sweep_at = KEPT_ERRORS + 2 * len(self._released) + len(self.requests) + len(self.heirs)

    def mark_seen(self, error: BaseException | None) -> None:
        if isinstance(error, CommandError):
            kept = self.unseen.get(error.command)
            if kept and kept.args == error.args:
                del self.unseen[error.command]

    def is_awaited(self) -> Callable[[CommandError], bool]:
        fetches = (request for request in self.requests.values() if request.count)
        awaited = {id(self.failed.get(command)) for request in fetches for command, _ in request.needs}
        return lambda error: id(error) in awaited
