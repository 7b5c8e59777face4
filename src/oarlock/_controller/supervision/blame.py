"""Decides from a supervisor's failures which hosts its next sessions should keep away from.

One failure may be chance, and a move costs a host's kept shards. But an error names only one end of a
broken link, so when such failures repeat, every host that they have in common is in doubt.
"""

from __future__ import annotations

import re
from collections.abc import Iterable, Sequence

from oarlock._controller.placement.suspects import BLAME, Suspects, blame_of
from oarlock.errors import (
    CommandError,
    HostLost,
    LinkFailed,
    OutOfResources,
    ResourceExhausted,
    SessionClosed,
    SessionEnded,
    StoreLost,
)

_SHORTAGES = MemoryError.__name__, ResourceExhausted.__name__


class Blame:
    def __init__(self, suspected: Suspects) -> None:
        self._suspected = suspected
        self._has_lost_link = False
        """Whether that is how the last generation ended."""
        self._last_store_host = ""
        """Of the last start, if it failed."""
        self._streaks: dict[str, int] = {}
        """By host, how many endings in a row of generations that ran there have named it."""
        self._raised_on: set[str] = set()
        """Where commands of `set_up` have raised since one last succeeded."""
        self._slow: set[str] = set()
        """Those that are suspected for that alone."""

    def is_on(self, host: str) -> bool:
        return host in self._suspected

    def note_slow(self, hosts: Iterable[str]) -> None:
        """Before each placement. Those that were slow before are trusted again."""
        self._suspected.difference_update(
            [each for each in self._slow if blame_of(each, self._suspected) == BLAME]
        )
        self._slow = set(hosts) - self._suspected
        for host in self._slow:
            self._suspected.add(host)

    def start_failed(self, error: SessionEnded, hosts: Sequence[str]) -> None:
        """The session has suspected `error.host`, which may only have been unable to reach the store."""
        if self._suspected.saw_split:
            self._last_store_host = ""
        elif hosts and isinstance(error, HostLost | StoreLost | LinkFailed) and error.host != hosts[0]:
            if self._last_store_host == hosts[0]:
                self._suspected.add(hosts[0], BLAME + 1)
            self._last_store_host = hosts[0]

    def set_up_failed(self, error: BaseException, ending: SessionEnded | None, hosts: Sequence[str]) -> None:
        self._last_store_host = ""
        if ending:
            self.ended(ending, hosts, tolerated=1)
        elif isinstance(error, CommandError):
            if error.type_name in _SHORTAGES or error.host in self._raised_on:
                self._suspected.add(error.host)
            self._raised_on.add(error.host)
        elif isinstance(error, ResourceExhausted):
            for host in {host for host in hosts if re.search(rf"\bon {re.escape(host)}\b", str(error))}:
                self._suspected.add(host)

    def set_up_succeeded(self, hosts: Sequence[str]) -> None:
        self._last_store_host = ""
        self._raised_on.clear()
        if not self._has_lost_link:  # A set-up need not use the links between workers.
            self._suspected.difference_update(hosts)

    def ended(self, ending: SessionEnded, hosts: Sequence[str], tolerated: int = 2) -> None:
        """One host may end `tolerated` generations in a row."""
        if isinstance(ending, SessionClosed):
            return
        named = ending.host or ""
        streak = self._streaks.get(named, 0) + 1
        self._streaks |= dict.fromkeys(hosts, 0) | {named: streak}
        if isinstance(ending, LinkFailed) and self._has_lost_link:
            for host in set(hosts):
                self._suspected.add(host, BLAME + (host == named))
        elif named and (isinstance(ending, OutOfResources) or streak > tolerated):
            # Each set-up clears it, so its weight must grow to pass that of hosts which failed long ago.
            self._suspected.add(named, BLAME + max(0, streak - tolerated - 1))
        self._has_lost_link = isinstance(ending, LinkFailed)
