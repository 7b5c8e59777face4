"""Decides which session an update runs on next, and when requests begin to see it.

It does no I/O and reads no clock. Standbys go first, so that most bad updates are found before they cost a
request. Requests only ever go to sessions that have `roster.shown`. That moves to the new update in one step,
and moves back only if the update fails.
"""

from __future__ import annotations

from typing import Generic, TypeVar

from oarlock._controller.supervision.replica import Replica, Update
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.routing import fittest
from oarlock._controller.supervision.waiter import Overdue

_T = TypeVar("_T")


class Rollout(Generic[_T]):
    """One call of `update`. It is over once it has an `error`, or has become the roster's `latest`."""

    def __init__(self, roster: Roster[_T], update: Update, block_limit_s: float, run_limit_s: float) -> None:
        self._roster, self.update = roster, update
        self._block_limit_s, self._run_limit_s = block_limit_s, run_limit_s
        self._since = 0.0
        """When the paused session was paused, and then when its run began."""
        self.error: BaseException | None = None

    @property
    def is_over(self) -> bool:
        return self.error is not None or self._roster.latest is self.update

    def advance(self, now: float, *, may_finish: bool) -> Replica[_T] | None:
        """Returns a session to run the update on. `end_run` or `fail` must follow."""
        roster = self._roster
        updated = [each for each in roster.serving if each.update is self.update]
        fit = [each.update for each in fittest(roster.serving)]
        if updated and fit.count(self.update) >= fit.count(roster.latest):
            roster.shown = self.update  # Half way, so that as many as possible serve before and after.
        lacking = [each for each in (*roster.standbys, *roster.serving) if each.update is not self.update]
        if roster.paused not in lacking:
            roster.paused, self._since = next(iter(lacking), None), now
        roster.publish()  # Before the count, which then has every block that can still begin.
        if not (paused := roster.paused):
            if updated and may_finish:
                roster.latest = self.update
        elif paused.is_updating:
            self.update.longest_s = max(self.update.longest_s, now - self._since)
            if now - self._since > self._run_limit_s:
                remedy = "if it needs longer, give the supervisor more patience_s"
                self.fail(Overdue(f"the update took over {self._run_limit_s:g} s on one session: {remedy}"))
        elif not paused.blocks.count():
            paused.is_updating, self._since = True, now
            return paused
        elif now - self._since > self._block_limit_s:
            remedy = "end such blocks sooner, give the supervisor more retire_timeout_s, or call replace()"
            self.fail(Overdue(f"a use() block held the update up for {self._block_limit_s:g} s: {remedy}"))
        return None

    def end_run(self, *, was_applied: bool) -> None:
        """The run has succeeded, or else has not touched the session."""
        paused, self._roster.paused = self._roster.paused, None
        assert paused
        paused.is_updating = False
        if was_applied:
            paused.update = self.update

    def fail(self, error: BaseException) -> None:
        self.error = error
        self._roster.keep_only_latest()
