"""What user code can call on a worker."""

from __future__ import annotations

import operator
import threading
import weakref
from collections.abc import Iterable
from contextlib import AbstractContextManager
from typing import Any

from oarlock.collectives.arena import Arena
from oarlock.collectives.group import Group, Plans
from oarlock.collectives.letters import Letters
from oarlock.collectives.links import Links
from oarlock.collectives.meeting import Meeting
from oarlock.collectives.subsets import Counts, SubsetMeeting
from oarlock.membership.standing import Standing
from oarlock.store.client import Store


class Context:
    def __init__(self, standing: Standing, store: Store, links: Links, arena: Arena) -> None:
        self.standing, self.store, self._links, self._arena = standing, store, links, arena
        self._letters = Letters(standing, links)
        self._plans, self._counts, self._making = Plans(), Counts(), threading.Lock()
        everybody = tuple(range(standing.size))
        self.world = Group(Meeting(standing, links, arena, everybody), self._letters, self._plans)
        self._groups = weakref.WeakValueDictionary({everybody: self.world})

    def group(self, ranks: Iterable[int]) -> Group:
        standing, members = self.standing, tuple(sorted(map(operator.index, ranks)))
        if found := self._groups.get(members):
            return found
        if standing.rank not in members:
            raise ValueError(f"rank {standing.rank} is not in {list(members)}: only members can use a group")
        if members[0] < 0 or members[-1] >= standing.size or len(set(members)) < len(members):
            raise ValueError(
                f"a group needs distinct ranks from 0 to {standing.size - 1}, not {list(members)}"
            )
        # Two threads that get here at once must use one group, since it counts its collectives.
        with self._making:
            if not (found := self._groups.get(members)):
                meeting = SubsetMeeting(standing, self._links, self._arena, members, self._counts)
                found = self._groups[members] = Group(meeting, self._letters, self._plans)
        return found


context: Context | None = None
"""Set once, in a worker."""


def _here() -> Context:
    if context is None:
        raise RuntimeError("this works only on a worker: call it from a function given to session.call")
    return context


def rank() -> int:
    """This worker's number, from 0 to `size() - 1`."""
    return _here().standing.rank


def size() -> int:
    """How many workers the session has."""
    return _here().standing.size


def store() -> Store:
    """This worker's client of the generation's store."""
    return _here().store


def busy(timeout_s: float) -> AbstractContextManager[None]:
    """Declares long work: inside the block, this worker does not count as stuck for `timeout_s`."""
    return _here().standing.busy(timeout_s)


def allreduce(x: Any, op: str = "sum", *, out: Any = None) -> Any:
    """Combines every worker's `x`, and gives each the same bits. Blocks until all have called it.

    `out` may be `x` itself; after a failure its contents are unspecified. Raises `OverflowError` on every
    worker if an integer result does not fit, and `SessionEnded` if a member is lost or passes something else.
    """
    return (context or _here()).world.allreduce(x, op, out=out)


def group(ranks: Iterable[int]) -> Group:
    """The collectives among `ranks`, which must include this worker. Waits for no other member."""
    return _here().group(ranks)


def reduce_scatter(x: Any, op: str = "sum", *, out: Any = None) -> Any:
    """`allreduce(x, op)[rank()]`, bit for bit. Blocks and raises as `allreduce` does."""
    return (context or _here()).world.reduce_scatter(x, op, out=out)


def broadcast(x: Any, root: int = 0, *, out: Any = None) -> Any:
    """A copy of the root's `x`. Elsewhere `x` gives only the dtype and shape, and may be None if `out` does.

    Like every collective it blocks until all have called it, and raises `SessionEnded` if they differ.
    """
    return (context or _here()).world.broadcast(x, root, out=out)


def scatter(x: Any, root: int = 0, *, out: Any = None) -> Any:
    """Row `rank()` of the root's `x`. Elsewhere `x` is as in `broadcast`. Blocks until all have called it."""
    return (context or _here()).world.scatter(x, root, out=out)


def gather(x: Any, root: int = 0, *, out: Any = None) -> Any:
    """Every worker's `x`, stacked, at the root, and None elsewhere. Blocks until all have called it."""
    return (context or _here()).world.gather(x, root, out=out)


def allgather(x: Any, *, out: Any = None) -> Any:
    """Every worker's `x`, stacked. Blocks until all have called it."""
    return (context or _here()).world.allgather(x, out=out)


def alltoall(x: Any, *, out: Any = None) -> Any:
    """Row `rank()` of every worker's `x`, stacked. Blocks until all have called it."""
    return (context or _here()).world.alltoall(x, out=out)


def barrier() -> None:
    """Blocks until every worker has called it."""
    (context or _here()).world.barrier()


def send(x: Any, to: int, *, tag: int = 0) -> None:
    """Sends any value to one worker. Blocks only while their link is full; afterwards `x` may be reused."""
    (context or _here()).world.send(x, to, tag=tag)


def recv(source: int, *, tag: int = 0, out: Any = None) -> Any:
    """Blocks for the next value from `source`, which may send it in any command.

    Raises `CollectiveMismatch` if that value has another `tag`, or does not fit `out`.
    """
    return (context or _here()).world.recv(source, tag=tag, out=out)
