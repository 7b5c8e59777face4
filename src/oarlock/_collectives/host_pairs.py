"""Plans an allreduce among many hosts in two hops, each with at most one frame for each pair of hosts.

A small frame costs the kernel far more than its bytes do. So a host's leaders divide the other hosts among
them, and pass what arrives to each other through shared memory. The order of reduction is allreduce.py's.
"""

from __future__ import annotations

from oarlock._collectives.inter_node import exchange_partials
from oarlock._collectives.kernels import WIDE_IN, WIDE_OUT
from oarlock._collectives.plan import Planner
from oarlock._collectives.regions import EMPTY, Region, split
from oarlock._native import Step, item_bytes, local_step

_PART_BYTES = 24 << 10
"""Up to this much of partial sums for each owner, another frame for each leader costs more than it saves."""


def pairwise_steps(planner: Planner, kernel: int, source: Region, result: Region, packed: bool) -> list[Step]:
    """The first few hosts each reduce one part of the array. Every host's members must share memory."""
    topology, node = planner.topology, planner.node
    assert node
    leaders, here = [*map(planner.leaders, topology.hosts)], topology.hosts.index(topology.host)
    hosts, helpers = range(len(leaders)), planner.teams.leaders[: min(map(len, leaders))]
    places = [(here + host) % len(helpers) for host in hosts]  # The same at both ends of a pair.
    envoys = [helpers[place] for place in places]
    served = [host for host in hosts if envoys[host] == node.index]
    peers = {host: leaders[host][places[host]] for host in served if host != here}

    in_bytes, wide_bytes = item_bytes(kernel, False), item_bytes(kernel | WIDE_OUT, True)
    items = source.size // in_bytes
    owners = hosts[: len(helpers) * (items * wide_bytes // (len(helpers) * _PART_BYTES + 1) + 1)]
    spans = split(items, len(owners))
    inputs = [source.items(*span, in_bytes) for span in spans]
    outputs = [result.items(*span, item_bytes(kernel, True)) for span in spans]
    sizes = [(stop - start) * wide_bytes for start, stop in spans]
    partials = {
        host: planner.scratch(("term" if host == here else "partial", host), sizes[host])
        for host in served
        if host in owners
    }
    to_owners = {host: peer for host, peer in peers.items() if host in owners}
    receives, reduce, answers = list[tuple[int, Region]](), list[Step](), list[tuple[int, Region]]()
    if here in owners:
        terms = [planner.scratch(("term", host), sizes[here]) for host in hosts]
        receives = [(peer, terms[host]) for host, peer in peers.items()]
        reduce = _reduce_terms(planner, kernel | WIDE_IN, terms, envoys, helpers, outputs[here])
        answers = [(peer, outputs[here]) for peer in peers.values()]

    near = planner.teams.for_own_leader(node.index, envoys)
    steps = node.reduce_scatter(kernel | WIDE_OUT, inputs, list(partials.items()), near)
    sends = [(peer, partials[host]) for host, peer in to_owners.items()]
    start, wait = exchange_partials(planner, sends, receives, "pairs", packed)
    steps += start + wait + reduce
    start, wait = planner.exchange(answers, [(peer, outputs[host]) for host, peer in to_owners.items()])
    return steps + start + wait + node.share(outputs, envoys[: len(owners)], owners, planner.teams)


def _reduce_terms(
    planner: Planner, kernel: int, terms: list[Region], envoys: list[int], helpers: list[int], result: Region
) -> list[Step]:
    """Each term is at its envoy. Each helper reduces a stripe of them all, and the envoys get `result`."""
    node = planner.node
    assert node
    wide_bytes = item_bytes(kernel, False)
    spans = split(terms[0].size // wide_bytes, len(helpers))
    stripes = [result.items(*span, item_bytes(kernel, True)) for span in spans]
    pieces = [
        EMPTY if helper == envoy else term.items(*span, wide_bytes)
        for term, envoy in zip(terms, envoys, strict=True)
        for helper, span in zip(helpers, spans, strict=True)
    ]
    owners = [envoy for envoy in envoys for _ in helpers]
    if node.index in helpers:
        own = helpers.index(node.index)
        steps = node.share(pieces, owners, range(own, len(pieces), len(helpers)))
        steps.append(local_step(kernel, tuple(t.items(*spans[own], wide_bytes) for t in terms), stripes[own]))
    else:
        steps = node.share(pieces, owners, None)
    return steps + node.share(stripes, helpers, range(len(stripes)) if node.index in envoys else None)
