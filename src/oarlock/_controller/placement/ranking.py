"""Which of the hosts that have room a session takes. No I/O.

There is one order of preference, and each item counts only between plans that are alike in all before it:

1. no host that is draining;
2. the least blamed hosts, where a hypervisor's theft counts as half a failure;
3. hosts with the fewest related sessions;
4. the host that is being replaced;
5. domains with the fewest related sessions;
6. the fewest domains: first one that the session is in already, and then one with room for all of it;
7. the fewest hosts;
8. the tightest fit, which keeps whole hosts free for others;
9. the order of the candidates.

The first three and the fifth are a host's `Doubts`, and a plan is as doubtful as its worst host.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple


class Doubts(NamedTuple):
    is_draining: bool = False
    blame: int = 0
    on_host: int = 0
    in_domain: int = 0
    """These two count related sessions."""

    @property
    def are_of_host(self) -> bool:
        return any(self[:3])


class Candidate(NamedTuple):
    room: int
    doubts: Doubts
    domain: str


class Plan(NamedTuple):
    shares: dict[str, int]
    """Empty if there is too little room."""
    doubts: Doubts = Doubts()
    is_in_one_domain: bool = True
    """With the rest of its session, or with room for that."""


def fewest_hosts(rooms: dict[str, int], slots: int) -> dict[str, int]:
    """Shares `slots` among as few hosts as can hold them, or returns nothing. Earlier hosts win ties.

    The last share goes where it fits most tightly.
    """
    shares: dict[str, int] = {}
    largest_first = sorted(rooms, key=lambda host: -rooms[host])
    for at, host in enumerate(largest_first):
        if rooms[host] >= slots:
            fitting = (each for each in largest_first[at:] if rooms[each] >= slots)
            return shares | {min(fitting, key=rooms.__getitem__): slots}
        shares[host] = rooms[host]
        slots -= rooms[host]
    return {}


class Ranking:
    def __init__(
        self,
        candidates: Mapping[str, Candidate],
        slots: int,
        unplaced: int = 0,
        homes: Collection[str] = (),
        replacing: str = "",
    ) -> None:
        """`slots` may be only some of a session's `unplaced` ones. Its others are in the domains `homes`."""
        self._candidates, self._slots, self._homes, self._replacing = candidates, slots, homes, replacing
        self._unplaced = max(unplaced, slots)

    def plan(self) -> Plan:
        candidates = self._candidates
        if (old := candidates.get(self._replacing)) and not old.doubts.are_of_host:
            return Plan({self._replacing: self._slots})
        for worst in sorted({each.doubts for each in candidates.values()}):
            domains = self._rooms_by_domain(host for host in candidates if candidates[host].doubts <= worst)
            if (plan := self._plan_in(domains, worst)).shares:
                return plan
        return Plan({})

    def best_first(self) -> list[str]:
        """The candidates, by how likely each is to be in a plan once more hosts have answered."""
        domains = self._rooms_by_domain(self._candidates)
        ranks = {name: self._drawbacks(name, rooms) for name, rooms in domains.items()}

        def drawbacks(host: str) -> tuple[object, ...]:
            room, doubts, domain = self._candidates[host]
            return doubts, ranks[domain], domain, -room

        return sorted(self._candidates, key=drawbacks)

    def _rooms_by_domain(self, hosts: Iterable[str]) -> dict[str, dict[str, int]]:
        domains = defaultdict[str, dict[str, int]](dict)
        for host in hosts:
            domains[self._candidates[host].domain][host] = self._candidates[host].room
        return domains

    def _drawbacks(self, domain: str, rooms: dict[str, int]) -> tuple[bool, int]:
        return domain not in self._homes, max(0, self._unplaced - sum(rooms.values()))

    def _plan_in(self, domains: dict[str, dict[str, int]], doubts: Doubts) -> Plan:
        inside = {name: plan for name, rooms in domains.items() if (plan := fewest_hosts(rooms, self._slots))}

        def drawbacks(name: str) -> tuple[int, ...]:
            rooms, shares = domains[name], inside[name]
            return *self._drawbacks(name, rooms), len(shares), sum(map(rooms.__getitem__, shares))

        if inside:
            is_away, lacking = drawbacks(best := min(inside, key=drawbacks))[:2]
            return Plan(inside[best], doubts, not best or not (is_away if self._homes else lacking))
        joined: dict[str, int] = {}
        for name in sorted(domains, key=lambda name: self._drawbacks(name, domains[name])):
            joined |= domains[name]
            if shares := fewest_hosts(joined, self._slots):
                return Plan(shares, doubts, False)
        return Plan({})
