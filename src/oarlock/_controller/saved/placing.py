"""Has enough hosts keep each part of one save, and then confirms it. If it fails, they free all of it.

It runs on the client's thread, in rounds. Each asks several hosts at once, and waits for all their answers.
"""

from __future__ import annotations

import itertools
import math
import random
import time
from collections.abc import Callable, Generator, Iterator
from functools import partial
from typing import TypeAlias

from oarlock._controller.generation import Generation
from oarlock._controller.saved.client import holds_client
from oarlock._io.addresses import is_loopback, join_address, split_address
from oarlock._io.callers import Caller
from oarlock._protocol.holds import Confirm, Held, Keep, Part, Release, Terms
from oarlock.errors import OarlockError, Refused, Unavailable

Places: TypeAlias = dict[str, list[str]]
_Round: TypeAlias = list[tuple[str, Keep | Confirm]]
_SPARES, _MOST_FAILURES = 8, 32
_PATIENCE_S = 15.0
"""After a host has failed, others are tried for this long."""
_AVOID_S = 60.0


def _is_here(address: str) -> bool:
    host = split_address(address)[0]
    return host in ("localhost", "0.0.0.0", "::", "::1") or host.startswith("127.")


class Fleet:
    """The hosts on which one generation saves. Its own come first, and the rest in an order of its own."""

    def __init__(self, generation: Generation) -> None:
        connectors = {node.address: generation.connector_of(node.first) for node in generation.spec.nodes}
        self.own, listed = list(connectors), {each.address for each in connectors.values()}
        self.others = [host for host in dict.fromkeys(generation.hosts) if host not in {*listed, *self.own}]
        random.Random().shuffle(self.others)  # The shared generator belongs to user code.
        self.hosts, self.secret = self.own + self.others, generation.secret
        self.identities = {host: each.agent or host for host, each in connectors.items()}
        """Of those that have answered. The list may have one agent under several names."""
        self._own_names = [
            host if _is_here(each.address) else each.address for host, each in connectors.items()
        ]
        """A host that restarts may keep its name and change its address."""
        self.failed_at_s: dict[str, float] = {}

    @property
    def count(self) -> int:
        return len(self.hosts) - len(self.identities) + len(set(self.identities.values()))

    def spares(self) -> list[str]:
        return (self.others[: _SPARES - 2] + self._own_names + self.others[_SPARES - 2 : _SPARES])[:_SPARES]

    def candidates(self, source: str) -> Iterator[str]:
        at, failed = self.own.index(source), []
        for host in itertools.chain(self.own[at + 1 :], self.own[:at], self.others):
            if self.failed_at_s.get(host, -math.inf) > time.monotonic() - _AVOID_S:
                failed.append(host)
            else:
                yield host
        yield from sorted(failed, key=self.failed_at_s.__getitem__)


class Placing:
    def __init__(
        self,
        fleet: Fleet,
        terms: Terms,
        offered: dict[str, list[Part]],
        home: str,
        may_lower: bool,
        on_done: Callable[[Places | OarlockError], object],
    ) -> None:
        """`offered` is by the hosts of the workers. With a `home`, the parts stay only there.

        With `may_lower`, a short list of hosts lowers the number of copies.
        """
        self._least_copies = 1 if may_lower else terms.copies
        self._fleet, self._terms, self._offered, self._home = fleet, terms, offered, home
        self._on_done, self._hosts = on_done, holds_client().hosts
        self._callers: dict[str, Caller] = {}
        self._watchers: list[tuple[Caller, Callable[[OarlockError], None]]] = []
        self._holders: dict[Part, dict[str, str]] = {}
        """By their identities."""
        self._rounds, self._is_over = self._plan(), False

    def begin(self) -> None:
        holds_client().latest_hosts = self._fleet.hosts
        self._ask(next(self._rounds))

    def _plan(self) -> Generator[_Round, list[Held], Places]:
        sources: dict[str, list[Part]] = {host: [] for host in self._offered}
        answers = yield [(host, Keep(self._terms, [*{*parts}])) for host, parts in self._offered.items()]
        for (host, parts), answer in zip(self._offered.items(), answers, strict=True):
            if answer.problem:
                raise _failure("could not keep its own part", {host: answer})
            sources[host] += [part for part in {*parts} if part not in self._holders]
            self._note(host, parts)
        yield from self._spread(sources)
        held: dict[str, list[str]] = {}
        places: Places = {}
        for part, holders in self._holders.items():
            hosts = [self._home] if self._home else list(holders.values())
            places[name := part.name] = list(map(self._address, hosts))
            for host in hosts:
                held.setdefault(host, []).append(name)
        save = self._terms.id
        answers = yield [
            (host, Confirm(save, {n: places[n] for n in names}, self._address(host)))
            for host, names in held.items()
        ]
        for (host, names), answer in zip(held.items(), answers, strict=True):
            if not {*names} <= {*answer.names}:
                raise _failure("lost a copy", {host: answer if answer.problem else Held(problem="it let go")})
        kept = {self._callers[host].identity for host in held}
        self._release([host for host, each in self._callers.items() if each.identity not in {"", *kept}])
        return places

    def _spread(self, sources: dict[str, list[Part]]) -> Generator[_Round, list[Held], None]:
        fleet, failures, overdue_s = self._fleet, dict[str, Held](), math.inf
        candidates = {host: iter([self._home]) if self._home else fleet.candidates(host) for host in sources}
        draining: set[str] = set()
        while True:
            if (count := 1 if self._home else fleet.count) < self._least_copies:
                raise Refused(
                    f"copies={self._least_copies} needs as many hosts, and this session has {count}, so "
                    "nothing was saved: list more hosts, or leave copies out"
                )
            wanted = 2 if self._home else min(self._terms.copies, fleet.count)
            requests: list[tuple[str, Keep]] = []
            for source, parts in sources.items():
                lacking = {part: wanted - len(self._holders[part]) for part in parts}
                while needy := [part for part, count in lacking.items() if count > 0]:
                    host = next(candidates[source], "")
                    if not host or len(failures) >= _MOST_FAILURES or time.monotonic() > overdue_s:
                        raise _failure(
                            f"found too few hosts for {wanted - bool(self._home)} copies", failures
                        )
                    needy = [part for part in needy if host not in self._holders[part].values()]
                    if needy and host not in failures:
                        requests.append(
                            (host, Keep(self._terms, needy, self._address(source), host in draining))
                        )
                        lacking |= {part: lacking[part] - 1 for part in needy}
            if not requests:
                return
            for (host, request), answer in zip(requests, (yield [*requests]), strict=True):
                if answer.is_leaving and not request.is_last_resort:
                    draining.add(host)
                    candidates = {each: itertools.chain(rest, [host]) for each, rest in candidates.items()}
                elif answer.problem:
                    failures[host], fleet.failed_at_s[host] = answer, time.monotonic()
                    overdue_s = min(overdue_s, time.monotonic() + _PATIENCE_S)
                else:
                    self._note(host, request.parts)

    def _note(self, host: str, parts: list[Part]) -> None:
        identity = self._callers[host].identity
        if not self._home:
            self._fleet.identities[host] = identity
        for part in parts:
            self._holders.setdefault(part, {}).setdefault(identity, host)

    def _address(self, host: str) -> str:
        """As other hosts can dial it. To those on other machines, loopback would mean themselves."""
        ip, port = split_address(address := self._callers[host].address)
        if is_loopback(ip):
            for each in self._callers.values():
                if each.own_ip and each.own_ip != ip and not is_loopback(each.own_ip):
                    return join_address(each.own_ip, port)
        return address

    def _ask(self, requests: _Round) -> None:
        answers: dict[int, Held] = {}

        def hear(index: int, answer: Held | OarlockError) -> None:
            answers[index] = answer if isinstance(answer, Held) else Held(problem=str(answer))
            if len(answers) == len(requests) and not self._is_over:
                try:
                    self._ask(self._rounds.send([answers[at] for at in range(len(requests))]))
                except StopIteration as finished:
                    self._end(finished.value)
                except OarlockError as error:
                    self._end(error)

        for index, (host, request) in enumerate(requests):
            caller = self._hosts.ask(host, self._fleet.secret, request, partial(hear, index))
            if host not in self._callers:
                self._callers[host] = caller
                self._watchers.append((caller, watcher := partial(self._lose, host)))
                caller.watchers.add(watcher)

    def _lose(self, host: str, error: OarlockError) -> None:
        if not self._is_over and any(host in each.values() for each in self._holders.values()):
            self._end(_failure("lost a copy", {host: Held(problem=str(error))}))

    def _release(self, hosts: list[str]) -> None:
        for host in hosts:
            self._hosts.ask(host, self._fleet.secret, Release(self._terms.id), bool)

    def _end(self, outcome: Places | OarlockError) -> None:
        self._is_over = True
        while self._watchers:
            caller, watcher = self._watchers.pop()
            caller.watchers.discard(watcher)
        if isinstance(outcome, OarlockError):
            self._release(list(self._callers))
        self._on_done(outcome)


def _failure(what: str, answers: dict[str, Held]) -> OarlockError:
    kind = Refused if answers and all(each.is_full for each in answers.values()) else Unavailable
    reasons = "; ".join(f"{host}: {each.problem}" for host, each in itertools.islice(answers.items(), 4))
    return kind(f"the save {what}, so nothing was saved. {reasons}")
