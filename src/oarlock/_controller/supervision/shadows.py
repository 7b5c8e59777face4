"""Decides when a second session starts in a replica's own slots. It does no I/O and reads no clock.

Sessions that share slots are a *family*. It has one more than its replica, for one of three reasons: to stand
by, to take over where no slots are free, or to leave a host that is silent. The last is a *rescue*. It has no
time to wait for the others to go, so it takes the place of any shadow.
"""

from __future__ import annotations

from collections.abc import Collection
from typing import Generic, TypeVar
from weakref import WeakKeyDictionary

from oarlock._controller.placement.loan import Loan
from oarlock._controller.session import Session
from oarlock._controller.supervision.backoff import Backoff
from oarlock._controller.supervision.jobs import Attempt
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.roster import Roster
from oarlock._protocol.timing import PING_S

_T = TypeVar("_T")
_STEADY_S = 1.6 * PING_S
"""Two sessions notice that one host is silent within this long: a heartbeat apart, and one look later."""


class _Past:
    def __init__(self) -> None:
        self.shadows, self.rescues = Backoff(), Backoff()
        self.was_silent, self.changed_at = False, -float("inf")


class Shadows(Generic[_T]):
    def __init__(self, roster: Roster[_T]) -> None:
        self._roster, self._pasts = roster, WeakKeyDictionary[Replica[_T], _Past]()

    def _past(self, replica: Replica[_T]) -> _Past:
        return self._pasts.get(replica) or self._pasts.setdefault(replica, _Past())

    def note_silence(self, now: float) -> None:
        for each in (*self._roster.serving, *self._roster.standbys):
            past, is_silent = self._past(each), each.session._is_suspect()
            if is_silent != past.was_silent:
                past.was_silent, past.changed_at = is_silent, now
            each.is_steady = now - past.changed_at >= _STEADY_S

    def lender_of(self, family: object) -> Replica[_T] | None:
        return next((each for each in self._roster.serving if each.family == family), None)

    def backoff(self, lender: Replica[_T], loan: Loan | None = None) -> Backoff:
        """Shadows that keep failing must not delay a rescue."""
        return self._past(lender).rescues if loan and loan.leaving else self._past(lender).shadows

    def _with_company(self, attempts: Collection[Attempt[_T]], discarded: Collection[Session]) -> set[object]:
        """The families that have a session which does not serve."""
        roster = self._roster
        others = (*roster.spent, *discarded, *(each.session for each in roster.retiring))
        families: set[object] = {each._placement.family for each in others}
        return families | {each.family for each in roster.standbys} | {each.family for each in attempts}

    def next_loan(
        self, attempts: Collection[Attempt[_T]], discarded: Collection[Session], now: float
    ) -> tuple[Replica[_T], Loan] | None:
        """For a rescue or a shadow."""
        roster = self._roster
        coming = sum(not each.loan and each.nodes is not None for each in attempts) - roster.vacancies
        rescued = {each.family for each in attempts if each.loan and each.loan.leaving}
        rescued |= {each.family for each in roster.standbys if each.is_sound}
        silent = [each for each in roster.serving if each.silent_hosts and each.family not in rescued]
        for replica in silent[max(0, coming) :]:
            if replica.is_steady and self._past(replica).rescues.is_over(now):
                has_shadow = any(each.family == replica.family for each in roster.standbys)
                return replica, _loan(replica, replica.silent_hosts, replaces_one=has_shadow)
        if not roster.wants_shadows:
            return None
        with_company = self._with_company(attempts, discarded)
        for replica in roster.serving:
            is_fit = (
                replica.family not in with_company and replica.is_sound and not roster.is_leaving(replica)
            )
            if is_fit and self._past(replica).shadows.is_over(now):
                return replica, _loan(replica, ())
        return None

    def loan_for_successor(
        self, attempts: Collection[Attempt[_T]], discarded: Collection[Session]
    ) -> tuple[Replica[_T], Loan] | None:
        """A drain can also be served by a restart, so it takes a loan only where memory is meant for two."""
        roster = self._roster
        if roster.vacancies or not (replica := roster.next_to_leave):
            return None
        if replica.family in self._with_company(attempts, discarded):
            return None
        return None if replica.is_draining and not roster.wants_shadows else (replica, _loan(replica, ()))

    def is_successor(self, attempt: Attempt[_T]) -> bool:
        """Of one with a loan: whether a request, a call or a drain may be waiting for it."""
        lender = self.lender_of(attempt.family)
        return not lender or (self._roster.is_leaving(lender) and attempt.version == self._roster.version)

    def is_needless(self, attempt: Attempt[_T], attempts: Collection[Attempt[_T]]) -> bool:
        """Of one with a loan."""
        if not (attempt.loan and (lender := self.lender_of(attempt.family))):
            return False
        if attempt.version != self._roster.version:
            return True
        if attempt.loan.leaving:
            return lender.is_sound and lender.is_steady and not self._roster.is_leaving(lender)
        return lender.is_draining or lender.family in placed_rescues(attempts)


def placed_rescues(attempts: Collection[Attempt[_T]]) -> set[object]:
    """Their families. Until a rescue has found a host, the shadow stays: the silence may pass."""
    return {each.family for each in attempts if each.loan and each.loan.leaving and each.nodes}


def _loan(replica: Replica[_T], silent: Collection[str], *, replaces_one: bool = False) -> Loan:
    slots = replica.session._generation.slots
    return Loan(slots, {*silent, *(node.host for node, each in slots.items() if each.draining)}, replaces_one)
