"""Decides which session a supervisor builds next, which it discards, and what a failure means.

It does no I/O and reads no clock. Only the scheduler's thread uses it, and carries out what it returns.

Missing replicas are set up side by side, and take turns only to look for slots. Any other job waits for
those that run, unless they take so long that they may never return.
"""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Collection, Sequence
from typing import Generic, TypeVar

from oarlock._controller.session import Session
from oarlock._controller.supervision.backoff import Backoff
from oarlock._controller.supervision.builder import RETRIED, Builder
from oarlock._controller.supervision.jobs import Attempt, Job, hung_after_s
from oarlock._controller.supervision.kept_updates import Kept, Update, kept_before
from oarlock._controller.supervision.moves import starved_machines
from oarlock._controller.supervision.replica import hosts_of
from oarlock._controller.supervision.retirement import Retiree
from oarlock._controller.supervision.roster import Roster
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

    @property
    def _has_most_set_ups(self) -> bool:
        return len(self.set_ups) >= self._roster.replicas_wanted + _SPARE_SET_UPS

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
            if now - replica.ready_at >= _STABLE_S:
                self._outage_backoff.reset()
                self._vacancy_backoff.reset()
                self._spare_backoff.reset()
            self._builder.blame.ended(ending, hosts_of(replica.session))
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
        return not self.is_suspended and bool(self._roster.vacancies or self._roster.needs_successor)

    def note_room(self) -> None:
        self._backoff.reset()

    def review(self, now: float) -> None:
        """Adds to `discarded`."""
        roster = self._roster
        self._most_serving = min(max(self._most_serving, len(roster.serving)), roster.replicas_wanted)
        for retiree in roster.retiring:
            retiree.since = min(retiree.since, now)
        self._discard_spent()
        for attempt in self.attempts:
            attempt.import_limit_s = self._import_limit_s(attempt)
            held = attempt.session
            if held and self.seems_hung(attempt, now) and not self._is_of_use(attempt, held):
                self._abandon(attempt, held)
        if self._has_most_set_ups:
            self._give_up_on_oldest_set_up(now)

    def _discard_spent(self) -> None:
        roster = self._roster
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
        for attempt in self.set_ups[:1]:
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
        if not self._is_free(now):
            return None
        if self.unreported:
            job, self.unreported = Job(endings=self.unreported), []
        elif self._wants_attempt(waiters, now):
            job = self._next_attempt(now)
        else:
            return None
        self.jobs.append(job)
        return job

    def _is_free(self, now: float) -> bool:
        """Whether a job may start. New weights may well take longer than any did before."""
        roster, busy = self._roster, [each for each in self.jobs if not self.seems_hung(each, now)]
        placed = [each for each in self.set_ups if each.nodes is not None]
        if roster.vacancies > len(placed) and all(each in placed for each in busy):
            return True
        if roster.serving:
            is_awaited = any(roster.is_awaited(each.version) for each in self.attempts)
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
        if self._moving and roster.vacancies <= 1 + len(self.set_ups):
            return False
        if not roster.serving:
            # Nothing says how long the first set-up may take, but that somebody asks again.
            is_known = self._builder.longest_set_up_s is not None
            return bool(waiters or is_known or len(self.attempts) < roster.vacancies)
        if self.discarded:  # Their slots are about to be free.
            return False
        is_one_going = any(each.is_about_to_go(now) for each in roster.retiring)
        if is_one_going and not (roster.spent or roster.vacancies):
            return False
        if not self._builder.is_local:
            return roster.missing > 0 or (roster.seeks_better_hosts and not self.jobs)
        # No slots limit one machine, so a standby leaves the old session time to give its memory back.
        return roster.needs_successor or (roster.missing > 0 and not roster.retiring)

    def _next_attempt(self, now: float) -> Attempt[_T]:
        roster, draining = self._roster, self._roster.draining
        others = [each.nodes for each in self.set_ups if each.nodes and not self.seems_hung(each, now)]
        avoid = roster.hosts_to_avoid()
        avoid.update(host for nodes in others for host in {node.host for node in nodes})
        attempt = Attempt[_T](
            version=roster.version,
            session=roster.spent.pop() if roster.spent else None,
            avoid=avoid,
            is_spare=not roster.needs_successor,
            is_outage=not (roster.serving or others),
            is_recovery=len(roster.serving) + len(others) < self._most_serving or roster.is_replacing_one,
            wanted_updates=self._wanted_updates,
            can_wait=bool(roster.retiring) or not roster.missing,
            # A set-up that is only slow has the room for a second session, and needs no restart.
            draining=draining.session if draining and not self.set_ups else None,
            began=now,
            layout=others[0] if others else (),
        )
        self._builder.blame.note_slow(roster.moves.avoided)
        if attempt.is_spare and attempt.can_wait:
            attempt.avoid = roster.moves.hosts_to_avoid(roster.serving, attempt.avoid)
            attempt.starved = frozenset(() if roster.missing else starved_machines(roster.serving))
        return attempt

    def finish(self, job: Job, waiters: Sequence[Waiter[_T]], now: float) -> None:
        roster = self._roster
        self.jobs.remove(job)
        if not isinstance(job, Attempt) or job.is_abandoned:
            return
        if job.replica:
            roster.standbys.append(job.replica)
            if job.replica.is_draining:  # It will try to move again.
                self._spare_backoff.fail(now, job.began)
            return
        if job.session:
            roster.spent.insert(0, job.session)
        if job.goes_back and not job.gave_up:
            _log.error(
                "the session failed on its new hosts, so it returns to the draining one", exc_info=job.error
            )
        elif job.error:
            self._fail(job, job.error, waiters, now)
        elif job.has_room_to_move:
            self._may_move = job.draining
        else:
            self._backoff.fail(now, job.began)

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
            waiter.error = attempt.gave_up or error
            is_overdue = now >= waiter.since + waiter.patience_s and not has_hope
            if attempt.gave_up or not isinstance(error, RETRIED) or is_overdue:
                waiter.settle()
        if not all(each.is_final for each in waiting):
            self.is_suspended = False
