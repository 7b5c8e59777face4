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
from collections.abc import Collection, Iterator

from oarlock.controller.doors import Door
from oarlock.controller.lease import ANSWER_S, Lease, ask_all
from oarlock.errors import ChannelError, FleetFull, OarlockError, Refused
from oarlock.membership.leases import Take
from oarlock.wire.locks import interruptible
from oarlock.wire.streams import deadline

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


class Survey:
    """Opens empty leases in the background. It owns those in `offers`, and closes them at the end."""

    def __init__(self, secret: bytes, timeout_s: float = ANSWER_S) -> None:
        self._secret, self._timeout_s = secret, timeout_s
        self._answers: queue.SimpleQueue[tuple[str, Lease | Exception]] = queue.SimpleQueue()
        self._lock, self._closed = interruptible(threading.Lock()), False
        self.pending: set[str] = set()
        self.offers: dict[str, Lease] = {}
        self.capacities: dict[str, int] = {}
        self.problems: dict[str, Exception] = {}

    def ask(self, host: str) -> None:
        if host in self.pending or (host in self.offers and self.offers[host].open):
            return
        while len(self.pending) >= _MAX_PENDING and self.hear(ANSWER_S):
            pass
        self.pending.add(host)
        # A thread each, since resolving a name blocks.
        threading.Thread(target=self._probe, args=(host,), name="oarlock-probe", daemon=True).start()

    def _check(self) -> None:
        if self._closed:
            raise ChannelError("it is no longer needed")

    def _probe(self, host: str) -> None:
        watch = deadline(self._timeout_s, "its answer", self._check)
        answer: Lease | Exception
        try:
            answer = Lease(Door(host, self._secret), watch)
        except (OarlockError, OSError) as error:
            answer = error
        with self._lock:
            if not self._closed:
                self._answers.put((host, answer))
            elif isinstance(answer, Lease):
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
        self.capacities[host] = answer.capacity
        if answer.free:
            self.offers[host] = answer
        else:
            answer.close()
        return True

    def settle(self, hosts: Collection[str], quiet_s: float) -> None:
        """Blocks until `hosts` have all answered, or nobody has for `quiet_s`."""
        while self.hear(0 if self.pending.isdisjoint(hosts) else quiet_s):
            pass

    def close(self) -> None:
        with self._lock:
            self._closed = True
        self.settle((), 0)
        for lease in self.offers.values():
            lease.close()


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


class Search:
    """One search for `slots`. With `replacing` they must be on one host, and that host is the best.

    Hosts in `doubted` are not waited for, and are used only when the others will not do.
    """

    def __init__(
        self, hosts: list[str], secret: bytes, slots: int, doubted: Collection[str], replacing: str = ""
    ) -> None:
        self._hosts, self._slots, self._doubted, self._replacing = hosts, slots, doubted, replacing
        self._survey = Survey(secret)
        self._order = list(hosts)
        if len(hosts) > FIRST_BATCH:
            # A program that is run again looks at the same hosts first, and so finds the shards they keep.
            random.Random(ascii((socket.gethostname(), sys.argv, slots, replacing))).shuffle(self._order)
            self._order[FIRST_BATCH:] = _shuffled(self._order[FIRST_BATCH:])

    def run(self, overdue: float) -> list[Lease]:
        """Returns leases in the host list's order. Asks every host at least once before it gives up."""
        survey, backoff_s = self._survey, 0.02
        with contextlib.closing(survey):
            while True:
                for seen in self._batches(overdue):
                    if shares := self._take(seen):
                        return [survey.offers.pop(host) for host in self._hosts if host in shares]
                for lease in survey.offers.values():
                    lease.ask(Take(0))
                self._give_up_if_due(overdue)
                time.sleep(_random.uniform(0, backoff_s))
                backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    def _batches(self, overdue: float) -> Iterator[int]:
        """Asks ever more hosts, and whenever answers pause yields how many it has asked."""
        survey, order, seen, size = self._survey, self._order, 0, FIRST_BATCH
        while batch := order[seen : seen + size]:
            for host in batch:
                survey.ask(host)
            awaited = {host for host in batch if host not in self._doubted}
            seen, size = seen + len(batch), min(2 * size, _LARGEST_BATCH)
            patience = min(overdue, time.monotonic() + _SLOW_S)
            while True:
                survey.settle(awaited, _QUIET_S)
                yield seen
                # When most are late the network is slow, and more questions would only slow it further.
                if 2 * len(awaited & survey.pending) <= len(awaited) or time.monotonic() >= patience:
                    break

    def _plan(self, seen: int, preference: list[str]) -> dict[str, int]:
        offers = self._survey.offers
        for lease in offers.values():
            lease.tend()
        held_first = sorted(preference, key=lambda host: not offers[host].slots)
        rooms = {host: offers[host].room for host in held_first if offers[host].room}
        if self._replacing:
            rooms = {host: room for host, room in rooms.items() if room >= self._slots}
        trusted = {host: room for host, room in rooms.items() if host not in self._doubted}
        if self._replacing in trusted:
            return {self._replacing: self._slots}
        shares = fewest_hosts(trusted, self._slots)
        if seen >= len(self._hosts):
            return shares or fewest_hosts(rooms, self._slots)
        ideal = math.ceil(self._slots / max(self._survey.capacities.values(), default=1))
        return shares if len(shares) <= ideal or seen >= _ENOUGH_SEEN else {}

    def _take(self, seen: int) -> dict[str, int]:
        """Takes the best of the offers. When a rival was quicker, it keeps what it got and plans again."""
        offers = self._survey.offers
        preference = [host for host in self._order if host in offers]
        for _ in range(len(offers)):
            if not (shares := self._plan(seen, preference)):
                break
            involved = [host for host in offers if host in shares or offers[host].slots]
            ask_all((offers[host], Take(shares.get(host, 0))) for host in involved)
            if all(offers[host].slots == share for host, share in shares.items()):
                return shares
            preference = _shuffled(preference)
        return {}

    def _give_up_if_due(self, overdue: float) -> None:
        survey = self._survey
        refusals = [error for error in survey.problems.values() if isinstance(error, Refused)]
        capacities = survey.capacities.values()
        capacity = max(capacities, default=0) if self._replacing else sum(capacities)
        too_small = capacity < self._slots
        hopeless = too_small and len(capacities) + len(refusals) == len(self._hosts)
        all_tried = len(capacities) + len(survey.problems) == len(self._hosts)
        if not hopeless and time.monotonic() < overdue + (0 if all_tried else 2 * ANSWER_S):
            return
        problems = [str(error) for error in dict.fromkeys([*refusals, *survey.problems.values()])]
        problems += [
            f"{host} did not answer" for host in survey.pending - {*survey.problems, *survey.capacities}
        ]
        details = "".join(f"\n  {problem}" for problem in problems[:_MAX_PROBLEMS_SHOWN])
        if len(problems) > _MAX_PROBLEMS_SHOWN:
            details += f"\n  and {len(problems) - _MAX_PROBLEMS_SHOWN} more"
        if refusals and too_small:
            raise Refused(f"{len(refusals)} of {len(self._hosts)} hosts refused this controller:{details}")
        found = f"{sum(lease.room for lease in survey.offers.values())} of {sum(capacities)} are free"
        where = f" on one host, to replace {self._replacing}" if self._replacing else ""
        raise FleetFull(
            f"{self._slots} slots are needed{where}, but {found} on the {len(capacities)} of "
            f"{len(self._hosts)} hosts that answered{details}"
        )


def _shuffled(hosts: list[str]) -> list[str]:
    return random.Random(_random.random()).sample(hosts, len(hosts))
