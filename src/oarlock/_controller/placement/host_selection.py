"""Finds slots in a fleet that has no master: looks at a few hosts, takes the best, and looks further if not.

Looking holds nothing. A search never holds more than it needs, so searches that fit the fleet together
all finish. One that has looked in vain lets go, and waits in line at some hosts. Those keep their free slots
from searches further back. The order is the same at every host, so none deadlock.

A pass asks a number of hosts that follows the session's size, and not the fleet's.
"""

from __future__ import annotations

import contextlib
import math
import random
import socket
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain, islice

from oarlock._controller.placement.connectors import last_agents
from oarlock._controller.placement.fleet_view import MOST_DIALS, Failure
from oarlock._controller.placement.hints import Hints
from oarlock._controller.placement.host_domains import HostDomains
from oarlock._controller.placement.host_list import CappedHost
from oarlock._controller.placement.host_order import FIRST_BATCH, HostOrder
from oarlock._controller.placement.host_probe import HostProbe
from oarlock._controller.placement.ranking import Candidate, Doubts, Plan, Ranking
from oarlock._controller.placement.reservation import ANSWER_S, Reservation, ask_all, await_room
from oarlock._controller.placement.suspects import blame_of
from oarlock._controller.placement.waiting_line import Place, Urgency
from oarlock._protocol.agent import Take
from oarlock.errors import FleetFull, Refused, ResourceExhausted

_LARGEST_BATCH = 64
"""For all the searches of a process together."""
_ENOUGH_SEEN = 256
"""After this many hosts, a placement that fits is taken even if a better might exist, or a host is late."""
_LEAST_SEEN = 128
"""Hosts that a first pass hears, however late, if it can. A busy controller is not a full fleet."""
_HOSTS_A_SLOT = 4
"""The first pass may ask so many more. That finds room in a fleet of 4-slot hosts that is 94% full."""
_LATER_PASS = 48
_SPARE_OFFERS = FIRST_BATCH
"""Connections that stay open between batches, beyond those whose room adds up to what is needed."""
_QUIET_S = 0.1
"""A batch is over when no answer has come for this long. Its stragglers still count when they answer."""
_SLOW_S = 1.0
"""How long the next batch is held back while most of this one has not answered."""
_LINE_STEP_S = 1.0
"""A line that has not moved for this long has stopped."""
_TURN_POLL_S = 0.005
"""For each search that is ahead."""
_HEAD_START_S = 5.0
"""For a turn, over a search of the next urgency. Urgent ones that keep failing must not take every turn."""
_MAX_BACKOFF_S = 0.5
_MAX_PROBLEMS_SHOWN = 8
_random = random.SystemRandom()  # Forked or seeded controllers must not all choose alike.


class SlotSearch:
    """One search for `slots`. With `replacing` they must be on one host, and that host is the best.
    With `share` they must be so many on each host, and it waits in no line.

    Hosts in `suspected` are used only when the others will not do, and waited for only before one that is
    more to blame is used. Slots that are held on a draining host come last of all.
    `beside` are the session's other reservations, which count against a host's cap.
    The agents in `left_out` are not used under any other name either, nor are the machines in `starved`.
    `ranking.py` chooses among the rest. Related sessions are those of this `name`, and those that `shared`
    counts by host and `shared_domains` by domain. `workers` is the size of the whole session.
    """

    def __init__(
        self,
        hosts: list[str],
        secret: bytes,
        slots: int,
        suspected: Collection[str],
        replacing: str = "",
        beside: Iterable[Reservation] = (),
        left_out: Iterable[str] = (),
        name: str = "",
        shared: Mapping[str, int] | None = None,
        place: Place | None = None,
        starved: Collection[int] = (),
        shared_domains: Mapping[str, int] | None = None,
        workers: int = 0,
        share: int = 0,
    ) -> None:
        self._hosts = {host: at for at, host in enumerate(hosts)}
        self._caps: dict[str, int] = {host: host.slots for host in hosts if isinstance(host, CappedHost)}
        self._slots, self._suspected, self._replacing = slots, suspected, replacing
        self._share, self._least_share = share, slots if replacing else share or 1
        self._probe, self._shared, self._beside = (
            HostProbe(secret, name=name, starved=starved),
            shared or {},
            list(beside),
        )
        self._probe.least_room = self._least_share
        self._domains, self._shared_domains = HostDomains(hosts), shared_domains or {}
        self._homes = {self._domains.of(each.connector.host) for each in self._beside} - {""}
        self._unplaced = workers - sum(each.slots for each in self._beside)
        self._has_waited_for_domains = False
        self._left_out = {last_agents.get(host) for host in left_out}
        self._place, self._view, self._chance = (
            place or Place(),
            self._probe.view,
            random.Random(_random.random()),
        )
        # A program that is run again looks at the same hosts first, and so finds the shards they keep.
        seed = ascii((socket.gethostname(), sys.argv, slots, replacing))
        self._order = HostOrder(self._hosts, slots, seed, self._view, self._chance)
        self._hints = Hints(self._hosts, secret, self._view)
        self._asked: dict[str, int] = {}
        """In which order they were first asked."""
        self._began_at = self._first_turn_at = math.inf
        self._set_aside: dict[str, int] = {}
        self._line_moved_at = -math.inf
        self._borrowed: Collection[Reservation] = ()

    @property
    def _is_too_small(self) -> bool:
        """Whether the hosts that have answered would not do even if all their slots were free."""
        capacities = self._capacities().values()
        return (max(capacities, default=0) if self._replacing else sum(capacities)) < self._slots

    @property
    def _have_all_answered(self) -> bool:
        """A host that is down, or cannot start workers for now, may come back with any number of slots."""
        refusals = sum(isinstance(each, Refused) for each in self._probe.problems.values())
        return len(self._probe.capacities) + refusals >= len(self._hosts)

    @property
    def _unheard(self) -> set[str]:
        """The hosts that are worth waiting for, since they have yet to answer or fail for the first time."""
        probe = self._probe
        heard = probe.problems.keys() | probe.capacities.keys()
        return probe.pending - heard if len(probe.capacities) < _ENOUGH_SEEN else set()

    @property
    def _has_another_failed(self) -> bool:
        """Whether its first pass would only repeat one that ended while it waited for its turn."""
        failure, hosts = self._view.last_failure, self._hosts.keys()
        lacking = self._slots - sum(each.slots for each in self._probe.offers.values())
        return bool(failure and failure.holds_for(self._began_at, lacking, self._place.urgency, hosts))

    @property
    def _is_finding_room(self) -> bool:
        """If so, the fleet is not full, and only the asking is slow."""
        is_recent = self._probe.asked_since_room < _ENOUGH_SEEN
        return is_recent and not self._replacing and len(self._asked) < len(self._hosts)

    @property
    def _may_stay(self) -> bool:
        """In line, after it gives up. To replace hosts is only a supervisor's first try."""
        return self._place.may_stay and not (self._replacing or self._share)

    def _may_wait(self, overdue: float) -> bool:
        return self._may_stay or time.monotonic() < overdue

    def _own_offers(self) -> dict[str, Reservation]:
        return {host: each for host, each in self._probe.offers.items() if each not in self._borrowed}

    def _listed(self, hosts: Iterable[str]) -> list[str]:
        return sorted(filter(self._hosts.__contains__, hosts), key=self._hosts.__getitem__)

    def _capacities(self, among: Iterable[str] | None = None) -> dict[str, int]:
        """The most that the search may have of each agent that has answered, under one of its names."""
        probe, names = self._probe, defaultdict(list)
        for host in self._listed(probe.capacities if among is None else probe.capacities.keys() & among):
            names[probe.agents[host]].append(host)

        def precedence(host: str) -> tuple[bool, ...]:
            offer = probe.offers.get(host)
            return bool(offer and offer.slots), host in self._suspected, host == self._replacing, bool(offer)

        capacities = {}
        for agent, hosts in names.items():
            used = sum(each.slots for each in self._beside if each.connector.agent == agent)
            caps = [max(0, self._caps[host] - used) for host in hosts if host in self._caps]
            caps += [self._share] if self._share else []
            host = max(hosts, key=precedence)
            capacities[host] = 0 if agent in self._left_out else min([probe.capacities[host], *caps])
        return capacities

    def _left_to_recoveries(self) -> dict[str, int]:
        """The free slots of hosts that have just returned, where those that wait may not be in line yet."""
        offers, now = self._probe.offers, time.monotonic()
        firsts = {each.first_in_line[0] for each in offers.values() if each.open and each.first_in_line}
        if self._place.urgency is Urgency.RECOVERY or Urgency.RECOVERY not in firsts:
            return {}
        return {host: each.free for host, each in offers.items() if self._view.was_just_lost(host, now)}

    def _rooms(self) -> dict[str, int]:
        offers, left = self._probe.offers, self._left_to_recoveries()
        capacities = self._capacities(offers).items()
        return {host: min(most, offers[host].room - left.get(host, 0)) for host, most in capacities}

    def _has_room(self) -> bool:
        return sum(room for room in self._rooms().values() if room >= self._least_share) >= self._slots

    def run(
        self, overdue: float, held: Iterable[Reservation] = (), borrowed: Collection[Reservation] = ()
    ) -> list[Reservation]:
        """Returns reservations in the host list's order. Makes at least one pass before it gives up.

        It may use the slots of `held`, and closes those reservations that it does not return.
        Those in `borrowed` stay as they are, unless it returns them.
        """
        probe, self._began_at = self._probe, time.monotonic()
        self._borrowed = borrowed
        with contextlib.closing(probe), contextlib.ExitStack() as stack:
            stack.callback(lambda: setattr(probe, "offers", self._own_offers()))
            for reservation in (*borrowed, *held):
                probe.adopt(reservation)
            # What they last said is free may have been held by another of this session's reservations.
            ask_all((each, Take(each.slots, self._place.order)) for each in probe.offers.values())
            try:
                shares = self._search(overdue)
            except FleetFull:
                if not (self._replacing or self._share):
                    self._place.note_room(sum(self._rooms().values()))
                    wanted = self._wanted() if self._may_stay else {}
                    self._place.stay_at({probe.offers.pop(host): each for host, each in wanted.items()})
                self._hints.correct()
                raise
            self._view.last_failure = None
            surplus = [host for host in shares if probe.offers[host].slots > shares[host]]
            ask_all((probe.offers[host], Take(shares[host])) for host in surplus)
            for host in shares:
                self._view.note(host, probe.offers[host].free, time.monotonic())
            self._hints.correct()
            return [probe.offers.pop(host) for host in self._listed(shares)]

    def _search(self, overdue: float) -> dict[str, int]:
        backoff_s = 0.02
        while True:
            try:
                for is_last in chain(self._await_turn(overdue), self._batches(overdue)):
                    if shares := self._take(is_last):
                        return shares
                    self._drop_surplus_offers(overdue)
            finally:
                self._view.end_turn(self)
            wanted = self._wanted() if self._may_wait(overdue) else {}
            for host, offer in self._own_offers().items():
                offer.ask(Take(0, self._place.order, wanted.get(host, 0)))
            self._give_up_if_due(overdue)
            self._sleep(self._chance.uniform(0, backoff_s), overdue)
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    def _sleep(self, seconds: float, overdue: float) -> None:
        left_s = overdue - time.monotonic()
        seconds = min(seconds, left_s) if left_s > 0 else seconds
        await_room(self._probe.offers.values(), seconds, self._has_room)
        self._probe.poll_offers()

    def _await_turn(self, overdue: float) -> Iterator[bool]:
        """Yields whenever it has room already. That needs no turn, and all who are further back wait."""
        due_at = time.monotonic() + self._place.urgency * _HEAD_START_S
        while True:
            if self._asked and self._has_room():
                yield True
            if not (ahead := self._view.ask_for_turn(self, due_at, time.monotonic())):
                break
            if self._asked and sum(self._rooms().values()) < self._slots:
                self._probe.settle((), 0)
                self._give_up_if_due(overdue)
            elif (
                not self._asked and self._began_at < overdue <= time.monotonic() and self._has_another_failed
            ):
                raise FleetFull(
                    f"{self._slots} slots are needed, but another session of this program has just found "
                    f"too few free on the {len(self._hosts)} hosts"
                )
            self._sleep(min(ahead * _TURN_POLL_S, _MAX_BACKOFF_S), overdue)
        self._first_turn_at = min(self._first_turn_at, time.monotonic())

    def _wanted(self) -> dict[str, int]:
        """How many slots each host is to set aside. None, unless slots that come free could be enough."""
        may_grow = self._place.urgency is Urgency.RECOVERY and self._may_stay and not self._have_all_answered
        most = {} if self._is_too_small and not may_grow else self._capacities(self._own_offers())
        return {host: min(each, self._slots) for host, each in most.items() if each >= self._least_share}

    def _drop_surplus_offers(self, overdue: float) -> None:
        """Of full hosts it keeps the latest, since the sessions on any one may never end."""
        offers, rooms, lacking, spare = self._probe.offers, self._rooms(), self._slots, _SPARE_OFFERS
        is_recovery = self._place.urgency is Urgency.RECOVERY and self._may_wait(overdue)
        too_full = sorted(reversed(offers), key=lambda host: (self._doubts(host), -rooms.get(host, 0)))
        for host in dict.fromkeys([*self._ranking(reversed(offers)).best_first(), *too_full]):
            offer, room = offers[host], rooms.get(host, 0)
            may_free = offer.open and not (offer.draining or offer.problem)
            if room and lacking > 0:
                lacking -= room
            elif spare and may_free:
                spare -= 1
            elif not (offer.slots or (is_recovery and may_free and self._view.may_watch(offer))):
                offers.pop(host).close()

    def _batches(self, overdue: float) -> Iterator[bool]:
        """One pass. Asks ever more hosts, and whenever answers pause yields whether it has asked its last."""
        probe, asked, size, began = self._probe, set[str](), FIRST_BATCH, time.monotonic()
        if self._asked:
            most, batch, late_at = _LATER_PASS, self._order.batch(size, asked), overdue
        else:
            most = _ENOUGH_SEEN + _HOSTS_A_SLOT * self._slots
            # What a recovery has seen of the fleet is old, and others may be after the same room.
            is_in_turn = bool(self._replacing) and self._place.urgency is not Urgency.RECOVERY
            batch = self._listed(self._place.renew()) + self._order.first_batch(time.monotonic(), is_in_turn)
            most = FIRST_BATCH if self._has_another_failed else most
            late_at = max(overdue, self._first_turn_at + ANSWER_S)
        must_go_on = most > _LATER_PASS
        while True:
            batch, seen = batch[: max(0, MOST_DIALS - len(self._view.dials))], len(probe.capacities)
            for host in batch:
                probe.ask(host)
                self._asked.setdefault(host, len(self._asked))
            asked.update(batch)
            if must_go_on:
                late_at = max(late_at, time.monotonic() + ANSWER_S)
            is_late = time.monotonic() >= late_at and (len(self._hosts) > _ENOUGH_SEEN or not batch)
            is_last = (is_late and not self._is_finding_room) or len(asked) >= min(most, len(self._hosts))
            awaited = {host for host in batch if host not in self._suspected}
            patience = min(overdue if is_last else late_at, time.monotonic() + _SLOW_S)
            if not (batch or is_last):
                probe.hear(_QUIET_S)
            while True:
                probe.settle(awaited, _QUIET_S)
                yield is_last
                # When most are late the network is slow, and more questions would only slow it further.
                if 2 * len(awaited & probe.pending) <= len(awaited) or time.monotonic() >= patience:
                    break
            if is_last:
                break
            is_cut_off = seen >= len(probe.capacities) and len(probe.problems) > seen
            must_go_on = most > _LATER_PASS and len(probe.capacities) < _LEAST_SEEN and not is_cut_off
            self._view.ask_for_turn(self, -math.inf, time.monotonic())
            self._hints.ask()
            if len(self._hosts) <= most:  # Searches that go through the same hosts divide the work.
                asked.update(host for host in self._hosts if self._view.useless_at.get(host, began) > began)
            size = min(2 * size, _LARGEST_BATCH // self._view.looking)
            batch = [*dict.fromkeys(islice(self._mates(asked), size - size // 4))]
            batch += self._order.batch(size - len(batch), {*asked, *batch} if batch else asked)
        # A draining host does not give its slots out again, so hear everybody before letting go of them.
        if self._unheard and any(each.draining for each in probe.offers.values()):
            probe.settle(self._unheard, ANSWER_S)
            probe.give_up_on_pending()
            yield True
        is_telling = most > _LATER_PASS and len(probe.capacities) >= min(_LEAST_SEEN, len(self._hosts) / 2)
        if is_telling and not (self._replacing or self._share or self._caps or self._is_too_small):
            self._view.last_failure = Failure(
                time.monotonic(), self._slots, self._place.urgency, self._hosts.keys()
            )

    def _doubts(self, host: str) -> Doubts:
        """Those of the host itself."""
        offer = self._probe.offers[host]
        own = sum(each.connector.agent == offer.connector.agent for each in self._beside)
        others = max(self._shared.get(host, 0), offer.namesakes - own)
        return Doubts(offer.draining, blame_of(host, self._suspected) + offer.connector.is_robbed, others)

    def _ranking(self, preference: Iterable[str]) -> Ranking:
        rooms, domain_of = self._rooms(), self._domains.of
        doubts, related = {host: self._doubts(host) for host in self._probe.offers}, Counter[str]()
        for host, each in doubts.items():
            related[domain_of(host)] += each.on_host
        related |= Counter(self._shared_domains)
        for domain in ("", *self._homes):
            del related[domain]
        candidates = {
            host: Candidate(
                rooms[host], doubts[host]._replace(in_domain=related[domain_of(host)]), domain_of(host)
            )
            for host in preference
            if rooms.get(host, 0) >= self._least_share
        }
        return Ranking(candidates, self._slots, self._unplaced, self._homes, self._replacing)

    def _mates(self, asked: Collection[str]) -> Iterator[str]:
        """The hosts that might let the session stay in one domain."""
        seen = [each.connector.host for each in self._beside] if self._homes else []
        return self._domains.mates(seen or self._ranking(self._probe.offers).best_first(), asked)

    def _plan(self, is_last: bool, preference: list[str]) -> dict[str, int]:
        """The best plan, unless a better is worth looking or waiting for."""
        offers = self._probe.offers
        self._probe.poll_offers()
        plan = self._ranking(sorted(preference, key=lambda host: not offers[host].slots)).plan()
        if not plan.doubts.are_of_host:
            return plan.shares if is_last or not self._may_find_better(plan) else {}
        blames = [blame_of(host, self._suspected) for host in self._unheard]
        may_hear_better = any(not blame or (False, blame) < plan.doubts[:2] for blame in blames)
        return plan.shares if is_last and not may_hear_better else {}

    def _may_find_better(self, plan: Plan) -> bool:
        if not plan.shares or len(self._asked) >= _ENOUGH_SEEN:
            return False
        ideal = math.ceil(self._slots / max([1, *self._capacities().values()]))
        answered = self._asked.keys() - self._probe.pending
        is_split = not plan.is_in_one_domain and any(self._mates(answered))
        return len(plan.shares) > ideal or bool(plan.doubts.in_domain) or is_split

    def _await_better_domains(self) -> None:
        """A host that is a moment late must not decide what a session fails with. A recovery cannot wait."""
        if self._place.urgency is not Urgency.RECOVERY and not self._has_waited_for_domains:
            plan = self._ranking(self._probe.offers).plan()
            if plan.doubts.in_domain or not plan.is_in_one_domain:
                self._has_waited_for_domains = True
                self._probe.settle(self._unheard.difference(self._suspected), _SLOW_S)

    def _take(self, is_last: bool) -> dict[str, int]:
        """Takes the best of the offers. When a rival was quicker, it keeps what it got and plans again."""
        offers = self._probe.offers
        if is_last:
            self._await_better_domains()
        preference = sorted(self._listed(offers), key=lambda host: self._asked.get(host, math.inf))
        for tries_left in reversed(range(len(offers))):
            if not (shares := self._plan(is_last, preference)):
                break
            expected = sum(offers[host].namesakes for host in shares)
            involved = [host for host in self._own_offers() if host in shares or offers[host].slots]
            ask_all((offers[host], Take(shares.get(host, 0), self._place.order)) for host in involved)
            may_do_better = tries_left and sum(offers[host].namesakes for host in shares) > expected
            if all(offers[host].slots >= share for host, share in shares.items()) and not may_do_better:
                return shares
            self._chance.shuffle(preference)
        return {}

    def _is_in_a_moving_line(self) -> bool:
        """Whether enough slots are free, and those ahead are still taking their shares of them."""
        set_aside = {host: each.set_aside for host, each in self._probe.offers.items()}
        if any(self._set_aside.get(host, slots) != slots for host, slots in set_aside.items()):
            self._line_moved_at = time.monotonic()
        self._set_aside = set_aside
        is_enough = sum(set_aside.values()) + sum(self._rooms().values()) >= self._slots
        return is_enough and time.monotonic() < self._line_moved_at + _LINE_STEP_S

    def _give_up_if_due(self, overdue: float) -> None:
        probe = self._probe
        for error in probe.problems.values():
            if isinstance(error, ResourceExhausted):
                raise error
        refusals = [error for error in probe.problems.values() if isinstance(error, Refused)]
        capacities = probe.capacities.values()
        hopeless = self._is_too_small and self._have_all_answered
        unheard, unasked = self._unheard, len(self._hosts) - len(self._asked)
        # A few late hosts are no more likely to have room than those that were never asked.
        if len(unheard) > (len(capacities) if unasked else 0):
            overdue = max(max(overdue, self._first_turn_at) + ANSWER_S, probe.met_at) + ANSWER_S
        elif self._is_in_a_moving_line():
            overdue += 2 * ANSWER_S
        if not hopeless and (time.monotonic() < overdue or self._is_finding_room):
            return
        problems = [str(error) for error in dict.fromkeys([*refusals, *probe.problems.values()])]
        problems += [probe.silence_of(host) for host in probe.pending - {*probe.problems, *probe.capacities}]
        usable = self._capacities()
        named = {probe.agents[host]: host for host in usable}
        for host in self._listed(probe.capacities):
            if host not in usable:
                problems.append(f"{host} is the same agent as {named[probe.agents[host]]}")
            elif self._caps.get(host, math.inf) <= probe.capacities[host]:
                problems.append(f"{host} is listed with slots={self._caps[host]}")
        left = sum(self._left_to_recoveries().values())
        if set_aside := left + sum(each.set_aside for each in probe.offers.values()):
            names = sorted({name for each in probe.offers.values() for name in each.kept_for})
            kept = f"the record of {', '.join(map(repr, names[:5]))}, a minute from its program's loss, or "
            whom = f"{kept * bool(names)}sessions that are ahead in line"
            problems.insert(0, f"{set_aside} more are set aside for {whom}")
        if unasked:
            problems.insert(0, f"{unasked} hosts were not asked: a longer placement_timeout_s asks more")
        details = "".join(f"\n  {problem}" for problem in problems[:_MAX_PROBLEMS_SHOWN])
        if len(problems) > _MAX_PROBLEMS_SHOWN:
            details += f"\n  and {len(problems) - _MAX_PROBLEMS_SHOWN} more"
        if refusals and hopeless:
            raise Refused(f"{len(refusals)} of {len(self._hosts)} hosts refused this controller:{details}")
        found = f"{sum(self._rooms().values())} of {sum(usable.values())} are free"
        where = f" on one host, to replace {self._replacing}" if self._replacing else ""
        raise FleetFull(
            f"{self._slots} slots are needed{where}, but {found} on the {len(capacities)} of "
            f"{len(self._hosts)} hosts that answered{details}"
        )
