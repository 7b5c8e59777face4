"""Keeps a session set up and serving. It repeats the set-up, and never a command.

One background thread builds sessions and calls user code. Each session that is being retired has a thread
that waits for its commands. The lock is never held while either blocks, so `current` can switch to a
standby at once, whatever they are doing.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import operator
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from types import TracebackType
from typing import Any, Generic, Self, TypeAlias, TypeVar

from oarlock._controller.placement.placement import FleetPlacement
from oarlock._controller.session import Session
from oarlock._controller.supervision.builder import Backoff, Builder, discard
from oarlock._controller.supervision.roster import Replica, Roster
from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread
from oarlock.errors import (
    ChannelError,
    FleetFull,
    OarlockError,
    ResourceExhausted,
    SessionClosed,
    SessionEnded,
)

_T = TypeVar("_T")
_Outcome: TypeAlias = tuple[int, BaseException | None]
"""The version that an attempt was to build, and its error."""
_Attempt: TypeAlias = "Future[_Outcome]"
_RETRIED = SessionEnded, FleetFull, ChannelError, ResourceExhausted
_POLL_S = 0.05
_STABLE_S = 10.0
"""A session that was ready for this long resets the back-off."""
_QUIET_S = 1.0
"""A retiring session is closed once it has had nothing to do for this long."""
_log = logging.getLogger("oarlock")


def _log_failure(error: OarlockError) -> None:
    _log.warning("%s", error)


class Supervisor(Generic[_T]):
    """Runs `set_up(session)` once in each generation of `Session(workers, **options)`. Thread-safe.

    Nothing starts until `current` is called. From then on it restarts what ends, leaves draining hosts, and
    keeps `standby` more sessions set up. `on_failure` gets the error that ended each generation, and that of
    each attempt to start one that will be retried. It and `set_up` run on the supervisor's thread.
    """

    def __init__(
        self,
        set_up: Callable[[Session], _T],
        workers: int,
        *,
        standby: int = 0,
        patience_s: float = 300,
        retire_timeout_s: float = 60,
        on_failure: Callable[[OarlockError], object] = _log_failure,
        **options: Any,
    ) -> None:
        for name, seconds in (("patience_s", patience_s), ("retire_timeout_s", retire_timeout_s)):
            if not 0 <= seconds < math.inf:
                raise ValueError(f"{name} must be a finite number of seconds, not {seconds!r}")
        if operator.index(standby) < 0:
            raise ValueError(f"standby must be a number of sessions, not {standby!r}")
        self._patience_s, self._retire_timeout_s, self._on_failure = patience_s, retire_timeout_s, on_failure
        self._roster, self._builder = Roster[_T](standby), Builder(set_up, workers, options)
        self._lock = interruptible(threading.RLock())
        self._outage_backoff, self._spare_backoff = Backoff(), Backoff()
        self._closed, self._wake = threading.Event(), threading.Event()
        self._thread: threading.Thread | None = None
        self._retirements: dict[Replica[_T], threading.Thread] = {}
        self._awaited: _Attempt | None = None
        """Gets the outcome of the next attempt that ends. None while nobody waits for that."""
        self._suspended = False
        """After something that retrying would not mend, nothing is built until `current` is called."""

    @property
    def _backoff(self) -> Backoff:
        """Failures to build a further session must not delay the restart of the only one."""
        return self._spare_backoff if self._roster.serving else self._outage_backoff

    def current(self) -> _T:
        """What `set_up` returned for the session that serves. If there is none, blocks until there is.

        Waits through endings and a full fleet for `patience_s`, then raises the last error. Any other error
        is raised at once. After either, the next call tries again.
        """
        return self._wait_for(0)

    async def current_async(self) -> _T:
        """`current`, without blocking the event loop."""
        overdue = time.monotonic() + self._patience_s
        while isinstance(found := self._find(0), Future):
            _raise_if_final(await asyncio.wrap_future(found), 0, overdue)
        return found.value

    def replace(self) -> _T:
        """Discards the standbys, runs `set_up` on a new session, and switches to it. Returns as `current`.

        The old session serves until then, and goes on serving if this raises.
        """
        roster, version = self._roster, 0
        try:
            with self._lock:
                version = roster.version = roster.version + 1
                roster.replacements.add(version)
                self._backoff.reset()
            return self._wait_for(version)
        finally:
            with self._lock:
                roster.replacements.discard(version)

    def _wait_for(self, version: int) -> _T:
        overdue = time.monotonic() + self._patience_s
        while isinstance(found := self._find(version), Future):
            _raise_if_final(found.result(), version, overdue)
        return found.value

    def _find(self, version: int) -> Replica[_T] | _Attempt:
        """The replica that serves, if it is new enough, or else the attempt to wait for."""
        with self._lock:
            if self._closed.is_set():
                raise RuntimeError("the supervisor is closed")
            self._suspended = False
            self._review()
            if (serving := self._roster.serving) and serving.version >= version:
                return serving
            if threading.current_thread() is self._thread:
                raise RuntimeError("set_up and on_failure cannot wait for the session that they hold up")
            self._thread = self._thread or start_thread("oarlock-supervisor", self._run)
            if not self._awaited:
                self._awaited = Future()
                self._awaited.set_running_or_notify_cancel()  # So that one waiter cannot cancel it for all.
            self._wake.set()
            return self._awaited

    def _review(self) -> None:
        self._roster.review()
        for replica in self._roster.retiring:
            if replica not in self._retirements:
                with contextlib.suppress(ResourceExhausted):  # The next review tries again.
                    self._retirements[replica] = start_thread("oarlock-retire", self._retire, replica)

    def _run(self) -> None:
        roster = self._roster
        with self._lock:
            if threading.current_thread() is not self._thread:  # Its start was interrupted.
                return
        while not self._closed.is_set():
            self._wake.clear()
            with self._lock:
                self._review()
                endings, roster.endings = roster.endings, []
                for ending, replica in endings:
                    if time.monotonic() - replica.ready_at >= _STABLE_S:
                        self._outage_backoff.reset()
                        self._spare_backoff.reset()
                    self._note_failure(ending)
                is_needed = roster.needs_successor or roster.needs_standby
                surplus = roster.spent.pop() if roster.spent and not is_needed else None
            for ending, _ in endings:
                self._report(ending)
            if not is_needed:
                discard(surplus)
                self._builder.reuse(None)
            if is_needed and self._backoff.is_over and not self._suspended:
                self._attempt()
            else:
                self._wake.wait(_POLL_S)
        discard(self._builder.session)

    def _attempt(self) -> None:
        error: BaseException | None = None
        version = self._roster.version
        try:
            try:
                self._build(version)
            except FleetFull:
                if not self._make_room_to_move():
                    raise
        except BaseException as caught:
            error = caught
        with self._lock:
            if error:
                self._note_failure(error)
            awaited, self._awaited = self._awaited, None
        if error and not self._closed.is_set():
            if isinstance(error, _RETRIED):
                self._report(error, awaited)
            elif not awaited:
                _log.error("the supervisor could not set up a session", exc_info=error)
        if awaited and not awaited.done():
            awaited.set_result((version, error))

    def _build(self, version: int) -> None:
        roster = self._roster
        with self._lock:
            avoid = frozenset() if roster.needs_successor else roster.hosts_in_use()
            spent = roster.spent.pop() if roster.spent else None
        if spent:
            self._builder.reuse(spent)
        session, value = self._builder.build(avoid, may_wait=not roster.serving)
        replica = Replica(session, value, version, time.monotonic())
        with self._lock:
            if not self._closed.is_set() and not (replica.is_draining and roster.serving):
                roster.standbys.append(replica)
                return self._review()
        discard(session)
        raise FleetFull("there is no room for the session but on hosts that are draining")

    def _make_room_to_move(self) -> bool:
        """Where a second session does not fit, one leaves a draining host by a restart. Callers wait."""
        replica = self._roster.serving
        placement = replica.session._placement if replica else None
        if not (replica and replica.is_draining and isinstance(placement, FleetPlacement)):
            return False
        placement.reserve_room_to_move()
        with self._lock:
            if self._closed.is_set() or self._roster.serving is not replica:
                return False
            self._roster.serving = None
            self._roster.retiring.append(replica)
            self._review()
            retirement = self._retirements.get(replica)
        if retirement:
            retirement.join()
        return True

    def _retire(self, replica: Replica[_T]) -> None:
        """Lets those who still hold the session finish with it, and then ends it."""
        session, overdue = replica.session, time.monotonic() + self._retire_timeout_s
        issued, active_at = -1, 0.0
        while not session.ending and (now := time.monotonic()) < overdue:
            if not session._is_idle() or issued != session._commands_issued():
                issued, active_at = session._commands_issued(), now
            if now - active_at >= _QUIET_S and not session._is_suspect():
                break
            if self._closed.wait(_POLL_S):
                return
        with self._lock:
            had_ended = self._roster.discard_if_ended(replica)
        if not had_ended:
            session._end("the supervisor moved on to another session", keep_slots=True)
        with self._lock:
            self._roster.spent += [] if had_ended else [session]
            self._roster.retiring.remove(replica)
            del self._retirements[replica]
        self._wake.set()

    def _note_failure(self, error: BaseException) -> None:
        self._backoff.fail()
        # Whoever closed a session, such as the interpreter at its exit, may not want another.
        if isinstance(error, SessionClosed):
            self._suspended = not self._awaited
        elif not isinstance(error, _RETRIED):
            self._suspended = not self._roster.serving

    def _report(self, error: OarlockError, awaited: _Attempt | None = None) -> None:
        """By raising, `on_failure` gives up for those who waited for this attempt."""
        try:
            self._on_failure(error)
        except BaseException as raised:  # Even `sys.exit` must not end the thread that callers wait for.
            if not awaited:
                return _log.exception("on_failure raised")
            with self._lock:
                self._suspended = not (self._roster.serving or self._awaited)
            awaited.set_exception(raised)

    def close(self) -> None:
        """Closes the session that serves as `Session.close` does, and all the others."""
        self.__exit__(None, None, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: TracebackType | None) -> None:
        roster = self._roster
        with self._lock:
            self._closed.set()
            awaited, self._awaited = self._awaited, None
            retirements = list(self._retirements.values())
        self._wake.set()
        if awaited:
            awaited.set_result((0, None))
        self._builder.close()
        if error is None and self._thread and threading.current_thread() is not self._thread:
            self._thread.join()
        for thread in retirements:
            thread.join()
        with contextlib.ExitStack() as steps, self._lock:
            for session in (*roster.spent, *(each.session for each in roster.standbys)):
                steps.callback(discard, session)
            for replica in roster.retiring:
                steps.callback(_close_retiring, replica.session, kind, error, traceback)
            if roster.serving:
                steps.callback(roster.serving.session.__exit__, kind, error, traceback)


def _close_retiring(session: Session, *exit_arguments: Any) -> None:
    """Its ending is no error of the program's: the supervisor has already moved on, often for that reason."""
    try:
        session.__exit__(*exit_arguments)
    except SessionEnded as ending:
        _log_failure(ending)


def _raise_if_final(outcome: _Outcome, version: int, overdue: float) -> None:
    """An attempt that began before a call of `replace` says nothing about that call."""
    attempted, error = outcome
    if error and attempted >= version and (not isinstance(error, _RETRIED) or time.monotonic() >= overdue):
        raise error
