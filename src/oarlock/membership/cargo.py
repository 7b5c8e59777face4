"""The vocabulary of bulk lanes and of the shelf, and how a kept shard is named.

A lane carries one request at a time. Its receiver answers with any number of empty frames, which say that
it is getting on, and then with one verdict.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Sequence

from msgspec import Struct
from xxhash import xxh3_128

from oarlock.wire.frames import decoder_for
from oarlock.wire.gangs import Gang
from oarlock.wire.streams import SLICE_S, Watch
from oarlock.wire.threads import Pool

WHOLE, MISSING, NO_ROOM = b"\1", b"\2", b"\3"
"""Verdicts. A stripe or a loan is missing if it could not be read from the controller's memory. A claimed
shard is missing if the shelf would take it, and otherwise there is no room."""

FIND, KEEP, DROP = "find", "keep", "drop"
"""Routes of letters to the shelf. Each has a name as its body, and one descriptor."""

_LEAF_BYTES = 16 << 20


Seat = tuple[int, int]
"""An index and a count: every count-th of the usable processors, from that one."""


@contextlib.contextmanager
def seated(seat: Seat | None) -> Iterator[None]:
    """Confines this thread to processors that the push's other threads do not use.

    Linux tends to run a woken thread where its waker ran. Lanes wake each other all the time, through the GIL
    and their sockets, so left alone they crowd on a few processors while the others idle.
    """
    usable = sorted(os.sched_getaffinity(0))
    try:
        if seat and len(usable) >= seat[1]:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(0, usable[seat[0] :: seat[1]])
        yield
    finally:
        if seat:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(0, usable)


class Offer(Struct, tag=True):
    """Opens one stripe of a pushed parcel. The receiver passes it on to the ranks in `forward`."""

    transfer: int
    size_bytes: int
    cuts: list[int]
    """The edges of the stripe's spans, which follow in order."""
    forward: list[int]
    name: str = ""
    """Set if the parcel is to be kept."""
    seat: Seat | None = None
    pid: int = 0
    """If not zero, the spans are lent by that process, and each comes after its address."""


class Loan(Struct, tag=True):
    """Has a worker read a whole small parcel from the process `pid`, with no further word from there."""

    transfer: int
    pid: int
    pieces: list[tuple[int, int, int]]
    """The address, length and checksum of each, in order."""


class Claim(Struct, tag=True):
    """Asks a worker to stage a parcel from its host's shelf."""

    transfer: int
    size_bytes: int
    name: str


class Seal(Struct, tag=True):
    """Says that every stripe of a parcel that is to be kept has been verified."""

    transfer: int


Request = Offer | Loan | Claim | Seal
REQUEST = decoder_for(Request)

Spans = Callable[[int, int], Iterable[memoryview]]


def names_of(shards: Sequence[tuple[int, Spans]], threads: int, watch: Watch) -> list[str]:
    """Names shards, each given as its size and a reader of ranges. Calls `watch` as the work gets on.

    A name is the XXH3-128 of the XXH3-128s of the shard's 16 MiB leaves, so that threads can share the work.
    """

    leaves = [(index, at) for index, shard in enumerate(shards) for at in range(0, shard[0], _LEAF_BYTES)]
    digests = [b""] * len(leaves)

    def digest(number: int) -> None:
        index, at = leaves[number]
        (size_bytes, spans), state = shards[index], xxh3_128()
        for span in spans(at, min(at + _LEAF_BYTES, size_bytes)):
            state.update(span)
        digests[number] = state.digest()

    gang = Gang(pool := Pool(threads, "oarlock-hash"))
    try:
        gang.start(digest, len(leaves))
        hashed = 0
        while not gang.wait(SLICE_S):
            if hashed < (hashed := len(leaves) - digests.count(b"")):
                watch()
    finally:
        gang.dismiss()
        pool.shutdown()
    roots = [xxh3_128() for _ in shards]
    for (index, _), each in zip(leaves, digests, strict=True):
        roots[index].update(each)
    return [root.hexdigest() for root in roots]
