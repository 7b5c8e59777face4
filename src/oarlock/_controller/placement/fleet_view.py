"""What the searches of one process share: what they have seen of hosts, and the right to ask more.

A sighting only decides which hosts are asked first. Slots are taken on nothing but an agent's own answer.
Any thread may use the view, and Ctrl-C may stop one anywhere, so a turn that is not given back lapses.
"""

from __future__ import annotations

import math
import os
import threading
from collections.abc import Container, Mapping, Set
from typing import NamedTuple
from weakref import WeakSet

from oarlock._controller.placement.reservation import Reservation
from oarlock._os.locks import interruptible

MOST_LOOKING = 4
"""Searches that ask hosts at one time. More only share the GIL, and compete for the same offers."""
MOST_DIALS = 256
"""Connections that are being opened. A silent host keeps one for seconds."""
MOST_WATCHED = 256
"""Connections to further full hosts, which recoveries keep to be first in line wherever slots come free."""
_TURN_LAPSES_S = 5.0
_TRUSTED_S = 10.0
"""For this long, a host that had no room or did not answer is asked last, whatever a hint says."""
_RETURN_S = 12.0
"""For a recovery to reach a host after it was last found lost: the finder's dial, a back-off, and its own."""


class _Turn(NamedTuple):
    due_at: float
    lapses_at: float


class Failure(NamedTuple):
    """A whole first pass that found too little."""

    ended_at: float
    slots: int
    urgency: int
    hosts: Set[str]

    def holds_for(self, began_at: float, slots: int, urgency: int, hosts: Set[str]) -> bool:
        is_no_easier = slots >= self.slots and urgency >= self.urgency
        return began_at < self.ended_at and is_no_easier and hosts <= self.hosts


class FleetView:
    def __init__(self) -> None:
        self.rooms: dict[str, int] = {}
        """The free slots of hosts that were seen with some, or are said to have some."""
        self.useless_at: dict[str, float] = {}
        """When each of the others was last seen without any, or failed to answer."""
        self.dials: set[tuple[object, str]] = set()
        self.last_failure: Failure | None = None
        """Unless a search has succeeded since."""
        self.hinted_at: dict[str, float] = {}
        self.unreached_at: dict[str, float] = {}
        """These two are for the agents that keep hints."""
        self.lost_at: dict[str, float] = {}
        """When each last failed a dial, or had a reservation that was silent or closed."""
        self._silent: set[str] = set()
        self._news: dict[str, int] = {}
        self._turns: dict[object, _Turn] = {}
        self._watched = WeakSet[Reservation]()
        self._lock = interruptible(threading.RLock())

    def note(self, host: str, free: int, now: float, *, is_silent: bool = False) -> None:
        (self._silent.add if is_silent else self._silent.discard)(host)
        if free != self.rooms.get(host, 0):
            self._news[host] = free
        if free:
            self.rooms[host] = free
            self.useless_at.pop(host, None)
        else:
            self.rooms.pop(host, None)
            self.useless_at[host] = now

    def seems_useless(self, host: str, now: float) -> bool:
        return now < self.useless_at.get(host, -math.inf) + _TRUSTED_S

    def seems_silent(self, host: str, now: float) -> bool:
        return host in self._silent and self.seems_useless(host, now)

    def was_just_lost(self, host: str, now: float) -> bool:
        return now < self.lost_at.get(host, -math.inf) + _RETURN_S

    def believe(self, hints: Mapping[str, int], hosts: Container[str], now: float) -> None:
        """Only the program's own list says which hosts may be dialled."""
        for host, free in hints.items():
            if host in hosts and not self.seems_useless(host, now):
                self.rooms[host] = free

    def take_news(self, hosts: Container[str]) -> dict[str, int]:
        """The free slots of those that were found otherwise than expected, since the last call."""
        return {
            str(host): self._news.pop(host, free) for host, free in self._news.copy().items() if host in hosts
        }

    def may_watch(self, offer: Reservation) -> bool:
        """If so, it counts against `MOST_WATCHED` for as long as it is open and empty."""
        with self._lock:
            if len(self._watched) >= MOST_WATCHED and offer not in self._watched:
                self._watched = WeakSet(each for each in self._watched if each.open and not each.slots)
            if len(self._watched) < MOST_WATCHED:
                self._watched.add(offer)
            return offer in self._watched

    def ask_for_turn(self, search: object, due_at: float, now: float) -> int:
        """Returns how many searches it must wait for. Ask again to stay in the queue, or to keep the turn."""
        with self._lock:
            turns = self._turns
            due_at = turns[search].due_at if search in turns else due_at
            others = (
                turn for each, turn in turns.copy().items() if each is not search and turn.lapses_at > now
            )
            ahead = sum(turn.due_at < due_at or turn.due_at == -math.inf for turn in others)
            to_wait_for = 0 if due_at == -math.inf else max(0, ahead + 1 - MOST_LOOKING)
            turns[search] = _Turn(due_at if to_wait_for else -math.inf, now + _TURN_LAPSES_S)
            return to_wait_for

    @property
    def looking(self) -> int:
        return min(max(1, len(self._turns)), MOST_LOOKING)

    def end_turn(self, search: object) -> None:
        self._turns.pop(search, None)


_views: dict[int, FleetView] = {}


def own_view() -> FleetView:
    """A forked child starts afresh, since its parent's searches do not run in it."""
    return _views.setdefault(os.getpid(), FleetView())
