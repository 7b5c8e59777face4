"""Passes word of which hosts have room between controllers, in a fleet too large to ask in full.

A few agents keep the hints. Every controller picks the same ones from the host list, and talks to a majority,
so what one tells, the next hears. They decide nothing: without them a search only asks more hosts.
"""

from __future__ import annotations

import contextlib
import heapq
import math
import random
import threading
import time
import zlib
from collections.abc import Collection

import msgspec

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.fleet_view import FleetView
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._io.handshake import Hello
from oarlock._os.threads import start_thread
from oarlock._protocol.agent import HINTS, MOST_HINTS
from oarlock.errors import OarlockError

LARGE_FLEET = 64
_KEEPERS = 5
_ASK_EVERY_S = 10.0
"""For a process. A thousand that wait for a full fleet must not swamp the keepers."""
_SKIP_UNREACHED_S = 60.0
_TELL_S = 0.2
"""How long a close waits for its news to arrive, since the program may be about to exit."""
_random = random.SystemRandom()


class Hints:
    def __init__(self, hosts: Collection[str], secret: bytes, view: FleetView) -> None:
        self._hosts, self._secret, self._view = hosts if len(hosts) > LARGE_FLEET else (), secret, view
        self._keepers: list[str] = []
        self._has_asked = False

    def keepers(self) -> list[str]:
        if not self._keepers:
            recent, unreached_at = time.monotonic() - _SKIP_UNREACHED_S, self._view.unreached_at
            reached = (host for host in self._hosts if unreached_at.get(host, recent) <= recent)
            self._keepers = heapq.nsmallest(_KEEPERS, reached, key=lambda host: zlib.crc32(host.encode()))
        return self._keepers

    def ask(self) -> None:
        """Returns at once. The answers turn up in the view."""
        hinted_at, now = self._view.hinted_at, time.monotonic()
        if any(now >= hinted_at.get(host, -math.inf) + _ASK_EVERY_S for host in self.keepers()):
            hinted_at.update(dict.fromkeys(self._keepers, now))
            self._has_asked = True
            self._exchange(self._view.take_news(self._hosts))

    def correct(self) -> None:
        """After a search, tells which of the hints that it asked for no longer hold. Returns at once."""
        if self._has_asked and (news := self._view.take_news(self._hosts)):
            self._exchange(news)

    def tell(self, rooms: dict[str, int], timeout_s: float) -> None:
        """Passes on how many slots those hosts now have free."""
        overdue = time.monotonic() + min(_TELL_S, timeout_s)
        for host, free in rooms.items():
            self._view.note(host, free, time.monotonic())
        for thread in self._exchange(self._view.take_news(self._hosts) | rooms):
            thread.join(max(0, overdue - time.monotonic()))

    def _exchange(self, news: dict[str, int]) -> list[threading.Thread]:
        keepers, threads = self.keepers(), []
        news = dict(list(news.items())[-MOST_HINTS:])
        with contextlib.suppress(
            OarlockError, RuntimeError
        ):  # Out of threads, or the interpreter is exiting.
            for keeper in _random.sample(keepers, (len(keepers) + 1) // 2):
                threads.append(start_thread("oarlock-hints", self._exchange_with, keeper, news))
        return threads

    def _exchange_with(self, keeper: str, news: dict[str, int]) -> None:
        try:
            hello = Hello("hints", body=msgspec.msgpack.encode(news))
            hints = Connector(keeper, self._secret).query(hello, HINTS, ANSWER_S)
            self._view.believe(hints, self._hosts, time.monotonic())
        except (OarlockError, OSError, MemoryError):
            self._view.unreached_at[keeper] = time.monotonic()
