"""The hosts on which one generation saves, and which of them is best for a part's next copy."""

from __future__ import annotations

import contextlib
import itertools
import math
import random
import socket
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from functools import partial

from oarlock._controller.generation import Generation
from oarlock._controller.placement.connectors import last_domains
from oarlock._controller.placement.host_domains import HostDomains
from oarlock._controller.saved.client import holds_client
from oarlock._io.addresses import is_loopback, normal_host, resolve, split_address
from oarlock._io.byte_stream import deadline
from oarlock._protocol.domains import Site, shares_domain
from oarlock._protocol.hold_addresses import is_here, on_machine
from oarlock._protocol.holds import Held, Renew
from oarlock.errors import ChannelTimeout, OarlockError

_SPARES = 8
_AVOID_S, _LOOKUP_S, _GREET_S = 60.0, 1.0, 0.5
_SILENT_HOSTS = 2
"""So many in one domain, and the rest are taken for lost until they answer. Each may have cost a save 5 s."""


def _outward_ip(hosts: Iterable[str]) -> str:
    """This machine's address on the way to the first of those that is elsewhere, if any. Nothing is sent."""
    for host in itertools.islice(itertools.filterfalse(is_here, hosts), 1):
        with contextlib.suppress(OSError, OarlockError):
            family, target = resolve(*split_address(host), deadline(_LOOKUP_S, "its lookup"))[0]
            with socket.socket(family, socket.SOCK_DGRAM) as sock:
                sock.connect(target)
                return "" if is_loopback(ip := sock.getsockname()[0]) else normal_host(ip)
    return ""


def farthest_first(taken: Collection[int], count: int) -> Iterator[int]:
    """The positions in a ring, outwards from the middle of the widest gap between those."""
    edges = sorted(taken) or [0]
    start, stop = max(itertools.pairwise([*edges, edges[0] + count]), key=lambda gap: gap[1] - gap[0])
    for step in range(count):
        yield ((start + stop) // 2 + (-step // 2 if step % 2 == 0 else (step + 1) // 2)) % count


class Fleet:
    """Holds while the session's list is `listed`. Its own hosts go by the addresses that workers dial."""

    def __init__(self, generation: Generation, listed: list[str], earlier: Fleet | None) -> None:
        connectors = {node.address: generation.connector_of(node.first) for node in generation.spec.nodes}
        self.own, self.listed, self.secret = list(connectors), listed, generation.secret
        self._as_listed = {host: each.address for host, each in connectors.items()}
        own = {name: host for host, name in self._as_listed.items()}
        self._ring = list(dict.fromkeys([*(own.get(host, str(host)) for host in listed), *self.own]))
        self._positions = {host: at for at, host in enumerate(self._ring)}
        self.domains = HostDomains(listed)
        self.identities = {host: each.agent or host for host, each in connectors.items()}
        self._names = {host: name for host, name in self._as_listed.items() if not is_here(name)}
        """A host that restarts may keep its name and change its address."""
        if any(map(is_here, listed)) and (ip := _outward_ip(listed)):
            self._outward = {host: on_machine(ip, host) for host in filter(is_here, self._ring)}
        else:
            self._outward = {}
        self._failed_at_s: dict[str, float] = earlier._failed_at_s if earlier else {}
        self._slow_at_s: dict[str, float] = earlier._slow_at_s if earlier else {}
        """Those that took long to fail, and have not answered since."""
        self._answered_at_s: dict[str, float] = earlier._answered_at_s if earlier else {}
        self._greeted: set[str] = earlier._greeted if earlier else set()
        self._unknown = {host for host in self._ring if not self.knows_domain(host)}
        self._known_domains = {*map(self._domain, self._ring)}
        self.spare_hosts = self._choose_spares()

    def follows(self, listed: list[str]) -> bool:
        """Whether that list is the same as its own."""
        if listed is not self.listed and listed == self.listed:
            self.listed = listed if HostDomains(listed).listed == self.domains.listed else self.listed
        return listed is self.listed

    def count(self, identities: dict[str, str]) -> int:
        """The list may have one agent under several names."""
        return len(self._ring) - len(identities) + len(set(identities.values()))

    def lasting_names(self, hosts: Collection[str]) -> list[str]:
        """For a handle, which may go to a machine where loopback means another host.

        Addresses stay behind names, for when DNS fails.
        """
        outward = [self._outward[host] for host in hosts if host in self._outward]
        return [*dict.fromkeys([*(self._names.get(host, host) for host in hosts), *hosts, *outward])]

    def _choose_spares(self) -> list[str]:
        """From as many domains as it knows, or else from all parts of the list."""
        others = [host for host in self._ring if host not in self._as_listed]
        random.Random().shuffle(others)  # The shared generator belongs to user code.
        seen, turns = Counter[object](), dict[str, int]()
        for host in others:
            group = self._domain(host) or self._positions[host] * _SPARES // len(self._ring)
            turns[host], seen[group] = seen[group], seen[group] + 1
        others.sort(key=turns.__getitem__)
        return (others[: _SPARES - 2] + self.own + others[_SPARES - 2 : _SPARES])[:_SPARES]

    def _domain(self, host: str) -> str:
        return self.domains.of(self._as_listed.get(host, host))

    def knows_domain(self, host: str) -> bool:
        return self.domains.knows(self._as_listed.get(host, host))

    def site(self, host: str) -> Site:
        return Site(
            self._domain(host), self._positions[host] / len(self._ring) if host in self._positions else -1
        )

    def note_answer(self, host: str, domain: str) -> None:
        last_domains[self._as_listed.get(host, host)] = domain
        self._unknown.discard(host)
        self._known_domains.add(self._domain(host))
        self._answered_at_s[host] = time.monotonic()
        self._slow_at_s.pop(host, None)

    def note_failure(self, host: str, is_slow: bool = False) -> None:
        self._failed_at_s[host] = time.monotonic()
        if is_slow:
            self._slow_at_s[host] = time.monotonic()

    def note_silence(self, host: str) -> None:
        """Saves cannot afford to find out when it is back, or whether its domain has gone with it."""
        self.note_failure(host, is_slow=True)
        if domain := self._domain(host):
            mates = (
                each for each in self._ring if self._domain(each) == domain and each not in self._slow_at_s
            )
            for each in {host, *itertools.islice(mates, _SPARES)} - self._greeted:
                self._greeted.add(each)
                self._greet(each, time.monotonic() + _AVOID_S)

    def _greet(self, host: str, until_s: float) -> None:
        def hear(answer: Held | OarlockError) -> None:
            if isinstance(answer, Held):
                self.note_answer(host, caller.domain)
            elif time.monotonic() < until_s:
                if isinstance(answer, ChannelTimeout):
                    self._slow_at_s.setdefault(host, time.monotonic())  # Answers are compared with its start.
                return holds_client().loop.after(_GREET_S, partial(self._greet, host, until_s))
            else:
                self._slow_at_s.pop(host, None)
            self._greeted.discard(host)

        caller = holds_client().hosts.ask(host, self.secret, Renew(""), hear)

    def best(
        self,
        holders: Collection[str],
        barred: Container[str],
        last: Container[str],
        loads: Mapping[str, int],
        may_ask: bool,
        may_retry: bool,
    ) -> str:
        """The host for another copy of what `holders` have, if any is left.

        `loads` are the copies of this save that hosts have been given from other hosts. With `may_ask`, one
        that has yet to say its domain counts as in another. With `may_retry`, one in another comes first even
        if it has failed lately, unless that took long.
        """
        sites, recent_s = [*map(self.site, holders)], time.monotonic() - _AVOID_S
        is_named, slow = any(each.domain for each in sites), defaultdict[str, list[float]](list)
        for host, at_s in self._slow_at_s.items():
            slow[self._domain(host)] += [at_s] * (at_s > recent_s)
        may_be_apart = (may_ask and self._unknown) or self._known_domains - {each.domain for each in sites}

        def drawbacks(host: str) -> tuple[float, ...]:
            failed_s = max(0, self._failed_at_s.get(host, -math.inf) - recent_s)
            if not is_named:
                return host in last, failed_s
            site, answered_s = self.site(host), self._answered_at_s.get(host, -math.inf)
            is_near = shares_domain(site, sites) or not (may_ask or self.knows_domain(host))
            is_slow = self._slow_at_s.get(host, -math.inf) > recent_s
            doubts = len(slow[site.domain]) if answered_s < min(slow[site.domain], default=-math.inf) else 0
            is_useless = doubts >= _SILENT_HOSTS or (bool(failed_s) and not may_retry)
            return (
                host in last,
                is_slow,
                is_useless,
                is_near and bool(may_be_apart),
                failed_s,
                doubts,
                loads[host],
            )

        # A silent host's neighbours may have gone with it, and their domains may be unknown.
        silent = (host for host, at_s in self._slow_at_s.items() if at_s > recent_s)
        taken = {self._positions[host] for host in (*holders, *silent) if host in self._positions}
        least: tuple[float, ...] = (math.inf,)
        best = ""
        for host in map(self._ring.__getitem__, farthest_first(taken, len(self._ring))):
            if host not in holders and host not in barred and (found := drawbacks(host)) < least:
                best, least = host, found
                if not any(least):
                    break
        return best
