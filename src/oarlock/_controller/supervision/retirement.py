"""Decides when a session that is no longer handed out has been finished with, and ends it.

A session that only `use` has handed out ends with its last block and command. A caller of `current` never
says that it has finished. Its session goes early if nothing refers to it, or if it idles in another's way.
"""

from __future__ import annotations

import gc
import math
import os
import time
from collections.abc import Callable
from typing import Any

from oarlock._controller import worker_exits
from oarlock._controller.program_exit import AtExit
from oarlock._controller.session import CLOSE_TIMEOUT_S
from oarlock._controller.supervision.replica import Replica
from oarlock._os.latch import Latch
from oarlock.errors import SessionEnded

_POLL_S = 0.05
_QUIET_S = 1.0
"""Before its time is up, a session must have had nothing to do for this long."""
_OUTAGE_PAUSE_S = 10.0
"""While nothing serves, a longer pause is taken for an idle thread, since all callers wait it out."""


class Retiree:
    """A session whose commands may still be running."""

    def __init__(self, replica: Replica[Any]) -> None:
        self.session = session = replica.session
        self.blocks, self._loans, self.ready_at = replica.blocks, replica.loans, replica.ready_at
        self.replica: Replica[Any] | None = replica
        """At least until its blocks have ended."""
        self._reason = f", because {replica.move.reason}" if replica.move else ""
        self.is_hurried = False
        """Somebody waits for its slots."""
        self._longest_pause_s = math.inf
        self._is_in_long_exit, self._was_idle, self._ended = False, False, Latch()
        self._in_the_way_since = math.inf
        self.loss: SessionEnded | None = None
        """What `end` has cut short."""
        self.is_lingering = False
        """It has been idle, but the program may come back to it."""
        self._since = time.monotonic()
        self._collect_at, self._collect_every_s = 0.0, _QUIET_S
        # Otherwise the program reaches the workers in some way of its own, which nothing here can see.
        self._is_traceable = session._is_borrowed()

    @property
    def _is_lent(self) -> bool:
        return not (replica := self.replica) or replica.is_lent

    @property
    def is_about_to_go(self) -> bool:
        """A long exit or a last command may prove this wrong, so it holds only briefly."""
        return not self._is_lent and time.monotonic() - self._since < _QUIET_S

    def hurry(self, *, is_outage: bool) -> None:
        self.is_hurried = True
        if is_outage:
            self._longest_pause_s = _OUTAGE_PAUSE_S

    def await_last_use(self, timeout_s: float, hurry_s: float, should_stop: Callable[[], bool]) -> None:
        """Open loans hold it up for `timeout_s`, but for only `hurry_s` once it is hurried."""
        session, overdue = self.session, time.monotonic() + timeout_s
        issued, active_at, unhurried_at = -1, 0.0, time.monotonic()
        while not (session.ending or should_stop()) and (now := time.monotonic()) < overdue:
            unhurried_at = unhurried_at if self.is_hurried else now
            if self._is_busy(issued):
                issued, active_at = session._commands_issued(), now
            elif not (self._is_lent or session._is_suspect()):
                return
            elif now - active_at >= _QUIET_S and not session._is_suspect():
                may_be_paused = now - unhurried_at <= hurry_s and self._may_pause(now - active_at)
                is_done = (self.is_hurried and not may_be_paused) or self._is_forgotten()
                if is_done and not self._is_busy(issued):  # A last command may have come meanwhile.
                    return
                self.is_lingering = True
            time.sleep(_POLL_S)

    def _may_pause(self, pause_s: float) -> bool:
        if self._loans.open:
            return pause_s < self._longest_pause_s
        return bool(self._loans.dropped) and self._is_traceable and pause_s < _OUTAGE_PAUSE_S

    def end(self, left_s: float) -> None:
        """Unless it is hurried, workers' threads get `left_s`. The program's exit waits for them."""
        session, at_exit = self.session, AtExit(self._await_end)
        self._is_in_long_exit, self._was_idle = not self.is_hurried, session._is_idle()
        grace_s = max(left_s * self._is_in_long_exit, session._usual_grace_s())
        at_exit.register()
        try:
            text = f"the supervisor moved on to another session{self._reason}"
            session._end(text, keep_slots=True, grace_s=grace_s)
            self.loss = worker_exits.unclean(session._generation, False) if self._was_idle else session.ending
        finally:
            self._ended.set()
            at_exit.cancel()

    def _await_end(self) -> None:
        if os.getpid() == self.session._generation.pid:
            self._ended.wait()
            self.raise_loss()

    def raise_loss(self) -> None:
        """Once, and not if it is the error that the program has had from a command."""
        loss, self.loss = self.loss, None
        if loss and (self._was_idle or not self.session._generation.end_seen):
            raise loss

    def note_in_the_way(self, hurry_s: float, *, is_outage: bool) -> None:
        """An attempt has failed for lack of slots. Those that keep failing cut a long exit short."""
        self._in_the_way_since = min(self._in_the_way_since, now := time.monotonic())
        if now - self._in_the_way_since > max(0 if is_outage else hurry_s, CLOSE_TIMEOUT_S):
            self.cut_exit_short()

    def cut_exit_short(self) -> None:
        if self._is_in_long_exit:
            self.session._hurry("the supervisor could wait no longer")

    def _is_busy(self, issued: int) -> bool:
        session = self.session
        return bool(self.blocks.count()) or not session._is_idle() or issued != session._commands_issued()

    def _is_forgotten(self) -> bool:
        if not self._is_traceable:
            return False
        self.replica = None
        # A collection pauses the whole program, so cycles are looked for only while its callers wait anyway.
        is_due = self.is_hurried and gc.isenabled() and time.monotonic() >= self._collect_at
        if is_due and self.session._is_borrowed():
            gc.collect()
            self._collect_at = time.monotonic() + self._collect_every_s
            self._collect_every_s *= 2
        return not self.session._is_borrowed()
