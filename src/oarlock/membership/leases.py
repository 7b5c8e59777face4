"""What controllers and operators say to an agent about its slots.

A lease lasts no longer than its connection. Requests are numbered, and each `Held` carries the number
of the last one that has been carried out.
"""

from __future__ import annotations

from msgspec import Struct

from oarlock.membership.timing import LINK_SILENCE_S
from oarlock.wire.frames import decoder_for

DEFAULT_PORT = 7420
RENEW_S = 0.5
LAPSE_S = LINK_SILENCE_S
"""A lease ends when nothing runs under it and its controller has been silent for this long."""


class Take(Struct, tag=True):
    """Makes the lease hold `slots`, or as many as there are. It never shrinks under running workers."""

    slots: int


class Stop(Struct, tag=True):
    """Kills whatever runs under the lease. Carried out once it has gone."""

    keep_slots: bool


class Renew(Struct, tag=True):
    """Shows that the controller lives. Answered at once."""


class Held(Struct, tag=True):
    """An agent's greeting, and its answer to everything. `free` is what the lease could add just now."""

    lease: str
    slots: int
    free: int
    capacity: int


class LeaseStatus(Struct):
    """The fields after `slots` are empty between generations."""

    controller: str
    slots: int
    generation: str = ""
    workers: int = 0
    ranks: list[int] = []
    store: str = ""


class HostStatus(Struct):
    slots: int
    leased: int
    draining: bool
    problem: str
    """Why the agent cannot start workers, if it cannot."""
    kept_bytes: int
    leases: list[LeaseStatus]

    @property
    def free(self) -> int:
        return 0 if self.draining or self.problem else self.slots - self.leased


TO_AGENT, FROM_AGENT = decoder_for(Take | Stop | Renew), decoder_for(Held)
HOST_STATUS = decoder_for(HostStatus)
