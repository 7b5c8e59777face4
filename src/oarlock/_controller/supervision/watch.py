"""Watches over sessions that live, but may no longer give answers. For the scheduler's thread.

`check` is the program's word on that, and failing.py has what the requests themselves show.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from oarlock._controller.supervision.failing import Failing
from oarlock._controller.supervision.own_requests import as_request, call_and_wait
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.runs import Run
from oarlock._os.threads import start_thread
from oarlock.errors import CommandError, ResourceExhausted

_T = TypeVar("_T")
CHECK_S, STRIKES = 1.0, 3
_LEAST_LIMIT_S = 10.0


@dataclass
class _Checks:
    """Those of one session."""

    due_at: float
    run: Run | None = None
    strikes: int = 0


class Watch(Generic[_T]):
    def __init__(self, roster: Roster[_T], longest_request_s: float, wake: Callable[[], object]) -> None:
        self._roster, self._limit_s, self._wake = roster, max(longest_request_s, _LEAST_LIMIT_S), wake
        self.check: Callable[[_T], object] | None = None
        self._failing = Failing()
        self._checks: dict[Replica[_T], _Checks] = {}

    def review(self, now: float) -> None:
        self._failing.review(self._roster, now)
        for replica, run in self.due_checks(now) if self.check else ():
            try:
                start_thread("oarlock-check", self._run_check, replica, run)
            except ResourceExhausted:  # That is no fault of the session's.
                run.close()
                self._checks[replica].run = None

    def due_checks(self, now: float) -> list[tuple[Replica[_T], Run]]:
        """Takes in those that have ended, and returns those to start. It does no I/O."""
        roster, known, due = self._roster, self._checks, []
        self._checks = {each: known.pop(each, _Checks(now)) for each in (*roster.serving, *roster.standbys)}
        for run in filter(None, (each.run for each in known.values())):
            run.gate.end(None)  # Or one that has hung would keep its old session.
        for replica, checks in self._checks.items():
            if checks.run:
                self._collect(replica, checks, checks.run, now)
            elif now >= checks.due_at and self._may_check(replica):
                checks.run, checks.due_at = Run(now), now + CHECK_S
                replica.blocks.add(checks.run.gate)
                due.append((replica, checks.run))
        return due

    def _may_check(self, replica: Replica[_T]) -> bool:
        """One that awaits an update lacks what `check` may count on."""
        return not (replica in self._roster.paused or replica.awaits or replica.ejection)

    def _collect(self, replica: Replica[_T], checks: _Checks, run: Run, now: float) -> None:
        if run.has_succeeded:
            checks.run, checks.strikes = None, 0
        elif error := run.error:
            checks.run, checks.strikes = None, checks.strikes + 1
            if checks.strikes >= STRIKES:
                host = error.host if isinstance(error, CommandError) else None
                replica.eject(f"its check raised {STRIKES} times in a row: {_described(error)}", host)
        elif now - run.since > self._limit_s:
            replica.eject(f"its check took over {self._limit_s:g} s")

    def _run_check(self, replica: Replica[Any], run: Run) -> None:
        assert self.check
        try:
            with as_request(replica, run.gate):
                call_and_wait(self.check, replica.session, replica.value)
            run.try_to("succeed")
        except BaseException as error:
            run.error = error
            self._wake()


def _described(error: BaseException) -> str:
    with contextlib.suppress(Exception):
        return f"{type(error).__name__}: {error}"
    return type(error).__name__
