"""Plans an all-to-all whose bytes cross between two nodes in one frame, on one link.

A small frame costs the kernel far more than its bytes do, and a link costs as much as hundreds of frames. So
each node has an envoy for each node, itself included, and its members take turns at that.

A *run* is the parts between one member and one node, and a *block* those between two nodes. Members pass
their runs to the envoys through shared memory. Two envoys swap their blocks. Each then sorts what it got by
receiver, and passes on the runs. Nobody finishes before every member has begun.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from oarlock._collectives.intra_node import SLOT_BYTES
from oarlock._collectives.plan import Planner
from oarlock._collectives.regions import RESULT, SCRATCH, SOURCE, Region
from oarlock._collectives.topology import Topology
from oarlock._native import Step, local_step, place_steps

_FRAME_BYTES = 32 << 10
"""What a link could carry in the time that it takes to handle one more frame."""
_ENVOYS_FRAMES, _ENVOYS_BYTE = 4, 1.5
"""What the way through envoys costs in itself, in frames, and what a byte costs on it, in direct bytes.
journal/all-to-all-through-envoys.md has the measurements."""
_MOST_ROUNDS = 32
"""It bounds a plan's steps, and keeps an envoy's scratch memory within three slots for each round."""
_ROOM_BYTES = 1 << 30
"""Longer than any block."""


class Rounds(NamedTuple):
    """How many it takes to pass a node's longest run through its shared memory."""

    outward: int
    inward: int


def has_envoys(topology: Topology) -> bool:
    """Whether they would be quicker for the smallest parts."""
    nodes, size = len(topology.nodes), len(topology.ranks)
    fewest = min(map(len, topology.nodes))
    return nodes > 1 and -(-nodes // fewest) + _ENVOYS_FRAMES < size - fewest


class Envoys:
    """One member's view. Spans of its three buffers have numbers, which outlast the sizes of the parts."""

    def __init__(self, topology: Topology) -> None:
        nodes, self._size = topology.nodes, len(topology.ranks)
        counts, numbers = np.array([*map(len, nodes)]), np.arange(len(nodes))
        self._firsts = counts.cumsum() - counts
        self._members = [range(first, first + n) for first, n in zip(self._firsts, counts, strict=True)]
        """Each node's, by their positions in the group."""
        self._here, self._index = nodes.index(topology.node), topology.node.index(topology.rank)
        indices = (numbers[:, None] + numbers) % counts[:, None]
        self._positions = (self._firsts[:, None] + indices).ravel()
        """Of each node's envoy for each node. Where all members lead, a sum has the same ones."""
        self._envoys: list[int] = indices[self._here].tolist()
        self._served = [node for node, envoy in enumerate(self._envoys) if envoy == self._index]
        self._peers = {n: nodes[n][indices[n, self._here]] for n in self._served if n != self._here}
        most_pieces = len(nodes), int((-(-len(nodes) // counts) * counts).max())
        self._strides = [SLOT_BYTES // pieces & -64 for pieces in most_pieces]
        self._direct_frames = self._size - int(counts.min())
        self._lay_out()

    def _lay_out(self) -> None:
        """Lists the parts that lie end to end in the three buffers, and the spans that steps name."""
        cells, spans = list[int](), dict[tuple[object, ...], tuple[int, int, int]]()
        size, own = self._size, self._members[self._here]

        def add(key: tuple[object, ...], buffer: int, parts: Sequence[int]) -> None:
            spans[key] = buffer, len(cells), len(cells) + len(parts)
            cells.extend(parts)

        for node, members in enumerate(self._members):
            add(("sent", node), SOURCE, [own[self._index] * size + to for to in members])
        for node, members in enumerate(self._members):
            add(("due", node), RESULT, [sender * size + own[self._index] for sender in members])
        for node in self._served:
            theirs, start = self._members[node], len(cells)
            for index, sender in enumerate(own):
                add(("gathered", node, index), SCRATCH, [sender * size + to for to in theirs])
            spans["out", node] = spans["in", node] = SCRATCH, start, len(cells)
            if node != self._here:
                add(("in", node), SCRATCH, [sender * size + to for sender in theirs for to in own])
            arrived = spans["in", node][1]
            for index, to in enumerate(own):
                start = len(cells)
                add(("sorted", node, index), SCRATCH, [sender * size + to for sender in theirs])
                for i in range(len(theirs)):
                    at = arrived + i * len(own) + index
                    spans["from", node, index, i] = SCRATCH, at, at + 1
                    spans["to", node, index, i] = SCRATCH, start + i, start + i + 1
        table = np.array(list(spans.values()))
        self._keys, self._buffers, self._cells = list(spans), table[:, 0].tolist(), np.array(cells)
        self._bounds, self._bases = table[:, 1:].T.copy(), table[:, 0] * size

    def rounds(self, counts: np.ndarray, row_bytes: int) -> Rounds | None:
        """For `counts[i, j]` rows from member i to member j. None if they had better go directly.

        Each way takes as long as its busiest member. All members choose the same one.
        """
        outward, inward = (np.add.reduceat(counts, self._firsts, axis) for axis in (1, 0))
        if max(self._rounds_for(outward, inward, row_bytes)) > _MOST_ROUNDS:
            return None
        blocks = np.add.reduceat(outward, self._firsts)
        loads = (blocks + blocks.T) * (row_bytes * _ENVOYS_BYTE / 2) + _FRAME_BYTES
        by_envoys = np.bincount(self._positions, loads.ravel()).max() + _ENVOYS_FRAMES * _FRAME_BYTES
        busiest = int((outward.sum(1) + inward.sum(0)).max()) * row_bytes / 2
        if by_envoys >= busiest + self._direct_frames * _FRAME_BYTES:
            return None
        own = slice(self._members[self._here].start, self._members[self._here].stop)
        return self._rounds_for(outward[own], inward[:, own], row_bytes)

    def _rounds_for(self, outward: np.ndarray, inward: np.ndarray, row_bytes: int) -> Rounds:
        ways = zip((outward, inward), self._strides, strict=True)
        return Rounds(*(-(-int(runs.max()) * row_bytes // stride) or 1 for runs, stride in ways))

    def _spans(self, counts: np.ndarray, row_bytes: int) -> tuple[np.ndarray, int]:
        """Their starts above their stops, and how much scratch memory they take."""
        edges = np.zeros(len(self._cells) + 1, np.int64)
        np.cumsum(counts.take(self._cells) * row_bytes, out=edges[1:])
        return edges[self._bounds] - edges[self._bases], int(edges[-1] - edges[2 * self._size])

    def steps(self, planner: Planner, rounds: Rounds, part_bytes: int | None = None) -> Iterator[Step]:
        """For equal parts. With no size for them, the steps must be `fit` before each run."""
        if part_bytes is None:
            starts = np.arange(len(self._keys)) * _ROOM_BYTES
            spans = np.array([starts, starts + _ROOM_BYTES])
        else:
            spans, planner.scratch_bytes = self._spans(np.ones((self._size,) * 2, np.int64), part_bytes)
        at = dict(zip(self._keys, map(Region, self._buffers, *spans.tolist()), strict=True))
        nodes, own, served = range(len(self._members)), range(len(self._members[self._here])), self._served

        reads = [(index, node, at["gathered", node, index]) for node in served for index in own]
        yield from self._pass(
            planner, [at["sent", n] for n in nodes], reads, rounds.outward, self._strides[0]
        )
        sends, receives = ([(peer, at[way, n]) for n, peer in self._peers.items()] for way in ("out", "in"))
        start, wait = planner.exchange(sends, receives)
        yield from start + wait
        for node, index in itertools.product(served, own):
            for i in range(len(self._members[node])):
                yield local_step(0, (at["from", node, index, i],), at["to", node, index, i])
        runs = [at["sorted", node, index] for node in served for index in own]
        reads = [(self._envoys[n], n // len(own) * len(own) + self._index, at["due", n]) for n in nodes]
        yield from self._pass(planner, runs, reads, rounds.inward, self._strides[1])

    def _pass(
        self,
        planner: Planner,
        runs: list[Region],
        reads: list[tuple[int, int, Region]],
        rounds: int,
        stride: int,
    ) -> Iterator[Step]:
        """Offers `runs` to this node's members, and copies each (member, run) of `reads` into its region."""
        kept = {run: region for member, run, region in reads if member == self._index}
        reads = [read for read in reads if read[0] != self._index]
        for run, region in kept.items():
            yield local_step(0, (runs[run],), region)
        offered = [run.part(0, 0) if number in kept else run for number, run in enumerate(runs)]
        if node := planner.node:
            for at in range(0, rounds * stride, stride):
                yield node.post([run.part(at, at + stride) for run in offered], stride)
                yield node.collect([(i, run, to.part(at, at + stride)) for i, run, to in reads], stride)

    def fit(self, steps: tuple[Step, ...], counts: np.ndarray, row_bytes: int) -> int:
        """Has them move `counts[i, j]` rows from member i to member j. Returns the scratch that they need."""
        spans, scratch_bytes = self._spans(counts, row_bytes)
        place_steps(steps, _ROOM_BYTES, spans)
        return scratch_bytes

    def allgather_steps(self, planner: Planner, part_bytes: int) -> list[Step]:
        """For small, equal parts, on the same links."""
        result = Region(RESULT, 0, self._size * part_bytes)
        runs = [result.items(members.start, members.stop, part_bytes) for members in self._members]
        parts = [result.items(each, each + 1, part_bytes) for each in self._members[self._here]]
        before, after = [local_step(0, (Region(SOURCE, 0, part_bytes),), parts[self._index])], list[Step]()
        if node := planner.node:
            before += node.allgather(parts)
            others = [number for number in range(len(runs)) if number != self._here]
            after = node.share(
                [runs[n] for n in others], [self._envoys[n] for n in others], range(len(others))
            )
        start, wait = planner.exchange(
            [(peer, runs[self._here]) for peer in self._peers.values()],
            [(peer, runs[number]) for number, peer in self._peers.items()],
        )
        return before + start + wait + after
