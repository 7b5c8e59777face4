"""Finds out whether hosts can start a session's workers, while the session still runs elsewhere."""

from __future__ import annotations

import math

from oarlock._controller.placement.placement import Placement, lay_out
from oarlock._controller.placement.reservation import Reservation
from oarlock._controller.session import Session


class _BorrowedPlacement(Placement):
    """Slots that another placement holds and renews."""

    def __init__(self, room: list[Reservation], secret: bytes) -> None:
        super().__init__(sum(counts := [each.slots for each in room]), secret)
        self.reservations, self.nodes = room, lay_out(room, counts)

    def acquire(self) -> None:
        pass

    _fill = acquire

    def release(self, overdue: float = math.inf) -> None:
        self.stop(overdue=overdue)


def try_hosts(session: Session, room: list[Reservation]) -> None:
    """Starts and ends a session with the same settings in those slots. Raises what `Session` does."""
    trial = object.__new__(Session)
    trial._begin(_BorrowedPlacement(room, session._placement.secret), session._settings, session._count)
    trial._end("the session was only a trial of its hosts", keep_slots=True)
