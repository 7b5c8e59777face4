"""What a controller has measured of one generation. Totals only grow, so a lost reading loses nothing."""

from __future__ import annotations

from typing import Annotated, Literal

from msgspec import Meta, Struct

from oarlock._native import LATENCY_BOUNDS_S
from oarlock._protocol.commands import MAX_STREAMS

BUCKETS = len(LATENCY_BOUNDS_S) + 1
Switch = Literal[
    "ended", "silent", "slow", "draining", "replaced", "failed_update", "crowded", "ejected", "updated"
]
Withdrawal = Literal["expired", "cancelled"]
Loss = Literal["HostLost", "StoreLost"]


class StreamReading(Struct, frozen=True, array_like=True):
    backlog: int
    oldest_s: float
    peak: int
    """The longest backlog of the last few minutes."""
    finished: Annotated[list[int], Meta(min_length=BUCKETS, max_length=BUCKETS)]
    total_s: float
    """These two are a `Timeline`'s histogram."""
    withdrawals: dict[Withdrawal, int]
    failures: int = 0


class Replicas(Struct, frozen=True, array_like=True):
    supervisor: str
    """Tells it from others, since each of its sessions brings the same figures."""
    wanted: int
    serving: int
    read_at_s: float
    """On the controller's clock."""
    open: int = 0
    """Those that new requests go to."""
    standbys_wanted: int = 0
    standbys: int = 0
    waiting: int = 0
    blocked_s: float = 0
    """For how long an update has waited for one session's requests."""
    versions: dict[str, int] = {}
    """How many replicas have each."""


class Label(Struct, frozen=True):
    """What a supervisor says of one of its sessions. It is a part of `HostStatus`, and so only ever grows."""

    role: str = ""
    version: str = ""
    """That of the last update that it has."""


class Reading(Struct, tag=True, frozen=True):
    name: str
    generation: str = ""
    streams: Annotated[list[StreamReading], Meta(max_length=MAX_STREAMS)] = []
    switch: Switch | None = None
    """Why it took another session's place, if it did."""
    replicas: Replicas | None = None
    lost_at: dict[Loss, float] = {}
    """When earlier generations of this name last ended so. They may have taken all their agents with them."""
    label: Label = Label()
