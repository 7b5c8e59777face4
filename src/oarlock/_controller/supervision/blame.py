"""Decides from a supervisor's failures which hosts its next sessions should keep away from.

One failure may be chance, and a move costs a host's kept shards. But an error names only one end of a
broken link, so when such failures repeat, every host that they have in common is in doubt.
"""

from __future__ import annotations

from collections.abc import Sequence

from oarlock._controller.placement.suspects import BLAME, Suspects
from oarlock.errors import HostLost, LinkFailed, OutOfResources, SessionClosed, SessionEnded, StoreLost


class Blame:
    def __init__(self, suspected: Suspects) -> None:
        self._suspected = suspected
        self._has_lost_link = False
        """Whether that is how the last generation ended."""
        self._last_store_host = self._last_in_set_up = ""
        """Of the last start, and of the last set-up, if it failed."""

    def start_failed(self, error: SessionEnded, hosts: Sequence[str]) -> None:
        """The session has suspected `error.host`, which may only have been unable to reach the store."""
        if hosts and isinstance(error, HostLost | StoreLost | LinkFailed) and error.host != hosts[0]:
            if self._last_store_host == hosts[0]:
                self._suspected.add(hosts[0], BLAME + 1)
            self._last_store_host = hosts[0]

    def set_up_failed(self, ending: SessionEnded, hosts: Sequence[str]) -> None:
        if ending.host and ending.host == self._last_in_set_up:
            self._suspected.add(ending.host)
        self._last_store_host, self._last_in_set_up = "", ending.host or ""
        self.ended(ending, hosts)

    def set_up_succeeded(self, hosts: Sequence[str]) -> None:
        self._last_store_host = self._last_in_set_up = ""
        if not self._has_lost_link:  # A set-up need not use the links between workers.
            self._suspected.difference_update(hosts)

    def ended(self, ending: SessionEnded, hosts: Sequence[str]) -> None:
        if isinstance(ending, SessionClosed):
            return
        if isinstance(ending, OutOfResources) and ending.host:
            self._suspected.add(ending.host)
        if isinstance(ending, LinkFailed) and self._has_lost_link:
            for host in set(hosts):
                self._suspected.add(host, BLAME + (host == ending.host))
        self._has_lost_link = isinstance(ending, LinkFailed)
