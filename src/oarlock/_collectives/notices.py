"""Keeps peers from waiting for a worker whose messages are revoked, whatever its commands are doing.

A *notice* is a message with only a stamp. It follows the values that were sent before it, so a receive that
reads one knows whether its own can still come. A link is *tended* from a failure at either end until
`recover`: each end sends notices as its commands finish, and reads what no receive will, which frees a
blocked sender. A failed worker *alerts* its peers to do so, by a connection of its own, since they may not be
reading. Workers that have never sent or received have no peers, and pay nothing.
"""

from __future__ import annotations

import threading
from collections.abc import Callable

from oarlock._collectives.communicator import break_off
from oarlock._collectives.links import Links
from oarlock._collectives.nonblocking import Driver
from oarlock._collectives.revocation import Revocation
from oarlock._health.stream_health import StreamHealth

_TICK_S = 0.02


class Tender:
    """Calls `tend` for each such link, on a helper thread: when woken, and then regularly."""

    def __init__(
        self, health: StreamHealth, links: Links, revocation: Revocation, tend: Callable[[int], None]
    ) -> None:
        self._health, self._links, self._revocation, self._tend = health, links, revocation, tend
        self._partners = links.partners()
        self._alerted: dict[int, int] = {}
        """By peer, the failed command that it was told of."""
        self._news = threading.Event()
        self._driver = Driver(health, self.tended, self._step)
        self._partners.on_change = self.wake

    def start(self) -> None:
        self._driver.wake()

    def wake(self) -> None:
        self._news.set()
        self.start()

    def tended(self) -> set[int]:
        partners, revocation = self._partners, self._revocation
        if revocation.failed_in or revocation.is_recovering:
            return partners.listeners | partners.senders | partners.awaited
        return {peer for peer, command in partners.alerts.copy().items() if command > revocation.recovered_in}

    def _step(self) -> None:
        revocation = self._revocation
        try:
            self._news.clear()
            self._health.check()
            for peer in (peers := self.tended()):
                self._tend(peer)
            for peer in peers:
                if (command := revocation.failed_in) and self._alerted.get(
                    peer, 0
                ) <= revocation.recovered_in:
                    self._alerted[peer] = command
                    self._links.alert(peer, command)
        except Exception as error:
            break_off(self._health, "a notice of a failed command", error)
        self._news.wait(_TICK_S)
