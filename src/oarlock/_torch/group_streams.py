"""Gives each of a script's process groups its own stream, so that threads can use different groups at once.

A stream has one order of collectives, and with gloo each group has its own. A script is a single command on
stream 0, so the other streams are spare. They never run commands, and the monitor sees them as parts of that
one. Members must agree on a group's stream, so making a group waits for them, as with gloo.
"""

from __future__ import annotations

import contextlib
import threading
import weakref
from collections import Counter
from datetime import timedelta
from typing import TYPE_CHECKING

from xxhash import xxh3_64_hexdigest

from oarlock._collectives import context
from oarlock._collectives.links import ENDED_KEY
from oarlock._collectives.p2p import Transfer
from oarlock._health.status_table import SCRIPT_HAS_ENDED
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._protocol.health import Wait
from oarlock._protocol.timing import PING_S
from oarlock._store.client import Store

if TYPE_CHECKING:
    from oarlock._torch.operations import Members


class GroupStreams:
    def __init__(self, follows_timeouts: bool) -> None:
        self._first, self._follows_timeouts = context.current(), follows_timeouts
        self._contexts: dict[int, context.Context] = {}
        self._groups = Counter[int]()
        """How many live groups use each stream."""
        self._lock = threading.Lock()
        self.sends = weakref.WeakValueDictionary[int, Transfer]()

    def allow_stall(self, timeout: timedelta) -> None:
        """A group's timeout may lengthen the stall limit."""
        if self._follows_timeouts:
            self._first.health.allow_stall(timeout.total_seconds())

    def take(self, label: str, members: Members, is_default: bool) -> context.Context:
        """Waits for the members, and returns the stream that they use least, or 0 for a default group."""
        if is_default:
            # Not through the store, so that a rank which is still in the previous group gets a mismatch.
            self._first.group(members.ranks, f"the start of {label or 'the default group'}").barrier()
            return self._first
        uses = self._swap(label, members, bytes(min(self._groups[each], 255) for each in range(MAX_STREAMS)))
        stream = min(range(1, MAX_STREAMS), key=lambda stream: max(each[stream] for each in uses))
        with self._lock:
            self._groups[stream] += 1
            found = self._contexts[stream] = context.of_stream(stream)
        found.health.command = self._first.health.command
        return found

    def _swap(self, label: str, members: Members, value: bytes) -> list[bytes]:
        """Through the store, since another thread may be using any stream. Shows whom it waits for."""
        health, store = self._first.health, self._first.store
        prefix = f"torch.distributed/{label}/{xxh3_64_hexdigest(str(sorted(members.ranks)).encode())}"
        missing = {rank: f"{prefix}/{rank}" for rank in members.ranks}
        keys = list(missing.values())
        store.set(missing[members.me], value)
        try:
            while missing:
                with contextlib.suppress(TimeoutError):
                    Store.wait(store, missing.values(), PING_S)  # The worker's own would show another wait.
                    break
                for rank in list(missing):
                    if not store.check([missing[rank]]):
                        health.stall(Wait(health.command, f"the start of {label}", [rank]))
                        break
                    del missing[rank]
        finally:
            health.stop_waiting()
        health.moved()
        return store.multi_get(keys)

    def give_back(self, taken: context.Context) -> None:
        with self._lock:
            self._groups[taken.health.stream] -= taken is not self._first

    def say_ended(self) -> None:
        """Lets the others give up their sends to this rank, and the monitor their waits for it."""
        self._first.health.words[SCRIPT_HAS_ENDED] = 1
        self._first.store.set(ENDED_KEY.format(self._first.health.rank), b"")

    def finish(self) -> None:
        """Waits for the nonblocking collectives, as a command's end does, and for sends to live scripts."""
        for each in [self._first, *self._contexts.values()]:
            each.queue.drain()
        self.say_ended()
        for send in filter(None, (each() for each in self.sends.valuerefs())):
            while not send.done and not self._first.store.check([ENDED_KEY.format(send.peers[0])]):
                send.sleep(PING_S)
