"""What a store and its clients say to each other, and the limits on it.

The store opens each connection with a `WELCOME` frame whose number is the client's id. The client then
sends one numbered request at a time, and each gets one reply with the same number. A reply's detail is how
many went to other clients since this one's last.

A request over `SMALL_BYTES` needs room at the store first. A `RESERVE` frame asks for it, with the size as
its detail, and gets `OK` or `AGAIN`.
"""

from __future__ import annotations

from typing import Annotated, TypeAlias

import msgspec

from oarlock._io.frames import decoder_for

ROUTE, LASTING_ROUTE = "store", "lasting"
OK, MISSING, REFUSED, ENDED, WELCOME = range(1, 6)
"""The kinds of frame that a store sends. The first four hold a result, a key, a reason and a `Cause`."""
AGAIN = 6
"""The request has changed nothing, and never will. Ask again, under a new number."""
RECEIVING = 7
"""No reply, but a sign of life on a slow link. Either end sends it while a large frame comes in.
Its detail is how many bytes have come."""
RESERVE = 8
HELD = 9
"""Like `RECEIVING`, for a request that waits for the store's lease. It is progress only for a client in the
session, whose own lease bounds the wait."""
UNLEASED = 1
"""The detail of a request that need not wait for that lease."""

UNCOUNTED = "oarlock/imports/"
"""Keys that begin so come and go as workers import, and `NumKeys` leaves them out."""
MAX_KEY_CHARS = 1024
MAX_VALUE_BYTES = 8 << 20
MAX_KEYS = 4096
"""In one request."""
SMALL_BYTES = 64 << 10
"""A request or reply of up to this size never waits for room."""
RECEIPT_S = 0.25
IDLE_S = 5.0
"""A connection that has been unused for this long gives way, if the store has no room for a new one."""
MAX_HOLD_S = 0.5
"""A wait is answered by then and asked again, so a live store is never silent for longer."""
COUNTER_RANGE = range(-(1 << 63), 1 << 63)
FORGOTTEN = "the store has dropped its record of this write, which took effect once or not at all"

# The decoder checks these lengths before it allocates the items.
Keys: TypeAlias = Annotated[list[str], msgspec.Meta(max_length=MAX_KEYS)]
Items: TypeAlias = Annotated[dict[str, bytes], msgspec.Meta(max_length=MAX_KEYS)]


class Request(msgspec.Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class Write(Request):
    """A request that must take effect at most once."""


class Get(Request, tag=0):
    key: str


class MultiGet(Request, tag=1):
    keys: Keys


class Wait(Request, tag=2):
    """Answered with the store's count of deletions, and a byte for each key: whether it has existed.

    `since` is that count from the reply before, so no key can come and go unseen between two requests.
    The answer is held for up to `hold_s`, until the last of the missing keys is set.
    `age_s` is how long ago the wait began. It only ever causes a refusal, since a clock can stand still.
    """

    keys: Keys
    hold_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_HOLD_S)]
    since: int | None = None
    age_s: float = 0.0


class NumKeys(Request, tag=3):
    pass


class Set(Write, tag=4):
    items: Items


class Add(Write, tag=5):
    key: str
    amount: int


class CompareSet(Write, tag=6):
    key: str
    expected: bytes | None
    desired: bytes


class Append(Write, tag=7):
    key: str
    value: bytes


class Delete(Write, tag=8):
    key: str


class Retire(Request, tag=9):
    """No write from that client id takes effect after this."""

    client: int


REQUEST = decoder_for(Get | MultiGet | Wait | NumKeys | Set | Add | CompareSet | Append | Delete | Retire)
RESUME = decoder_for(int)
"""The body of a `Hello`, if any: the id that the client had on its last connection."""


def nearby_name(generation: str) -> str:
    """Of the Unix socket on which a store also listens."""
    return f"oarlock-store-{generation}"
