"""Brings results and errors to the user. An error is never lost: some caller or callback gets each one.

Future callbacks and `on_error` are user code, so they never run on the thread that reads the links.
"""

from __future__ import annotations

import contextlib
import copy
import logging
import marshal
import math
import queue
import resource
import threading
import time
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any, TypeAlias

from oarlock.controller.generation import Generation
from oarlock.controller.issuer import Issuer
from oarlock.controller.ranks import Ranks, RankSets
from oarlock.controller.results import Need, Request
from oarlock.errors import CommandError, SessionEnded
from oarlock.machine import usable_cores
from oarlock.membership.commands import CALL, FETCH, OFFER, OFFERED_BYTES, PLAIN_VALUE, SYNC
from oarlock.membership.timing import PING_S
from oarlock.wire.flat import unflatten
from oarlock.wire.locks import holding
from oarlock.wire.values import PLAIN, load

ErrorHandler: TypeAlias = Callable[[CommandError], object]
NO_OFFER = object()
_MAX_TRIFLES = 256
_PATIENCE_S = 0.015
_MOST_SWITCHES, _SHY_S = 10, 1.0
"""A watcher that gives way more often than this is slowing somebody, and does not watch for that long."""
_log = logging.getLogger("oarlock")


def _switches() -> int:
    """How often this thread has given way to another, although it could run."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nivcsw


class Fetch(Future[Any]):
    """A value on its way. It can be awaited, but not cancelled, because its command has been issued."""

    def __init__(self, on_seen: Callable[[BaseException | None], None]) -> None:
        super().__init__()
        self._on_seen = on_seen
        self.set_running_or_notify_cancel()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        if error:
            self._on_seen(error)
        return error

    def result(self, timeout: float | None = None) -> Any:
        self.exception(timeout)
        return super().result()

    def _get_snapshot(self) -> Any:
        """How asyncio reads a future from Python 3.15 on, in place of `exception`."""
        self.exception()
        return super()._get_snapshot()  # type: ignore[misc]

    def __await__(self) -> Generator[Any, None, Any]:
        import asyncio  # Slow to import, and already loaded wherever something is awaited.

        return asyncio.wrap_future(self).__await__()


class Fetches:
    def __init__(
        self, generation: Generation, issuer: Issuer, sets: RankSets, on_error: ErrorHandler | None
    ) -> None:
        self._generation, self._issuer, self._sets = generation, issuer, sets
        self.results, self._ports = generation.results, generation.ports
        self.trifles = issuer.trifles
        self._is_reading = holding(self.results.lock)
        self._on_error = on_error or (lambda error: _log.error("%s", error))
        self._errands: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._ripe: CommandError | None = None
        has_core = generation.spec.direct and usable_cores() > generation.spec.size + 1
        self._eager_from_s = 0.0 if has_core else math.inf
        self._courier = threading.Thread(target=self._run_errands, name="oarlock-callbacks", daemon=True)
        self._courier.start()
        generation.soon(lambda: generation.loop.every(PING_S / 2, self._report_ripe))

    def _run_errands(self) -> None:
        while errand := self._errands.get():
            try:
                errand()
            except BaseException:  # Such as `sys.exit`. Later futures and errors still need this thread.
                _log.exception("a future's callback raised")
            del errand
            # With several requests under way, changing listeners for each would cost more than it saves.
            if len(self.results.requests) == 1 and self._errands.empty():
                # A reader that raised has ended the generation, which the futures will hear.
                with contextlib.suppress(Exception):
                    self._ports.ear.borrow(self._errands.empty)

    def _watch_for(self, fetch: Need) -> None:
        """Yields for the one request's answer, as a worker in a collective does, until the core is wanted."""
        requests, until_s, switches = self.results.requests, time.monotonic() + _PATIENCE_S, _switches()
        # A reader that raised has ended the generation, which the future will hear.
        with contextlib.suppress(Exception):
            while len(requests) == 1 and self._errands.empty() and time.monotonic() < until_s:
                if _switches() - switches > _MOST_SWITCHES:
                    self._eager_from_s = time.monotonic() + _SHY_S
                    return
                if not self._ports.hurry(*fetch):
                    return

    def _hand_over(self, errand: Callable[[], object] | None) -> None:
        self._errands.put(errand)
        self._ports.ear.nudge()

    def _report_ripe(self) -> None:
        """Reports errors a tick late, so that a fetch issued just after its command can claim one."""
        unreported = self.results.unreported
        with self.results.lock:
            ripe = unreported.index(self._ripe) + 1 if self._ripe and self._ripe in unreported else 0
            errors = self._take_unreported(ripe)
            self._ripe = unreported[-1] if unreported else None
        if errors:
            self._hand_over(lambda: self._report(errors))

    def _take_unreported(self, count: int) -> list[CommandError]:
        if not count:
            return []
        unreported, awaited = self.results.unreported, self.results.is_awaited()
        errors = [unreported.popleft() for _ in range(count)]
        # A fetch that awaits one may yet time out, or get the generation's ending instead.
        unreported.extendleft(filter(awaited, reversed(errors)))
        return [error for error in errors if not awaited(error)]

    def _report(self, errors: list[CommandError]) -> None:
        for error in errors:
            try:
                self._on_error(copy.copy(error))
            except (Exception, SystemExit):
                _log.exception("on_error raised")

    def _mark_seen(self, error: BaseException | None) -> None:
        self._generation.end_seen |= isinstance(error, SessionEnded)
        with self.results.lock:
            self.results.mark_seen(error)

    def _submit(self, request: Request, rank: int | None, timeout_s: float | None = None) -> Need:
        """The last of a fetch's needs is the command whose result it wants."""
        command, ranks = request.needs[-1]
        if len(request.needs) > 1:
            ranks = self._sets.of(frozenset().union(*(each.members for _, each in request.needs)))
        with self.results.lock:
            self.results.add(request)
        kind, payload = (FETCH, marshal.dumps((request.id, command, rank))) if request.count else (SYNC, b"")
        if timeout_s is None:
            return self._issuer.issue(kind, 0, payload, ranks), ranks
        return self._issuer.ask(kind, payload, ranks, timeout_s), ranks

    def _await(self, needs: list[Need], count: int, rank: int | None, timeout_s: float | None) -> Request:
        if self._generation.is_interrupted():
            raise RuntimeError(
                "a signal handler or a finalizer cannot wait for a session that it interrupted"
            )
        settled = threading.Lock()
        settled.acquire()
        request = Request(needs, count, settled.release)
        try:
            if timeout_s is None:
                self._ports.hurry(*self._submit(request, rank))
                settled.acquire()
            else:
                limit_s, start = max(0, min(timeout_s, 1e9)), time.monotonic()
                self._ports.hurry(*self._submit(request, rank, limit_s))
                if not settled.acquire(True, max(0, start + limit_s - time.monotonic())):
                    raise TimeoutError
        except BaseException as error:
            with self.results.lock:
                self.results.requests.pop(request.id, None)
            if type(error) is TimeoutError and not error.args:
                raise TimeoutError(f"command {needs[-1][0]} did not finish within {timeout_s:g} s") from None
            raise
        return request

    def take_offer(self, command: int) -> Any:
        """Rank 0's result of an OFFER, or `NO_OFFER` if it takes a fetch to learn the outcome.

        Nothing can alter such a value, and no command has followed, so a fetch would return the same.
        """
        issuer, results = self._issuer, self.results
        numbering = issuer.numbering
        if (
            issuer.offered != command
            or numbering.number != command
            or numbering.limit < 0
            or self._is_reading()
        ):
            return NO_OFFER
        if len(issuer.trifles) >= _MAX_TRIFLES:
            issuer.free_trifles()
        if (offer := self._ports.watch(command)) is None or command in results.failed or numbering.limit < 0:
            return NO_OFFER
        issuer.next_call = OFFER
        return offer[3]

    def get(self, needs: list[Need], rank: int | None, timeout_s: float | None) -> list[Any]:
        """The value of `rank`, or with None, of every rank that holds one."""
        command, ranks = needs[-1]
        latest = command == self._issuer.number
        request = self._await(needs, len(ranks.order) if rank is None else 1, rank, timeout_s)
        if request.error:
            self._mark_seen(request.error)
        values = self._open(request)
        watchable = latest and rank == 0 and not ranks.mask and self._generation.spec.direct
        if watchable and type(values[0]) in PLAIN and len(request.values[0][1]) <= OFFERED_BYTES:
            self._issuer.next_call = OFFER
        return values

    def _open(self, request: Request) -> list[Any]:
        if error := request.error:
            # The original is kept, and a traceback on it would keep the caller's refs and arrays too.
            raise copy.copy(error)
        values = []
        for rank in sorted(request.values):
            kind, data = request.values[rank]
            values.append(unflatten(marshal.loads(data), data) if kind == PLAIN_VALUE else load(data))
        return values

    def fetch(self, needs: list[Need], rank: int) -> Fetch:
        future = Fetch(self._mark_seen)

        def deliver(request: Request) -> None:
            try:
                (value,) = self._open(request)
            except BaseException as error:
                future.set_exception(error)
            else:
                future.set_result(value)

        def settle() -> None:
            request.on_settled = bool  # Breaks the cycle that would keep a large value alive.
            self._hand_over(lambda: deliver(request))

        request = Request(needs, 1, settle)
        self._generation.check()
        with contextlib.suppress(SessionEnded):  # The future has it.
            fetch = self._submit(request, rank)
            self._ports.flush()
            if len(self.results.requests) <= 1:
                self._issuer.next_call = CALL
                if not fetch[1].mask and time.monotonic() >= self._eager_from_s:
                    self._hand_over(lambda: self._watch_for(fetch))
                elif not self._ports.ear.is_lent and self._errands.empty():
                    self._hand_over(bool)  # Wakes the courier, to listen.
        return future

    def sync(self, ranks: Ranks, timeout_s: float | None = None) -> None:
        """Waits for all earlier commands. Their errors are left to `raise_unseen`."""
        if isinstance(
            error := self._await([(self._issuer.number, ranks)], 0, None, timeout_s).error, SessionEnded
        ):
            self._mark_seen(error)
            raise error

    def raise_unseen(self) -> None:
        with self.results.lock:
            errors = self._take_unreported(len(self.results.unreported))
            unseen = self.results.unseen
            first = unseen.pop(min(unseen)) if unseen else None
        self._report(errors)
        if first:
            raise copy.copy(first)

    def close(self, timeout_s: float) -> None:
        with self.results.lock:
            errors = self._take_unreported(len(self.results.unreported))
        self._hand_over(lambda: self._report(errors))
        self._hand_over(None)
        if threading.current_thread() is not self._courier:
            self._courier.join(timeout_s)
