"""What a record holds, and its bytes. No I/O.

The first line has the format and a checksum of the rest, which is JSON. Any change to what is stored, here
or in `calls.py` and `pin_data.py`, needs a new `FORMAT` and a new fixture.
"""

from __future__ import annotations

import re
from typing import TypeVar

import msgspec
from msgspec import Struct
from xxhash import xxh3_128_hexdigest

from oarlock._protocol.spec import Node
from oarlock._version import VERSION
from oarlock.errors import Refused

FORMAT = 1
SET_UP, FN, PREPARE = "set_up", "fn", "prepare"
_HEAD = re.compile(rb"oarlock record (\d{1,9}) (\w*)\n")
_T = TypeVar("_T")


class StoredPin(Struct, frozen=True):
    shards: tuple[str, ...]
    """The names of all that its function loads."""
    hosts: tuple[str, ...]
    """The likeliest to have them."""
    data: bytes


class Entry(Struct, frozen=True):
    """One call of `update`, or while it has no `fn`, of `replace`."""

    id: str
    fn: str = ""
    prepare: str = ""
    args: str = "[]"
    """JSON, with null in place of each handle."""
    handles: tuple[tuple[tuple[int | str, ...], int], ...] = ()
    """Where each goes in `args`, and which of `saves` it is."""
    saves: tuple[bytes, ...] = ()
    """Pickled handles of all the values that it needs."""
    key: str | None = None
    version: str | None = None
    is_between_steps: bool = False
    serial: int = 0
    """The record's, when it took this."""
    pins: dict[str, StoredPin] = {}


class Turn(Struct, frozen=True):
    """A change that a program has begun. Only one is under way at a time."""

    program: str
    entry: Entry


class Record(Struct, frozen=True):
    name: str
    id: str
    serial: int = 0
    """Counts the changes to what is served."""
    files: int = 0
    """The serial at which `set_up` and the updates last read their files anew, or 0 if none has."""
    pins: dict[str, StoredPin] = {}
    updates: tuple[Entry, ...] = ()
    turn: Turn | None = None
    dropped: tuple[Entry, ...] = ()
    """Their saved values have yet to be released."""
    hosts: tuple[str, ...] = ()
    """Those that have been told of it, and so must hear what it lets go of."""

    @property
    def version(self) -> str:
        return (self.updates and self.updates[-1].version) or ""

    @property
    def all_pins(self) -> list[StoredPin]:
        return [pin for pins in (self.pins, *(each.pins for each in self.updates)) for pin in pins.values()]


class Program(Struct, frozen=True):
    """What a program that serves the record says of itself."""

    controller: str
    machine: str
    process: tuple[int, int]
    """Its id and when it began."""
    sessions: tuple[tuple[Node, ...], ...] = ()
    """All that may serve."""
    is_local: bool = False
    serial: int = 0
    """It hands out no session with an older version."""
    taking: int = 0
    """The serial that it is on its way to."""
    problem: str = ""
    """Why it could not take that."""


def encode(value: Record | Program) -> bytes:
    body = msgspec.json.encode(value) + b"\n"
    return f"oarlock record {FORMAT} {xxh3_128_hexdigest(body)}\n".encode() + body


def decode(data: bytes, kind: type[_T], where: str) -> _T:
    if (head := _HEAD.match(data)) and int(head[1]) > FORMAT:
        raise Refused(
            f"{where} has format {int(head[1])}, and Oarlock {VERSION} reads only up to {FORMAT}: upgrade "
            "this program's Oarlock. The record is unchanged"
        )
    try:
        if not head or int(head[1]) < 1 or head[2].decode() != xxh3_128_hexdigest(data[head.end() :]):
            raise ValueError("it fails its checksum")
        return msgspec.json.decode(data[head.end() :], type=kind)
    except ValueError as error:
        raise Refused(
            f"{where} is damaged ({error}), and has been left as it is: put a copy back, or delete it to "
            "start from set_up with no updates"
        ) from None
