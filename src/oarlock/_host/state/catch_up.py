"""Brings back the holds that an earlier agent left in the folder.

Each comes back once its parts are verified, and the hosts that may know better have been heard: its other
holders, its spares, and any that those name. They tell of releases and renewals that it missed. Requests
about it wait meanwhile. A lone holder must not lose a save, so hosts that do not answer are waited for only
a while. They are asked until they do, since one may know of a release.
"""

from __future__ import annotations

import math
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from oarlock._host.holds import Holds, cost_bytes
from oarlock._host.part_files import PartFiles
from oarlock._host.state.location import ANY_ADDRESS
from oarlock._host.state.part_store import File, Loading
from oarlock._host.state.records import Kept
from oarlock._host.state.shelf import Shelf
from oarlock._io.addresses import join_address
from oarlock._io.callers import Caller, Callers
from oarlock._io.handshake import own_identity
from oarlock._io.loop import Loop
from oarlock._protocol.domains import Site
from oarlock._protocol.holds import Held, Look, Renew
from oarlock._protocol.timing import PING_S
from oarlock.errors import OarlockError

ALONE_S = 10.0
_RETRY_S, _BACK_OFF, _LONGEST_RETRY_S = 0.25, 0.05, 5.0
_AT_ONCE = 64
"""Questions to one host."""


@dataclass(eq=False, slots=True)
class _Returning:
    kept: Kept
    claims: dict[str, tuple[float, bytes]]
    """The seconds that each has left, and its latest renewal."""
    loadings: list[Loading] = field(default_factory=list)
    asked: set[str] = field(default_factory=set)
    awaited: set[str] = field(default_factory=set)
    unheard: set[str] = field(default_factory=set)
    """These include the hosts that have failed to answer, and are no longer awaited."""
    released: set[str] = field(default_factory=set)
    own_addresses: list[str] = field(default_factory=list)
    """Those at which it has reached itself."""
    own_ip: str = ""
    found: dict[str, str] = field(default_factory=dict)
    """By a part's name, another host that has it."""

    @property
    def peers(self) -> set[str]:
        return {host for hosts in self.kept.places.values() for host in hosts}

    def hear(self, caller: Caller, held: Held) -> None:
        if caller.identity == own_identity():
            return self.own_addresses.append(caller.address)
        self.own_ip = caller.own_ip
        self.released.update(held.released)
        self.found |= dict.fromkeys(held.names, caller.address)
        for claim, (left_s, token) in held.claims.items():
            own_s, own_token = self.claims.get(claim, (-math.inf, b""))
            # From one renewal, time has run while either host did. Of two renewals, the later counts.
            if left_s < own_s if token == own_token else left_s > own_s:
                self.claims[claim] = left_s, token

    @property
    def places(self) -> dict[str, list[str]]:
        """The other holders may have new addresses too."""
        return {
            name: [*{*hosts, self.found[name]}]
            if name in self.found and self.unheard.issuperset(hosts)
            else hosts
            for name, hosts in self.kept.places.items()
        }

    def address(self, ip: str, port: int) -> str:
        """Of an agent that listens there. A host may come back with another address, as a pod does."""
        if self.own_addresses:
            return self.kept.address if self.kept.address in self.own_addresses else self.own_addresses[0]
        ip = self.own_ip if ip in ANY_ADDRESS else ip
        return join_address(ip, port) if ip else self.kept.address


class CatchUp:
    def __init__(
        self, loop: Loop, callers: Callers[Held], secret: bytes, holds: Holds, shelf: Shelf, memory: PartFiles
    ) -> None:
        self._loop, self._callers, self._secret, self._holds = loop, callers, secret, holds
        self._shelf, self._memory, self._began_s = shelf, memory, 0.0
        self._returning: dict[str, _Returning] = {}
        self._questions: dict[str, deque[str]] = {}
        """By host, the saves that it has yet to be asked about."""
        self._open: dict[str, int] = {}
        """How many requests each of those has."""
        self._deferred: dict[str, list[Callable[[str], object]]] = {}
        self._unread: list[Callable[[], object]] = []
        self._counts = {"back": 0, "released": 0, "with a damaged part": 0}
        self.listening = "", 0
        """The agent's IP address and port."""
        shelf.on_return = self._begin
        loop.every(PING_S, self._tick)

    @property
    def count(self) -> int:
        """Of the values that have yet to come back. Until the log has been read, it may have some."""
        return len(self._returning) if self._shelf.is_read else not self._shelf.folder.problem

    def defers(self, save: str, is_look: bool, go_on: Callable[[str], object]) -> bool:
        """If so, `go_on` comes later, with the problem if the value cannot come back for now.

        Hosts that return together look at each other, so that waits only for the log.
        """
        if not self._shelf.is_read and not self._shelf.folder.problem:
            self._unread.append(lambda: self.defers(save, is_look, go_on) or go_on(""))
        elif save in self._returning and not is_look:
            self._deferred.setdefault(save, []).append(go_on)
        else:
            return False
        return True

    def look(self, save: str) -> Held | None:
        if not (each := self._returning.get(save)):
            return None
        names = [loading.file.name for loading in each.loadings]
        return Held(
            names, [*each.peers], released=(*each.released, *self._holds.released(save)), claims=each.claims
        )

    def _begin(self, found: dict[str, Kept], clock_s: float) -> None:
        self._began_s, loadings = time.monotonic(), dict[File, Loading]()
        for save, kept in found.items():
            claims = {
                claim: (math.inf if expiry_s is None else expiry_s - clock_s, token)
                for claim, (expiry_s, token) in kept.claims.items()
            }
            each = self._returning[save] = _Returning(kept, claims)
            for file in self._shelf.parts.by_save.get(save, {}).values():
                if file not in loadings:
                    loadings[file] = Loading(self._loop, self._shelf.folder, self._memory, file, self._loaded)
                    self._holds.awaited_bytes += cost_bytes(file.size_bytes)
                each.loadings.append(loadings[file])
            self._ask_about(save, [kept.address, *each.peers, *kept.terms.spares])
        self._loop.after(ALONE_S, lambda: [*map(self._check, [*self._returning])])
        self._loop.after(0, self._tick)

    def _loaded(self, loading: Loading) -> None:
        for save in [*loading.file.saves]:
            self._check(save)

    def _ask_about(self, save: str, hosts: Iterable[str]) -> None:
        each = self._returning[save]
        for host in {*hosts} - each.asked:
            for group in (each.asked, each.awaited, each.unheard):
                group.add(host)
            if host not in self._questions:
                self._questions[host], self._open[host] = deque(), 0
                self._greet(host)
            self._questions[host].append(save)

    def _greet(self, host: str) -> None:
        """A host of version 1 would hang up at a `Look`."""
        wanted = (
            save for save in self._questions[host] if save in self._returning or save in self._holds.by_id
        )
        self._questions[host], self._open[host] = deque(wanted), self._open[host] + 1
        self._callers.ask(host, self._secret, Renew(""), partial(self._hear_greeting, host))

    def _hear_greeting(self, host: str, answer: Held | OarlockError) -> None:
        while isinstance(answer, Held) and answer.version < 2 and self._questions[host]:
            self._strike_off(host, self._questions[host].popleft())
        self._go_on(host, isinstance(answer, Held))

    def _go_on(self, host: str, has_answered: bool) -> None:
        questions = self._questions[host]
        self._open[host] -= 1
        while has_answered and questions and self._open[host] < _AT_ONCE:
            self._look(host, questions.popleft())
        if self._open[host]:
            return
        if not questions:
            del self._questions[host], self._open[host]
            return
        waited_s = time.monotonic() - self._began_s
        self._loop.after(min(_RETRY_S + _BACK_OFF * waited_s, _LONGEST_RETRY_S), partial(self._greet, host))
        for save in self._returning.keys() & questions:
            self._returning[save].awaited.discard(host)
            self._check(save)

    def _look(self, host: str, save: str) -> None:
        def hear(answer: Held | OarlockError) -> None:
            if not isinstance(answer, Held) or answer.problem:
                self._questions[host].append(save)
            elif each := self._returning.get(save):
                each.hear(caller, answer)
                self._ask_about(save, answer.hosts)
                self._strike_off(host, save)
            else:
                for claim in answer.released:
                    self._holds.release(save, claim, time.monotonic())
            self._go_on(host, isinstance(answer, Held) and not answer.problem)

        self._open[host] += 1
        caller = self._callers.ask(host, self._secret, Look(save), hear)

    def _strike_off(self, host: str, save: str) -> None:
        if each := self._returning.get(save):
            each.awaited.discard(host)
            each.unheard.discard(host)
            self._check(save)

    def _check(self, save: str) -> None:
        if (
            not (each := self._returning.get(save))
            or each.awaited
            or not all(one.is_done for one in each.loadings)
        ):
            return
        if (
            each.unheard <= {each.kept.address}
            or each.peers - each.unheard
            or time.monotonic() >= self._began_s + ALONE_S
        ):
            self._bring_back(save, self._returning.pop(save))

    def _bring_back(self, save: str, each: _Returning) -> None:
        holds, kept, now_s = self._holds, each.kept, time.monotonic()
        self._shelf.returning.remove(save)
        sound = [(one.file, *one.found) for one in each.loadings if one.found]
        for loading in each.loadings:
            if loading.file.saves.isdisjoint(self._returning):
                holds.awaited_bytes -= cost_bytes(loading.file.size_bytes)
        hold = holds.add(kept.terms, [part for _, part, _ in sound])
        hold.is_durable, hold.address = True, each.address(*self.listening)
        hold.take_note(kept.next_parts, kept.sites | {hold.address: kept.sites.get(kept.address, Site())})
        for file, part, entry in sound:
            hold.parts[part.name].entry = hold.parts[part.name].entry or entry
            self._shelf.parts.share(file)
        self._shelf.parts.keep_only(save, hold.parts)
        holds.bring_back(hold, each.places, each.claims, each.released, now_s)
        is_damaged = len(sound) < len(each.loadings)
        self._counts[
            "with a damaged part" if is_damaged else "back" if save in holds.by_id else "released"
        ] += 1
        if not self._returning:
            counts = ", ".join(f"{count} {what}" for what, count in self._counts.items())
            self._shelf.folder.log(f"has read the saved values in {self._shelf.folder.path}: {counts}")
        for go_on in self._deferred.pop(save, ()):
            go_on("")

    def _tick(self) -> None:
        problem = self._shelf.folder.problem
        if self._shelf.is_read or problem:
            unread, self._unread = self._unread, []
            for go_on in unread:
                go_on()
        for save in [*self._deferred]:
            unloaded = [one.problem or problem for one in self._returning[save].loadings if not one.is_done]
            if cause := max(unloaded, default=""):
                for deferred in self._deferred.pop(save):
                    deferred(cause)
