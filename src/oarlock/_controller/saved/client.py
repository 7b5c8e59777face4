"""The thread from which a program talks to hosts about saved values. It starts at first use, and stays.

A saved value outlives its session, so this belongs to the process. Other threads hand it work in one step,
which a finalizer may do too. It never blocks or runs user code.
"""

from __future__ import annotations

import atexit
import contextlib
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial

from oarlock._controller.commands.futures import CallbackThread
from oarlock._controller.forks import close_in_children
from oarlock._controller.program_exit import AtExit
from oarlock._controller.saved.orphans import release_all, release_dropped
from oarlock._controller.saved.sweep import Sweeps
from oarlock._io.addresses import LOOKUP_S
from oarlock._io.callers import SILENCE_S, Callers
from oarlock._io.loop import Loop
from oarlock._os.limits import naming_limits
from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread
from oarlock._protocol.hold_addresses import translate
from oarlock._protocol.holds import HELD, ROUTE, Held, Release
from oarlock._protocol.timing import PING_S
from oarlock.errors import OarlockError

_TURN_S = 0.05
_RETRY_S, _BACK_OFF = 1.0, 0.1


class HoldsClient:
    def __init__(self) -> None:
        self.loop, self._pid = Loop(), os.getpid()
        self.hosts, self.quiet_hosts = (
            Callers[Held](self.loop, ROUTE, HELD, translate, LOOKUP_S, close_in_children) for _ in range(2)
        )
        self.sweeps = Sweeps(self.loop, self.hosts, self.soon)
        self.callbacks = CallbackThread()
        self.unfinished: set[object] = set()
        """Releases, renewals and confirmations, which the program's exit waits for."""
        self.chores: set[Callable[[], object]] = {release_dropped}
        """Each is called several times a second. Any thread may add or discard one."""
        self._jobs: deque[Callable[[], object]] = deque()
        self._long_jobs: deque[Callable[[], object]] = deque()
        self._wake_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self.loop.on_readable(self._wake_fd, self._run_jobs)
        self.loop.every(PING_S, self._run_jobs)  # `soon` may be interrupted before it wakes the loop.
        self.loop.every(PING_S, self.callbacks.tick)
        self.loop.every(PING_S, lambda: [chore() for chore in self.chores.copy()])
        start_thread("oarlock-holds", self._run)
        AtExit(self.finish).register()
        atexit.register(id, _AfterExitHandlers(self))

    def release_on(self, hosts: Iterable[str], secret: bytes, request: Release, within_s: float) -> None:
        """Asks each until it answers, and so any that they name. Call it on this thread."""
        asked, began_s = set[str](), time.monotonic()

        def ask(host: str) -> None:
            asked.add(host)
            self.hosts.ask(host, secret, request, partial(hear, host))

        def hear(host: str, answer: Held | OarlockError) -> None:
            if isinstance(answer, Held):
                for other in {*answer.hosts} - asked:
                    ask(other)
            elif (waited_s := time.monotonic() - began_s) < within_s:
                self.loop.after(max(_RETRY_S, waited_s * _BACK_OFF), partial(ask, host))

        hear("", Held(hosts=list(hosts)))

    def soon(self, job: Callable[[], object], may_be_long: bool = False) -> None:
        """Other jobs, and the hosts' answers, pass those that may be long."""
        (self._long_jobs if may_be_long else self._jobs).append(job)
        os.eventfd_write(self._wake_fd, 1)

    def _run_jobs(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._wake_fd)
        for _ in range(len(self._jobs)):
            self._jobs.popleft()()
        until_s = time.monotonic() + _TURN_S
        while self._long_jobs and time.monotonic() < until_s:
            self._long_jobs.popleft()()
        if self._long_jobs:
            os.eventfd_write(self._wake_fd, 1)

    def _run(self) -> None:
        while True:
            try:
                self.loop.run()
            except Exception:  # Such as `MemoryError`. Other saves still need this thread.
                logging.getLogger("oarlock").exception("could not go on with a saved value")

    def finish(self, release: Callable[[], object] = release_dropped) -> None:
        if os.getpid() == self._pid:
            release()
            overdue_s = time.monotonic() + SILENCE_S
            while self.unfinished and time.monotonic() < overdue_s:
                time.sleep(0.002)


class _AfterExitHandlers:
    """`atexit` drops its handlers' arguments once all have run. Any of those may yet pickle a handle."""

    def __init__(self, client: HoldsClient) -> None:
        self._client = client

    def __del__(self) -> None:
        self._client.finish(release_all)


_clients: dict[int, HoldsClient] = {}
_starting: dict[int, contextlib.AbstractContextManager[object]] = {}
"""Both are by process, since a forked child has none of its parent's threads."""


def holds_client() -> HoldsClient:
    if (pid := os.getpid()) not in _clients:
        with _starting.setdefault(pid, interruptible(threading.RLock())), naming_limits():
            _clients[pid] = _clients.get(pid) or HoldsClient()
    return _clients[pid]
