"""What agents are told of a service's record. They keep that in memory.

Programs and agents of different versions exchange it, so a new field needs a default.
"""

from __future__ import annotations

from msgspec import Struct

from oarlock._io.frames import decoder_for

ROUTE = "record"
"""Of connections to the agent's port. One `Note` follows, which is answered with True."""
KEPT_SLOTS_S = 60.0
GONE_S = 20.0
"""`oarlock release` leaves a record alone until no host has heard from its programs for this long."""
_CLAIMS = "record of "


class Note(Struct):
    name: str
    sender: str = ""
    """With none, the agent lets go of all that it keeps for the name."""
    serial: int = 0
    version: str = ""
    shards: list[str] = []
    """Those that the record pins."""
    is_fresh: bool = False
    """Its sender has only just read this. So it replaces another's later note: that record has been undone,
    as by a backup."""


class RecordStatus(Struct):
    """It is a part of `HostStatus`, and so only ever grows."""

    name: str
    age_s: float
    """Of the note."""
    version: str
    kept_bytes: int = 0
    kept_slots: int = 0
    """Those of a program that was lost."""
    is_heard: bool = False
    """A program of that name has sent a note, or had a session here, within `GONE_S`."""


NOTE, NOTED = decoder_for(Note), decoder_for(bool)


def claim_of(name: str, update: str) -> str:
    """On the saved values that a recorded update needs. A slash would make it a stand-in."""
    return f"{_CLAIMS}{name.replace('%', '%25').replace('/', '%2F')}#{update}"


def is_claim_of(name: str, claim: str) -> bool:
    return claim == claim_of(name, claim.rpartition("#")[2])


def outlasts_its_program(claim: str) -> bool:
    return claim.startswith(_CLAIMS)
