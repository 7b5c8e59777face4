"""Keeps each saved part on as many hosts as its save had, with no controller, and empties a host that leaves.

Whenever a hold changes, or one of its other hosts goes or comes back, the hold is *checked*: its holders hear
of its claims, and say what they have. The first of them by identity then makes any copy that is missing.
Only a host that is leaving ever gives up a live copy, and only once enough that stay have confirmed theirs.
"""

from __future__ import annotations

import itertools
import math
import time
from collections import OrderedDict
from collections.abc import Callable, Generator, Iterable, Sequence
from functools import partial
from typing import TypeAlias

from msgspec.structs import replace

from oarlock._host.holds import Hold, Holds
from oarlock._io.callers import Caller, Callers
from oarlock._io.handshake import own_identity
from oarlock._io.loop import Loop
from oarlock._protocol.holds import HELD, MAX_SPARES, ROUTE, Held, Keep, Renew, Share
from oarlock.errors import OarlockError

_Round: TypeAlias = list[tuple[str, Keep | Share]]
_Answers: TypeAlias = list[tuple[Caller, Held]]
_Rounds: TypeAlias = Generator[_Round, _Answers, None]
_TICK_S, _RETRY_S = 0.25, 1.0
_GRACE_S = 3.0
"""How long a lost host is waited for. An agent restarts sooner, and restores have the links meanwhile."""
_AT_ONCE, _RETRIES_AT_ONCE = 32, 128


class _Check:
    """One look at one hold."""

    def __init__(self, holds: Holds, hold: Hold, down: dict[str, tuple[float, str]]) -> None:
        self._holds, self.hold, self._down, self.departure = holds, hold, down, holds.departure
        self._holders: dict[str, dict[str, str]] = {name: {} for name in hold.held().names}
        """For each part here, the identities of its other holders, by address."""
        self._leaving = {own_identity()} if self.departure else set()
        self._answered: set[str] = set()
        self._named: set[str] = set()
        self._refusals: dict[str, str] = {}
        self.problem, self.has_copied = "", False
        self.rounds = self._plan()

    def _plan(self) -> _Rounds:
        hold = self.hold
        yield from self._share(hold.peers)
        if self._lacking():
            yield from self._share(self._named - self._answered - {hold.address})
        if self._lacking() and (self.departure or not any(map(self._is_in_grace, hold.peers))):
            yield from self._copy()
        if lacking := self._lacking():
            told = "; ".join(f"{host}: {why}" for host, why in itertools.islice(self._refusals.items(), 4))
            self.problem = told or "its save knows of no further host"
        for name in self._holders.keys() & hold.parts:
            self._holds.place(hold, name, self._places(name))
        if self.departure and self.departure is self._holds.departure:
            self._holds.give_up(hold, self._holders.keys() - lacking)

    def _places(self, name: str) -> list[str]:
        """They include hosts that are out of reach. One that was forgotten could come back and make copies
        of its own, and a release would then free only one of two groups that know nothing of each other."""
        return [*{*self.hold.places.get(name, ())} - self._answered | {*self._holders.get(name, ())}]

    def _is_in_grace(self, host: str) -> bool:
        return host in self._down and self._down[host][0] > time.monotonic() - _GRACE_S

    def _lacking(self) -> list[str]:
        """A copy on a host that is leaving counts for the others, since that host will move it."""
        uncounted = self._leaving if self.departure else set()
        return [
            name
            for name, holders in self._holders.items()
            if name in self.hold.parts
            and len({own_identity(), *holders.values()} - uncounted) < self.hold.terms.copies
        ]

    def _is_first(self, name: str) -> bool:
        return all(own_identity() <= each for each in {*self._holders[name].values()} - self._leaving)

    def _reachable(self, hosts: Iterable[str]) -> Generator[str, None, None]:
        for host in hosts:
            if host in self._down:
                self._refusals[host] = self._down[host][1]
            else:
                yield host

    def _share(self, hosts: set[str], names_holders: bool = False) -> _Rounds:
        hold = self.hold
        if not (reachable := list(self._reachable(hosts))):
            return
        places = {name: self._places(name) if names_holders else [] for name in hold.held().names}
        claims = {claim: expiry_s - time.monotonic() for claim, expiry_s in hold.claims.items()}
        news = hold.address, hold.terms.copies, places, claims, self._holds.released(hold.terms.id)
        answers = yield [(host, Share(hold.terms.id, host, *news)) for host in reachable]
        for host, (caller, held) in zip(reachable, answers, strict=True):
            for name in self._holders.keys() & held.names:
                self._holders[name][host] = caller.identity
            for claim in hold.claims.keys() & held.released:
                self._holds.release(hold.terms.id, claim, time.monotonic())
            if held.is_leaving:
                self._leaving.add(caller.identity)
            if held.problem or held.is_leaving:
                self._refusals[host] = held.problem or "it is draining"
            if not held.problem:
                self._answered.add(host)
            self._named.update(held.hosts)

    def _keep(self, name: str) -> Keep:
        """Holders that are leaving may be about to stop too, so a part that only they have is at risk."""
        others = {*self._holders[name].values()}
        is_at_risk = others <= self._leaving and len(others) <= self.hold.terms.copies
        is_last_resort = self._holds.is_closing and is_at_risk
        return Keep(self.hold.terms, [self.hold.parts[name].part], self.hold.address, is_last_resort)

    def _copy(self) -> _Rounds:
        hold = self.hold
        for host in self._reachable(dict.fromkeys([*sorted(hold.peers), *hold.terms.spares])):
            names = [name for name in self._lacking() if self.departure or self._is_first(name)]
            requests: _Round = [(host, self._keep(name)) for name in names if host not in self._holders[name]]
            if host == hold.address or not requests:
                continue
            answers = yield requests
            if problem := max(held.problem for _, held in answers):
                self._refusals[host] = problem
            if kept := {caller.address for caller, held in answers if not held.problem}:
                before = self._count_copies()
                yield from self._share(kept, names_holders=True)
                self.has_copied |= self._count_copies() > before  # A holder may have several names.

    def _count_copies(self) -> int:
        return sum(len({own_identity(), *holders.values()}) for holders in self._holders.values())


class Repairs:
    def __init__(self, loop: Loop, secret: bytes, holds: Holds) -> None:
        self._loop, self._secret, self._holds = loop, secret, holds
        self._callers = Callers[Held](loop, ROUTE, HELD)
        self._watched: set[str] = set()
        self._down: dict[str, tuple[float, str]] = {}
        """Since when each host has been out of reach, and why."""
        self._recent: dict[str, Hold] = {}
        """They wait a tick, in which a controller's request reaches the other holders too."""
        self._due = OrderedDict[str, Hold]()
        self._running: dict[str, float] = {}
        """When each check that is under way began."""
        self._has_mended, self._stuck_since_s = False, math.inf
        self._further_hosts: Sequence[str] = ()
        self.problem = ""
        """Why the latest hold that lacked a copy did not get it."""
        loop.every(_TICK_S, self._tick)
        loop.every(_RETRY_S, self._retry)

    def leave(self, further_hosts: Sequence[str] = ()) -> None:
        """Begins to move every hold away, or begins again."""
        self._holds.departure, self._stuck_since_s = object(), math.inf
        self._holds.short.clear()
        self._down.clear()
        self._due |= self._holds.by_id
        self._further_hosts = further_hosts or self._further_hosts

    def stay(self) -> None:
        self._holds.departure, self._further_hosts = None, ()
        self._due |= self._holds.short

    @property
    def is_stuck(self) -> bool:
        """Whether this host is leaving, and has for some time found no room for any hold that is left.

        A check that began within that time is waited for, since it may be making a copy.
        """
        return self._stuck_since_s + _GRACE_S < min(self._running.values(), default=time.monotonic())

    def _tick(self) -> None:
        holds = self._holds
        self._due |= self._recent
        self._recent, holds.changed = holds.changed, {}
        is_stuck = holds.departure and holds.short and len(holds.short) == len(holds.by_id)
        self._stuck_since_s = min(self._stuck_since_s, time.monotonic()) if is_stuck else math.inf
        self._start()

    def _retry(self) -> None:
        """Tries a few of the holds that lack a copy, and all of them once that has been of use."""
        holds = self._holds
        for save in list(itertools.islice(holds.short, None if self._has_mended else _RETRIES_AT_ONCE)):
            holds.short.move_to_end(save)
            self._due[save] = holds.short[save]
        self._has_mended = False
        if not (holds.short or self._due or self._running):
            self._down = {host: each for host, each in self._down.items() if host in holds.by_peer}
        for host in {*holds.by_peer, *self._down} - self._watched:
            self._watch(host)

    def _watch(self, host: str) -> None:
        def lose(error: OarlockError) -> None:
            caller.watchers.discard(lose)
            self._watched.discard(host)
            self._note_down(host, error)

        def look() -> None:
            if lose in caller.watchers and (host in self._holds.by_peer and host not in self._down):
                self._loop.after(_RETRY_S, look)
            elif lose in caller.watchers:
                caller.watchers.remove(lose)
                self._watched.remove(host)

        def hear(answer: Held | OarlockError) -> None:
            if isinstance(answer, Held):  # It may have restarted, or missed something, while unwatched.
                self._has_mended |= bool(self._down.pop(host, None))
                self._due |= self._holds.by_peer.get(host, {})
                look()

        self._watched.add(host)
        caller = self._callers.ask(host, self._secret, Renew(""), hear)
        caller.watchers.add(lose)

    def _note_down(self, host: str, error: OarlockError) -> None:
        if host not in self._down:
            self._down[host] = time.monotonic(), str(error)
            self._due |= self._holds.by_peer.get(host, {})

    def _start(self) -> None:
        for _ in range(min(len(self._due), _AT_ONCE - len(self._running))):
            save, hold = self._due.popitem(last=False)
            hold = self._holds.by_id.get(save, hold)
            if save in self._running:
                self._recent[save] = hold
            elif hold.address:
                if self._further_hosts:
                    spares = [*dict.fromkeys([*hold.terms.spares, *self._further_hosts])][-MAX_SPARES:]
                    hold.terms = replace(hold.terms, spares=spares)
                self._running[save] = time.monotonic()
                check = _Check(self._holds, hold, self._down)
                self._advance(check, check.rounds.__next__)
        if self._due and not self._running:
            self._loop.after(0, self._start)

    def _advance(self, check: _Check, step: Callable[[], _Round]) -> None:
        try:
            requests = step()
        except StopIteration:
            return self._end(check)
        answers: dict[int, Held] = {}

        def hear(index: int, answer: Held | OarlockError) -> None:
            if isinstance(answer, OarlockError):
                self._note_down(requests[index][0], answer)
            answers[index] = answer if isinstance(answer, Held) else Held(problem=str(answer))
            if len(answers) == len(requests):
                whole = [(caller, answers[at]) for at, caller in enumerate(callers)]
                self._advance(check, partial(check.rounds.send, whole))
                self._start()

        callers = [
            self._callers.ask(host, self._secret, request, partial(hear, index))
            for index, (host, request) in enumerate(requests)
        ]

    def _end(self, check: _Check) -> None:
        holds, save = self._holds, check.hold.terms.id
        del self._running[save]
        if check.has_copied:
            self._has_mended, self._stuck_since_s = True, math.inf
        if check.departure is not holds.departure:
            self._recent[save] = check.hold
        elif check.problem:
            holds.short[save], self.problem = check.hold, check.problem
        else:
            holds.short.pop(save, None)
