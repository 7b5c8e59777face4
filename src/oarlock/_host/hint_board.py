"""What controllers have told this agent about which hosts have room. It passes that on, and dials nobody."""

from __future__ import annotations

from itertools import islice

from oarlock._protocol.agent import MOST_HINTS

_MOST_KEPT = 8 * MOST_HINTS


class HintBoard:
    def __init__(self) -> None:
        self._rooms: dict[str, int] = {}
        """The oldest first."""

    def exchange(self, news: dict[str, int]) -> dict[str, int]:
        """Takes in hosts' free slots, and returns those of the hosts that were last said to have any."""
        for host, free in news.items():
            self._rooms.pop(host, None)
            if free:
                self._rooms[host] = free
        for host in list(self._rooms)[:-_MOST_KEPT]:
            del self._rooms[host]
        return dict(islice(reversed(self._rooms.items()), MOST_HINTS))
