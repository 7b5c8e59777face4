"""Decides, for one round of a push, who reads a shard from whom and what the controller sends. No I/O.

The hosts that lack a shard form a swarm. Each chunk enters it once, from a host that has the shard or else
from the controller, and every member takes it from whichever peer offers it first. Paths between real hosts
differ in speed severalfold, so a chain or a tree would move at the pace of its slowest link.
"""

from __future__ import annotations

import ipaddress
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from oarlock._codec.values import Serialized
from oarlock._controller.transfer.crowds import Member
from oarlock._io.handshake import split_address
from oarlock._protocol.shard_cache import CHUNK_BYTES, chunk_count
from oarlock._protocol.spec import Spec
from oarlock._protocol.transfer import Arrived, FromCache, Shard, ShardRequest, Source, Surveyed

_SWARM_HOSTS = 48
"""The controller holds a connection to each. Further hosts wait for the next round."""
_SEEDED_HOSTS, _MOST_PEERS, _READERS_A_HOLDER = 16, 8, 4
_STREAMS_A_PAIR, _STREAMS_A_HOST, _CROWD_SHARE = 8, 16, 4
"""One TCP stream does not fill a real link. Within a machine, more only push each other out of the cache."""


@dataclass(eq=False)
class Value:
    serialized: Serialized | None
    """None if only hosts have it."""
    ranks: list[int]
    shard: Shard
    digests: list[bytes] = field(default_factory=list)
    failed_hosts: set[str] = field(default_factory=set)
    """Those that are not to be asked for it again."""
    interrupted_hosts: set[str] = field(default_factory=set)
    """Those that were supplying it when a review stopped the last round."""
    is_repeat: bool = False
    """An earlier push named it, so the controller may no longer be able to send it."""
    member: Member | None = None

    @property
    def is_lazy(self) -> bool:
        return bool(self.serialized and self.serialized.lazy)

    @property
    def pushes(self) -> int:
        """Of this process, that want it now."""
        return self.member.pushes if self.member else 1

    def drop_slow(self, hosts: Iterable[str]) -> None:
        self.failed_hosts.update(hosts)
        if self.member:
            self.member.is_alone = True


class Target:
    """One worker, and the chunks of a value that it still lacks."""

    def __init__(self, value: Value, rank: int, host: str) -> None:
        self.value, self.rank, self.host = value, rank, host
        self.chunk_count = chunk_count(value.shard.size_bytes)
        self.missing = set(range(self.chunk_count))
        self.found_busy, self.seems_cached, self.surveyed = False, False, Surveyed()
        self.is_early = False
        """It may have got chunks before the shard had a name, and has yet to hear that."""

    def request(self, source: Source, chunks: list[int], threads: int = 1) -> ShardRequest:
        if isinstance(source, FromCache) and source.only_looks:
            chunks = []
        elif isinstance(source, FromCache):  # That copy takes the place of all that the worker has.
            chunks, self.is_early = [*range(self.chunk_count)], False
        digests = [self.value.digests[index] for index in chunks] if self.value.digests else []
        return ShardRequest(self.value.shard, source, chunks, digests, threads)

    def is_filler(self) -> bool:
        """Makes it so, unless another push is fetching the value for this host."""
        return not self.value.member or self.value.member.fills(self.host, self.missing)

    def hear(self, answer: Arrived) -> None:
        self.missing.difference_update(answer.chunks)
        self.value.failed_hosts.update(answer.failed)
        self.surveyed = answer.surveyed or self.surveyed
        self.found_busy |= bool(answer.busy)
        self.seems_cached |= answer.seems_cached

    @property
    def can_be_sent_to(self) -> bool:
        return bool(self.missing and self.value.serialized)

    @property
    def arrived_bytes(self) -> int:
        return min((self.chunk_count - len(self.missing)) * CHUNK_BYTES, self.value.shard.size_bytes)


class Holder(NamedTuple):
    """A host that says that it has a shard."""

    address: str
    whole: bool = True
    """Otherwise it is still receiving it."""
    busy: bool = False


class Send(NamedTuple):
    """The controller sends each of the chunks to any one of the targets."""

    targets: list[Target]
    chunks: set[int]


@dataclass
class Round:
    sends: list[Send] = field(default_factory=list)
    reads: dict[Target, list[str]] = field(default_factory=dict)
    """The hosts from which each target reads. One in a crowd may have none yet."""
    is_seeding: bool = False
    """Its sends leave out the chunks that other pushes of their crowds have taken."""

    @classmethod
    def direct(cls, targets: Iterable[Target]) -> Round:
        return cls([Send([target], set(target.missing)) for target in targets if target.can_be_sent_to])

    def add(self, targets: list[Target], found: Sequence[Holder], wait_for_busy: bool) -> None:
        """Plans for one value. `targets` are those that fetch it for their hosts."""
        value, needy = targets[0].value, [target for target in targets if target.missing][:_SWARM_HOSTS]
        swarm = [target for target in needy if target.host not in value.failed_hosts]
        # Once the push is under way, a host that seems to be receiving the shard may be one of these.
        fresh = not any(target.arrived_bytes for target in needy)
        line = value.member.line() if value.member and not value.member.is_alone else {}
        whole = [target.host for target in targets if not target.missing]
        whole += [host for host, missing in line.items() if not missing]
        holders = {host: Holder(host) for host in whole}
        for each in found:
            is_useful = each.address not in line and (fresh or each.address in value.interrupted_hosts)
            if each.whole or is_useful:
                holders.setdefault(each.address, each)
        holders = {host: each for host, each in holders.items() if host not in value.failed_hosts}
        ready, hosts = (
            [host for host, each in holders.items() if not each.busy],
            [each.host for each in swarm],
        )
        is_waiting = bool(holders and not ready and wait_for_busy)
        if is_waiting and not any(n < needy[0].chunk_count for host, n in line.items() if host not in hosts):
            return
        if not value.shard.shared or not (ready or swarm):
            return self.sends.extend(Round.direct(targets).sends)
        if not (ready or is_waiting) and value.serialized:
            chunks = {*filter(value.member.is_free, unseen(swarm))} if value.member else unseen(swarm)
            self.sends += [Send(swarm[:_SEEDED_HOSTS], chunks)] * bool(chunks)
        readers = [host for host, missing in line.items() if missing and host not in value.failed_hosts]
        readers += [host for host in hosts if host not in readers]
        for target in needy:
            if target in swarm:
                sources = _holders_for(ready, len(readers), readers.index(target.host))
                sources += _peers(hosts, swarm.index(target), target.chunk_count)
            else:
                sources = [*ready, *hosts][:_MOST_PEERS]
            self.reads[target] = sources
            if not (self.meet_neighbours(target) or sources or (value.member and value.serialized)):
                del self.reads[target]

    def meet_neighbours(self, target: Target) -> list[str]:
        """Adds to its sources those of its crowd that are new, and returns them."""
        value, known = target.value, self.reads[target]
        near = value.member.neighbours(target.host, value.failed_hosts) if value.member else []
        known += (new := [host for host in near if host not in known])
        return new

    @property
    def has_unsent(self) -> bool:
        return any(chunks & unseen(targets) for targets, chunks in self.sends)

    def readers(self) -> dict[Value, list[Target]]:
        readers = dict[Value, list[Target]]()
        for target in self.reads:
            readers.setdefault(target.value, []).append(target)
        return readers

    def fed_by_holders(self) -> dict[Value, list[Target]]:
        """The readers of each value of which the controller sends nothing."""
        sent = {send.targets[0].value for send in self.sends}
        return {value: targets for value, targets in self.readers().items() if value not in sent}

    def holders_of(self, value: Value) -> set[str]:
        """Its sources that are not reading it themselves."""
        readers = [target for target in self.reads if target.value is value]
        return {host for each in readers for host in self.reads[each]} - {each.host for each in readers}

    def streams(self, is_far: bool) -> dict[Target, int]:
        """How many connections each reader opens to each of its sources."""
        most = _STREAMS_A_PAIR if is_far else 1
        readers = Counter(host for sources in self.reads.values() for host in sources)
        streams = {}
        for target, sources in self.reads.items():
            crowd = max(len(sources), 1, *map(readers.__getitem__, sources))
            if target.value.pushes > 1 or not sources:  # Other sessions' hosts read from the same ones.
                crowd = _CROWD_SHARE * sum(each.host == target.host for each in self.reads)
            streams[target] = max(
                1, min(most, target.chunk_count // (len(sources) or 1), _STREAMS_A_HOST // crowd)
            )
        return streams


def slow_values(rates: dict[Value, float], own_rate: float) -> list[Value]:
    """Those that the controller could send twice as fast as holders, although they would share its link."""
    in_order = enumerate(sorted(rates, key=rates.__getitem__), 1)
    return [value for count, value in in_order if 2 * count * rates[value] < own_rate]


def unseen(targets: Iterable[Target]) -> set[int]:
    """The chunks that none of them has."""
    return set.intersection(*(target.missing for target in targets))


def _peers(hosts: Sequence[str], at: int, chunks: int) -> list[str]:
    """All the others, or in a large swarm, or for a short shard, those 1, 2, 4 and so on places ahead."""
    steps: Sequence[int] = range(1, len(hosts))
    if len(steps) > min(_MOST_PEERS, chunks):
        steps = [1 << power for power in range(len(steps).bit_length())]
    return [hosts[(at + step) % len(hosts)] for step in steps]


def _holders_for(holders: Sequence[str], readers: int, at: int) -> list[str]:
    """A holder serves only a few of a swarm, evenly spaced, and they pass the chunks on to the rest."""
    stride = -(-readers // _READERS_A_HOLDER)
    return list(holders[at % stride :: stride][:_MOST_PEERS])


def runs(chunks: Iterable[int], longest: int) -> Iterator[list[int]]:
    """Cuts chunks into runs of consecutive ones, in order."""
    run: list[int] = []
    for index in sorted(chunks):
        if run and (index != run[-1] + 1 or len(run) == longest):
            yield run
            run = []
        run.append(index)
    if run:
        yield run


def is_far(spec: Spec) -> bool:
    """Whether a real network leads to any of the session's hosts."""
    return not all(ipaddress.ip_address(split_address(node.address)[0]).is_loopback for node in spec.nodes)
