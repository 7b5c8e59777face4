"""The domains of a list's hosts, as far as this program knows them."""

from __future__ import annotations

from collections.abc import Container, Iterable, Iterator, Sequence

from oarlock._controller.placement.connectors import last_domains
from oarlock._controller.placement.host_list import ListedHost

_NEIGHBOURS = 8
"""On each side. A list is usually in the order of its racks."""


class HostDomains:
    def __init__(self, hosts: Sequence[str]) -> None:
        self._hosts = hosts
        self.listed = {
            str(host): host.domain for host in hosts if isinstance(host, ListedHost) and host.domain
        }

    def of(self, host: str) -> str:
        return self.listed.get(host) or last_domains.get(host, "")

    def knows(self, host: str) -> bool:
        """If not, it has yet to be asked."""
        return host in self.listed or host in last_domains

    def mates(self, seen: Iterable[str], asked: Container[str]) -> Iterator[str]:
        """The hosts not yet `asked` that are, or may well be, in the domains of those, in their order."""
        if not (wanted := dict.fromkeys(filter(None, map(self.of, seen)))):
            return
        hosts, members = self._hosts, {name: list[int]() for name in wanted}
        for at, host in enumerate(hosts):
            members.get(self.of(host), []).append(at)
        for positions in members.values():
            near = (at + way * by for by in range(1, _NEIGHBOURS + 1) for at in positions for way in (1, -1))
            guesses = (hosts[at] for at in near if 0 <= at < len(hosts) and not self.knows(hosts[at]))
            for host in dict.fromkeys([*map(hosts.__getitem__, positions), *guesses]):
                if host not in asked:
                    yield host
