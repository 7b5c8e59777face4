"""A plan is one member's part in a collective: native steps, made once for each operation, dtype and shape.

Steps name memory by regions, so one plan serves any arrays of its shape. Members make their plans without
talking to each other, so a planner may use only what they all know.

Every plan makes its member hear from every other, at least indirectly, even if it has nothing to move. So
nobody can succeed when members disagree.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import NamedTuple

from oarlock._collectives.intra_node import NodeGroup
from oarlock._collectives.links import LinkTable, delay_us
from oarlock._collectives.regions import SCRATCH, Region
from oarlock._collectives.topology import Topology
from oarlock._native import Step, exchange_steps

Frames = Sequence[tuple[int, Region]]
"""The peer and the bytes of each frame. Both ends of a link list its frames in the same order."""


class Schedule(NamedTuple):
    """A plan's steps for one set of conditions. native/runner.c reads these by position, and a plan's."""

    steps: tuple[Step, ...]
    scratch: memoryview
    fingerprint: int
    unlinked: set[int]
    """The peers that its steps need links to, until it has first run."""


class Plan(NamedTuple):
    what: str
    """For people, such as "allreduce(sum) of float32 (8,)". It differs whenever members' calls do."""
    make_steps: Callable[[Planner], Iterable[Step]]
    schedules: dict[int, Schedule]
    """The latest, under its conditions. Those that apply are known only when the plan runs."""
    recounts: bool
    """Whether all the session's workers learn each other's conditions from it, and so can agree anew."""


class Planner:
    """Keeps track of the scratch memory and the links that one plan's steps use."""

    def __init__(self, topology: Topology, node: NodeGroup | None, links: LinkTable, conditions: int) -> None:
        """`conditions` has the longest link's distance, above the fewest cores that workers must share."""
        distance, cores = divmod(conditions, 1 << 16)
        self.topology, self._links, self.delay_us = topology, links, delay_us(distance)
        self._cores, self.teams = cores, topology.teams(topology.host, cores)
        self.node = node
        """None if this member shares memory with no other."""
        self.peers: set[int] = set()
        self.scratch_bytes = 0
        self._scratch: dict[Hashable, Region] = {}

    def leaders(self, host: list[int]) -> list[int]:
        """The ranks that reduce and send for the members on one of the topology's hosts."""
        return [host[index] for index in self.topology.teams(host, self._cores).leaders]

    def scratch(self, use: Hashable, size_bytes: int) -> Region:
        """Asking again for the same `use` gives the same memory, if that is large enough."""
        region = self._scratch.get(use)
        if region is None or region.size < size_bytes:
            region = self._scratch[use] = Region(SCRATCH, self.scratch_bytes, self.scratch_bytes + size_bytes)
            self.scratch_bytes += -(-size_bytes // 64) * 64
        return region.part(0, size_bytes)

    def exchange(
        self, sends: Frames, receives: Frames, packed: bool = False
    ) -> tuple[list[Step], list[Step]]:
        """The steps that start the frames, and those that wait until all have been written or read.

        Members may put other steps in between, provided that they all do so in the same order.
        """
        if not sends and not receives:
            return [], []
        self.peers.update(peer for peer, _ in (*sends, *receives))
        start, wait = exchange_steps(
            self._links.rows, self._links.totals, tuple(sends), tuple(receives), packed
        )
        return [start], [wait]


def pipeline(chunks: Iterable[Sequence[list[Step]]], lag: int) -> list[Step]:
    """Interleaves the chunks' stages: `lag` later chunks begin a stage before a chunk begins its next one.

    So a chunk is over before the one that is `lag * (stages - 1) + 1` later begins.
    """
    timed = [
        (index + lag * stage, stage, steps)
        for index, stages in enumerate(chunks)
        for stage, steps in enumerate(stages)
    ]
    return [step for *_, steps in sorted(timed, key=lambda each: each[:2]) for step in steps]
