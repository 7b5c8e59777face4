"""Gives each of a script's process groups its own stream, so that threads can use different groups at once.

A stream has one order of collectives, and with gloo each group has its own. A script is a single command on
stream 0, so the other streams are spare. They never run commands, and the monitor sees them as parts of that
one. Members must agree on a group's stream, so making a group waits for them, as with gloo.
"""

from __future__ import annotations

import threading
from collections import Counter
from datetime import timedelta
from typing import TYPE_CHECKING, Any

from oarlock._collectives import context
from oarlock._protocol.commands import MAX_STREAMS

if TYPE_CHECKING:
    from oarlock._torch.operations import Members


class GroupStreams:
    def __init__(self, follows_timeouts: bool) -> None:
        self._first, self._follows_timeouts = context.current(), follows_timeouts
        self._contexts: dict[int, context.Context] = {}
        self._groups = Counter[int]()
        """How many live groups use each stream."""
        self._lock = threading.Lock()

    def allow_stall(self, timeout: timedelta) -> None:
        """A group's timeout may lengthen the stall limit."""
        if self._follows_timeouts:
            self._first.health.allow_stall(timeout.total_seconds())

    def take(self, store: Any, label: str, members: Members, is_default: bool) -> context.Context:
        """Waits for the members, and returns the stream that they use least, or 0 for a default group."""
        if is_default:
            # Not through the store, so that a rank which is still in the previous group gets a mismatch.
            self._first.group(members.ranks, f"the start of {label or 'the default group'}").barrier()
            return self._first
        keys = [f"streams/{label}/{member}" for member in members.ranks]
        store.set(keys[members.rank], bytes(min(self._groups[stream], 255) for stream in range(MAX_STREAMS)))
        uses = store.multi_get(keys)
        stream = min(range(1, MAX_STREAMS), key=lambda stream: max(each[stream] for each in uses))
        with self._lock:
            self._groups[stream] += 1
            found = self._contexts[stream] = context.of_stream(stream)
        found.health.command = self._first.health.command
        return found

    def give_back(self, taken: context.Context) -> None:
        with self._lock:
            self._groups[taken.health.stream] -= taken is not self._first

    def finish(self) -> None:
        """Waits for the nonblocking collectives, as the end of a command does on its own stream."""
        for each in list(self._contexts.values()):
            each.queue.drain()
