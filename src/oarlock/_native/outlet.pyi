from array import array
from typing import TypeAlias

from oarlock._native.counters import Counters
from oarlock._native.ring import Ring
from oarlock._native.tls import Tls

_Outlet: TypeAlias = tuple[int, Tls | None, bytearray]
"""A link, and its unsent bytes. What the link does not take goes there, even if it has failed."""

def answer(
    doorbell: int,
    outlet: _Outlet,
    streams: list[tuple[Counters, tuple[Ring, ...], array[int]]],
    room_bytes: int,
    flags: int,
    received_bytes: int,
    /,
) -> tuple[list[tuple[int, int, int]], int] | None:
    """Clears the doorbell, and sends all replies that are in the rings, and then an ACK.

    A stream has its workers' counters and rings, and its latest words in an ACK, which this updates.
    Returns the index, the size of the replies and whether it moved, for each with news, and the ACK's size.
    With unsent bytes, too little room or a damaged header, it sends nothing, and returns None.
    """

def ask_for_short_turns() -> None:
    """Since Linux 6.12, the calling thread then runs sooner after it wakes. Its share stays the same."""
