"""The vocabulary between the controller and workers: commands down, and replies up.

Every worker sees every command number, so a gap is always detectable. docs/wire-format.md has the layouts.
"""

from __future__ import annotations

from typing import Any

from msgspec import Struct

from oarlock.membership.messages import Ended, Failure, Signs, Spec
from oarlock.wire.frames import decoder_for

# Kinds of frame from the controller. The frame's number is the command's.
SEND, CALL, DEFINE, SCATTER, FETCH, FREE, DISCARD, SYNC, SUBSET, OFFER = range(1, 11)
# The detail of a SEND, CALL, OFFER or DEFINE says how its payload is written.
POSITIONAL, WITH_REFS, PARCEL, STAGED = range(4)
# Kinds of frame from a worker. The detail is its rank, and the number is the fetch's id.
PLAIN_VALUE, VALUE, VALUE_START, VALUE_CHUNK, NO_VALUE, FAILURE, RELEASED, OFFERED = range(16, 24)
# Kinds of frame on other channels.
OUTPUT = 32

INLINE_BYTES = 1 << 20
"""A larger value goes over bulk lanes instead of inside its command."""
WINDOW_BYTES = 4 << 20
MIN_COST_BYTES = 256
"""Commands that the slowest worker has not finished may cost `WINDOW_BYTES`, and each at least this."""
REPLY_CHUNK_BYTES = 1 << 19
OFFERED_BYTES = 1024
"""An OFFER is a CALL whose result rank 0 sends unasked, if it is a number or text of at most this size."""


class Launch(Struct):
    """Asks an agent to start the part that begins at the hello's rank."""

    lease: str
    spec: Spec


class Launched(Struct, tag=True):
    store_port: int = 0
    refusal: str = ""


class Ack(Struct, tag=True):
    """A host's merged acknowledgement. It follows every reply to the commands that it covers."""

    done: list[int]
    received_bytes: int


LAUNCH, FAILURE_REPORT = decoder_for(Launch), decoder_for(Failure)
FROM_RELAY = decoder_for(Launched | Ack | Signs | Ended)


class Poisoned(Exception):
    """A command used the result of one that failed."""

    def __init__(self, failure: Failure) -> None:
        self.failure = failure


held: dict[int, Any] = {}
"""In a worker: the results that the controller has refs to, by command."""
spoiled: dict[int, Failure] = {}


def resolve(command: int) -> Any:
    """What a `Ref` turns into on a worker."""
    if command in spoiled:
        raise Poisoned(spoiled[command])
    return held[command]


def identity(value: Any) -> Any:
    return value
