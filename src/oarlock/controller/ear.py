"""Listens for replies: on the generation's loop, or on a thread that would otherwise wait for the loop.

Waking one thread so that it can wake another costs a step some 200 microseconds. So the thread that runs
callbacks borrows the listening while it has nothing to do, and gives it back before it runs user code.
"""

from __future__ import annotations

import os
import select
import threading
from collections.abc import Callable

from oarlock.wire.locks import interruptible
from oarlock.wire.loop import Loop


class Ear:
    """Readers may be called on either thread, even at once, and when nothing is ready after all."""

    def __init__(self, loop: Loop) -> None:
        self._readers: dict[int, Callable[[], object]] = {}
        self._for_loop, self._for_borrower = select.epoll(), select.epoll()
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._for_borrower.register(self._bell, select.EPOLLIN)
        self._borrower: int | None = None
        self._lent, self._ringing = interruptible(threading.RLock()), interruptible(threading.RLock())
        self._open = True
        loop.on_readable(self._for_loop.fileno(), self._listen_on_loop)

    def add(self, fd: int, reader: Callable[[], object]) -> None:
        self._readers[fd] = reader
        self._for_loop.register(fd, select.EPOLLIN)
        self._for_borrower.register(fd, select.EPOLLIN)

    def remove(self, fd: int) -> None:
        if self._readers.pop(fd, None):
            self._for_loop.unregister(fd)
            self._for_borrower.unregister(fd)

    def _listen_on_loop(self) -> None:
        self._read(self._for_loop.poll(0, len(self._readers) + 1))

    def _read(self, ready: list[tuple[int, int]]) -> None:
        for fd, _ in ready:
            if reader := self._readers.get(fd):
                reader()
            elif fd == self._bell:
                os.eventfd_read(fd)

    def _tell_loop_of(self, events: int) -> None:
        for fd in [*self._readers]:
            try:
                self._for_loop.modify(fd, events)
            except FileNotFoundError:  # The loop has just removed it.
                continue

    def borrow(self, idle: Callable[[], bool]) -> None:
        """Listens on this thread for as long as `idle`. Whoever ends that from elsewhere must `nudge`."""
        with self._lent:
            if not self._open:
                return
            try:
                self._borrower = threading.get_ident()
                self._tell_loop_of(0)
                while self._open and idle():
                    self._read(self._for_borrower.poll(-1, len(self._readers) + 1))
            finally:
                self._borrower = None
                self._tell_loop_of(select.EPOLLIN)

    @property
    def is_lent(self) -> bool:
        return self._borrower is not None

    def nudge(self) -> None:
        if self._borrower not in (None, threading.get_ident()):
            with self._ringing:
                if self._bell >= 0:
                    os.eventfd_write(self._bell, 1)

    def catch_up(self) -> None:
        """For the loop to call now and then, in case a finalizer is holding the borrower up."""
        if self._borrower:
            for reader in [*self._readers.values()]:
                reader()

    def close(self) -> None:
        """Waits for the borrower to leave. No reader is called after that."""
        self._open = False
        self.nudge()
        with self._lent, self._ringing:
            self._readers.clear()
            self._for_loop.close()
            self._for_borrower.close()
            bell, self._bell = self._bell, -1
            os.close(bell)
