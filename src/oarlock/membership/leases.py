"""What a controller and an agent say about slots. A lease lasts no longer than its connection."""

from __future__ import annotations

from msgspec import Struct

from oarlock.wire.frames import decoder_for


class Take(Struct, tag=True):
    """Asks for as many as possible of `slots`."""

    slots: int


class Stop(Struct, tag=True):
    """Kills whatever runs under the lease. Answered once it has gone."""


class Held(Struct, tag=True):
    """The answer to every request: what the lease now holds."""

    lease: str
    slots: int


TO_AGENT, FROM_AGENT = decoder_for(Take | Stop), decoder_for(Held)
