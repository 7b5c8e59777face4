"""One look at one hold: its holders hear of its claims, and say what they have. It does no I/O.

The first of them by identity then makes any copy that is missing, and the others try in turn if it does not.
It also adds one if the copies have had to share a domain, and another domain can now take it.
Only a host that is leaving ever gives up a live copy, and only on the word of others that they have theirs,
and all its claims.
"""

from __future__ import annotations

import enum
import itertools
import math
import time
from collections.abc import Generator, Iterable, Mapping
from typing import TypeAlias

from oarlock._host.holds import SLACK_S, Hold, Holds
from oarlock._io.callers import Caller
from oarlock._io.handshake import own_identity
from oarlock._protocol.domains import Site, distance, shares_domain
from oarlock._protocol.holds import Held, Keep, Renew, Share

Round: TypeAlias = list[tuple[str, Keep | Share | Renew]]
_Rounds: TypeAlias = Generator[Round, list[tuple[Caller, Held]], None]
GRACE_S = 3.0
"""How long a lost host is waited for. An agent restarts sooner, and restores have the links meanwhile."""
_TURN_S = 10.0
_SLOW_S, _SKIP_S, _AVOID_S = 2.0, 1.0, 60.0
"""A host that was this slow to fail a copy is left out for a moment, and then asked last for a while."""
_LAST_WORDS = 3
"""Renewals may never stop coming. Those that remain are passed on after the copy has gone."""


class Aim(enum.Enum):
    RESCUE = enum.auto()
    """Make only a copy that a part needs to outlast this host."""
    SPREAD = enum.auto()
    """Make every copy that is missing."""
    SETTLE = enum.auto()
    """Try that, and then give up any copy that is not the last. One that is missed stays on disk."""


class Check:
    def __init__(
        self,
        holds: Holds,
        hold: Hold,
        down: Mapping[str, tuple[float, str]],
        stalled: dict[str, float],
        aim: Aim = Aim.SPREAD,
        domains: Mapping[str, str] | None = None,
    ) -> None:
        """`stalled` has the time at which each host was last slow to fail a copy, and is added to.

        `domains` has those that hosts have given, as they answer. This host's has the key "".
        """
        self._domains = {} if domains is None else domains
        self._holds, self.hold, self._down, self.departure = holds, hold, down, holds.departure
        self._stalled, self._aim = stalled, aim
        self._holders: dict[str, dict[str, str]] = {name: {} for name in hold.held().names}
        """For each part here, the identities of its other holders, by address."""
        self._leaving = {own_identity()} if self.departure else set()
        self._stopping = {own_identity()}
        self._answered: set[str] = set()
        self._named: set[str] = set()
        self._refusals: dict[str, str] = {}
        self._failures: dict[str, str] = {}
        self.problem, self.has_copied, self.is_at_risk = "", False, False
        self.is_crowded = False
        """Whether it has its copies, but in fewer domains than it might."""
        self.rounds = self._plan()

    @property
    def has_failed(self) -> bool:
        """Whether a host that might have had room was out of reach, or could not make its copy."""
        return bool(self.problem and self._failures)

    def _plan(self) -> _Rounds:
        hold = self.hold
        yield from self._share(hold.peers)
        if self._lacking() or self._crowded():
            yield from self._share(self._named - self._answered - {hold.address})
        is_needy = self._lacking() or self._crowded()
        if is_needy and (self.departure or not any(map(self._is_in_grace, hold.peers))):
            yield from self._copy()
        if self._needless() or (self.has_copied and not hold.claims):
            yield from self._have_the_last_word()
        if self._lacking():
            reasons = itertools.islice((self._failures | self._refusals).items(), 4)
            self.problem = "; ".join(map(": ".join, reasons)) or "its save knows of no further host"
        elif self._crowded():
            self.is_crowded = True
        else:
            hold.turn_s = math.inf
        if hold.is_durable and self._needless().intersection(self._lacking()):
            self._holds.left_on_disk[hold.terms.id] = hold
        self._holds.give_up(hold, self._needless())
        self.is_at_risk = not all(map(self._is_safe, self._here()))

    def _have_the_last_word(self) -> _Rounds:
        """The others may have gone since they answered, and the claims may have changed."""
        for _ in range(_LAST_WORDS):
            told = dict(self.hold.claims)
            yield from self._share({host for hosts in self._holders.values() for host in hosts})
            now = self.hold.claims
            if now.keys() == told.keys() and all(now[claim] <= told[claim] + SLACK_S for claim in now):
                return

    def _places(self, name: str) -> list[str]:
        """They include hosts that are out of reach. One that was forgotten could come back and make copies
        of its own, and a release would then free only one of two groups that know nothing of each other."""
        return [*{*self.hold.places.get(name, ())} - self._answered | {*self._holders.get(name, ())}]

    def _is_in_grace(self, host: str) -> bool:
        return host in self._down and self._down[host][0] > time.monotonic() - GRACE_S

    def _here(self) -> list[str]:
        return [name for name in self._holders if name in self.hold.parts]

    def _lacking(self) -> list[str]:
        """A copy on a host that is leaving counts for the others, since that host will move it."""
        uncounted = self._leaving if self.departure else set()
        return [
            name
            for name in self._here()
            if len({own_identity(), *self._holders[name].values()} - uncounted) < self.hold.terms.copies
        ]

    def _site(self, host: str) -> Site:
        listed, given = self.hold.sites.get(host, Site()), "" if host == self.hold.address else host
        return Site(listed.domain or self._domains.get(given, ""), listed.position)

    def _is_unknown(self, host: str) -> bool:
        """Whether its domain matters, and has yet to be asked for."""
        is_known = self._site(host).domain or host in self._domains or host in self._failures
        return not is_known and bool(self._site(self.hold.address).domain)

    def _staying_sites(self, name: str) -> list[Site]:
        holders = {own_identity(): self.hold.address} | {who: at for at, who in self._holders[name].items()}
        return [self._site(host) for who, host in holders.items() if who not in self._leaving]

    def _crowded(self) -> list[str]:
        """The parts that are in too few domains, while a host that they may go to could be in another."""
        if self.departure or not self._site(self.hold.address).domain:
            return []

        def is_crowded(name: str) -> bool:
            sites = self._staying_sites(name)
            domains = {each.domain or at for at, each in enumerate(sites)}
            return len(domains) < self.hold.terms.copies and not all(
                host in self._holders[name] or shares_domain(self._site(host), sites)
                for host in self._hosts()
            )

        return [*filter(is_crowded, self._here())]

    def _is_safe(self, name: str) -> bool:
        """Whether a host that is not stopping has it. Two that are must not count on each other."""
        return not self._stopping.issuperset(self._holders[name].values())

    def _needless(self) -> set[str]:
        if not self.departure or self.departure is not self._holds.departure:
            return set()
        if self._aim is Aim.SETTLE:
            return {*filter(self._is_safe, self._here())}
        return {*self._here()} - {*self._lacking()}

    def _is_first(self, name: str) -> bool:
        return all(own_identity() <= each for each in {*self._holders[name].values()} - self._leaving)

    def _reachable(self, hosts: Iterable[str]) -> Generator[str, None, None]:
        for host in hosts:
            if host in self._down:
                self._failures[host] = self._down[host][1]
            else:
                yield host

    def _share(self, hosts: set[str], names_holders: bool = False) -> _Rounds:
        hold = self.hold
        self._answered -= hosts
        for holders, host in itertools.product(self._holders.values(), hosts):
            holders.pop(host, None)
        if not (reachable := list(self._reachable(hosts))):
            return
        places = {name: self._places(name) if names_holders else [] for name in hold.held().names}
        claims = {claim: expiry_s - time.monotonic() for claim, expiry_s in hold.claims.items()}
        news = hold.address, hold.terms.copies, places, claims, self._holds.released(hold.terms.id)
        renewals = {claim: tokens[-1] for claim, tokens in hold.renewals.items()}
        spares = [] if hold.terms.is_findable else hold.terms.spares
        answers = yield [(host, Share(hold.terms.id, host, *news, renewals, spares)) for host in reachable]
        for host, (caller, held) in zip(reachable, answers, strict=True):
            for name in self._holders.keys() & held.names:
                self._holders[name][host] = caller.identity
            for claim in {*held.released}.difference(self._holds.released(hold.terms.id)):
                self._holds.release(hold.terms.id, claim, time.monotonic())
            if held.is_leaving:
                self._leaving.add(caller.identity)
                self._stopping.update([caller.identity] * held.may_stop)
                self._refusals[host] = "it is draining or stopping"
            if held.problem:
                self._failures[host] = held.problem
            else:
                self._answered.add(host)
            self._named.update(held.hosts)
        for name in self._here():
            self._holds.place(hold, name, self._places(name))

    def _keep(self, name: str) -> Keep:
        is_last_resort = self._holds.is_closing and not self._is_safe(name)
        hold, next_parts = self.hold, [each for each in self.hold.next_parts if each.after == name]
        return Keep(
            hold.terms,
            [hold.parts[name].part],
            hold.address,
            is_last_resort,
            next_parts,
            hold.sites,
            hold.is_durable,
        )

    def _hosts(self) -> list[str]:
        """Holders that leave together share the order of spares, or each would add copies of its own."""
        peers, spares = sorted(self.hold.peers), self.hold.terms.spares
        hosts = dict.fromkeys([*spares, *peers] if self.departure else [*peers, *spares])
        return [host for host in hosts if host != self.hold.address]

    def _target(self, name: str, tried: set[tuple[str, str]]) -> str:
        """The best host for a copy of that part, if any is left."""
        sites, is_lacking, peers = self._staying_sites(name), name in self._lacking(), self.hold.peers

        def drawbacks(host: str) -> tuple[float, ...]:
            site, is_new = self._site(host), not self.departure and host not in peers
            return (
                self._has_stalled(host, _AVOID_S),
                shares_domain(site, sites),
                is_new,
                -distance(site, sites),
            )

        for host in self._reachable(sorted(self._hosts(), key=drawbacks)):
            if host in self._holders[name] or (name, host) in tried:
                continue
            if self._has_stalled(host, _SKIP_S):
                self._failures.setdefault(host, "it has just failed to copy another part")
            elif is_lacking or not shares_domain(self._site(host), sites):
                return host
        return ""

    def _has_stalled(self, host: str, within_s: float) -> bool:
        return self._stalled.get(host, -math.inf) > time.monotonic() - within_s

    def _wanted(self, has_turn: bool) -> list[str]:
        if self._aim is Aim.RESCUE:
            return [name for name in self._lacking() if not self._is_safe(name)]
        needy = dict.fromkeys([*self._lacking(), *self._crowded()])
        return [name for name in needy if self.departure or has_turn or self._is_first(name)]

    def _copy(self) -> _Rounds:
        hold = self.hold
        has_turn = hold.turn_s <= time.monotonic()  # The first may be cut off from the hosts that have room.
        hold.turn_s = min(math.inf if has_turn else hold.turn_s, time.monotonic() + _TURN_S)
        tried = set[tuple[str, str]]()
        while targets := {
            name: host for name in self._wanted(has_turn) if (host := self._target(name, tried))
        }:
            names = [name for name, host in targets.items() if host == next(iter(targets.values()))]
            if self._is_unknown(host := targets[names[0]]):
                if problem := (yield [(host, Renew(""))])[0][1].problem:
                    self._failures[host] = problem
                continue
            tried.update((name, host) for name in names)
            requests: Round = [(host, self._keep(name)) for name in names]
            began_s = time.monotonic()
            answers = yield requests
            for _, held in answers:
                if held.is_full or held.is_leaving:
                    self._refusals[host] = held.problem
                elif held.problem:
                    self._failures[host] = held.problem
                    if time.monotonic() > began_s + _SLOW_S:
                        self._stalled[host] = time.monotonic()
            if kept := {caller.address for caller, held in answers if not held.problem}:
                before = self._count_copies()
                yield from self._share(kept, names_holders=True)
                self.has_copied |= self._count_copies() > before  # A holder may have several names.

    def _count_copies(self) -> int:
        return sum(len({own_identity(), *holders.values()}) for holders in self._holders.values())
