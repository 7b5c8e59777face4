"""What the log of holds has for a save. A new field needs a default, and any other change a new format.

Expiries are by the folder's clock, which runs only while its agent does.
"""

from __future__ import annotations

import math
from collections.abc import Mapping

import msgspec
from msgspec import Struct

from oarlock._host.holds import Hold
from oarlock._host.state.part_store import File
from oarlock._protocol.domains import Site
from oarlock._protocol.holds import NextPart, Terms

CLOCK = ""
"""Its key. No save has that id."""


class Kept(Struct):
    terms: Terms
    address: str
    files: dict[str, int]
    """The size of each."""
    places: dict[str, list[str]]
    claims: dict[str, tuple[float | None, bytes]]
    """When each expires, if ever, and its latest renewal."""
    next_parts: tuple[NextPart, ...] = ()
    sites: dict[str, Site] = {}


class Record(Struct, omit_defaults=True):
    kept: Kept | None = None
    released: tuple[str, ...] = ()


RECORD = msgspec.json.Decoder(Record)


def kept_of(hold: Hold, files: Mapping[str, File], clock_offset_s: float) -> Kept | None:
    """Only what is confirmed, and wholly on disk."""
    if not hold.claims or not (
        sizes := {each.path: each.size_bytes for each in files.values() if not each.missing}
    ):
        return None
    claims = {
        claim: (
            None if expiry_s == math.inf else round(expiry_s + clock_offset_s, 3),
            hold.renewals[claim][-1],
        )
        for claim, expiry_s in hold.claims.items()
    }
    return Kept(hold.terms, hold.address, sizes, hold.places, claims, hold.next_parts, hold.sites)
