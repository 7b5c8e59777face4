"""Decides which session a supervisor builds next, which it discards, and what a failure means.

It does no I/O and reads no clock. Only the scheduler's thread uses it, and carries out what it returns.

Missing replicas are set up side by side, and take turns only to look for slots. Any other job waits for
those that run, unless they take so long that they may never return. Shadows and rescues, which `shadows.py`
asks for, run in the *background*: they wait for no other set-up, and hold up none.
"""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Collection, Sequence
from typing import Generic, TypeVar

from oarlock._controller.placement.loan import Loan
from oarlock._controller.session import Session
from oarlock._controller.supervision.backoff import Backoff
from oarlock._controller.supervision.builder import RETRIED, Builder
from oarlock._controller.supervision.jobs import Attempt, Job, hung_after_s
from oarlock._controller.supervision.kept_updates import Kept, Update, kept_before
from oarlock._controller.supervision.moves import starved_machines
from oarlock._controller.supervision.replica import Replica, hosts_of
from oarlock._controller.supervision.retirement import Retiree
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.shadows import Shadows, placed_rescues
from oarlock._controller.supervision.waiter import Waiter
from oarlock.errors import FleetFull, SessionClosed, SessionEnded

_T = TypeVar("_T")
_STABLE_S = 10.0
"""A session that was ready for this long resets the back-off."""
_SPARE_SET_UPS = 7
"""That may hold a session each, beyond one for each replica."""
_log = logging.getLogger("oarlock")


class Planner(Generic[_T]):
    def __init__(
        self,
        roster: Roster[_T],
        builder: Builder[_T],
        longest_wait_s: float,
        wanted_updates: Callable[[], tuple[Update | None, Kept]],
    ) -> None:
        """Of `builder` it only reads and notes facts."""
        self._roster, self._builder, self._wanted_updates = roster, builder, wanted_updates
        self._longest_wait_s = longest_wait_s
        self._hurry_s = longest_wait_s / 2  # Those who wait for an old session's slots need a set-up too.
        self._give_up_after_s = longest_wait_s
        """For a set-up that is in the way of another. It doubles, so one that is only slow gets through."""
        self._outage_backoff, self._vacancy_backoff, self._spare_backoff = Backoff(), Backoff(), Backoff()
        self._may_move: Session | None = None
        """It has room to leave a draining host, and retires as soon as no update needs it."""
        self._moving: Retiree | None = None
        """It has done so, and the next attempt is its restart."""
        self._serving_before_move = 0
        """Until that restart serves."""
        self._most_serving, self._served_in_a_drain = 0, False
        self.shadows = Shadows(roster)
        self._found_no_slots = False
        """So the next successor borrows them."""
        self._may_drain_on_loan = True
        self.jobs: list[Job] = []
        self.unreported: list[SessionEnded] = []
        self.discarded: list[Session] = []
        """For the scheduler to end. It removes each once its slots are free."""
        self.is_suspended = False
        """After something that retrying would not mend, nothing is built until the program asks again."""

    @property
    def _backoff(self) -> Backoff:
        """Failures to build a further session must not delay the restart of one that is needed more."""
        if not self._roster.serving:
            return self._outage_backoff
        return self._vacancy_backoff if self._roster.vacancies else self._spare_backoff

    @property
    def attempts(self) -> list[Attempt[_T]]:
        return [job for job in self.jobs if isinstance(job, Attempt) and not job.is_abandoned]

    @property
    def set_ups(self) -> list[Attempt[_T]]:
        return [each for each in self.attempts if not each.error]

    def _is_background(self, job: Job) -> bool:
        if not (isinstance(job, Attempt) and job.loan):
            return False
        return job.is_abandoned or not self.shadows.is_successor(job)

    @property
    def _foreground(self) -> list[Attempt[_T]]:
        return [each for each in self.set_ups if not self._is_background(each)]

    @property
    def _has_most_set_ups(self) -> bool:
        return len(self._foreground) >= self._roster.replicas_wanted + _SPARE_SET_UPS

    def note_replace(self) -> None:
        self._backoff.reset()
        if self._builder.is_local:  # No slots limit how many sessions would pile up.
            self._hurry_retiring()

    def resize(self, replicas: int) -> None:
        if replicas != self._roster.replicas_wanted:
            self._vacancy_backoff.reset()
        self._roster.replicas_wanted, self.is_suspended = replicas, False

    def _hurry_retiring(self) -> None:
        for retiree in self._roster.retiring:
            retiree.is_hurried = True

    def begin_move(self) -> None:
        roster = self._roster
        replica = next((each for each in roster.serving if each.session is self._may_move), None)
        if replica and roster.is_kept_by_update(replica):
            return
        self._may_move = None
        if replica:
            self._serving_before_move = len(roster.serving)
            self._moving = roster.retire(replica)
            self._hurry_retiring()

    def note_endings(self, waiters: Collection[Waiter[_T]], now: float) -> None:
        endings, self._roster.endings = self._roster.endings, []
        for ending, replica in endings:
            self.unreported.append(ending)
            placement = replica.session._placement
            lender = self.shadows.lender_of(placement.family) if placement.is_shadow else None
            if lender and not isinstance(ending, SessionClosed):  # That says nothing about its hosts.
                if now - replica.ready_at >= _STABLE_S:
                    self.shadows.backoff(lender).reset()
                self.shadows.backoff(lender).fail(now, replica.ready_at)
                continue
            if now - replica.ready_at >= _STABLE_S:
                self._outage_backoff.reset()
                self._vacancy_backoff.reset()
                self._spare_backoff.reset()
            self._builder.blame.ended(ending, hosts_of(replica.session))
            heir = None if self._builder.is_local else self.shadows.lender_of(placement.family)
            if heir and ending.host and ending.host in heir.hosts and self._builder.blame.is_on(ending.host):
                heir.blamed_host = ending.host
            self._note_failure(ending, waiters, now, replica.ready_at)

    def _note_failure(
        self, error: BaseException, waiters: Collection[Waiter[_T]], now: float, began: float
    ) -> None:
        self._backoff.fail(now, began)
        # Whoever closed a session, such as the interpreter at its exit, may not want another.
        if isinstance(error, SessionClosed):
            self.is_suspended = all(each.is_final for each in waiters)
        elif not isinstance(error, RETRIED):
            self.is_suspended = not self._roster.serving

    def needs_drained_slots(self) -> bool:
        """A service that has given up for now holds up only a drain that it was holding up as it served."""
        if serving := self._roster.serving:
            self._served_in_a_drain = bool(self._roster.draining)
        may_return = self._served_in_a_drain or not self.is_suspended
        if len(serving) >= min(self._serving_before_move, self._roster.replicas_wanted):
            self._serving_before_move = 0
        return bool(self._serving_before_move) or (may_return and not serving)

    @property
    def is_outage(self) -> bool:
        """No session serves, or is likely to but for the next to be placed."""
        roster = self._roster
        return not (roster.serving or roster.standbys or any(each.nodes for each in self.set_ups))

    @property
    def keeps_place(self) -> bool:
        """Between attempts, only a missing replica or a successor keeps its place in line for slots."""
        roster, loans = self._roster, sum(bool(each.loan) for each in self._foreground)
        return not self.is_suspended and (roster.vacancies > loans or (roster.needs_successor and not loans))

    def note_room(self) -> None:
        self._backoff.reset()

    def review(self, now: float) -> None:
        """Adds to `discarded`."""
        roster = self._roster
        self._most_serving = min(max(self._most_serving, len(roster.serving)), roster.replicas_wanted)
        for retiree in roster.retiring:
            retiree.since = min(retiree.since, now)
        if rescued := placed_rescues(self.attempts):
            roster.drop_shadows(rescued)
        self._discard_spent()
        for attempt in self.attempts:
            attempt.import_limit_s = self._import_limit_s(attempt)
            if not (held := attempt.session):
                continue
            is_hung = self.seems_hung(attempt, now)
            if (is_hung and not self._is_of_use(attempt, held)) or self.shadows.is_needless(
                attempt, self.attempts
            ):
                self._abandon(attempt, held)
            elif self._is_background(attempt):
                self._give_up_if_late(attempt, now)
        if self._has_most_set_ups:
            self._give_up_on_oldest_set_up(now)

    def _discard_spent(self) -> None:
        roster = self._roster
        if not roster.spent:
            return
        # Only the last of a family may be restarted, or two could come to serve in the same slots.
        families = {each.family for each in (*roster.serving, *roster.standbys)}
        families |= {each.family for each in self.attempts if each.nodes is not None or not each.loan}
        for session in roster.spent[::-1]:
            if session._placement.family in families:
                self.discarded.append(session)
                roster.spent.remove(session)
            families.add(session._placement.family)
        # While nothing serves, the session that is being started may need the slots of any that has ended.
        must_yield = not roster.serving and self._builder.lacks_slots
        spare = len(roster.spent) - roster.missing
        may_stay = not (roster.serving or self.is_suspended)  # Its slots may be the only ones to be had.
        for index, session in enumerate(list(roster.spent)):
            # Slots that are given up on a draining host are of use to nobody.
            must_go = not (may_stay or session._replaced) if session._placement.is_draining else must_yield
            if index < spare or must_go:
                self.discarded.append(session)
                roster.spent.remove(session)

    def _abandon(self, attempt: Attempt[_T], session: Session) -> None:
        if attempt.claim_report() and (ending := session.ending):
            self.unreported.append(ending)
        self.discarded.append(session)
        attempt.is_abandoned = True

    def _give_up_on_oldest_set_up(self, now: float) -> None:
        for attempt in self._foreground[:1]:
            self._give_up_if_late(attempt, now)

    def _give_up_if_late(self, attempt: Attempt[_T], now: float) -> None:
        is_late = now - attempt.in_users_code_since > self._give_up_after_s
        if attempt.session and is_late and self.seems_hung(attempt, now):
            _log.warning("set_up has taken over %g s, so its session is ended", self._give_up_after_s)
            self._abandon(attempt, attempt.session)
            self._give_up_after_s *= 2

    def _is_of_use(self, attempt: Attempt[_T], session: Session) -> bool:
        is_in_the_way = session._placement.is_draining and self._roster.serving
        return attempt.version == self._roster.version and not session.ending and not is_in_the_way

    def retired(self, retiree: Retiree, had_ended: bool) -> None:
        self._roster.retiring.remove(retiree)
        if not (had_ended and self._roster.discard_if_ended(retiree)):
            self._roster.spent.append(retiree.session)
            self.unreported += [retiree.loss] if retiree.loss else []
        if retiree is self._moving:
            self._moving = None
        elif not retiree.is_hurried or self._roster.replacements:
            self._spare_backoff.reset()

    def _hung_after_s(self, longest_s: float | None) -> float:
        return self._longest_wait_s if longest_s is None else hung_after_s(longest_s)

    def _import_limit_s(self, attempt: Attempt[_T]) -> float:
        """Few jobs run beside a start, so a preload that seems hung is given up if anything waits."""
        roster, limit_s = self._roster, self._hung_after_s(self._builder.longest_import_s)
        if attempt.version != roster.version:
            return limit_s
        if attempt.is_spare:
            return limit_s if self.unreported or roster.needs_successor else math.inf
        if not (roster.vacancies or roster.draining) and roster.is_awaited(attempt.version):
            return math.inf
        return math.ldexp(limit_s, self._builder.imports_given_up)

    def seems_hung(self, job: Job, now: float) -> bool:
        """Jobs that run side by side each get as many times longer."""
        limit_s = self._hung_after_s(self._builder.longest_set_up_s)
        if kept := self._roster.kept:  # Every set-up now ends with them, though none may have yet.
            limit_s = max(limit_s, self._hung_after_s(sum(each.longest_s for each in kept)))
        return now - job.in_users_code_since > limit_s * len(self.jobs)

    def next_job(self, waiters: Collection[Waiter[_T]], now: float) -> Job | None:
        """It is in `jobs` until `finish`."""
        is_free = self._is_free(now)
        if is_free and self.unreported:
            job, self.unreported = Job(endings=self.unreported), []
        elif is_free and self._wants_attempt(waiters, now):
            job = self._next_attempt(now)
        elif not self.is_suspended and (lent := self.shadows.next_loan(self.attempts, self.discarded, now)):
            job = self._attempt_beside(*lent, now, is_spare=True)
        else:
            return None
        self.jobs.append(job)
        return job

    def _is_free(self, now: float) -> bool:
        """Whether a job may start. New weights may well take longer than any did before."""
        roster = self._roster
        busy = [each for each in self.jobs if not (self.seems_hung(each, now) or self._is_background(each))]
        placed = [each for each in self._foreground if each.nodes is not None]
        filling = [each for each in placed if not (each.loan and self.shadows.lender_of(each.family))]
        if roster.vacancies > len(filling) and all(each in placed for each in busy):
            return True
        if roster.serving:
            is_awaited = any(roster.is_awaited(each.version) for each in self._foreground)
        else:
            is_awaited = any(self._may_end_outage(each, now) for each in self.set_ups)
        return not busy and (bool(self.unreported) or not is_awaited)

    def _may_end_outage(self, attempt: Attempt[_T], now: float) -> bool:
        """A second set-up for one replica takes more memory, so it waits while the callers have time."""
        is_in_time = now - attempt.in_users_code_since < self._hurry_s
        session = attempt.session
        return attempt.is_outage and is_in_time and session is not None and self._is_of_use(attempt, session)

    def _wants_attempt(self, waiters: Collection[Waiter[_T]], now: float) -> bool:
        roster = self._roster
        if self.is_suspended or not self._backoff.is_over(now) or self._may_move or self._has_most_set_ups:
            return False
        if self._moving and roster.vacancies <= 1 + len(self._foreground):
            return False
        if not roster.serving:
            # Nothing says how long the first set-up may take, but that somebody asks again.
            is_known = self._builder.longest_set_up_s is not None
            return bool(waiters or is_known or len(self.attempts) < roster.vacancies)
        if not (roster.missing or roster.seeks_better_hosts):
            return False
        if any(
            not self.shadows.lender_of(each._placement.family) or not roster.vacancies
            for each in self.discarded
        ):
            # Their slots, or their memory, are about to be free.
            return False
        leaving = None if roster.vacancies else roster.next_to_leave
        if leaving and any(
            each.family == leaving.family and self._is_background(each) for each in self.attempts
        ):
            return False  # That is about to be abandoned.
        is_one_going = any(each.is_about_to_go(now) for each in roster.retiring)
        if is_one_going and not (roster.spent or roster.vacancies):
            return False
        if not self._builder.is_local:
            return roster.missing > 0 or all(map(self._is_background, self.jobs))
        # No slots limit one machine, so a standby leaves the old session time to give its memory back.
        return roster.needs_successor or (roster.missing > 0 and not roster.retiring)

    def _attempt_beside(self, lender: Replica[_T], loan: Loan, now: float, *, is_spare: bool) -> Attempt[_T]:
        return Attempt[_T](
            version=self._roster.version,
            session=None,
            avoid=self._roster.hosts_to_avoid() if loan.leaving else {},
            is_spare=is_spare,
            is_outage=False,
            is_recovery=False,
            wanted_updates=self._wanted_updates,
            can_wait=True,
            draining=None,
            began=now,
            family=lender.family,
            lender=lender.session,
            loan=loan,
        )

    def _next_attempt(self, now: float) -> Attempt[_T]:
        roster, draining = self._roster, self._roster.draining
        lent = (
            self.shadows.loan_for_successor(self.attempts, self.discarded) if roster.needs_successor else None
        )
        found_no_slots, self._found_no_slots = self._found_no_slots, False
        if lent and found_no_slots:
            self._may_drain_on_loan = not lent[1].leaving  # If this fails, a restart gets its turn.
            return self._attempt_beside(*lent, now, is_spare=False)
        may_borrow = bool(lent and (self._may_drain_on_loan or not lent[1].leaving))
        self._may_drain_on_loan = True
        others = [each.nodes for each in self._foreground if each.nodes and not self.seems_hung(each, now)]
        avoid = roster.hosts_to_avoid()
        avoid.update(host for nodes in others for host in {node.host for node in nodes})
        attempt = Attempt[_T](
            version=roster.version,
            session=(spent := roster.spent.pop() if roster.spent else None),
            avoid=avoid,
            is_spare=not roster.needs_successor,
            is_outage=not (roster.serving or others),
            is_recovery=len(roster.serving) + len(others) < self._most_serving or roster.is_replacing_one,
            wanted_updates=self._wanted_updates,
            can_wait=bool(roster.retiring) or not roster.missing,
            # A set-up that is only slow has the room for a second session, and needs no restart.
            draining=draining.session if draining and not self._foreground else None,
            family=spent._placement.family if spent else None,
            may_borrow=may_borrow,
            began=now,
            layout=others[0] if others else (),
        )
        self._builder.blame.note_slow(roster.moves.avoided)
        if attempt.is_spare and attempt.can_wait:
            blamed = {each.blamed_host: 1 for each in roster.serving if each.blamed_host}
            attempt.avoid = {**roster.moves.hosts_to_avoid(roster.serving, attempt.avoid), **blamed}
            attempt.starved = frozenset(() if roster.missing else starved_machines(roster.serving))
        return attempt

    def finish(self, job: Job, waiters: Sequence[Waiter[_T]], now: float) -> None:
        roster = self._roster
        self.jobs.remove(job)
        if not isinstance(job, Attempt) or job.is_abandoned:
            return
        if job.replica:
            roster.standbys.append(job.replica)
            self._may_drain_on_loan = True
            if job.replica.is_draining:  # It will try to move again.
                self._spare_backoff.fail(now, job.began)
            return
        if job.session:
            roster.spent.insert(0, job.session)
        if job.loan and job.is_spare:
            self._fail_beside(job, now)
        elif job.goes_back and not job.gave_up:
            _log.error(
                "the session failed on its new hosts, so it returns to the draining one", exc_info=job.error
            )
        elif job.error:
            self._fail(job, job.error, waiters, now)
        elif job.has_room_to_move:
            self._may_move = job.draining
        elif job.may_borrow:
            self._found_no_slots = True
        else:
            self._backoff.fail(now, job.began)

    def _fail_beside(self, attempt: Attempt[_T], now: float) -> None:
        """It fails no request, since a session that has the hosts to itself may well succeed."""
        if lender := self.shadows.lender_of(attempt.family):
            self.shadows.backoff(lender, attempt.loan).fail(now, attempt.began)
        if attempt.gave_up:
            _log.error("on_failure raised", exc_info=attempt.gave_up)
        elif attempt.error and not isinstance(attempt.error, RETRIED) and not self._builder.is_closed:
            _log.error("the supervisor could not set up a shadow", exc_info=attempt.error)

    def _make_room(self, attempt: Attempt[_T], is_replacement: bool, now: float) -> None:
        serving = self._roster.serving
        if attempt.is_outage or is_replacement or self._roster.vacancies:
            self._hurry_retiring()
            for retiree in self._roster.retiring:
                retiree.note_in_the_way(now, self._hurry_s, is_outage=not serving)
        is_move = self._roster.draining and not self._roster.replacements
        if is_move or (attempt.is_outage and self._builder.longest_set_up_s is not None):
            self._give_up_on_oldest_set_up(now)

    def _fail(
        self, attempt: Attempt[_T], error: BaseException, waiters: Sequence[Waiter[_T]], now: float
    ) -> None:
        """An attempt that began before a call of `replace` says nothing about that call."""
        if self._builder.is_closed:
            return
        waiting = [each for each in waiters if each.is_waiting]
        in_need = [each for each in waiting if each.replaces or not self._roster.serving]
        concerned = [each for each in in_need if each.version <= attempt.version]
        if (failed := attempt.repeating) and not attempt.gave_up:  # An update that replaces it may mend that.
            kept = self._roster.kept
            concerned = [
                each for each in concerned if not each.update or failed in kept_before(kept, each.update)
            ]
        self._note_failure(error, waiters, now, attempt.began)
        if self._roster.wants_second and self._roster.needs_successor and not self._roster.vacancies:
            self._roster.wants_second, self._roster.second_error = None, error
        if isinstance(error, FleetFull):
            self._make_room(attempt, any(each.replaces for each in concerned), now)
        if attempt.gave_up and concerned:
            self.is_suspended = not self._roster.serving
        elif attempt.gave_up:
            _log.error("on_failure raised", exc_info=attempt.gave_up)
        elif not concerned and not isinstance(error, RETRIED):
            _log.error("the supervisor could not set up a session", exc_info=error)
        has_hope = any(not self.seems_hung(each, now) for each in self.set_ups)
        for waiter in concerned:
            waiter.error, waiter.last_attempt = attempt.gave_up or error, (error, failed)
            is_overdue = now >= waiter.since + waiter.patience_s and not has_hope
            if attempt.gave_up or not isinstance(error, RETRIED) or is_overdue:
                waiter.settle()
        if not all(each.is_final for each in waiting):
            self.is_suspended = False
