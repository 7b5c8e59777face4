"""How a session ends. `close`, a restart and the program's exit only ask its owner (owner.py), and wait."""

from __future__ import annotations

import contextlib
import math
import numbers
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from types import TracebackType
from typing import TYPE_CHECKING, Self

from oarlock._compat.finalizers import can_catch
from oarlock._controller import worker_exits
from oarlock._controller.commands.all_streams import SessionCommands
from oarlock._controller.log_levels import LevelTracker
from oarlock._controller.owner import Owner, is_runtime_thread
from oarlock._controller.placement.placement import Placement
from oarlock._controller.placement.reservation import renewing_without_the_gil
from oarlock._controller.program_exit import AtExit
from oarlock._native import fail_at_exit
from oarlock._os.locks import interruptible
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import KILL_AFTER_S
from oarlock.errors import CommandError, OarlockError, SessionClosed, SessionEnded

if TYPE_CHECKING:
    from oarlock._controller.generation import Generation
    from oarlock._controller.places import PlaceTracker

CLOSE_TIMEOUT_S = 7.0
_UNSTATED_TIMEOUT_S = type("Unstated", (float,), {})(CLOSE_TIMEOUT_S)
"""Known by its identity, which no number of the caller's has."""
EXIT_WORK_S = 30.0
"""What a default `close` adds for an exit that computes. After `torch.compile`, a teardown takes 4 s."""
_LONGEST_S = 1e6
"""Stands for no limit, and fits every timer on the way."""


class Closable(SessionCommands):
    """All of a session that concerns its end. `Session` sets these attributes as it starts."""

    generation: str
    _generation: Generation
    _spec: Spec
    _placement: Placement
    _owner: Owner
    _at_exit: AtExit
    _log_levels: LevelTracker
    _places: PlaceTracker

    def _prepare_to_close(self) -> None:
        self._closing = interruptible(threading.RLock())
        self._replaced = self._was_ending_read = False
        self._verdicts: list[None] = []
        """Has an item once `close` has run, until a caller has taken it to raise the unseen error."""
        self._loss: SessionEnded | None = None
        self._closers = threading.local()
        """Each thread's `close` raises the loss once, since one that returns says that there was none."""
        self._killed_ranks: set[int] = set()
        """The first rank of each host whose agent has confirmed that this generation's workers have gone."""

    def _leave(self, why: str, exit_grace_s: float = 0, exit_work_s: float = 0) -> None:
        self._generation.leave(why, exit_grace_s, exit_work_s)
        self._placement.ending = self._generation.cause

    @property
    def ending(self) -> SessionEnded | None:
        """The error that ended this generation, or None while it lives."""
        if not (cause := self._generation.cause):
            return None
        self._was_ending_read = True
        return cause.error(self.generation)

    def close(self, timeout_s: float = _UNSTATED_TIMEOUT_S) -> None:
        """Gives earlier commands, and then the workers' exit, `timeout_s`. Then kills what is left.

        Raises `SessionEnded` if a command was left unfinished, or a worker did not exit cleanly. Otherwise
        it raises the first error that nobody has seen. In a signal handler or a finalizer it may return at
        once, and the next call then waits and raises. `timeout_s` may be `math.inf`. If it is not given,
        an exit may compute for 30 s more.

        The time that an exiting worker waits for a core does not count, up to 20 times `timeout_s`. With no
        `timeout_s`, nor does the time for which its last output is still arriving. A host or worker that
        falls silent is given up within 10 s. Ctrl-C kills the commands, gives the workers 1 s, and raises
        `KeyboardInterrupt`.

        Workers exit as any Python program does, and their threads get all of the time but the last second.
        Their event loops wait for pool jobs, until 2 s are left at the latest, and then cancel tasks and
        close generators as `asyncio.run` does. After a fault they have 1 s, only finalize those, and leave
        out what only shared libraries hold. Compressed files that are still open are closed last.

        `SessionClosed` says what was cut short: a command, a thread that is not a daemon, an exit handler, a
        worker's child process, or a worker that crashed as it exited. The store and collectives end before
        the exit begins, so it is also raised if such a thread or handler, a `__del__`, or a
        `ThreadPoolExecutor` job that no daemon submitted died of using them.

        A fault is not raised if a call has raised it, or if it was read from `ending` and left no command or
        thread unfinished. Each thread is told of lost work once. A `with` block also waits at a `sys.exit`
        that reports success. An error that Python can only print, as in a finalizer, turns an exit status of
        0 into 1.

        After a fault, plain files on disk are flushed even if native code keeps the GIL. For that, a worker's
        text files there have `write_through`.
        """
        work_s = EXIT_WORK_S if timeout_s is _UNSTATED_TIMEOUT_S else 0
        if not isinstance(timeout_s, numbers.Real) or math.isnan(timeout_s):
            raise ValueError(f"close needs a number of seconds, or math.inf, not {timeout_s!r}")
        if not self._ask_owner(partial(self._close, min(max(float(timeout_s), 0), _LONGEST_S), work_s)):
            return
        loss: OarlockError | None = None if vars(self._closers) else self._loss
        self._closers.is_told = True
        try:
            self._verdicts.pop()
            self._at_exit.cancel()
            self._raise_unseen()
        except IndexError:  # Another caller has it, or this was not the request that ended the session.
            pass
        except CommandError as error:
            loss = loss or error
            loss.__context__ = None if loss is error else error
        if loss:
            if not can_catch(sys._getframe().f_back):
                fail_at_exit(1)
            raise loss

    def _ask_owner(self, shutdown: Callable[[], object]) -> bool:
        """Asks for a shutdown, unless one has begun. Waits for it if the caller can, and says whether."""
        if os.getpid() != self._generation.pid:
            return False
        if not self._may_wait():
            self._owner.ask(shutdown)
            return False
        try:
            self._owner.ask(shutdown)
            self._owner.wait()
        except BaseException:  # Such as Ctrl-C.
            self._owner.ask(shutdown)
            self._hurry("close was interrupted, and gave up on unfinished commands")
            self._owner.wait()
            raise
        finally:
            self._streams.fetches.callbacks.join(KILL_AFTER_S)
        return True

    def _may_wait(self) -> bool:
        return not (self._is_interrupted() or is_runtime_thread())

    def _hurry(self, why: str) -> None:
        """Has the shutdown that is under way wait for no command, and only briefly for the workers' exit."""
        self._owner.hurried_at = min(self._owner.hurried_at, time.monotonic())
        self._generation.soon(partial(self._generation.leave, why))

    def _close(self, timeout_s: float, work_s: float) -> None:
        generation, overdue = self._generation, time.monotonic() + timeout_s
        was_told, was_read, loss = generation.end_seen, self._was_ending_read, None
        try:
            if not was_told:
                text = f"close gave up on unfinished commands after {timeout_s:g} s: {worker_exits.REMEDY}"
                generation.soon(lambda: generation.loop.after(timeout_s, lambda: generation.leave(text)))
                self._drain_commands()
                loss = self.ending if generation.cause and self._has_unfinished_commands() else None
        finally:
            grace_s = max(overdue - time.monotonic(), KILL_AFTER_S)
            self._shut_down(
                "the controller closed the session", grace_s=grace_s, work_s=work_s, is_judged=True
            )
        if not was_told and (loss := loss or worker_exits.unclean(generation, was_read)):
            generation.end_seen = True
        self._loss = loss
        self._verdicts.append(None)

    def _shut_down(
        self,
        why: str,
        *,
        grace_s: float = 0,
        work_s: float = 0,
        keep_slots: bool = False,
        is_judged: bool = False,
    ) -> None:
        """Runs once, on the owner's thread. Workers get `grace_s` to exit, and after a fault a second.

        With `is_judged` a verdict follows, which the program's exit must take if nobody else does.
        """
        generation = self._generation
        if not is_judged:
            self._at_exit.cancel()
        self._log_levels.close()
        self._places.close()
        with contextlib.ExitStack() as steps:
            steps.callback(self._streams.close)
            steps.callback(generation.clean_up)
            if not keep_slots:
                steps.callback(self._placement.release)
            steps.callback(self._kill_workers, bool(grace_s))
            steps.callback(self._streams.pusher.close)
            steps.callback(generation.disconnect)
            if grace_s + work_s > KILL_AFTER_S:
                steps.enter_context(renewing_without_the_gil(self._placement.reservations))
            self._leave(why, grace_s, work_s)
            cause = generation.cause
            assert cause
            if grace_s:
                worker_exits.await_all(generation, cause, self._owner, is_default_close=bool(work_s))
            else:
                generation.output.wait_for_stop(KILL_AFTER_S, cause.kind != SessionClosed.__name__)

    def _kill_workers(self, has_grace: bool) -> None:
        """A healthy session that was given no time gets none: a second could tear what its handlers save."""
        cause = self._generation.cause
        lets_exit = has_grace or bool(cause and cause.kind != SessionClosed.__name__)
        self._placement.stop(lets_exit=lets_exit)
        hosts = zip(self._spec.nodes, self._placement.reservations, strict=False)
        self._killed_ranks = {node.first for node, reservation in hosts if reservation.open}
        if lets_exit:
            worker_exits.await_orphans(self._generation, self._killed_ranks)

    def _end(self, why: str, *, keep_slots: bool, grace_s: float | None = None) -> None:
        """Lets workers exit cleanly, by default in their usual time. Waits for no command."""
        grace_s = self._usual_grace_s() if grace_s is None else min(grace_s, _LONGEST_S)
        with self._closing:
            has_ended = self._ask_owner(partial(self._shut_down, why, grace_s=grace_s, keep_slots=keep_slots))
            if has_ended and not keep_slots and not self._replaced:
                self._placement.release()  # An earlier request may have kept them.

    def _usual_grace_s(self) -> float:
        """A worker in a command cannot exit, so only idle workers are worth a long wait."""
        return CLOSE_TIMEOUT_S if self._is_idle() else KILL_AFTER_S

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, _: TracebackType | None) -> None:
        """Closes the session. When an error is on its way out, no command is waited for or raises.

        A `sys.exit` that reports success is no error.
        """
        self.close() if _is_success(error) else self._ask_owner(self._shutdown_after(error))

    def _shutdown_after(self, error: BaseException | None) -> Callable[[], object]:
        """What `__exit__` asks of the owner."""
        if _is_success(error):
            return partial(self._close, CLOSE_TIMEOUT_S, EXIT_WORK_S)
        why = f"the controller left the session because of {type(error).__name__}"
        is_urgent = isinstance(error, KeyboardInterrupt)
        grace_s = KILL_AFTER_S * self._is_idle() if is_urgent else self._usual_grace_s()
        return partial(self._shut_down, why, grace_s=grace_s)


def _is_success(error: BaseException | None) -> bool:
    return error is None or (isinstance(error, SystemExit) and error.code in (None, 0))
