"""Plans an allreduce: reduce on each host, then between hosts, and share the result on each host again.

Every element is reduced in one order, whatever the array's size or the route of its bytes: by rank on a host,
and then by host. A host's partial result stays wide, so there is one rounding.

A large array is cut into chunks, which follow each other in a pipeline. A chunk is cut into stripes, and the
i-th leader on every host takes the i-th stripe between hosts. Those leaders either all send it to all, in one
hop, or cut it into parts that each have an owner, which takes two hops but fewer bytes and frames.
A small array leaves leaders idle, so those send its stripes while the first ones read.
Among many hosts, an array that is not large goes as host_pairs.py plans.
"""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy as np

from oarlock._collectives.host_pairs import pairwise_steps
from oarlock._collectives.inter_node import reduce_at_owners, reduce_on_host, share_from_owners, share_on_host
from oarlock._collectives.kernels import WIDE_IN, WIDE_OUT, kernel_for
from oarlock._collectives.plan import Planner, pipeline
from oarlock._collectives.regions import RESULT, SOURCE, Region, chunks, split
from oarlock._native import Step, item_bytes, local_step


class _Costs(NamedTuple):
    """How to plan for a kind of link."""

    hop_bytes: int
    """What the link could carry in the time of one more hop, if its delay is short."""
    frame_bytes: int
    """And in the time that it takes to handle one more frame."""
    stripe_bytes: int
    """The least that is worth a stripe, for each other host."""
    part_bytes: int
    """The least that is worth another owner."""
    packs: bool
    """Whether partial sums of 16-bit floats are worth packing."""
    chunk_bytes: int
    """As it travels, unpacked. A pipeline of smaller chunks makes mid-sized sums slower."""
    lag: int
    """Chunks that begin a hop before the first has to end it, so that a link does not drain between them."""
    apart_bytes: float = math.inf
    """The least stripe that is worth a sender of its own. A shorter frame would need an acknowledgement."""


_NETWORK = _Costs(
    160 << 10, 2 << 10, 2 << 10, 32 << 10, packs=True, chunk_bytes=4 << 20, lag=2, apart_bytes=2 << 10
)
_ONE_MACHINE = _Costs(32 << 10, 32 << 10, 8 << 10, 32 << 10, packs=False, chunk_bytes=2 << 20, lag=0)
"""journal/between-hosts.md has the measurements behind both."""
_PACKED_BYTES = 2.34
"""What an element of a partial sum packs into, on the activations of language models."""
_STAGES = 3
_FRAME_US, _LEAST_BYTES_PER_US = 30, 160
"""What a leader takes to send a small frame and read one, and what a distant link is taken to carry."""
_MANY_HOSTS, _LEAST_STRIPE_BYTES = 5, 8 << 10
"""journal/one-frame-for-each-pair-of-hosts.md has the measurements."""


def _least_stripe_bytes(delay_us: int) -> int:
    """On a long hop, another stripe's packets cost more than its core saves, until it fills a large one.

    journal/serve-between-two-machines.md has the measurements.
    """
    return min(max(_LEAST_STRIPE_BYTES, delay_us * _LEAST_BYTES_PER_US), 64 << 10)


def allreduce_steps(planner: Planner, op: str, dtype: np.dtype, items: int) -> list[Step]:
    """The source and the result must be the same memory, or apart."""
    topology = planner.topology
    kernel = kernel_for(op, dtype, len(topology.ranks))
    source = Region(SOURCE, 0, items * item_bytes(kernel, False))
    result = Region(RESULT, 0, items * item_bytes(kernel, True))
    if planner.node and len(topology.hosts) == 1:
        return planner.node.allreduce(kernel, source, result, planner.teams)
    return _Allreduce(planner, kernel, dtype).steps(source, result)


def barrier_steps(planner: Planner) -> list[Step]:
    """Also tells every member whether an integer has overflowed at any."""
    return allreduce_steps(planner, "max", np.dtype(np.uint8), 0)


class _Allreduce:
    def __init__(self, planner: Planner, kernel: int, dtype: np.dtype) -> None:
        topology = planner.topology
        self._planner, self._kernel = planner, kernel
        self._costs = _NETWORK if topology.is_far else _ONE_MACHINE
        self._two_levels = 1 < len(topology.hosts) < len(topology.ranks)
        """Otherwise each member counts as a host, and sends its own input."""
        self._leaders = planner.leaders(topology.host) if self._two_levels else [topology.rank]
        self._hosts = (
            [*map(planner.leaders, topology.hosts)]
            if self._two_levels
            else [[rank] for rank in topology.ranks]
        )
        """Each host's leaders."""
        self._index = [*self._leaders, topology.rank].index(topology.rank)
        """Among its host's leaders. A follower's is past the last."""
        self._link_kernel = kernel | WIDE_IN if self._two_levels else kernel
        self._in_bytes, self._out_bytes = item_bytes(kernel, False), item_bytes(kernel, True)
        self._link_bytes = item_bytes(self._link_kernel, False)
        self._packed = self._costs.packs and self._two_levels and dtype.name in ("float16", "bfloat16")

    def steps(self, source: Region, result: Region) -> list[Step]:
        items = source.size // self._in_bytes
        if self._goes_by_pairs(items):
            return pairwise_steps(self._planner, self._kernel, source, result, self._packed)
        in_flight = self._costs.lag * (_STAGES - 1) + 1
        most = self._costs.chunk_bytes // self._link_bytes
        stages = (
            self._chunk(
                source.items(start, stop, self._in_bytes),
                result.items(start, stop, self._out_bytes),
                number % in_flight,
                pipelined=items > most,
            )
            for number, (start, stop) in enumerate(chunks(items, most))
        )
        return pipeline(stages, self._costs.lag)

    def _goes_by_pairs(self, items: int) -> bool:
        """Whether stripes would make many small frames, which leaders that share memory can avoid."""
        topology, costs, leaders = self._planner.topology, self._costs, min(map(len, self._hosts))
        hop_outlasts_frames = self._planner.delay_us > _FRAME_US * (len(self._hosts) - 1)
        return (
            len(self._hosts) >= _MANY_HOSTS
            and not (hop_outlasts_frames and self._one_hop_is_cheaper(items, 1, False, 1))
            and leaders > 1
            and topology.nodes is topology.hosts
            and items * self._link_bytes
            <= min(costs.chunk_bytes, costs.part_bytes * len(self._hosts) * leaders)
        )

    def _chunk(self, source: Region, result: Region, slot: int, pipelined: bool) -> list[list[Step]]:
        if not self._two_levels:
            return self._between_hosts(source, result, slot, pipelined, 1)
        planner, items = self._planner, source.size // self._in_bytes
        for_peers = self._costs.stripe_bytes * (len(self._hosts) - 1)
        least_bytes = max(_least_stripe_bytes(planner.delay_us), for_peers)
        if planner.topology.nodes is not planner.topology.hosts:
            least_bytes = max(least_bytes, _ONE_MACHINE.frame_bytes)  # A stripe costs frames on its host too.
        worth = items * self._link_bytes // least_bytes
        stripes = split(items, max(1, min(*map(len, self._hosts), worth)))
        inputs = [source.items(start, stop, self._in_bytes) for start, stop in stripes]
        outputs = [result.items(start, stop, self._out_bytes) for start, stop in stripes]
        if self._has_senders(inputs, pipelined):
            return self._with_senders(inputs, outputs, slot)
        partials, stages = list[Region](), [list[Step]() for _ in range(_STAGES)]
        if self._index < len(stripes):
            size_bytes = inputs[self._index].size // self._in_bytes * self._link_bytes
            partials.append(planner.scratch(("partial", slot), size_bytes))
            stages = self._between_hosts(partials[0], outputs[self._index], slot, pipelined, len(stripes))
        owned = list(zip(self._leaders, inputs, strict=False))
        before = reduce_on_host(planner, self._kernel | WIDE_OUT, owned, partials, "host")
        return [before + stages[0], stages[1], stages[2] + share_on_host(planner, outputs)]

    def _has_senders(self, stripes: list[Region], pipelined: bool) -> bool:
        """Whether idle leaders should take over the sending. That would gain nothing on a long hop."""
        items = stripes[0].size // self._in_bytes
        return (
            2 * len(stripes) <= min(map(len, self._hosts))
            and not self._planner.delay_us
            and self._planner.topology.nodes is self._planner.topology.hosts
            and items * self._link_bytes >= self._costs.apart_bytes
            and self._one_hop_is_cheaper(items, self._owners(items), pipelined, len(stripes))
        )

    def _with_senders(self, inputs: list[Region], outputs: list[Region], slot: int) -> list[list[Step]]:
        """Two leaders reduce each stripe on their host. One sends it, while the other reads the rest.

        Senders are in the second half, whatever the size, so that sums of all sizes need few more links.
        """
        planner, rank, half = self._planner, self._planner.topology.rank, min(map(len, self._hosts)) // 2
        partials, start, finish = list[Region](), list[Step](), list[Step]()
        sends, stripe = divmod(self._index, half)
        if sends < 2 and stripe < len(inputs):
            size_bytes = inputs[stripe].size // self._in_bytes * self._link_bytes
            partials.append(data := planner.scratch(("partial", slot), size_bytes))
            peers = [rank if rank in host else host[stripe + half * (not sends)] for host in self._hosts]
            parts = [(peer, data) for peer in peers if (peer != rank) == sends]
            results, kernel = [] if sends else [outputs[stripe]], self._link_kernel
            start, finish = reduce_at_owners(planner, peers, kernel, parts, results, slot, self._packed)
        owned = [(self._leaders[first + i], part) for first in (0, half) for i, part in enumerate(inputs)]
        before = reduce_on_host(planner, self._kernel | WIDE_OUT, owned, partials, "host")
        return [before + start, finish, share_on_host(planner, outputs)]

    def _owners(self, items: int) -> int:
        return max(1, min(len(self._hosts), items * self._link_bytes // self._costs.part_bytes))

    def _between_hosts(
        self, data: Region, result: Region, slot: int, pipelined: bool, stripes: int
    ) -> list[list[Step]]:
        planner, kernel, rank = self._planner, self._link_kernel, self._planner.topology.rank
        ranks = [host[self._index] for host in self._hosts]
        if len(ranks) == 1:
            return [[local_step(kernel, (data,), result)]]
        items = data.size // self._link_bytes
        parts = split(items, self._owners(items))
        if self._one_hop_is_cheaper(items, len(parts), pipelined, stripes):
            everyone = [(peer, data) for peer in ranks]
            return [*reduce_at_owners(planner, ranks, kernel, everyone, [result], slot, self._packed), []]
        # Stripes and chunks have their owners on different hosts.
        first = (self._index + slot * stripes) * len(parts)
        owners = [ranks[(first + index) % len(ranks)] for index in range(len(parts))]
        inputs = [(o, data.items(*part, self._link_bytes)) for o, part in zip(owners, parts, strict=True)]
        outputs = [(o, result.items(*part, self._out_bytes)) for o, part in zip(owners, parts, strict=True)]
        own = [region for owner, region in outputs if owner == rank]
        start, reduce = reduce_at_owners(planner, ranks, kernel, inputs, own, slot, self._packed)
        share, finish = share_from_owners(planner, ranks, outputs)
        return [start, reduce + share, finish]

    def _one_hop_is_cheaper(self, items: int, owners: int, pipelined: bool, stripes: int) -> bool:
        """Compares what a host sends. In a pipeline the second hop overlaps the first."""
        costs, hosts = self._costs, len(self._hosts)
        sharing = stripes if self._planner.topology.is_far else 1
        link_bytes = _PACKED_BYTES if self._packed else self._link_bytes
        one_hop = (items * link_bytes + costs.frame_bytes) * (hosts - 1)
        both_ways = items * (link_bytes + self._out_bytes) + 2 * owners * costs.frame_bytes
        hop_bytes = 0 if pipelined else max(costs.hop_bytes, self._planner.delay_us * _LEAST_BYTES_PER_US)
        return (one_hop - both_ways * (hosts - 1) / hosts) * sharing <= hop_bytes
