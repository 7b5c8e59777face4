"""Keeps a session set up and running across faults. It repeats the set-up, and never a command."""

from __future__ import annotations

import logging
import math
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from types import TracebackType
from typing import Any, Generic, Self, TypeVar

from oarlock.controller.session import Session
from oarlock.errors import ChannelError, FleetFull, OarlockError, SessionEnded
from oarlock.wire.locks import interruptible

_T = TypeVar("_T")
_FIRST_BACKOFF_S, _MAX_BACKOFF_S = 0.1, 5.0
_STABLE_S = 10.0
"""A generation that was ready for this long resets the back-off."""


def _log_failure(error: OarlockError) -> None:
    logging.getLogger("oarlock").warning("%s", error)


class Supervisor(Generic[_T]):
    """Runs `set_up(session)` once in each generation of `Session(workers, **options)`. Thread-safe.

    Nothing starts until `current` is called. `on_failure` gets the error that ended each generation,
    and that of each attempt to start one that will be retried.
    """

    def __init__(
        self,
        set_up: Callable[[Session], _T],
        workers: int,
        *,
        patience_s: float = 300,
        on_failure: Callable[[OarlockError], object] = _log_failure,
        **options: Any,
    ) -> None:
        if not 0 <= patience_s < math.inf:
            raise ValueError(f"patience_s must be a finite number of seconds, not {patience_s!r}")
        self._set_up, self._patience_s, self._on_failure = set_up, patience_s, on_failure
        self._start = partial(Session, workers, **options)
        self._lock, self._closed = interruptible(threading.RLock()), threading.Event()
        self._session: Session | None = None
        self._ready: tuple[_T, float] | None = None
        self._backoff_s = 0.0

    def current(self) -> _T:
        """What `set_up` returned for the live generation. If there is none, blocks while it makes one.

        Retries endings and a full fleet for `patience_s`, then raises the last error. Any other error is
        raised at once. After either, the next call tries again.
        """
        with self._lock:
            if self._session and self._ready and not self._closed.is_set():
                value, since = self._ready
                if not (ending := self._session.ending):
                    return value
                self._ready = None
                if time.monotonic() - since >= _STABLE_S:
                    self._backoff_s = 0
                self._on_failure(ending)
            return self._recover()

    def _recover(self) -> _T:
        overdue, first = time.monotonic() + self._patience_s, self._session is None
        while not self._closed.wait(0 if first else self._next_backoff_s()):
            first = False
            try:
                self._session = self._session.restart() if self._session else self._start()
                value = self._set_up(self._session)
                self._session.sync()
            except (SessionEnded, FleetFull, ChannelError) as error:
                if time.monotonic() >= overdue:
                    raise
                self._on_failure(error)
            else:
                self._ready = value, time.monotonic()
                return value
        raise RuntimeError("the supervisor is closed")

    def _next_backoff_s(self) -> float:
        """Zero the first time. Jittered, so that sessions that lost the same host do not move in step."""
        backoff_s = self._backoff_s
        self._backoff_s = min(max(2 * backoff_s, _FIRST_BACKOFF_S), _MAX_BACKOFF_S)
        return backoff_s * random.SystemRandom().uniform(0.5, 1)

    def close(self) -> None:
        """Waits for an attempt that is under way, then closes the session as `Session.close` does."""
        self.__exit__(None, None, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: TracebackType | None) -> None:
        self._closed.set()
        with self._lock:
            if self._session:
                self._session.__exit__(kind, error, traceback)
