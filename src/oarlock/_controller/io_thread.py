"""The one thread that reads the links and runs the timers of all of a program's generations.

Each has a *tenant*, which it uses as a loop of its own. One may block the thread, on a lock whose holder a
signal handler has interrupted, or in a finalizer. A second thread watches for that. It then takes over all
the others, and the blocked tenant rejoins them once its thread has come back.

Among busy threads, one gets too small a share of the GIL for many tenants. So a loop that keeps being late
gives half of them to a new one, which has a thread of its own.
"""

from __future__ import annotations

import contextlib
import heapq
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import partial

from oarlock._io.loop import Loop
from oarlock._native import keep_gil_for_short_io
from oarlock._os.latch import Latch
from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread, stop_if_interrupted
from oarlock._protocol.timing import PING_S
from oarlock.errors import ResourceExhausted

_Action = Callable[[], object]
IO_THREAD, WATCH_THREAD = "oarlock-io", "oarlock-io-watch"
_WATCH_S = 0.125
"""An action that is seen twice, so far apart, is taken to be blocked."""
_TICK_S = LATE_S = PING_S / 4
"""A loop is split if its timer is this late twice in a row."""


class _Replaced(BaseException):
    """Ends a thread whose work another has taken over."""


class _Shared(Loop):
    """It lasts for as long as it has tenants."""

    timers_s = 0.0002

    def __init__(self) -> None:
        super().__init__()
        self.tenants: set[Tenant] = set()
        self.threads: list[threading.Thread] = []
        self.ident: int | None = None
        self.action: list[Tenant] = []
        """While one runs, a new list that has its tenant. Whoever empties it decides which thread goes on."""
        self.is_watched, self._closed = False, Latch()
        self._ticked_s, self._was_late = time.monotonic(), False
        self.every(_TICK_S, self._tick)

    def _tick(self) -> None:
        is_late = (now_s := time.monotonic()) - self._ticked_s > _TICK_S + LATE_S
        if is_late and self._was_late and len(self.tenants) > 1:
            with contextlib.suppress(OSError, MemoryError, RuntimeError, ResourceExhausted):
                self._split()
            is_late, now_s = False, time.monotonic()
        self._ticked_s, self._was_late = now_s, is_late

    def _split(self) -> None:
        other = _Shared()
        try:
            other.start()
        except BaseException:
            other.close()
            raise
        with _lock:
            for tenant in [each for each in self.tenants if each.missed is None and each.running][1::2]:
                tenant.move(other)
            if not other.tenants:
                other.stop()
            other.watch()

    def start(self) -> None:
        self.threads.append(thread := start_thread(IO_THREAD, self._serve, stop=bool))
        self.ident = thread.ident

    def watch(self) -> None:
        """Hold `_lock`. A lone tenant blocks nobody else."""
        if len(self.tenants) > 1 and not self.is_watched:
            self.threads = [each for each in self.threads if each.is_alive()]
            self.threads.append(start_thread(WATCH_THREAD, self._watch, stop=bool))
            self.is_watched = True

    def _serve(self) -> None:
        keep_gil_for_short_io()
        with contextlib.suppress(_Replaced):
            self.run()
            self._closed.set()
            self.close()

    def _watch(self) -> None:
        seen = None
        while not self._closed.wait(_WATCH_S):
            if (action := self.action) is seen and self._take_over(action):
                return self._serve()
            seen = action
            if len(self.tenants) < 2:
                with _lock:
                    if len(self.tenants) < 2:
                        self.is_watched = False
                        return

    def _take_over(self, action: list[Tenant]) -> bool:
        with _lock:
            try:
                blocked = action.pop()
            except IndexError:
                return False
            blocked.park()
            threading.current_thread().name = IO_THREAD
            self.ident, self.is_watched = threading.get_ident(), False
            for each in self.tenants:
                if each.missed is None:
                    each.on_thread(self.ident)
            with contextlib.suppress(ResourceExhausted):  # The next tenant tries again.
                self.watch()
        return True

    def forget(self, tenant: Tenant) -> None:
        """Hold `_lock`."""
        global _shared
        self.tenants.discard(tenant)
        if not self.tenants:
            self.stop()
            _shared = None if _shared is self else _shared

    def take_timers(self, tenant: Tenant) -> list[tuple[float, int, _Action]]:
        """On its thread. A blocked one may add a timer meanwhile."""
        taken = [each for each in self._timers.copy() if getattr(each[2], "args", [0])[0] is tenant]
        for timer in taken:
            self._timers.remove(timer)
        heapq.heapify(self._timers)
        return taken


_shared: _Shared | None = None
_lock = interruptible(threading.RLock())
"""Held to change who is a tenant, or which descriptors are watched."""


def _reset() -> None:
    global _shared, _lock
    _shared, _lock = None, interruptible(threading.RLock())


os.register_at_fork(after_in_child=_reset)


class Tenant(Loop):
    """`on_thread` gets the id of each thread that runs it, and at last None. It ends if an action raises."""

    def __init__(
        self, on_thread: Callable[[int | None], object], on_end: Callable[[BaseException | None], object]
    ) -> None:
        self._readers, self._writers, self.running = {}, {}, True
        self._regular: dict[float, list[_Action]] = {}
        self.on_thread, self._on_end, self._ended = on_thread, on_end, Latch()
        self.error: BaseException | None = None
        self.missed: list[_Action] | None = None
        """While its thread is blocked, the timers that have come due."""

    def start(self, fd: int, on_readable: _Action, wake: _Action) -> None:
        """Raises `ResourceExhausted`. `wake` makes that descriptor readable, and never blocks."""
        global _shared
        self._wake = wake
        stop_if_interrupted(self.stop)
        with _lock:
            self._host = host = _shared or _Shared()
            self._next_at = host._next_at
            try:
                host.tenants.add(self)
                if not host.ident:
                    host.start()
                host.watch()
                self.on_thread(host.ident)
                _shared = host
                self.on_readable(fd, on_readable)
            except BaseException:
                self.running = False
                self._leave()
                if not host.threads and not isinstance(sys.exception(), KeyboardInterrupt):
                    host.close()
                raise

    def _change(self, table: dict[int, _Action], fd: int, action: _Action | None) -> None:
        with _lock:
            if action:
                table[fd] = action
            else:
                table.pop(fd, None)
            if self.missed is None and self in self._host.tenants:
                self._show(fd, True)

    def _show(self, fd: int, is_shown: bool) -> None:
        for table, change in (self._readers, self._host.on_readable), (self._writers, self._host.on_writable):
            action = table.get(fd) if is_shown else None
            with contextlib.nullcontext() if is_shown else contextlib.suppress(OSError):
                change(fd, partial(_run, self, action) if action else None)

    def _at(self, time_s: float, action: _Action) -> None:
        self._host._at(time_s, partial(_run, self, action))

    def every(self, period_s: float, action: _Action) -> None:
        """One timer serves a period, and all tenants' share a wake-up."""

        def run_all() -> None:
            for each in actions:
                each()

        if not (actions := self._regular.setdefault(period_s, [])):
            super().every(period_s, run_all)
        actions.append(action)

    def move(self, host: _Shared) -> None:
        """On the thread of its present host, between actions. Hold `_lock`."""
        old, fds = self._host, {*self._readers, *self._writers}
        for fd in fds:
            self._show(fd, False)
        timers = old.take_timers(self)
        old.tenants.discard(self)
        host.tenants.add(self)
        self._host, self._next_at = host, host._next_at
        self.on_thread(host.ident)
        for time_s, _, action in timers:
            host._at(time_s, action)
        try:
            for fd in fds:
                self._show(fd, True)
        except OSError as error:
            self.running, self.error = False, error
            self.after(0, bool)

    def park(self) -> None:
        """Hold `_lock`."""
        self.missed = []
        for fd in {*self._readers, *self._writers}:
            self._show(fd, False)

    def rejoin(self) -> None:
        """On the thread that was blocked."""
        with _lock:
            missed, self.missed = self.missed or [], None
            if self in self._host.tenants:
                self.on_thread(self._host.ident)
                for action in *missed, bool:
                    self.after(0, action)
                for fd in {*self._readers, *self._writers}:
                    self._show(fd, True)
        self._wake()

    def stop(self) -> None:
        """For any thread."""
        self.running = False
        self._wake()

    def finish(self, error: BaseException | None) -> None:
        try:
            self._on_end(error)
        finally:
            self._leave()
            self._host.take_timers(self)  # They would keep its generation alive.

    def _leave(self) -> None:
        with _lock:
            for fd in {*self._readers, *self._writers} if self.missed is None else ():
                self._show(fd, False)
            self._readers, self._writers, self._regular = {}, {}, {}
            self.on_thread(None)
            self._host.forget(self)
            self._ended.set()

    def join(self) -> None:
        """After `stop`. The last tenant waits for the threads too."""
        self._ended.wait()
        for thread in () if self._host.running else self._host.threads:
            thread.join()

    def close(self) -> None:
        self.on_thread = self._on_end = self._wake = bool


def _run(tenant: Tenant, action: _Action) -> None:
    if tenant.missed is not None:
        with _lock:
            if tenant.missed is not None:
                return tenant.missed.append(action)
    if tenant._ended.is_set:
        return
    tenant._host.action = own = [tenant]
    try:
        if tenant.running:
            action()
    except BaseException as raised:
        tenant.running, tenant.error = False, raised
        threading.excepthook(threading.ExceptHookArgs([*sys.exc_info(), threading.current_thread()]))
    try:
        own.pop()
    except IndexError:
        tenant.rejoin()
        raise _Replaced from None
    if not tenant.running:
        error, tenant.error = tenant.error, None
        tenant.finish(error)
