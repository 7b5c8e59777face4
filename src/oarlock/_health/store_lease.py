"""The store's own lease, which keeps it from outliving its generation. No I/O.

The controller and the relays are its *grantors*. The store answers a request only if each of them has granted
a lease that it asked for after the request arrived, or just before. A grantor that learns of an ending from
anybody but the store grants no more, and tells nobody until its last grant has lapsed. So no request that is
made after anybody has been told is answered, whichever links have failed.
See journal/the-store-leases-from-its-members.md.
"""

from __future__ import annotations

import math
from collections import defaultdict, deque
from collections.abc import Callable

from oarlock._protocol.spec import Node
from oarlock._protocol.timing import GRANT_S

_USABLE_S = 0.9 * GRANT_S
"""The grantors' clocks may run faster than the store's."""


class StoreLease:
    """A grantor is a relay's node, or None for the controller. `ask` returns whether it could send."""

    def __init__(self, ask: Callable[[Node | None], bool]) -> None:
        self._ask = ask
        self._granted: dict[Node | None, float] = {None: -math.inf}
        """When each was asked for its latest grant."""
        self._asked = defaultdict[Node | None, deque[float]](deque)
        """When each was asked for the grants that it still owes. It gives them in order."""
        self._oldest = self._last_arrival = -math.inf

    def add(self, grantor: Node) -> None:
        self._granted[grantor] = self._oldest = -math.inf

    def hear_grant(self, grantor: Node | None) -> None:
        asked = self._asked[grantor]
        self._granted[grantor] = asked.popleft() if asked else -math.inf
        self._oldest = min(self._granted.values())

    def covers(self, arrived_at: float, now: float) -> bool:
        """Whether a request may be answered. It asks early, so that a busy store need not wait.

        It also asks one that has yet to answer, so that a request never waits for a slow member twice.
        """
        self._last_arrival = max(self._last_arrival, arrived_at)
        if (stale_at := self._last_arrival - GRANT_S / 2) > self._oldest:
            for grantor, granted_at in self._granted.items():
                asked = self._asked[grantor]
                if stale_at > (asked[-1] if asked else granted_at) and self._ask(grantor):
                    asked.append(now)
        return arrived_at < self._oldest + _USABLE_S
