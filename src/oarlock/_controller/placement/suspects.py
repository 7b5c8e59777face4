"""Which hosts have lately been to blame for a failure, and how often."""

from __future__ import annotations

from collections.abc import Collection, Mapping

from oarlock.errors import HostLost, SessionEnded, StoreLost

BLAME = 2
"""What one failure weighs. Tie-breaks weigh less."""


class Suspects(set[str]):
    """They are used only if no other will do, and then the least blamed first."""

    def __init__(self) -> None:
        self._weights: dict[str, int] = {}
        self.saw_split = False
        """Whether, in the last start that failed, some hosts reached another's store and some could not."""

    def add(self, host: str, weight: int = BLAME) -> None:
        self._weights[host] = blame_of(host, self) + weight
        super().add(host)

    def blame_for_start(self, error: SessionEnded, store_host: str, joins: Mapping[str, bool]) -> None:
        """`joins` says which hosts reached the store. After a split, its side is tried while it has hosts."""
        near, far = ([host for host in joins if joins[host] is side] for side in (True, False))
        is_cut = isinstance(error, StoreLost) or (isinstance(error, HostLost) and error.host in far)
        self.saw_split = is_cut and bool(far) and len(near) > 1
        if not self.saw_split:
            self.add(error.host or store_host)  # With no host, the store has not heard from the controller.
        elif self.isdisjoint(near) and (weight := max(blame_of(host, self) for host in far)):
            for host in near:
                self.add(host, weight + 1)
        else:
            for host in far:
                self.add(host)


def blame_of(host: str, suspected: Collection[str]) -> int:
    if host not in suspected:
        return 0
    return suspected._weights.get(host, BLAME) if isinstance(suspected, Suspects) else BLAME
