"""Brings results and errors to the user. An error is never lost: some caller or callback gets each one."""

from __future__ import annotations

import logging
import marshal
import math
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NoReturn, TypeAlias

from oarlock._codec.flat import unflatten
from oarlock._codec.values import load
from oarlock._controller.commands.failures import Failure
from oarlock._controller.commands.futures import CallbackThread, Fetch
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.results import Error, Request
from oarlock._controller.commands.sequencer import Sequencer, WouldBlock
from oarlock._controller.exhaustion import named
from oarlock._controller.generation import Generation
from oarlock._protocol.commands import FETCH, FLAT_VALUE, PREFETCH, SYNC, split_key
from oarlock._protocol.timing import PING_S
from oarlock.errors import Cause, CollectiveMismatch, CommandError, SessionEnded

ErrorHandler: TypeAlias = Callable[[CommandError], object]
_MANY_REQUESTS = 64
_log = logging.getLogger("oarlock")


class Fetches:
    """One serves all of a session's streams."""

    def __init__(self, generation: Generation, on_error: ErrorHandler | None) -> None:
        self._generation, self._results, self._links = generation, generation.results, generation.links
        self._failures = generation.results.failures
        self._on_error = on_error or (lambda error: _log.error("%s", error))
        self._syncs: dict[Request, None] = {}
        """Those that end early for an error."""
        self.count = 0
        """Changes with every fetch."""
        self.prefetch = PREFETCH if generation.spec.direct else 0
        """Behind a relay a fetch shares its call's batch, and costs next to nothing."""
        self.callbacks = CallbackThread()
        generation.soon(lambda: generation.loop.every(PING_S / 4, self._deliver_ripe_errors))

    def _ask(
        self, request: Request, sequencer: Sequencer, ranks: Ranks, rank: int | None, expiry_s: float
    ) -> int:
        """Issues the command that brings a request's values. The first of its needs made them."""
        self.count += 1
        with self._results.lock:
            self._results.register(request)
        payload = marshal.dumps((request.id, request.needs[0][0], rank))
        return sequencer.issue(FETCH, 0, payload, ranks, expiry_s)

    def _ask_to_sync(self, request: Request, sequencers: Sequence[Sequencer], expiry_s: float) -> int:
        with self._results.lock:
            self._results.register(request)
        for sequencer in sequencers:
            number = sequencer.issue(SYNC, 0, b"", sequencer.everyone, expiry_s)
        if len(sequencers) > 1:
            self._links.flush()
        return number

    def _wait(
        self, request: Request, ask: Callable[[float], int], ranks: Ranks, timeout_s: float | None
    ) -> None:
        """`ask` takes the time at which to give up, registers `request` and issues a command to `ranks`.

        Nothing is made ready for a sleep until the command has left, and its answer is still not here.
        """
        if self._generation.is_interrupted():
            raise RuntimeError(
                "a signal handler or a finalizer cannot wait for a session that it interrupted"
            )
        expiry_s = math.inf if timeout_s is None else time.monotonic() + max(0, min(timeout_s, 1e9))
        try:
            try:
                self._links.hurry(ask(expiry_s), ranks)
            except WouldBlock:
                if timeout_s is None:
                    raise
            else:
                with self._results.lock:
                    self._results.advance(request)
                    if not request.on_settled:
                        return
                    (settled := threading.Lock()).acquire()
                    request.on_settled = settled.release
                # In slices, because a signal that comes just before a sleep, or to another thread, ends none.
                while not settled.acquire(True, max(0, min(expiry_s - time.monotonic(), PING_S))):
                    if time.monotonic() >= expiry_s:
                        break
                else:
                    return
            raise TimeoutError(f"command {request.needs[0][0]} did not finish within {timeout_s:g} s")
        except BaseException:
            self._withdraw(request)
            raise

    def _withdraw(self, request: Request) -> None:
        with self._results.lock:
            self._results.requests.pop(request.id, None)
            request.on_settled = None
            if isinstance(request.error, Failure):
                self._failures.abandoned.append(request.error)

    def get(
        self, request: Request, sequencer: Sequencer, ranks: Ranks, rank: int | None, timeout_s: float | None
    ) -> list[Any]:
        """The value of `rank`, or with None, of every holder. `ranks` are all whose outcome matters."""
        self._wait(request, partial(self._ask, request, sequencer, ranks, rank), ranks, timeout_s)
        if request.error:
            self._raise(request.error)
        return _values(request)

    def prefetched(self, key: int, sequencer: Sequencer, ranks: Ranks) -> bytes | None:
        """Watches a stream's last command briefly. Returns its value, if that came and `ranks` succeeded.

        The limit is negative whenever a fetch would be held up.
        """
        numbering, results, command = sequencer.numbering, self._results, key - ranks.first_key
        generation = self._generation
        if (
            numbering.number != command
            or numbering.limit < 0
            or generation.cause
            or generation.is_interrupted()
        ):
            return None
        self._links.hurry(command, ranks)
        # `done` is read before the failures, which are written first.
        if ranks.lowest(results.done) < command or key in results.failures.by_key or generation.cause:
            return None
        self.count += 1
        return latest[1] if (latest := results.prefetched)[0] == key else None

    def fetch(self, request: Request, sequencer: Sequencer, ranks: Ranks, rank: int | None) -> Fetch:
        """Like `get`, but the future has one value, or with None, a list."""
        return self._future(request, partial(self._ask, request, sequencer, ranks, rank), rank is not None)

    def _future(self, request: Request, ask: Callable[[float], int], is_single: bool) -> Fetch:
        self._generation.check()
        try:
            ask(math.inf)
        except SessionEnded:  # The future will have it.
            pass
        except BaseException:
            self._withdraw(request)
            raise
        # Behind many others, this one can wait for the next batch.
        if len(self._results.requests) < _MANY_REQUESTS:
            self._links.flush()
        # Only now, while the command is on its way, since making a future takes a while.
        future = Fetch(self.callbacks)
        deliver = partial(self.callbacks.submit, partial(self._deliver, request, future, is_single))
        with self._results.lock:
            self._results.advance(request)
            if is_pending := request.on_settled is not None:
                request.on_settled = deliver
        if not is_pending:
            deliver()
        return future

    def _deliver(self, request: Request, future: Fetch, is_single: bool) -> None:
        if (error := request.error) and (request.count or isinstance(error, Cause)):
            abandon = partial(self._failures.abandoned.append, error) if isinstance(error, Failure) else bool
            return future.fail(self._exception(error), partial(self._mark_seen, error), abandon)
        try:
            values = _values(request)
        except BaseException as problem:
            future.set_exception(problem)
        else:
            future.set_result(values[0] if is_single else values)

    def sync(self, sequencers: Sequence[Sequencer], timeout_s: float | None, *, early: bool) -> None:
        """Waits for these streams' earlier commands. Their errors are left to `raise_unseen`.

        With `early` it also returns once an unseen error is ripe, if other ranks are still in that command.
        """
        request = self._sync_request(sequencers, early)
        ask = partial(self._ask_to_sync, request, sequencers)
        try:
            self._wait(request, ask, sequencers[-1].everyone, timeout_s)
        finally:
            self._syncs.pop(request, None)
        if isinstance(request.error, Cause):
            self._raise(request.error)

    def start_sync(self, sequencers: Sequence[Sequencer]) -> Fetch:
        """Like `sync` with `early`, but returns a future."""
        request = self._sync_request(sequencers, True)
        future = self._future(request, partial(self._ask_to_sync, request, sequencers), False)
        future.add_done_callback(lambda _: self._syncs.pop(request, None))
        return future

    def _sync_request(self, sequencers: Sequence[Sequencer], early: bool) -> Request:
        request = Request([(each.number, each.everyone) for each in sequencers], ignores_failures=True)
        if early:
            self._syncs[request] = None
        return request

    def _exception(self, error: Error) -> BaseException:
        if isinstance(error, BaseException):
            return error
        return error.error() if isinstance(error, Failure) else error.error(self._generation.spec.generation)

    def _raise(self, error: Error) -> NoReturn:
        self._mark_seen(error)
        raise self._exception(error)

    def _mark_seen(self, error: Error) -> None:
        if isinstance(error, Cause):
            self._generation.end_seen = True
        elif isinstance(error, Failure):
            with self._results.lock:
                self._failures.mark_seen(error)

    def _deliver_ripe_errors(self) -> None:
        """To those who wait for them, and then the rest to `on_error`."""
        results, failures, now_s = self._results, self._failures, time.monotonic()
        if not (failures.by_key or failures.unreported or failures.abandoned):
            return
        with results.lock:
            results.fail_early(now_s)
            for request in list(self._syncs):
                last = {ranks.stream: command for command, ranks in request.needs}
                for key, failure in list(failures.unseen.items()):
                    stream, command = split_key(key)
                    is_awaited = failure.ripe_at_s <= now_s and command <= last.get(stream, 0)
                    if is_awaited and not results.is_finished_everywhere(key):
                        results.settle(request, failure)
            ripe = failures.take_unreported(lambda failure: failure.ripe_at_s <= now_s)
        self._report_later(ripe)

    def _report_later(self, failures: list[Failure]) -> None:
        if failures:
            self.callbacks.submit(partial(self.callbacks.call_user, partial(self._report, failures)))

    def _report(self, failures: list[Failure]) -> None:
        for failure in failures:
            try:
                self._on_error(failure.error())
            except (Exception, SystemExit):
                _log.exception("on_error raised")

    def is_seen_cause_of_ending(self, key: int) -> bool:
        return self._is_cause_of_ending(key) and key not in self._failures.unseen

    def _is_cause_of_ending(self, key: int) -> bool:
        """Whether the generation has ended because this command raised on one rank, which others awaited."""
        cause = self._generation.cause
        is_mismatch = (
            cause and cause.kind == CollectiveMismatch.__name__ and cause.command == split_key(key)[1]
        )
        return bool(is_mismatch) and key in self._failures.by_key

    def raise_unseen(self, stream: int | None = None) -> None:
        """Raises the first error that nobody has seen, on one stream or on any."""

        def is_ours(failure: Failure) -> bool:
            return stream is None or stream in failure.streams

        with self._results.lock:
            unreported, unseen = self._failures.take_unreported(is_ours), self._failures.unseen
            # An ending that quotes an error has shown it.
            shown = filter(self._is_cause_of_ending, unseen) if self._generation.end_seen else ()
            keys = {key for key, failure in unseen.items() if is_ours(failure)}.difference(shown)
            first = unseen.pop(min(keys)) if keys else None
        self._report(unreported)
        if first:
            raise first.error()

    def close(self, timeout_s: float) -> None:
        with self._results.lock:
            unreported = self._failures.take_unreported(bool)
        self._report_later(unreported)
        self.callbacks.close(timeout_s)


def _values(request: Request) -> list[Any]:
    values = []
    for rank in sorted(request.values):
        kind, data = request.values[rank]
        try:
            values.append(unflatten(marshal.loads(data), data) if kind == FLAT_VALUE else load(data))
        except (MemoryError, OSError) as error:
            raise named(error)  # noqa: B904
    return values
