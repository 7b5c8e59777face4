"""Ends a session that is no longer handed out, after its last `use` block and its last command."""

from __future__ import annotations

import math
import os
import time
from collections.abc import Callable
from typing import Any

from oarlock._controller import worker_exits
from oarlock._controller.closing import CLOSE_TIMEOUT_S
from oarlock._controller.program_exit import AtExit
from oarlock._controller.supervision.replica import Replica
from oarlock._os.latch import Latch
from oarlock.errors import SessionEnded

_POLL_S = 0.05
_BRIEFLY_S = 1.0


class Retiree:
    """A session whose commands may still be running."""

    def __init__(self, replica: Replica[Any]) -> None:
        self.replica, self.session, self.ready_at = replica, replica.session, replica.ready_at
        self._reason = f", because {replica.move.reason}" if replica.move else ""
        self.is_hurried = False
        """Somebody waits for its slots, so its workers get only the usual time to exit."""
        self._is_in_long_exit, self._was_idle, self._ended = False, False, Latch()
        self._in_the_way_since = math.inf
        self.loss: SessionEnded | None = None
        """What `end` has cut short."""
        self.since = math.inf
        """When the planner first saw it."""

    def is_about_to_go(self, now: float) -> bool:
        """A long block, command or exit may prove this wrong, so it holds only briefly."""
        return now - self.since < _BRIEFLY_S

    def await_last_use(self, overdue: float, should_stop: Callable[[], bool]) -> None:
        """It must be idle at two looks in a row, so that a result can be read just after its block."""
        session, issued = self.session, -1
        while not (session.ending or should_stop()) and time.monotonic() < overdue:
            is_idle = not self.replica.blocks.count() and session._is_idle() and not session._is_suspect()
            before, issued = issued, session._commands_issued() if is_idle else -1
            if is_idle and issued == before:
                return
            time.sleep(_POLL_S)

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

    def note_in_the_way(self, now: float, hurry_s: float, *, is_outage: bool) -> None:
        """An attempt has failed for lack of slots. Those that keep failing cut a long exit short."""
        self._in_the_way_since = min(self._in_the_way_since, now)
        if now - self._in_the_way_since > max(0 if is_outage else hurry_s, CLOSE_TIMEOUT_S):
            self.cut_exit_short()

    def cut_exit_short(self) -> None:
        if self._is_in_long_exit:
            self.session._hurry("the supervisor could wait no longer")
