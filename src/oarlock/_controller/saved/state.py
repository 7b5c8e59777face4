"""What one generation's saves and restores share."""

from __future__ import annotations

import os
import socket
from collections.abc import Callable
from functools import cached_property

from oarlock._controller.generation import PUSH_THREAD, Generation
from oarlock._controller.saved.fleet import Fleet
from oarlock._controller.saved.handle import Claim
from oarlock._controller.saved.source_record import SourceRecord
from oarlock._os.thread_pool import Pool

_AT_ONCE = 4
"""Small restores, and as many large ones. More would only dial more connections, and queue for the GIL."""


class Saves:
    def __init__(self, generation: Generation) -> None:
        self.generation = generation
        self.home: Callable[[], str] = str
        """Gives the only host that is to hold its values, if there is such a one."""
        self.callers_claim: Callable[[object], Claim | None] = lambda _: None
        """An update's claim gets all that its function restores, and serves a `set_up` that wants those."""
        self.threads = {is_large: Pool(_AT_ONCE, PUSH_THREAD) for is_large in (False, True)}
        self.sources = SourceRecord()
        self._fleet: Fleet | None = None

    def fleet(self) -> Fleet:
        """By the session's list as it is now."""
        listed = self.generation.host_list.current() if self.generation.host_list else []
        if not (fleet := self._fleet) or not fleet.follows(listed):
            fleet = self._fleet = Fleet(self.generation, listed, fleet)
        return fleet

    @cached_property
    def hosts(self) -> list[str]:
        """By rank."""
        return [node.address for node in self.generation.spec.nodes for _ in node.ranks]

    @cached_property
    def owner(self) -> str:
        return self.generation.spec.session_name or f"{socket.gethostname()}:{os.getpid()}"

    def close(self) -> None:
        """The generation must have ended, so that restores under way stop."""
        for pool in self.threads.values():
            pool.shutdown()
