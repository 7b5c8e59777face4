"""The collectives' state for each stream of a worker, and which stream a thread uses.

A context is made on first use, and shares nothing with another: it has its own communicators, links,
shared-memory slots and scratch memory. So collectives on different streams run at once, in any order.
"""

from __future__ import annotations

import logging
import operator
import os
import threading
import weakref
from collections.abc import Iterable
from contextvars import ContextVar

from oarlock._collectives.communicator import Communicator, Resources
from oarlock._collectives.group import Group
from oarlock._collectives.links import Links
from oarlock._collectives.node_memory import NodeMemory
from oarlock._collectives.nonblocking import CollectiveQueue
from oarlock._collectives.p2p import PointToPoint
from oarlock._collectives.uniform import Plans
from oarlock._compat.threads import is_foreign_thread
from oarlock._health.stream_health import StreamHealth
from oarlock._store.client import Store


class Context:
    """One stream's groups. Any thread may use them, but only one at a time may be in a collective."""

    def __init__(self, health: StreamHealth, store: Store, links: Links, memory: NodeMemory) -> None:
        self.health, self.store = health, store
        self.resources = Resources(health, links, memory)
        self.p2p, self.queue = PointToPoint(health, links), CollectiveQueue(health)
        self._plans, self._making = Plans(), threading.Lock()
        everybody = tuple(range(health.size))
        self.world = Group(Communicator(self.resources, everybody), self.p2p, self._plans)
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
        self._contexts: dict[StreamHealth, Context] = {}
        self._making = threading.Lock()
        os.register_at_fork(after_in_child=self._bar_collectives)

    def context(self, health: StreamHealth) -> Context:
        if found := self._contexts.get(health):
            return found
        if not health.is_original:
            raise RuntimeError("a forked child of a worker cannot use its streams")
        with self._making:
            if health not in self._contexts:
                links, memory = self._links.for_stream(health), NodeMemory(self._memory_fd, health)
                self._contexts[health] = Context(health, self.store, links, memory)
        return self._contexts[health]

    def _bar_collectives(self) -> None:
        for context in self._contexts.values():
            context.resources.in_collective[0] = True


class _Binding(threading.local):
    health: StreamHealth | None = None
    runs_commands = False
    context: Context | None = None
    """Kept only for a thread that runs commands, whose stream never changes."""


class AsyncCommand:
    """Its tasks and callbacks inherit it. If it fails, their collectives would pass for a later command's."""

    has_failed = False


_worker: _Worker | None = None
_binding = _Binding()
_task_health: ContextVar[StreamHealth | None] = ContextVar("oarlock_stream", default=None)
"""It goes with work that is handed to an event loop on another thread."""
async_command: ContextVar[AsyncCommand | None] = ContextVar("oarlock_async_command", default=None)
_streams_required = _has_failed_async_command = False
_LEFT_BY_A_FAILURE = (
    "an async command that has failed left this task behind, so it cannot use collectives, send or recv: "
    "start a lasting task in a command of its own"
)


def install(health: StreamHealth, store: Store, links: Links, memory_fd: int) -> None:
    """Makes this process a worker. `health` is that of stream 0, whose commands this thread will run."""
    global _worker
    _worker = _Worker(health, store, links, memory_fd)
    _worker.context(health)
    bind_stream(health)


def bind_stream(health: StreamHealth) -> None:
    """For the thread that runs that stream's commands."""
    work_for(health)
    _binding.runs_commands = True


def work_for(health: StreamHealth) -> None:
    """Makes any other thread use that stream's context from now on."""
    if not _binding.runs_commands:
        _binding.health = health
        _task_health.set(health)


def require_streams() -> None:
    """From now on there are several streams, so a thread that Python did not start may be working for any."""
    global _streams_required
    _streams_required = True


def bar_tasks_of(command: AsyncCommand) -> None:
    global _has_failed_async_command
    command.has_failed = _has_failed_async_command = True


def this_worker() -> _Worker:
    if _worker is None:
        raise RuntimeError("this works only on a worker: call it from a function given to session.call")
    return _worker


def known_health() -> StreamHealth | None:
    """The stream that the caller works for, if that can be known."""
    if health := (not _binding.runs_commands and _task_health.get()) or _binding.health:
        return health
    return None if _streams_required and is_foreign_thread() else this_worker().health


def current_health() -> StreamHealth:
    """The caller's stream, or else stream 0."""
    return known_health() or this_worker().health


def of_stream(index: int) -> Context:
    """Another stream's context. Only one thread at a time may call this."""
    worker = this_worker()
    return worker.context(worker.health.for_stream(index))


def current() -> Context:
    """The context of the stream that the caller works for."""
    if _has_failed_async_command and (command := async_command.get()) and command.has_failed:
        logging.getLogger("oarlock").warning(_LEFT_BY_A_FAILURE)  # Perhaps nobody awaits the task.
        raise RuntimeError(_LEFT_BY_A_FAILURE)
    if (context := _binding.context) is None:
        if (health := known_health()) is None:
            raise RuntimeError(
                "this worker has several streams, and nothing shows which one this thread works for: "
                "start it with threading.Thread, from a command of that stream"
            )
        context = this_worker().context(health)
        if _binding.runs_commands:
            _binding.context = context
    return context
