"""Keeps sessions set up and serving. It repeats the set-up, and never a command.

This is the side that the program's threads run. They take no lock: they read which session is open and note
their hold on it, or else send the scheduler one message and wait on a bare lock.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import operator
import os
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from functools import partial
from types import TracebackType
from typing import Any, Generic, Literal, Self, TypeVar

from oarlock._controller.closing import CLOSE_TIMEOUT_S
from oarlock._controller.meters import show_replicas
from oarlock._controller.record.recorder import Recorder
from oarlock._controller.session import Session, checked_name
from oarlock._controller.supervision.blocks import Gate, Use, callers_gates, note_inside
from oarlock._controller.supervision.builder import Builder
from oarlock._controller.supervision.kept_updates import check_function, checked_update
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.retirement import Retiree
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.routing import fittest
from oarlock._controller.supervision.scheduler import POLL_S, Scheduler
from oarlock._controller.supervision.waiter import Overdue, Waiter
from oarlock._os.threads import start_thread
from oarlock._protocol.readings import Replicas
from oarlock.errors import OarlockError, SessionClosed, SessionEnded

_T = TypeVar("_T")
_LEAST_WAIT_S = 10.0
"""However little patience there is for failures, an attempt that is under way gets this long."""
_JOIN_S = 30.0
"""How long `close` waits for the sessions that nobody was given. They end in the background if need be."""
_log = logging.getLogger("oarlock")


def _log_failure(error: OarlockError) -> None:
    _log.warning("%s", error)


def _checked_replicas(replicas: int) -> int:
    if (count := operator.index(replicas)) < 1:
        raise ValueError(f"a supervisor needs at least one replica, not {count}: to stop serving, close it")
    return count


def _metered(set_up: Callable[[Session], _T], count: Callable[[], Replicas | None], session: Session) -> _T:
    session._generation.meter.replicas = count
    return set_up(session)


def _with_kept_values(set_up: Callable[[Session], _T], roster: Roster[_T], session: Session) -> _T:
    """`set_up` may restore what an update keeps, though its saver has released it."""
    saves = session._streams.pusher.saves
    saves.callers_claim = lambda saved: next(
        (each.claim for each in reversed(roster.kept) if each.claim.has(saved)), None
    )
    try:
        return set_up(session)
    finally:
        saves.callers_claim = lambda _: None


def _hand_over(replica: Replica[_T], gate: Gate, key_hash: int | None, is_inner: bool = False) -> _T:
    if not is_inner:  # A chain of blocks that let each other in would starve an update.
        note_inside(gate)
    blocks = replica.blocks
    blocks.note_caller(gate, replica.session._streams.exclusive)
    gate.afterwards.extend((blocks.outcomes.append, (key_hash, replica.is_shunned, gate.closed, gate.errors)))
    return replica.value


class Supervisor(Generic[_T]):
    """Runs `set_up(session)` once in each generation of `Session(workers, **options)`. Thread-safe.

    Nothing starts until it is first used. Then it keeps `replicas` sessions serving and `standby` more
    set up, restarts what ends, and leaves draining hosts. `on_failure` gets the error that ended each
    generation, and that of each attempt to start one that will be retried. It and `set_up` run on the
    supervisor's threads. `set_up` must be thread-safe, since replicas are set up side by side.
    With `shadow`, each replica also has a standby in its own slots.

    `check(state)` runs on each session once a second, as a request would. A session is replaced if that
    raises three times in a row, or if it fails far more requests than the other replicas do.

    `record` keeps the pins and updates of the service `name`, so that its next program serves the same
    version. It is a folder, which raises `Refused` if it is in use or damaged. Or it is
    `etcd://host:port,...`, which several programs can share.
    """

    def __init__(
        self,
        set_up: Callable[[Session], _T],
        workers: int,
        *,
        replicas: int = 1,
        standby: int = 0,
        shadow: bool = False,
        patience_s: float = 300,
        retire_timeout_s: float = 60,
        on_failure: Callable[[OarlockError], object] = _log_failure,
        check: Callable[[_T], object] | None = None,
        record: str | os.PathLike[str] | None = None,
        **options: Any,
    ) -> None:
        for name, seconds in (("patience_s", patience_s), ("retire_timeout_s", retire_timeout_s)):
            if not 0 <= seconds < math.inf:
                raise ValueError(f"{name} must be a finite number of seconds, not {seconds!r}")
        if operator.index(standby) < 0:
            raise ValueError(f"standby must be a number of sessions, not {standby!r}")
        if not isinstance(shadow, bool):
            raise TypeError(f"shadow must be True or False, not {shadow!r}")
        if check is not None:
            check_function(check, "check")
        self._patience_s, self._longest_wait_s = patience_s, max(patience_s, _LEAST_WAIT_S)
        self._roster = roster = Roster[_T](_checked_replicas(replicas), standby, shadow)
        self._id = secrets.token_hex(8)
        set_up = partial(_with_kept_values, set_up, roster)
        set_up = partial(_metered, set_up, show_replicas(options.get("name") or "", self._count_replicas))
        self._builder = Builder(set_up, on_failure, workers, options)
        self._scheduler = Scheduler(self._roster, self._builder, self._longest_wait_s, retire_timeout_s)
        self._scheduler.watch.check = check
        self._recorder: Recorder | None = None
        if record is not None:
            if not (name := checked_name(options.get("name"))):
                raise ValueError("a record belongs to a named service: give the supervisor a name too")
            parts = roster, self._builder, self._scheduler, self._longest_wait_s
            self._recorder = self._builder.recorder = Recorder(record, name, *parts)

    @property
    def serving(self) -> int:
        """How many replicas are set up and alive, including any that an update holds. Never blocks."""
        if self._builder.is_closed or self._is_forked():
            return 0
        self._scheduler.resume()  # A program may send no request until enough of them serve.
        return sum(not (each.session.ending or each.ejection) for each in self._roster.serving)

    def is_serving(self, state: _T) -> bool:
        """Whether a long request should stay on the replica for which `use` gave it `state`. Never blocks.

        It should not once that has ended or been switched from, or while it is silent and another is not.
        """
        if self._builder.is_closed or self._is_forked():
            return False
        return any(each.value is state for each in fittest(self._roster.serving))

    def _count_replicas(self) -> Replicas | None:
        """For the metrics, on any thread. One that has not been used, or is closed, wants none."""
        if not hasattr(self, "_scheduler") or not self._scheduler.thread or self._builder.is_closed:
            return None
        roster, scheduler, now = self._roster, self._scheduler, time.monotonic()
        serving, standbys = (
            [each for each in sessions if not (each.session._generation.cause or each.ejection)]
            for sessions in (roster.serving, roster.standbys)
        )
        return Replicas(
            self._id,
            roster.replicas_wanted,
            len(serving),
            now,
            open=len({*roster.router.replicas}.intersection(serving)),
            standbys_wanted=roster._standbys_wanted + roster.wants_shadows * roster.replicas_wanted,
            standbys=len(standbys),
            waiting=sum(bool(each.gate and each.is_waiting) for each in scheduler.waiters),
            blocked_s=scheduler.updater.blocked_s(now),
            versions=dict(Counter(e.update.version for e in serving if e.update and e.update.version)),
        )

    def resize(self, n: int) -> None:
        """Sets how many replicas should serve, and returns at once. Those that go finish their blocks."""
        self._check_usable()
        self._scheduler.resize(_checked_replicas(n))

    def use(self, key: Hashable = None, timeout_s: float | None = None) -> Use[_T]:
        """A block for one request, for `with` or `async with`. It gives what `set_up` returned for a session.

        That is the replica of `key`, unless it is much busier than the rest, and otherwise the least busy.
        While the block lasts, no update runs on that session, and a switch leaves it for `retire_timeout_s`.
        Nothing else holds a session.

        Entering waits through endings and a full fleet for `patience_s`, then raises the last error, or
        `TimeoutError` if a `set_up` is still running. With `timeout_s`, it raises `TimeoutError` after that
        long. Any other error is raised at once. The next block tries again.
        """
        if timeout_s is not None and not timeout_s >= 0:
            raise ValueError(f"timeout_s must be a number of seconds, or None, not {timeout_s!r}")
        return Use(self, None if key is None else hash(key), timeout_s)

    def eject(self, state: _T, reason: str) -> None:
        """Has the session for which `set_up` returned `state` replaced. Never blocks.

        No block that opens from now on gets it, and those that are open may finish. `on_failure` gets
        `reason`, in a `SessionEnded`. Nothing happens if the supervisor has already left that session.
        """
        if not isinstance(reason, str):
            raise TypeError(f"eject needs a reason, as a string, not {reason!r}")
        self._check_usable()
        roster = self._roster
        # In the order in which a session moves, so that one which moves meanwhile is still found.
        sessions = dict.fromkeys(
            (*roster.standbys, *roster.serving, *(old.replica for old in roster.retiring))
        )
        found = [each for each in sessions if each.value is state]
        if len(found) > 1:
            found = [each for each in found if each.blocks.has_any(callers_gates()[-1:])]
            if not found:
                raise ValueError("set_up has returned that object for several sessions: eject inside use()")
        for replica in found:
            replica.eject(reason)
        self._scheduler.wake()

    def update(
        self,
        fn: Callable[..., object],
        *args: object,
        key: str | None = None,
        version: str | int | None = None,
        prepare: Callable[..., object] | None = None,
        between: Literal["requests", "steps"] = "requests",
    ) -> None:
        """Runs `fn(state, *args)` on each session between its `use` blocks, and on later ones after `set_up`.

        It tries one session, and then takes the rest in waves, while half of the replicas serve. Blocks until
        its commands have finished everywhere. From then on, no session that lacks it is handed out. Each run
        gets a deep copy of `args`, as they were at this call. `version` is a label for status and metrics.

        `prepare(state, *args)` runs first, on all sessions while they serve, and `fn(state, prepared)` gets
        its result. It must change nothing that requests use, so its failure costs no session.

        With `between="steps"`, `fn` waits only for the open `step` blocks, and requests go on afterwards with
        the new version. So it must keep their state.

        If `fn` or any of its commands fails, this raises, and each session on which it has begun is replaced
        by one without it. So they are if the call is interrupted before it has succeeded. Once `fn` has
        succeeded on one session, the loss of another does not fail the update.

        Later sessions repeat every update in order. One with a `key` replaces the last with that key, unless
        one with none has come since. Raises `Refused` if over 100 would be kept.

        With a record, it raises `Refused` unless `fn` and `prepare` are importable by name, and `args` are
        JSON's types or handles of durable saves. It is recorded once it has succeeded on one session, and is
        never undone from then on. It returns once every live program has it, or raises `Overdue` and names
        the rest.
        """
        self._wait(self._update_call(fn, args, key, version, prepare, between))

    async def update_async(
        self,
        fn: Callable[..., object],
        *args: object,
        key: str | None = None,
        version: str | int | None = None,
        prepare: Callable[..., object] | None = None,
        between: Literal["requests", "steps"] = "requests",
    ) -> None:
        """`update`, which blocks the loop only to copy `args`. `fn` runs on the supervisor's threads."""
        await self._wait_async(self._update_call(fn, args, key, version, prepare, between))

    def _update_call(self, *arguments: Any) -> Waiter[_T]:
        if any(each.blocks.has_any(callers_gates()) for each in self._roster.serving):
            raise RuntimeError("update() cannot be called inside a use() block: call it after the block")
        return Waiter(self._patience_s, update=checked_update(*arguments))

    def replace(self) -> None:
        """Discards the standbys, and switches each replica in turn to a new session. Waits as `use` does.

        An old session serves until its switch. If this raises before the first switch, nothing has changed.
        After it, the other replicas follow in the background.
        """
        self._wait(Waiter(self._patience_s, replaces=True))

    async def replace_async(self) -> None:
        """`replace`, without blocking the event loop."""
        await self._wait_async(Waiter(self._patience_s, replaces=True))

    def _hold(self, gate: Gate, key_hash: int | None) -> tuple[_T] | None:
        """Returns None if the scheduler may have something to do about it."""
        self._check_open()
        roster = self._roster
        replica = roster.pick(key_hash)
        if not replica or self._scheduler.is_suspended:
            return None
        if roster.standbys and not replica.is_sound:
            return None
        replica.blocks.add(gate)
        if replica in roster.open:  # The scheduler closes it before it counts, so one of us sees the other.
            return (_hand_over(replica, gate, key_hash),)
        replica.blocks.discard(gate)
        return None

    def _take(self, gate: Gate, key_hash: int | None, timeout_s: float | None) -> _T:
        waiter = self._request(gate, key_hash, timeout_s)
        return _hand_over(self._wait(waiter), gate, key_hash, waiter.is_inner)

    async def _take_async(self, gate: Gate, key_hash: int | None, timeout_s: float | None) -> _T:
        waiter = self._request(gate, key_hash, timeout_s)
        return _hand_over(await self._wait_async(waiter), gate, key_hash, waiter.is_inner)

    def _request(self, gate: Gate, key_hash: int | None, timeout_s: float | None) -> Waiter[_T]:
        return Waiter(self._patience_s if timeout_s is None else math.inf, gate, timeout_s, key_hash)

    def _check_open(self) -> None:
        if self._builder.is_closed:
            raise RuntimeError("the supervisor is closed")

    def _check_usable(self) -> None:
        self._check_open()
        if self._is_forked():
            raise RuntimeError("a supervisor cannot be used in a process that was forked after it started")

    def _wait(self, waiter: Waiter[_T]) -> Replica[_T]:
        (woken := threading.Lock()).acquire()
        with self._asking(waiter, woken.release):
            while (left_s := self._left_s(waiter)) and not woken.acquire(timeout=left_s):
                pass
        return self._outcome(waiter)

    async def _wait_async(self, waiter: Waiter[_T]) -> Replica[_T]:
        loop, woken = asyncio.get_running_loop(), asyncio.Event()

        def wake() -> None:
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(woken.set)

        with self._asking(waiter, wake):
            while not woken.is_set() and (left_s := self._left_s(waiter)):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(left_s):
                        await woken.wait()
        return self._outcome(waiter)

    def _left_s(self, waiter: Waiter[_T]) -> float:
        overdue = waiter.since + self._longest_wait_s
        if waiter.timeout_s is not None:
            overdue = waiter.began + max(waiter.timeout_s, POLL_S)  # Time to switch to a standby.
        return min(max(overdue - time.monotonic(), 0), threading.TIMEOUT_MAX)

    @contextlib.contextmanager
    def _asking(self, waiter: Waiter[_T], wake: Callable[[], object]) -> Iterator[None]:
        self._check_usable()
        if self._scheduler.updater.is_caller_inside:
            raise RuntimeError(
                "an update's function cannot wait for its supervisor: use the state that it gets"
            )
        is_a_job = any(job.thread is threading.current_thread() for job in list(self._scheduler.jobs))
        if is_a_job and (waiter.replaces or waiter.update or not (self.serving or self._roster.standbys)):
            raise RuntimeError("set_up and on_failure cannot wait for the session that they hold up")
        waiter.wake, recorder = wake, None if waiter.gate else self._recorder
        ask = recorder.call_for(waiter) if recorder else self._scheduler.ask
        try:
            ask(waiter)
            self._check_open()
            yield
        finally:
            waiter.has_left = True
            if waiter.update:
                waiter.update.is_awaited = False

    def _outcome(self, waiter: Waiter[_T]) -> Replica[_T]:
        if waiter.replica:
            return waiter.replica
        self._check_open()
        if waiter.timeout_s is not None and not (waiter.is_final and waiter.error):
            raise Overdue(f"no session could serve within {waiter.timeout_s:g} s") from waiter.error
        raise waiter.error or Overdue(
            f"no session was set up within {self._longest_wait_s:g} s: if set_up, an update or the start "
            "needs longer, give the supervisor more patience_s"
        )

    def _is_forked(self) -> bool:
        return self._scheduler.pid not in (0, os.getpid())

    def close(self) -> None:
        """Closes the session that serves as `Session.close` does, and all the others.

        A `set_up` that is running loses its session, and gets 7 s to return. Workers of an old session that
        are already exiting keep the rest of `retire_timeout_s`, and it raises if they do not exit cleanly.
        """
        self.__exit__(None, None, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: TracebackType | None) -> None:
        scheduler = self._scheduler
        if self._is_forked():
            return
        if threading.current_thread() is scheduler.thread:  # A finalizer, in the middle of its work.
            start_thread("oarlock-close", self.close, daemon=False)
            return
        try:
            if self._recorder and isinstance(error, Exception):
                self._recorder.note_failure()
            self._stop_scheduler()
        except BaseException as interrupt:  # Such as Ctrl-C.
            self._stop_scheduler()
            self._close_sessions(type(interrupt), interrupt, None)
            raise
        self._close_sessions(kind, error, traceback)

    def _stop_scheduler(self) -> None:
        self._builder.is_closed = True
        self._builder._pins.close()
        self._scheduler.wake()
        if self._recorder:
            self._recorder.close()
        # It may need a lock of `logging` or `threading` that a signal handler's own thread holds.
        overdue = time.monotonic() + CLOSE_TIMEOUT_S
        while self._scheduler.thread and not self._scheduler.has_stopped and time.monotonic() < overdue:
            time.sleep(POLL_S / 50)

    def _close_sessions(self, kind: object, error: BaseException | None, traceback: Any) -> None:
        """The scheduler ends those that nobody was given."""
        with contextlib.ExitStack() as steps:
            steps.callback(self._builder.home.close)
            steps.callback(self._await_recorder)
            for retiree in self._roster.retiring:
                steps.push(partial(_report_loss, retiree, error))
            steps.callback(self._await_threads, with_jobs=error is None)
            for retiree in self._roster.retiring:
                steps.push(partial(_close_retiring, retiree, error))
            for serving in self._roster.serving:
                steps.callback(serving.session.__exit__, kind, error, traceback)
            for serving in self._roster.serving[:-1]:  # They close while the last is waited for.
                serving.session._owner.ask(serving.session._shutdown_after(error))

    def _await_recorder(self) -> None:
        """The next program may be waiting for its folder."""
        overdue = time.monotonic() + CLOSE_TIMEOUT_S
        while self._recorder and not self._recorder.has_stopped and time.monotonic() < overdue:
            time.sleep(POLL_S / 50)

    def _await_threads(self, *, with_jobs: bool) -> None:
        """By polling, because Ctrl-C in `Thread.join` makes a running thread look finished."""
        scheduler, began = self._scheduler, time.monotonic()
        while (waited_s := time.monotonic() - began) < _JOIN_S:
            threads = [scheduler.thread, *scheduler.enders.values()]
            threads += scheduler.updater.threads if with_jobs and waited_s < CLOSE_TIMEOUT_S else []
            for job in scheduler.jobs if with_jobs else ():
                if waited_s < CLOSE_TIMEOUT_S or job.in_users_code_since == math.inf:
                    threads.append(job.thread)
            if not any(
                each and each.is_alive() for each in threads if each is not threading.current_thread()
            ):
                return
            time.sleep(POLL_S / 10)


def _close_retiring(
    retiree: Retiree, error: BaseException | None, _: object, since: object, __: object
) -> None:
    """`error` ended the program's block, and `since` came from closing another session.

    A fault is no error of the program's: the supervisor has already moved on, often for that reason.
    """
    if isinstance(error, KeyboardInterrupt) or isinstance(since, KeyboardInterrupt):
        retiree.cut_exit_short()
    try:
        retiree.session.__exit__(error and type(error), error, None)
    except SessionClosed:  # Work was killed by this very call.
        raise
    except SessionEnded as ending:
        _log_failure(ending)


def _report_loss(retiree: Retiree, error: BaseException | None, _: object, since: object, __: object) -> None:
    """Of a session that was already exiting. The scheduler has stopped, so `on_failure` will not hear."""
    if not since and (not error or (isinstance(error, SystemExit) and not error.code)):
        retiree.raise_loss()
    elif retiree.loss:
        _log_failure(retiree.loss)
