"""Finds the hosts, of all that the program knows, that may hold values whose handles do not lead to them.

A search that has found nothing else asks those. Searches share a sweep, so that a thousand lost values do not
each ask a thousand hosts. Each gets one that began after it asked. It ends once none of them lacks a part.
It all runs on the client's thread.
"""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from oarlock._controller.saved import known_hosts
from oarlock._io.callers import Callers
from oarlock._io.loop import Loop
from oarlock._os.threads import start_thread
from oarlock._protocol.holds import Held, Renew
from oarlock.errors import ChannelTimeout, OarlockError, PeerClosed, ResourceExhausted

_AT_ONCE = 256
_GAP_S_A_HOST = 0.001


class Seeker(NamedTuple):
    since_s: float
    """Hosts that have been found silent after this are not waited for again."""
    on_host: Callable[[str], object]
    on_end: Callable[[], object]
    is_seeking: Callable[[], bool]


class Sweeps:
    def __init__(
        self, loop: Loop, hosts: Callers[Held], soon: Callable[[Callable[[], object]], None]
    ) -> None:
        self._loop, self._hosts, self._soon = loop, hosts, soon
        self._waiting: dict[bytes, list[Seeker]] = {}
        self._next_s = 0.0

    def join(self, secret: bytes, seeker: Seeker) -> None:
        if secret not in self._waiting:
            self._loop.after(max(0, self._next_s - time.monotonic()), partial(self._read_lists, secret))
        self._waiting.setdefault(secret, []).append(seeker)

    def _read_lists(self, secret: bytes) -> None:
        def read() -> None:
            hosts = []
            try:
                hosts = known_hosts.read()
            finally:
                self._soon(partial(self._begin, secret, hosts))

        try:
            start_thread("oarlock-lookup", read)
        except (ResourceExhausted, RuntimeError):  # Out of threads, or the interpreter is exiting.
            read()

    def _begin(self, secret: bytes, hosts: list[str]) -> None:
        seekers, self._next_s = self._waiting.pop(secret), time.monotonic() + len(hosts) * _GAP_S_A_HOST
        since_s = max(each.since_s for each in seekers)
        hosts.sort(key=self._hosts.failed_at_s)
        unasked = deque(host for host in hosts if not self._hosts.silence_since(host, since_s))
        lines = _AT_ONCE

        def ask_next(has_waited: bool = False) -> None:
            """A line of questions ends at its first silent host, so that the sweep takes only one wait."""
            nonlocal lines
            if has_waited or not unasked or not any(each.is_seeking() for each in seekers):
                lines -= 1
                for each in () if lines else seekers:
                    each.on_end()
                return

            def hear(answer: Held | OarlockError) -> None:
                # A healthy host hangs up after this process has paused or held its GIL.
                may_have = answer.has_strays if isinstance(answer, Held) else isinstance(answer, PeerClosed)
                for each in seekers if may_have else ():
                    each.on_host(host)
                if unasked:  # A large fleet would use up the descriptors.
                    caller.close_if_idle()
                ask_next(isinstance(answer, ChannelTimeout))

            caller = self._hosts.ask(host := unasked.popleft(), secret, Renew(""), hear)

        for _ in range(_AT_ONCE):
            ask_next()
