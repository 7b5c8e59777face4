"""A fetch that a coroutine awaits, with no `Fetch` between its request and the event loop."""

from __future__ import annotations

import weakref
from collections import deque
from typing import Any

from oarlock._controller.commands.futures import CallbackThread
from oarlock._controller.commands.results import Request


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
    """Await `future`. Then `values` has those of a request that has no error, unless `problem` is set."""

    values: list[Any] | None = None
    problem: BaseException | None = None

    def __init__(self, loop: Any, request: Request, callbacks: CallbackThread) -> None:
        self.future, self._request, self._callbacks = loop.create_future(), request, callbacks
        self._waker = _wakers.get(loop) or _wakers.setdefault(loop, _Waker())

    def on_settled(self) -> None:
        if self._request.error or self._request.is_flat():
            self._waker.wake(self.future)
        else:  # Loading a pickle can take any time.
            self._callbacks.submit(self._load)

    def _load(self) -> None:
        try:
            self.values = self._request.load_values()
        except BaseException as problem:
            self.problem = problem
        self._waker.wake(self.future)
