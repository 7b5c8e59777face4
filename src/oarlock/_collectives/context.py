"""The collectives' state for each stream of a worker, and which stream a caller uses.

A context is made on first use, and shares nothing with another: it has its own communicators, links,
shared-memory slots and scratch memory. So collectives on different streams run at once, in any order.
"""

from __future__ import annotations

import operator
import os
import threading
import weakref
from collections.abc import Iterable

from oarlock._collectives.communicator import Communicator, Resources
from oarlock._collectives.group import Group
from oarlock._collectives.links import Links
from oarlock._collectives.node_memory import NodeMemory
from oarlock._collectives.nonblocking import CollectiveQueue
from oarlock._collectives.p2p_failures import RevocablePointToPoint
from oarlock._collectives.permits import is_inherited
from oarlock._collectives.uniform import Plans
from oarlock._health.stream_health import StreamHealth
from oarlock._native import begin_command, current_permit, worlds_by_stream
from oarlock._store.client import Store


class Context:
    """One stream's groups. Any thread may use them, but only one at a time may be in a collective."""

    def __init__(self, health: StreamHealth, store: Store, links: Links, memory: NodeMemory) -> None:
        self.health, self.store = health, store
        self.resources = Resources(health, links, memory)
        self.p2p, self.queue = RevocablePointToPoint(health, links), CollectiveQueue(health)
        self._plans, self._making = Plans(), threading.Lock()
        everybody = tuple(range(health.size))
        self.communicator = Communicator(self.resources, everybody)
        self.world = Group(self.communicator, self.p2p, self._plans)
        self._groups = weakref.WeakValueDictionary[tuple[tuple[int, ...], str], Group]()
        self._groups[everybody, ""] = self.world

    def group(self, ranks: Iterable[int], label: str = "") -> Group:
        """Groups with the same members and different labels never match each other's collectives."""
        health, members = self.health, tuple(sorted(map(operator.index, ranks)))
        if found := self._groups.get((members, label)):
            return found
        if health.rank not in members:
            raise ValueError(f"rank {health.rank} is not in {list(members)}: only members can use a group")
        if members[0] < 0 or members[-1] >= health.size or len(set(members)) < len(members):
            raise ValueError(f"a group needs distinct ranks from 0 to {health.size - 1}, not {list(members)}")
        # Two threads that get here at once must use one group, since it counts its collectives.
        with self._making:
            if not (found := self._groups.get((members, label))):
                comm = Communicator(self.resources, members, label)
                found = self._groups[members, label] = Group(comm, self.p2p, self._plans)
        return found


class _Worker:
    """What this process makes contexts from."""

    def __init__(self, health: StreamHealth, store: Store, links: Links, memory_fd: int) -> None:
        self.health, self.store, self._links, self._memory_fd = health, store, links, memory_fd
        self._making = threading.Lock()
        os.register_at_fork(after_in_child=self._bar_collectives)

    def context(self, health: StreamHealth) -> Context:
        if found := _contexts.get(health):
            return found
        if not health.is_original:
            raise RuntimeError("a forked child of a worker cannot use its streams")
        with self._making:
            if health not in _contexts:
                links, memory = self._links.for_stream(health), NodeMemory(self._memory_fd, health)
                _contexts[health] = Context(health, self.store, links, memory)
                worlds_by_stream[health] = _contexts[health].communicator
        return _contexts[health]

    def _bar_collectives(self) -> None:
        for context in _contexts.values():
            context.resources.in_collective[0] = True


_worker: _Worker | None = None
_contexts: dict[StreamHealth, Context] = {}


def install(health: StreamHealth, store: Store, links: Links, memory_fd: int) -> None:
    """Makes this process a worker. `health` is that of stream 0, whose commands this thread will run."""
    global _worker
    _worker = _Worker(health, store, links, memory_fd)
    _worker.context(health)
    bind_stream(health)


def bind_stream(health: StreamHealth) -> None:
    """For the thread that runs that stream's commands."""
    begin_command(health, 0)
    is_inherited.set(False)


def this_worker() -> _Worker:
    if _worker is None:
        raise RuntimeError("this works only on a worker: call it from a function given to session.call")
    return _worker


def current_health() -> StreamHealth:
    """The caller's stream, or else stream 0."""
    return permit.health if (permit := current_permit.get(None)) else this_worker().health


def of_stream(index: int) -> Context:
    """Another stream's context. Only one thread at a time may call this."""
    worker = this_worker()
    return worker.context(worker.health.for_stream(index))


def current() -> Context:
    """The context of the caller's stream, or else of stream 0. It does not check the caller's permit."""
    if (permit := current_permit.get(None)) and (context := _contexts.get(permit.health)):
        return context
    return this_worker().context(current_health())
