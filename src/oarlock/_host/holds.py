"""The saved values that a host holds, their time to live and their quota. No I/O, and time is an argument.

Nothing is evicted. Equal parts are stored and counted once, for as long as any hold has them. A part counts
from the moment that it is asked for, so one that is still being copied is sure of its room.
"""

from __future__ import annotations

import math
import mmap
import sys
from collections import Counter, OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field

from oarlock._host.shard_server import Entry
from oarlock._protocol.holds import OWN_FILE_BYTES, SAVERS_CLAIM, Held, Part, Share, Terms

MAX_HOLDS = 250_000
_SLACK_S = 0.25
"""Holders agree on an expiry only this closely. Otherwise each message's delay would put it off."""


@dataclass(eq=False, slots=True)
class Stored:
    part: Part
    entry: Entry | None = None
    """None while it is being copied, or if it was found damaged."""
    holds: int = 0


@dataclass(eq=False, slots=True)
class Hold:
    terms: Terms
    parts: dict[str, Stored] = field(default_factory=dict)
    places: dict[str, list[str]] = field(default_factory=dict)
    """By name, the other hosts that have each part."""
    claims: dict[str, float] = field(default_factory=dict)
    """When each expires. Empty until the save is confirmed."""
    address: str = ""
    """This host's, once it is confirmed."""

    @property
    def peers(self) -> set[str]:
        return {host for hosts in self.places.values() for host in hosts}

    def held(self) -> Held:
        names = [name for name, each in self.parts.items() if each.entry]
        return Held(names, list(self.peers))


def cost_bytes(size_bytes: int) -> int:
    return size_bytes + -size_bytes % mmap.PAGESIZE


class Holds:
    def __init__(self, capacity_bytes: int, max_files: int) -> None:
        self.capacity_bytes, self.max_files = capacity_bytes, max_files
        self.saved_bytes = self._files = 0
        self.by_id: dict[str, Hold] = {}
        self.by_name: dict[str, Stored] = {}
        self.by_peer: dict[str, dict[str, Hold]] = {}
        self.owners_bytes = Counter[str]()
        self.changed: dict[str, Hold] = {}
        """Those of which the other holders have yet to hear. They may have gone from here."""
        self.short = OrderedDict[str, Hold]()
        """Those that were found to lack a copy."""
        self._released = OrderedDict[str, tuple[float, tuple[str, ...]]]()
        """For each save, until when a host that missed it might still have a claim, and which claims."""
        self.departure: object = None
        """Stands for this host's latest decision to leave, unless it stays."""
        self.is_closing = False
        self._next_expiry_s = math.inf

    def refusal(self, save: str, parts: Iterable[Part]) -> str:
        """Why these do not fit, if they do not."""
        sizes = [part.size_bytes for part in parts if part.name not in self.by_name]
        if self.saved_bytes + (more_bytes := sum(map(cost_bytes, sizes))) > self.capacity_bytes:
            return (
                f"it has no room for {more_bytes} more bytes of saved values, with {self.saved_bytes} of "
                f"{self.capacity_bytes} in use: release some, or raise its OARLOCK_SAVE_MIB"
            )
        if self._files + sum(each > OWN_FILE_BYTES for each in sizes) > self.max_files:
            return (
                f"it has descriptors for only {self.max_files} large parts: release some, or raise ulimit -n"
            )
        if save not in self.by_id and len(self.by_id) >= MAX_HOLDS:
            return f"it holds {MAX_HOLDS} saved values, which is the limit: release some"
        return ""

    def add(self, terms: Terms, parts: Iterable[Part]) -> Hold:
        """Takes the room. The caller then gives each part its entry, unless it has one already."""
        hold = self.by_id.setdefault(terms.id, Hold(terms))
        for part in parts:
            if (name := part.name) not in hold.parts:
                if name not in self.by_name:
                    self.by_name[name] = Stored(part)
                    self._count(part, 1)
                hold.parts[name] = self.by_name[name]
                hold.parts[name].holds += 1
                self.owners_bytes[hold.terms.owner] += part.size_bytes
        return hold

    def remove(self, hold: Hold, names: Iterable[str]) -> None:
        """A hold goes with its last part."""
        for name in hold.parts.keys() & names:
            stored = hold.parts.pop(name)
            stored.holds -= 1
            self.owners_bytes[hold.terms.owner] -= stored.part.size_bytes
            if not self.owners_bytes[hold.terms.owner]:
                del self.owners_bytes[hold.terms.owner]
            if not stored.holds:
                self._count(self.by_name.pop(name).part, -1)
        if not hold.parts and self.by_id.get(hold.terms.id) is hold:
            del self.by_id[hold.terms.id]
            self.short.pop(hold.terms.id, None)
            self._forget_peers(hold, hold.peers)

    def give_up(self, hold: Hold, names: Iterable[str]) -> None:
        """Removes parts that the other holders may be counting on."""
        if names := hold.parts.keys() & names:
            self.remove(hold, names)
            self.changed[hold.terms.id] = hold

    def place(self, hold: Hold, name: str, hosts: Iterable[str]) -> None:
        before = hold.peers
        hold.places[name] = [sys.intern(host) for host in hosts if host != hold.address]
        self._forget_peers(hold, before - hold.peers)
        for host in hold.places[name]:
            self.by_peer.setdefault(host, {})[hold.terms.id] = hold

    def _forget_peers(self, hold: Hold, hosts: Iterable[str]) -> None:
        for host in hosts:
            del self.by_peer[host][hold.terms.id]
            if not self.by_peer[host]:
                del self.by_peer[host]

    def _count(self, part: Part, sign: int) -> None:
        self.saved_bytes += sign * cost_bytes(part.size_bytes)
        self._files += sign * (part.size_bytes > OWN_FILE_BYTES)

    def confirm(self, save: str, places: dict[str, list[str]], address: str, now_s: float) -> Held:
        if not (hold := self.by_id.get(save)):
            return Held()
        hold.address = sys.intern(address)
        for name in hold.parts.keys() & places:
            hold.terms.copies = min(hold.terms.copies, len(places[name]))  # The list of hosts may be short.
            self.place(hold, name, {*places[name], *hold.places.get(name, ())})
        self._claim(hold, SAVERS_CLAIM, now_s + hold.terms.ttl_s)
        return hold.held()

    def share(self, news: Share, sent_s: float) -> Held:
        if hold := self.by_id.get(news.id):
            hold.address, hold.terms.copies = hold.address or sys.intern(news.address), news.copies
            for claim in news.claims.keys() - self.released(news.id):
                if sent_s + news.claims[claim] > hold.claims.get(claim, -math.inf) + _SLACK_S:
                    self._claim(hold, claim, sent_s + news.claims[claim])
            for name in hold.parts:
                known = {*hold.places.get(name, ())}
                told = {news.sender, *news.places[name]} - {hold.address} if name in news.places else set()
                if (hosts := known - {news.sender} | told) != known:
                    self.place(hold, name, hosts)
                    self.changed[news.id] = hold
            for claim in news.released:
                self.release(news.id, claim, sent_s)
            if not hold.claims:  # It expired while it was being copied here.
                self.remove(hold, hold.parts)
        held = hold.held() if hold and hold.claims else Held()
        held.is_leaving, held.released = bool(self.departure), self.released(news.id)
        return held

    def renew(self, save: str, claim: str, now_s: float) -> Held:
        if not (hold := self.by_id.get(save)) or not hold.claims:
            return Held()
        if SAVERS_CLAIM in hold.claims:
            self._claim(hold, SAVERS_CLAIM, now_s + hold.terms.ttl_s)
        if claim != SAVERS_CLAIM:
            self._claim(hold, claim, now_s + hold.terms.ttl_s)
        return hold.held() if claim in hold.claims else Held()

    def _claim(self, hold: Hold, claim: str, expiry_s: float) -> None:
        hold.claims[claim], self.changed[hold.terms.id] = expiry_s, hold
        self._next_expiry_s = min(self._next_expiry_s, expiry_s)

    def released(self, save: str) -> tuple[str, ...]:
        return self._released[save][1] if save in self._released else ()

    def release(self, save: str, claim: str, now_s: float) -> Held:
        if not (hold := self.by_id.get(save)):
            return Held()
        had = hold.held() if hold.claims else Held()  # Or the search would end short of the real holders.
        if claim in hold.claims:
            self._released[save] = now_s + hold.terms.ttl_s, (*self.released(save)[-64:], claim)
            self.changed[save] = hold
        self._end_claim(hold, claim)
        return had

    def _end_claim(self, hold: Hold, claim: str) -> None:
        hold.claims.pop(claim, None)
        if not hold.claims:
            self.remove(hold, hold.parts)

    def expire(self, now_s: float) -> None:
        released = self._released
        while released and (len(released) > MAX_HOLDS or next(iter(released.values()))[0] <= now_s):
            released.popitem(last=False)
        if now_s < self._next_expiry_s:
            return
        expired, self._next_expiry_s = [], math.inf
        for hold in self.by_id.values():
            for claim, expiry_s in hold.claims.items():
                if expiry_s <= now_s:
                    expired.append((hold, claim))
                elif expiry_s < self._next_expiry_s:
                    self._next_expiry_s = expiry_s
        for each in expired:
            self._end_claim(*each)
