"""A fetch that a coroutine awaits, with no `Fetch` between its request and the event loop."""

from __future__ import annotations

import math
import sys
import weakref
from collections import deque
from typing import Any

from oarlock._controller.commands.fetches import MANY_REQUESTS, Fetches
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.results import Request
from oarlock._controller.commands.sequencer import Sequencer
from oarlock._controller.commands.tickets import WouldBlock, may_block
from oarlock._controller.generation import Generation


class _Waker:
    """Wakes one event loop once, for all the results that have come by the time that it runs."""

    def __init__(self) -> None:
        self._ready: deque[Any] = deque()
        self._is_due = False

    def wake(self, future: Any) -> None:
        self._ready.append(future)
        if not self._is_due:
            try:
                self._is_due = True
                future.get_loop().call_soon_threadsafe(self._run)
            except RuntimeError:  # The loop has closed.
                self._ready.clear()
                self._is_due = False
            except BaseException:  # Such as Ctrl-C, after which the request is settled again.
                self._is_due = False
                raise

    def _run(self) -> None:
        self._is_due, ready = False, self._ready
        try:
            while ready:
                if not ready[0].done():
                    ready[0].set_result(None)
                ready.popleft()
        finally:
            if ready:
                self.wake(ready[0])


_wakers = weakref.WeakKeyDictionary[Any, _Waker]()


class Awaited:
    """If `begin` returns True, await `future`, and then call `end` or `leave`."""

    _values: list[Any] | None = None
    _problem: BaseException | None = None

    def __init__(self, fetches: Fetches, request: Request) -> None:
        loop = sys.modules["asyncio"].get_running_loop()
        self.future, self._request, self._fetches = loop.create_future(), request, fetches
        self._waker = _wakers.get(loop) or _wakers.setdefault(loop, _Waker())

    def begin(self, generation: Generation, sequencer: Sequencer, ranks: Ranks, rank: int | None) -> bool:
        """Like `Fetches.fetch`. Returns False if that would block."""
        request, results, token = self._request, generation.results, may_block.set(False)
        try:
            self._fetches.ask(request, sequencer, ranks, rank, math.inf)
            if len(results.requests) < MANY_REQUESTS or not generation.links.batching:
                generation.links.flush()
            with results.lock:
                if request.on_settled:
                    request.on_settled = self._on_settled
                    results.advance(request)
                else:
                    self._on_settled()
        except BaseException as error:
            self._fetches.withdraw(request)
            if isinstance(error, WouldBlock):
                return False
            raise
        finally:
            may_block.reset(token)
        return True

    def _on_settled(self) -> None:
        if self._request.error or self._request.is_flat():
            self._waker.wake(self.future)
        else:  # Loading a pickle can take any time.
            self._fetches.callbacks.submit(self._load)

    def _load(self) -> None:
        try:
            self._values = self._request.load_values()
        except BaseException as problem:
            self._problem = problem
        self._waker.wake(self.future)

    def end(self) -> list[Any]:
        if self._request.error:
            self._fetches.raise_error(self._request.error)
        if self._problem:
            raise self._problem
        return self._request.load_values() if self._values is None else self._values

    def leave(self) -> None:
        """Withdraws its command too, if that waits and nobody else wants it."""
        if (in_line := self._request.in_line) and in_line.may_cancel:
            in_line.cancel()
        self._fetches.withdraw(self._request)
