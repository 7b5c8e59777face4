"""A session's place among those that wait for slots. Agents compare places, so all agree with no master."""

from __future__ import annotations

import contextlib
import enum
import time

from oarlock._controller.placement.reservation import Reservation, asked


class Urgency(enum.IntEnum):
    RECOVERY = 0
    NEW = 1
    STANDBY = 2


class Place:
    """Within an urgency, whoever came first goes first. A wrong clock makes that unfair, and nothing worse.

    Of recoveries the smallest goes first: they are no endless stream, and one that cannot fit must not keep
    many others down.
    """

    def __init__(self, urgency: Urgency = Urgency.NEW, workers: int = 0, stay_s: float = 0) -> None:
        """Slots are set aside for it even between searches, until it has come no nearer for `stay_s`."""
        self.urgency, self._stay_s, self._stays_until = urgency, stay_s, time.monotonic() + stay_s
        self._most_room = 0
        self.order = int(urgency), workers if urgency is Urgency.RECOVERY else 0, time.time()
        self._workers, self.is_left, self._awaits_room = workers, False, False
        self._waiting: dict[Reservation, int] = {}

    @property
    def may_stay(self) -> bool:
        return not self.is_left and time.monotonic() < self._stays_until

    def note_room(self, room: int) -> None:
        """What a search found, before it gave up."""
        if room > self._most_room:
            self._most_room, self._stays_until = room, time.monotonic() + self._stay_s

    def renew(self) -> list[str]:
        """Returns the hosts at which it stayed. Without this, agents forget it after `LAPSE_S`."""
        for each in (waiting := self._waiting.copy()):
            each.poll()
        return [each.connector.host for each in waiting]

    def has_got_room(self) -> bool:
        """True once, when enough has been set aside since the last search."""
        if not (self._awaits_room and self.may_stay and self.renew()):
            return False
        room = sum(min(each.room, wanted) for each, wanted in self._waiting.copy().items())
        self._awaits_room = room < self._workers
        return room >= self._workers

    def stay_at(self, waiting: dict[Reservation, int]) -> None:
        """Takes over reservations, each with the slots that it waits for, and closes those that it had."""
        if (noted := asked.get()) is not None:
            noted.difference_update(waiting)  # Or the placement that has failed would release them.
        with contextlib.suppress(KeyError):  # Another thread may be leaving too.
            while True:
                self._waiting.popitem()[0].close()
        self._waiting |= waiting
        self._awaits_room = bool(waiting)

    def leave(self) -> None:
        self.is_left = True
        self.stay_at({})
