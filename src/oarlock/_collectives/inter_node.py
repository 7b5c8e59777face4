"""The two halves of a reduction among members that share no memory, as steps on their links.

Data is cut into parts, each with an owner. In the first half owners reduce their parts, always in rank order,
and in the second they send them to the others. Each half comes as the steps that start it and the steps that
finish it.
"""

from __future__ import annotations

from collections.abc import Hashable, Sequence

from oarlock._collectives.plan import Frames, Planner
from oarlock._collectives.regions import Region
from oarlock._native import Step, local_step, packed_room, packing_step

Half = tuple[list[Step], list[Step]]


def _others(ranks: Sequence[int], rank: int) -> list[int]:
    """Each member starts after itself, so that they do not all write to the same one first."""
    index = ranks.index(rank)
    return [*ranks[index + 1 :], *ranks[:index]]


def reduce_at_owners(
    planner: Planner,
    ranks: Sequence[int],
    kernel: int,
    parts: Frames,
    results: Sequence[Region],
    use: Hashable,
    packed: bool = False,
) -> Half:
    """Sends each of `parts` to its owner, and reduces this member's own, from all `ranks`, into `results`.

    `use` names the scratch memory for what arrives. Parts of float32 in scratch memory may travel `packed`.
    """
    rank = planner.topology.rank
    sends = sorted((part for part in parts if part[0] != rank), key=lambda part: part[0] < rank)
    receives, reductions = list[tuple[int, Region]](), list[Step]()
    for index, (own, result) in enumerate(zip((r for o, r in parts if o == rank), results, strict=True)):
        theirs = {peer: planner.scratch((use, index, peer), own.size) for peer in _others(ranks, rank)}
        receives += theirs.items()
        reductions.append(local_step(kernel, tuple(theirs.get(peer, own) for peer in ranks), result))
    start, wait = exchange_partials(planner, sends, receives, use, packed)
    return start, wait + reductions


def exchange_partials(planner: Planner, sends: Frames, receives: Frames, use: Hashable, packed: bool) -> Half:
    if not packed:
        return planner.exchange(sends, receives)

    def room(frames: Frames, way: str) -> dict[Region, Region]:
        regions = enumerate(dict.fromkeys(region for _, region in frames))
        return {region: planner.scratch((use, way, i), packed_room(region.size)) for i, region in regions}

    outgoing, incoming = room(sends, "out"), room(receives, "in")
    start, wait = planner.exchange(
        [(peer, outgoing[region]) for peer, region in sends],
        [(peer, incoming[region]) for peer, region in receives],
        packed=True,
    )
    packing = [packing_step(wide, packed, False) for wide, packed in outgoing.items()]
    return packing + start, wait + [packing_step(wide, packed, True) for wide, packed in incoming.items()]


def share_from_owners(planner: Planner, ranks: Sequence[int], parts: Frames) -> Half:
    """Gives all `ranks` every part, in the place where its owner has it."""
    rank = planner.topology.rank
    sends = [(peer, region) for owner, region in parts if owner == rank for peer in _others(ranks, rank)]
    return planner.exchange(sends, [part for part in parts if part[0] != rank])


def reduce_on_host(
    planner: Planner, kernel: int, parts: Frames, results: Sequence[Region], use: Hashable
) -> list[Step]:
    """The first half among this host's members, through shared memory if they have it."""
    if planner.node:
        own = [index for index, (owner, _) in enumerate(parts) if owner == planner.topology.rank]
        listed = list(zip(own, results, strict=True))
        readers = (planner.node.ranks.index(owner) for owner, _ in parts)
        near = planner.teams.for_own_leader(planner.node.index, readers)
        return planner.node.reduce_scatter(kernel, [region for _, region in parts], listed, near)
    start, finish = reduce_at_owners(planner, planner.topology.host, kernel, parts, results, use)
    return start + finish


def share_on_host(planner: Planner, parts: Sequence[Region]) -> list[Step]:
    """The second half among this host's members, of whom the first few own a part each. Parts adjoin."""
    if planner.node:
        return planner.node.allgather(parts, planner.teams)
    # A frame costs more than its bytes. So pairs of members swap their parts, and each sends both to half
    # of the rest.
    host, rank = planner.topology.host, planner.topology.rank
    pairs = [host[first : first + 2] for first in range(0, len(host), 2)]
    own = next(pair for pair in pairs if rank in pair)
    start, finish = share_from_owners(
        planner, own, [p for p in zip(host, parts, strict=False) if p[0] in own]
    )
    sends, receives = list[tuple[int, Region]](), list[tuple[int, Region]]()
    for first, pair in zip(range(0, len(parts), 2), pairs, strict=False):
        both = parts[first]._replace(stop=parts[first : first + 2][-1].stop)
        if pair is own:
            served = (peer for peer in _others(host, rank) if pair[host.index(peer) % len(pair)] == rank)
            sends += [(peer, both) for peer in served if peer not in pair]
        else:
            receives.append((pair[host.index(rank) % len(pair)], both))
    onward, arrived = planner.exchange(sends, receives)
    return start + finish + onward + arrived
