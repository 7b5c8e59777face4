"""Plans the collectives that only move bytes. They differ in who sends, who receives, and what each gets.

A source is one part, or a part for each member, end to end. So is a result. Parts may differ in size. Members
of a node pass them through shared memory. A part goes to another node once: straight to its receiver, or to
one member who passes it on. An all-to-all of small parts among many members goes as envoys.py plans.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from oarlock._collectives.allreduce import barrier_steps
from oarlock._collectives.intra_node import SLOT_BYTES
from oarlock._collectives.plan import Planner
from oarlock._collectives.regions import EMPTY, RESULT, SOURCE, Region, chunks, split
from oarlock._native import Step, local_step

_CHUNK_BYTES = 1 << 20
"""How much of a part goes to another node at a time: little enough to be in cache after its checksum."""
_SMALL_BYTES = 64 << 10
"""Up to this much, hops cost more than bytes. It is also the least that is worth a stripe."""
_FEW_NODES = 8


class Pattern(NamedTuple):
    name: str
    from_root: bool = False
    to_root: bool = False
    scattered: bool = False
    """The source has a part for each member. Otherwise all receivers get the whole of it."""
    sparse: bool = False
    """An empty part takes no frame, and so no link."""


BROADCAST = Pattern("broadcast", from_root=True)
SCATTER = Pattern("scatter", from_root=True, scattered=True)
GATHER = Pattern("gather", to_root=True)
ALLGATHER = Pattern("allgather")
ALLTOALL = Pattern("alltoall", scattered=True)
SPARSE_ALLTOALL = ALLTOALL._replace(sparse=True)


def move_steps(planner: Planner, pattern: Pattern, root: int, sizes: int | np.ndarray) -> Iterator[Step]:
    """`sizes[i, j]` bytes go from the i-th member to the j-th. It may be anything that broadcasts to that.

    All members pass the same `sizes`. Unless the pattern is `scattered`, they must not depend on j.
    """
    return _Move(planner, pattern, root, np.asarray(sizes)).steps()


def _end_to_end(buffer: int, ranks: Sequence[int], sizes: list[int]) -> dict[int, Region]:
    edges = itertools.pairwise(itertools.accumulate(sizes, initial=0))
    return {rank: Region(buffer, *edge) for rank, edge in zip(ranks, edges, strict=True)}


class _Sharing(NamedTuple):
    """How the senders of a node divide their slots, until a part ends."""

    until: int
    stride: int
    parts: list[Region]
    """This member's pieces."""
    reads: list[tuple[int, int, Region]]
    """The sender and the piece of each part that this member receives."""


class _Move:
    def __init__(self, planner: Planner, pattern: Pattern, root: int, sizes: np.ndarray) -> None:
        topology = planner.topology
        self._planner, self._pattern, self._root, self._longest = planner, pattern, root, int(sizes.max())
        self._rank, self._node, ranks = topology.rank, topology.node, topology.ranks
        self._index = self._node.index(self._rank)
        self._other_nodes = [node for node in topology.nodes if node is not self._node]
        sizes, position = np.broadcast_to(sizes, (len(ranks), len(ranks))), ranks.index(self._rank)
        sent, received = sizes[position].tolist(), sizes[:, position].tolist()
        nearby = [ranks.index(member) for member in self._node] if pattern.scattered else []
        self._nearby_sizes = sizes[np.ix_(nearby, nearby)] if nearby else np.zeros((0, 0), int)
        """Of the scattered parts that go through this node's slots."""
        np.fill_diagonal(self._nearby_sizes, 0)
        self._sharing: _Sharing | None = None
        self._outgoing: dict[int, Region] = {}
        """What each receiver gets from this member."""
        self._incoming: dict[int, Region] = {}
        """Where each sender's part goes."""
        if pattern.scattered and (self._rank == root or not pattern.from_root):
            self._outgoing = _end_to_end(SOURCE, ranks, sent)
        elif self._rank == root or not pattern.from_root:
            self._outgoing = dict.fromkeys([root] if pattern.to_root else ranks, Region(SOURCE, 0, sent[0]))
        if pattern.from_root:
            self._incoming = {root: Region(RESULT, 0, received[ranks.index(root)])}
        elif self._rank == root or not pattern.to_root:
            self._incoming = _end_to_end(RESULT, ranks, received)

    def steps(self) -> Iterator[Step]:
        pattern = self._pattern
        if not self._other_nodes:
            yield from self._within_node(0, self._longest)
            return
        # With a root, the data alone does not bring word from everyone. Where that saves a hop, the nodes'
        # first members send each other a frame in the same exchange, between two rounds in each node.
        rooted = pattern.from_root or pattern.to_root
        with_barrier = rooted and self._longest <= _SMALL_BYTES and len(self._other_nodes) < _FEW_NODES
        if pattern.sparse or (rooted and not with_barrier):
            yield from barrier_steps(self._planner)
        if pattern is BROADCAST:
            yield from self._down_tree(with_barrier)
        else:
            for start, stop in chunks(self._longest, _CHUNK_BYTES):
                yield from self._within_node(start, stop)
                if pattern is ALLGATHER:
                    yield from self._once_to_each_node(start, stop)
                else:
                    yield from self._directly(start, stop, with_barrier)
        if with_barrier:
            yield from self._share([])

    def _within_node(self, start: int, stop: int) -> Iterator[Step]:
        """Moves bytes `start` to `stop` of each part whose sender and receiver are both in this node."""
        pattern, members, rank, node = self._pattern, self._node, self._rank, self._planner.node
        if (pattern.from_root or pattern.to_root) and self._root not in members:
            yield from [] if start else self._share([])
            return
        at = start
        while True:
            if not self._sharing or at >= self._sharing.until:
                self._sharing = self._share_slots(at)
            _, stride, parts, reads = self._sharing
            end = min(at + stride, stop)
            if node:
                yield node.post([part.part(at, end) for part in parts], end - at)
            if rank in self._outgoing and rank in self._incoming:
                yield local_step(0, (self._outgoing[rank].part(at, end),), self._incoming[rank].part(at, end))
            if node:
                yield node.collect([(i, piece, part.part(at, end)) for i, piece, part in reads], end - at)
            if (at := end) == stop:
                return

    def _share_slots(self, at: int) -> _Sharing:
        """Only parts that are longer than `at` get room, so one long part soon has the whole slot."""
        rank, index, members = self._rank, self._index, self._node
        parts = [EMPTY if member == rank else self._outgoing.get(member, EMPTY) for member in members]
        senders = [(i, self._incoming[m]) for i, m in enumerate(members) if m != rank and m in self._incoming]
        if not self._pattern.scattered:
            longest = max(parts, key=lambda part: part.size)
            return _Sharing(self._longest, SLOT_BYTES, [longest], [(i, 0, part) for i, part in senders])
        is_open = self._nearby_sizes > at
        pieces = is_open[:, :index].sum(1).tolist()
        return _Sharing(
            int(self._nearby_sizes.min(initial=self._longest, where=is_open)),
            SLOT_BYTES // max(1, int(is_open.sum(1).max())) & -64,
            list(itertools.compress(parts, is_open[index])),
            [(i, pieces[i], part) for i, part in senders if is_open[i, index]],
        )

    def _share(self, parts: list[Region]) -> list[Step]:
        """Gives this node's members all the parts, of which the first few have one each."""
        return self._planner.node.allgather(parts) if self._planner.node else []

    def _exchange(
        self, sends: dict[int, Region], receives: dict[int, Region], with_barrier: bool = False
    ) -> list[Step]:
        if with_barrier and not self._index:
            firsts = {node[0]: EMPTY for node in self._other_nodes}
            sends, receives = firsts | sends, firsts | receives
        start, wait = self._planner.exchange(list(sends.items()), list(receives.items()))
        return start + wait

    def _directly(self, start: int, stop: int, with_barrier: bool) -> list[Step]:
        least = start + 1 if self._pattern.sparse else 0
        sends, receives = (
            {
                peer: part.part(start, stop)
                for peer, part in parts.items()
                if peer not in self._node and part.size >= least
            }
            for parts in (self._outgoing, self._incoming)
        )
        return self._exchange(sends, receives, with_barrier)

    def _once_to_each_node(self, start: int, stop: int) -> Iterator[Step]:
        """Each part goes to one member of every other node: the one with the same index, wrapping round."""
        index, count, own = self._index, len(self._node), self._outgoing[self._rank].part(start, stop)
        parts = {peer: self._incoming[peer].part(start, stop) for node in self._other_nodes for peer in node}
        yield from self._exchange(
            {node[index % len(node)]: own for node in self._other_nodes},
            {peer: parts[peer] for node in self._other_nodes for peer in node[index::count]},
        )
        for node in self._other_nodes:
            for first, last in chunks(len(node), count):
                yield from self._share([parts[peer] for peer in node[first:last]])

    def _down_tree(self, with_barrier: bool) -> Iterator[Step]:
        """A broadcast. The larger it is, the fewer nodes each one feeds: all, then two, then one.

        A node passes one chunk on while it gets the next, and several members carry a stripe each.
        """
        size_bytes, index, result = self._longest, self._index, self._incoming[self._root]
        nodes = sorted(self._planner.topology.nodes, key=lambda node: self._root not in node)
        fanout = _FEW_NODES if size_bytes <= _SMALL_BYTES else 2 if size_bytes <= 2 * _CHUNK_BYTES else 1
        count = max(1, min(*map(len, nodes), min(size_bytes, _CHUNK_BYTES) // _SMALL_BYTES))
        position = nodes.index(self._node)
        carriers = [node[index] for node in nodes] if index < count else []
        children = carriers[position * fanout + 1 :][:fanout]
        onward: dict[int, Region] = {}
        for start, stop in chunks(size_bytes, _CHUNK_BYTES):
            yield from self._within_node(start, stop)
            stripes = [result.part(start + first, start + last) for first, last in split(stop - start, count)]
            own = stripes[index] if carriers else EMPTY
            if position:
                receives = {carriers[(position - 1) // fanout]: own} if carriers else {}
                yield from self._exchange(onward, receives, with_barrier)
                onward = dict.fromkeys(children, own)
                yield from self._share(stripes)
            else:
                yield from self._exchange(dict.fromkeys(children, own), {}, with_barrier)
        yield from self._exchange(onward, {})
