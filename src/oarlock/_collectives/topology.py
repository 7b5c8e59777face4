"""Where a group's members are: which of them share a host, which share memory, and which share a core."""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Iterable, Sequence

from oarlock._collectives.links import is_far
from oarlock._native import MAX_MEMBERS
from oarlock._protocol.spec import Spec

_MOST_YIELDING = 4
"""In a team of up to this many, yielding costs less than sleeping. journal/teams.md has the measurements."""


def fewest_shared_cores(spec: Spec) -> int:
    """Of the machines where workers outnumber cores. If there is none, it is enough for any session."""
    workers = Counter(node.machine for node in spec.nodes for _ in node.ranks)
    return min((node.cores for node in spec.nodes if node.cores < workers[node.machine]), default=MAX_MEMBERS)


class Teams:
    """A host's members, by index. Those with one home core are a team, and the first of them leads it.

    Only leaders reduce and send, so a follower needs its core once in a sum. Who leads changes no result.
    """

    def __init__(self, homes: Sequence[int]) -> None:
        first: dict[int, int] = {}
        self._leader_of = [first.setdefault(home, index) for index, home in enumerate(homes)]
        self.leaders = list(first.values())

    def for_own_leader(self, member: int, readers: Iterable[int]) -> dict[int, int]:
        """Of pieces that have these readers, those that go to `member`'s leader."""
        return {piece: reader for piece, reader in enumerate(readers) if reader == self._leader_of[member]}

    def waker(self, member: int) -> int | None:
        """Its leader, if their team is so large that followers should sleep until the result is there."""
        leader = self._leader_of[member]
        return leader if self._leader_of.count(leader) > _MOST_YIELDING else None


class Topology:
    """As one member sees it. `ranks` is ascending, and so is every list here."""

    def __init__(self, spec: Spec, ranks: tuple[int, ...], rank: int) -> None:
        self._spec, self.ranks, self.rank = spec, ranks, rank
        self.hosts = [list(members) for _, members in itertools.groupby(ranks, spec.node_of)]
        self.nodes = self.hosts if spec.transport == "auto" else [[member] for member in ranks]
        """The members that share memory: a host's or, with pipes or TCP only, each by itself."""
        self.host = next(host for host in self.hosts if rank in host)
        self.node = next(node for node in self.nodes if rank in node)
        self.is_far = len(self.hosts) > 1 and any(is_far(spec, host[0]) for host in self.hosts)
        """Whether a real network lies between the hosts. All members agree on this."""

    def teams(self, host: list[int], cores: int) -> Teams:
        """native/waiting.c gives workers their homes by the same rule. Only shared memory can join a team."""
        if len(host) == 1 or self.nodes is not self.hosts:
            return Teams(host)
        workers = self._spec.sharing_cores(node := self._spec.node_of(host[0]))
        before = workers.index(node.first) - node.first
        return Teams([(before + member) * cores // len(workers) for member in host])
