"""Finds slots in a fleet that has no master: looks at a few hosts, takes the best, and looks further if not.

Looking holds nothing. A search never holds more than it needs, so searches that fit the fleet together
all finish. One that has seen the whole fleet in vain lets go before it waits, so none deadlock.
"""

from __future__ import annotations

import contextlib
import math
import queue
import random
import socket
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from oarlock._controller.placement.connectors import Connector, last_agents
from oarlock._controller.placement.host_list import CappedHost
from oarlock._controller.placement.reservation import ANSWER_S, Reservation, ask_all
from oarlock._controller.placement.suspects import blame_of
from oarlock._io.addresses import unresolved
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import PeerExhausted
from oarlock._os.limits import exhaustion
from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread
from oarlock._protocol.agent import Take
from oarlock.errors import ChannelError, FleetFull, OarlockError, Refused, ResourceExhausted

FIRST_BATCH, _LARGEST_BATCH = 16, 64
_MAX_PENDING = 256
_ENOUGH_SEEN = 256
"""After this many hosts, a placement that fits is taken even if one on fewer hosts might exist."""
_QUIET_S = 0.1
"""A batch is over when no answer has come for this long. Its stragglers still count when they answer."""
_SLOW_S = 1.0
"""How long the next batch is held back while most of this one has not answered."""
_MAX_BACKOFF_S = 0.5
_MAX_PROBLEMS_SHOWN = 8
_random = random.SystemRandom()  # Forked or seeded controllers must not all choose alike.


class HostProbe:
    """Opens empty reservations in the background. It owns those in `offers`, and closes them at the end."""

    def __init__(self, secret: bytes, timeout_s: float = ANSWER_S, name: str = "") -> None:
        self._secret, self._timeout_s, self._name = secret, timeout_s, name
        self._answers: queue.SimpleQueue[tuple[str, Reservation | Exception]] = queue.SimpleQueue()
        self._lock, self._closed = interruptible(threading.Lock()), False
        self.pending: set[str] = set()
        self._unresolved: set[str] = set()
        self.offers: dict[str, Reservation] = {}
        self.capacities: dict[str, int] = {}
        self.agents: dict[str, str] = {}
        """Who answered to each name."""
        self.problems: dict[str, Exception] = {}

    def ask(self, host: str) -> None:
        if host in self.pending or (host in self.offers and self.offers[host].open):
            return
        while len(self.pending) >= _MAX_PENDING and self.hear(ANSWER_S):
            pass
        self.pending.add(host)
        try:
            start_thread("oarlock-probe", self._query, host)  # A thread each, since resolving a name blocks.
        except ResourceExhausted as error:
            self._answers.put((host, error))

    def adopt(self, reservation: Reservation) -> None:
        """Takes over a reservation that is open already, with any slots that it holds."""
        host = reservation.connector.host
        if host in self.offers or not reservation.open:
            ask_all([(reservation, Take(0))])
            reservation.close()
        else:
            self.offers[host], self.capacities[host] = reservation, reservation.capacity
            self.agents[host] = reservation.connector.agent

    def _check(self) -> None:
        if self._closed:
            raise ChannelError("it is no longer needed")

    def _look_up(self, host: str) -> Connector:
        self._unresolved.add(host)
        try:
            (connector := Connector(host, self._secret)).look_up(self._check)
            return connector
        finally:
            self._unresolved.discard(host)

    def silence_of(self, host: str) -> str:
        return unresolved(host) if host in self._unresolved else f"{host} did not answer"

    def _query(self, host: str) -> None:
        answer: Reservation | Exception
        try:
            connector = self._look_up(host)
            answer = Reservation(connector, deadline(self._timeout_s, "its answer", self._check), self._name)
            answer.connector.pin(answer.ends[1])
        except PeerExhausted as error:
            answer = ChannelError(f"{host}: {error}")
        except (OarlockError, OSError, MemoryError) as error:
            answer = exhaustion(error) or error
        with self._lock:
            if not self._closed:
                self._answers.put((host, answer))
            elif isinstance(answer, Reservation):
                answer.close()

    def hear(self, timeout_s: float) -> bool:
        """Takes in one answer. Returns False if none came in time."""
        try:
            host, answer = self._answers.get(timeout=timeout_s)
        except queue.Empty:
            return False
        self.pending.discard(host)
        if isinstance(answer, Exception):
            self.problems[host] = answer
            self.capacities.pop(host, None)
            return True
        self.problems.pop(host, None)
        self.capacities[host], self.agents[host] = answer.capacity, answer.connector.agent
        if answer.free:
            self.offers[host] = answer
        else:
            answer.close()
        return True

    def settle(self, hosts: Collection[str], quiet_s: float) -> None:
        """Blocks until `hosts` have all answered, or nobody has for `quiet_s`."""
        while self.hear(0 if self.pending.isdisjoint(hosts) else quiet_s):
            pass

    def give_up_on_pending(self) -> None:
        """They still count if they answer."""
        for host in self.pending:
            self.problems.setdefault(host, ChannelError(self.silence_of(host)))

    def close(self) -> None:
        with self._lock:
            self._closed = True
        self.settle((), 0)
        try:
            ask_all((each, Take(0)) for each in self.offers.values() if each.slots)
        finally:
            for reservation in self.offers.values():
                reservation.close()


def fewest_hosts(rooms: dict[str, int], slots: int) -> dict[str, int]:
    """Shares `slots` among as few hosts as can hold them, or returns nothing. Earlier hosts win ties.

    The last share goes where it fits most tightly, which keeps whole hosts free for others.
    """
    shares: dict[str, int] = {}
    largest_first = sorted(rooms, key=lambda host: -rooms[host])
    for at, host in enumerate(largest_first):
        if rooms[host] >= slots:
            fitting = (each for each in largest_first[at:] if rooms[each] >= slots)
            return shares | {min(fitting, key=rooms.__getitem__): slots}
        shares[host] = rooms[host]
        slots -= rooms[host]
    return {}


class SlotSearch:
    """One search for `slots`. With `replacing` they must be on one host, and that host is the best.

    Hosts in `suspected` are used only when the others will not do, and waited for only before one that is
    more to blame is used. Slots that are held on a draining host come last of all.
    `beside` are the session's other reservations, which count against a host's cap.
    The agents in `left_out` are not used under any other name either.
    Of hosts that are otherwise alike, those with the fewest related sessions come first: sessions of this
    `name`, or those that `shared` counts.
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
    ) -> None:
        self._hosts, self._slots, self._suspected, self._replacing = hosts, slots, suspected, replacing
        self._probe, self._shared = HostProbe(secret, name=name), shared or {}
        self._order, self._beside = list(hosts), list(beside)
        self._left_out = {last_agents.get(host) for host in left_out}
        if len(hosts) > FIRST_BATCH:
            # A program that is run again looks at the same hosts first, and so finds the shards they keep.
            random.Random(ascii((socket.gethostname(), sys.argv, slots, replacing))).shuffle(self._order)
            self._order[FIRST_BATCH:] = _shuffled(self._order[FIRST_BATCH:])

    @property
    def _is_too_small(self) -> bool:
        """Whether the hosts that have answered would not do even if all their slots were free."""
        capacities = self._capacities().values()
        return (max(capacities, default=0) if self._replacing else sum(capacities)) < self._slots

    def _capacities(self) -> dict[str, int]:
        """The most that the search may have of each agent that has answered, under one of its names."""
        probe, names = self._probe, defaultdict(list)
        for host in self._hosts:
            if host in probe.capacities:
                names[probe.agents[host]].append(host)

        def precedence(host: str) -> tuple[bool, ...]:
            offer = probe.offers.get(host)
            return bool(offer and offer.slots), host in self._suspected, host == self._replacing, bool(offer)

        capacities = {}
        for agent, hosts in names.items():
            used = sum(each.slots for each in self._beside if each.connector.agent == agent)
            caps = [max(0, host.slots - used) for host in hosts if isinstance(host, CappedHost)]
            host = max(hosts, key=precedence)
            capacities[host] = 0 if agent in self._left_out else min([probe.capacities[host], *caps])
        return capacities

    def _rooms(self) -> dict[str, int]:
        offers = self._probe.offers
        return {
            host: min(most, offers[host].room) for host, most in self._capacities().items() if host in offers
        }

    def run(self, overdue: float, held: Iterable[Reservation] = ()) -> list[Reservation]:
        """Returns reservations in the host list's order. Asks every host at least once before it gives up.

        It may use the slots of `held`, and closes those reservations that it does not return.
        """
        probe, backoff_s = self._probe, 0.02
        with contextlib.closing(probe):
            for reservation in held:
                probe.adopt(reservation)
            # What they last said is free may have been held by another of this session's reservations.
            ask_all((each, Take(each.slots)) for each in probe.offers.values())
            while True:
                for seen in self._batches(overdue):
                    if shares := self._take(seen):
                        return [probe.offers.pop(host) for host in self._hosts if host in shares]
                for reservation in probe.offers.values():
                    reservation.ask(Take(0))
                self._give_up_if_due(overdue)
                time.sleep(_random.uniform(0, backoff_s))
                backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    def _batches(self, overdue: float) -> Iterator[int]:
        """Asks ever more hosts, and whenever answers pause yields how many it has asked."""
        probe, order, seen, size = self._probe, self._order, 0, FIRST_BATCH
        while batch := order[seen : seen + size]:
            for host in batch:
                probe.ask(host)
            awaited = {host for host in batch if host not in self._suspected}
            seen, size = seen + len(batch), min(2 * size, _LARGEST_BATCH)
            patience = min(overdue, time.monotonic() + _SLOW_S)
            while True:
                probe.settle(awaited, _QUIET_S)
                yield seen
                # When most are late the network is slow, and more questions would only slow it further.
                if 2 * len(awaited & probe.pending) <= len(awaited) or time.monotonic() >= patience:
                    break
        # A draining host does not give its slots out again, so hear everybody before letting go of them.
        if probe.pending and any(each.draining for each in probe.offers.values()):
            probe.settle(set(probe.pending), ANSWER_S)
            probe.give_up_on_pending()
            yield seen

    def _doubts(self, host: str) -> tuple[bool, int, int]:
        offer = self._probe.offers[host]
        own = sum(each.connector.agent == offer.connector.agent for each in self._beside)
        others = max(self._shared.get(host, 0), offer.namesakes - own)
        return offer.draining, blame_of(host, self._suspected), others

    def _plan(self, seen: int, preference: list[str]) -> dict[str, int]:
        offers = self._probe.offers
        for reservation in offers.values():
            reservation.poll()
        held_first = sorted(preference, key=lambda host: not offers[host].slots)
        rooms = self._rooms()
        rooms = {host: rooms[host] for host in held_first if rooms.get(host)}
        if self._replacing:
            rooms = {host: room for host, room in rooms.items() if room >= self._slots}
        doubts = {host: self._doubts(host) for host in rooms}
        trusted = {host: room for host, room in rooms.items() if not any(doubts[host])}
        if self._replacing in trusted:
            return {self._replacing: self._slots}
        shares = fewest_hosts(trusted, self._slots)
        if seen >= len(self._hosts):
            unheard = self._probe.pending - {*self._probe.problems, *self._probe.capacities}
            for worst in () if shares or unheard.difference(self._suspected) else sorted({*doubts.values()}):
                if any((False, blame_of(host, self._suspected)) < worst[:2] for host in unheard):
                    break
                allowed = {host: room for host, room in rooms.items() if doubts[host] <= worst}
                if shares := fewest_hosts(allowed, self._slots):
                    break
            return shares
        ideal = math.ceil(self._slots / max([1, *self._capacities().values()]))
        return shares if len(shares) <= ideal or seen >= _ENOUGH_SEEN else {}

    def _take(self, seen: int) -> dict[str, int]:
        """Takes the best of the offers. When a rival was quicker, it keeps what it got and plans again."""
        offers = self._probe.offers
        preference = [host for host in self._order if host in offers]
        for tries_left in reversed(range(len(offers))):
            if not (shares := self._plan(seen, preference)):
                break
            expected = sum(offers[host].namesakes for host in shares)
            involved = [host for host in offers if host in shares or offers[host].slots]
            ask_all((offers[host], Take(shares.get(host, 0))) for host in involved)
            may_do_better = tries_left and sum(offers[host].namesakes for host in shares) > expected
            if all(offers[host].slots == share for host, share in shares.items()) and not may_do_better:
                return shares
            preference = _shuffled(preference)
        return {}

    def _give_up_if_due(self, overdue: float) -> None:
        probe = self._probe
        for error in probe.problems.values():
            if isinstance(error, ResourceExhausted):
                raise error
        refusals = [error for error in probe.problems.values() if isinstance(error, Refused)]
        capacities = probe.capacities.values()
        # A host that is down, or cannot start workers for now, may come back with any number of slots.
        hopeless = self._is_too_small and len(capacities) + len(refusals) >= len(self._hosts)
        all_tried = len(capacities) + len(probe.problems) >= len(self._hosts)
        if not hopeless and time.monotonic() < overdue + (0 if all_tried else 2 * ANSWER_S):
            return
        problems = [str(error) for error in dict.fromkeys([*refusals, *probe.problems.values()])]
        problems += [probe.silence_of(host) for host in probe.pending - {*probe.problems, *probe.capacities}]
        usable = self._capacities()
        named = {probe.agents[host]: host for host in usable}
        for host in filter(probe.capacities.__contains__, self._hosts):
            if host not in usable:
                problems.append(f"{host} is the same agent as {named[probe.agents[host]]}")
            elif isinstance(host, CappedHost) and host.slots <= probe.capacities[host]:
                problems.append(f"{host} is listed with slots={host.slots}")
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


def _shuffled(hosts: list[str]) -> list[str]:
    return random.Random(_random.random()).sample(hosts, len(hosts))
