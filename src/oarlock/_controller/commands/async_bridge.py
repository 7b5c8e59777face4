"""Issues one stream's commands for coroutines, in the order of their calls, without blocking their loop.

A call is first tried on the loop itself. If it would have to wait, it goes to a thread, and later calls queue
behind it. The thread lasts only while there are such calls.
"""

from __future__ import annotations

import contextlib
import contextvars
import threading
import weakref
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

from oarlock._controller.commands.exclusive_and_busy import Block, Exclusive
from oarlock._controller.commands.sequencer import Ticket, WouldBlock, may_block, ticket
from oarlock._os.threads import start_thread

_T = TypeVar("_T")


class _Backlog:
    def __init__(self) -> None:
        self.calls: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        """The first is under way."""
        self._lock = threading.Lock()

    def add(self, call: Callable[[], _T]) -> Future[_T]:
        future: Future[_T] = Future()
        with self._lock:
            if not self.calls:
                start_thread("oarlock-aio", self._run)
            self.calls.append((future, call))
        return future

    def _run(self) -> None:
        with self._lock:
            future, call = self.calls[0]
        while True:
            settle: Callable[[], object] = bool
            if future.set_running_or_notify_cancel():
                try:
                    settle = partial(future.set_result, call())
                except BaseException as error:
                    settle = partial(future.set_exception, error)
            with self._lock:
                self.calls.popleft()
                following = self.calls[0] if self.calls else None
            settle()  # Last, so that the caller's next call may find no backlog.
            if not following:
                return
            future, call = following


class AsyncBridge:
    def __init__(self, exclusive: Exclusive) -> None:
        self._exclusive, self._outside = exclusive, _Backlog()
        self._inside: weakref.WeakKeyDictionary[Block, _Backlog] = weakref.WeakKeyDictionary()
        """Calls from inside an `exclusive` block must not queue behind those that wait for it to end."""

    async def run(self, call: Callable[[], _T], is_quick: bool = True) -> _T:
        """`call` issues one command. If it raises `WouldBlock` it is called again, so it must allow that.

        By the time that this raises `CancelledError`, the command has been issued or never will be.
        """
        import asyncio  # Slow to import, and already loaded wherever something is awaited.

        block = self._exclusive.blocks and self._exclusive.callers_block
        backlog = self._inside.setdefault(block, _Backlog()) if block else self._outside
        if is_quick and not backlog.calls:
            token = may_block.set(False)
            try:
                with contextlib.suppress(WouldBlock):
                    return call()
            finally:
                may_block.reset(token)
        context, own = contextvars.copy_context(), Ticket()
        context.run(ticket.set, own)
        try:
            return await asyncio.wrap_future(backlog.add(partial(context.run, call)))
        except BaseException:
            with self._exclusive.lock:
                own.is_cancelled = True
            raise
