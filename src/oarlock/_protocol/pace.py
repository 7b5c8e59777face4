"""How fast a generation's hosts and links are. Each figure is about the last second or so."""

from __future__ import annotations

from typing import Literal

from msgspec import Struct

SAMPLE_S = 0.9
"""The least time between two samples."""
CONTROLLER = -1
"""As the end of a link. Any other end is a node, named by its first rank."""


class Flow(Struct, frozen=True, array_like=True):
    """What TCP says of the bytes sent to `peer`, on one connection or several."""

    peer: int
    bytes_per_s: float
    segments_per_s: float
    lost_per_s: float
    busy: float
    """The share of the time in which the busiest connection waited for the network, not for its reader."""
    round_trip_s: float
    queue_s: float
    """By how much that exceeds the least ever seen, so distance does not count."""
    delivery_bytes_per_s: float
    """How fast one connection delivers while it has something to send."""
    is_local: bool = False
    """It never leaves the machine."""


class HostPace(Struct, frozen=True, array_like=True):
    flows: list[Flow] = []
    ping_queue_s: float | None = None
    """The `queue_s` of heartbeats to the controller, if they cross a network. Its kernel acknowledges them at
    once, so unlike other links they show only the network, and of the hosts' links only this one."""
    wanted: float = 0
    """The share of the time in which the busiest thread of commands ran, or waited for a core."""
    needed: float = 0
    """What that would have been, had the generation had the host's cores to itself."""
    taken: float = 0
    """The share of the host's cores that others used."""
    stolen: float = 0
    """The share of all that was used which the hypervisor took."""


class Slow(Struct, frozen=True):
    """A verdict. It names two hosts if the evidence cannot tell them apart."""

    hosts: tuple[str, ...]
    kind: Literal["cpu", "link", "loss"]
    text: str


class Pace(Struct, tag=True, frozen=True):
    """From the monitor to the controller, when it changes."""

    slow: tuple[Slow, ...] = ()
    has_spare_cores: bool = False
    """On every host. An idle session knows this too, and the next."""
    congestion: int | None = None
    """Zero if no host's heartbeats queue, and one more for each doubling of the longest queue."""
