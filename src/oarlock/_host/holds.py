"""The saved values that a host holds, their time to live and their quota. No I/O, and time is an argument.

Nothing is evicted. Equal parts are stored and counted once, for as long as any hold has them. A part counts
from the moment that it is asked for, so one that is still being copied is sure of its room.
"""

from __future__ import annotations

import math
import mmap
from collections.abc import Iterable
from dataclasses import dataclass, field

from oarlock._host.shard_server import Entry
from oarlock._protocol.holds import OWN_FILE_BYTES, SAVERS_CLAIM, Held, Part, Terms

MAX_HOLDS = 250_000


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
    """By name, the hosts that have each part, this one included."""
    claims: dict[str, float] = field(default_factory=dict)
    """When each expires. Empty until the save is confirmed."""

    def held(self) -> Held:
        names = [name for name, each in self.parts.items() if each.entry]
        return Held(names, list({host for hosts in self.places.values() for host in hosts}))


def cost_bytes(size_bytes: int) -> int:
    return size_bytes + -size_bytes % mmap.PAGESIZE


class Holds:
    def __init__(self, capacity_bytes: int, max_files: int) -> None:
        self.capacity_bytes, self.max_files = capacity_bytes, max_files
        self.saved_bytes = self._files = 0
        self.by_id: dict[str, Hold] = {}
        self.by_name: dict[str, Stored] = {}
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
        return hold

    def remove(self, hold: Hold, names: Iterable[str]) -> None:
        """A hold goes with its last part."""
        for name in hold.parts.keys() & names:
            stored = hold.parts.pop(name)
            stored.holds -= 1
            if not stored.holds:
                self._count(self.by_name.pop(name).part, -1)
        if not hold.parts and self.by_id.get(hold.terms.id) is hold:
            del self.by_id[hold.terms.id]

    def _count(self, part: Part, sign: int) -> None:
        self.saved_bytes += sign * cost_bytes(part.size_bytes)
        self._files += sign * (part.size_bytes > OWN_FILE_BYTES)

    def confirm(self, save: str, places: dict[str, list[str]], now_s: float) -> Held:
        if not (hold := self.by_id.get(save)):
            return Held()
        hold.places |= places
        self._claim(hold, SAVERS_CLAIM, now_s)
        return hold.held()

    def renew(self, save: str, claim: str, now_s: float) -> Held:
        if not (hold := self.by_id.get(save)) or not hold.claims:
            return Held()
        if SAVERS_CLAIM in hold.claims:
            self._claim(hold, SAVERS_CLAIM, now_s)
        if claim != SAVERS_CLAIM:
            self._claim(hold, claim, now_s)
        return hold.held() if claim in hold.claims else Held()

    def _claim(self, hold: Hold, claim: str, now_s: float) -> None:
        hold.claims[claim] = now_s + hold.terms.ttl_s
        self._next_expiry_s = min(self._next_expiry_s, hold.claims[claim])

    def release(self, save: str, claim: str) -> Held:
        if not (hold := self.by_id.get(save)):
            return Held()
        had = hold.held()
        hold.claims.pop(claim, None)
        if not hold.claims:
            self.remove(hold, hold.parts)
        return had

    def expire(self, now_s: float) -> None:
        if now_s < self._next_expiry_s:
            return
        expired, self._next_expiry_s = [], math.inf
        for save, hold in self.by_id.items():
            for claim, expiry_s in hold.claims.items():
                if expiry_s <= now_s:
                    expired.append((save, claim))
                elif expiry_s < self._next_expiry_s:
                    self._next_expiry_s = expiry_s
        for each in expired:
            self.release(*each)
