"""The slots that a service keeps on draining hosts while it is down, since those give none out again."""

from __future__ import annotations

import threading
from collections.abc import Collection, Iterable

from oarlock._controller.placement.reservation import Reservation


class DrainedSlots:
    """They outlast failed searches and starts. For the supervisor's threads. Nothing here blocks."""

    def __init__(self) -> None:
        self._lock, self._are_needed = threading.Lock(), False
        self.kept: frozenset[Reservation] = frozenset()

    def review(self, *, are_needed: bool) -> None:
        """Renews them, or gives them up and keeps no more."""
        with self._lock:
            self._are_needed = are_needed
            for each in self.kept:
                each.poll()
                if not (are_needed and each.draining and each.slots):
                    each.close()
            self.kept = frozenset(each for each in self.kept if each.open)

    def keep(self, reservations: Iterable[Reservation]) -> list[Reservation]:
        """Takes over those that it needs, under which nothing may run. Returns the others."""
        with self._lock:
            given = list(reservations)
            self.kept |= {each for each in given if self._are_needed and each.draining and each.slots}
            return [each for each in given if each not in self.kept]

    def hand_over(self, reservations: Collection[Reservation]) -> None:
        with self._lock:
            self.kept = self.kept.difference(reservations)
