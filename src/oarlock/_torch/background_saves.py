"""Lets `async_save` go on beside a session's later commands.

A collective belongs to a command, and the save's thread outlives its own. So its plans and results go through
a store that outlasts a close, under a name that the members agree on while they are still in that command.
"""

from __future__ import annotations

import contextlib
import itertools
import pickle
import uuid
from concurrent.futures import Future
from typing import Any

import torch.distributed as dist

from oarlock._collectives.context import current
from oarlock._health.lasting_store import LastingStore
from oarlock._health.worker_store import WorkerStore
from oarlock._protocol.timing import PING_S
from oarlock._store.protocol import MAX_VALUE_BYTES
from oarlock._torch.object_pickler import dumps
from oarlock._torch.process_group import ProcessGroup
from oarlock.errors import SessionEnded


def open_route(group: Any) -> StoreRoute | None:
    """A collective of the group, or of the default one. None unless that is Oarlock's."""
    if not isinstance(group := group or dist.group.WORLD, ProcessGroup):
        return None
    usual = current().store
    assert isinstance(usual, WorkerStore)
    with contextlib.ExitStack() as undo:
        store = undo.enter_context(LastingStore(usual))
        dist.broadcast_object_list(names := [uuid.uuid4().hex], group=group, group_src=0)
        undo.pop_all()
    return StoreRoute(store, f"torch.distributed/save {names[0]}", group.rank(), group.size())


class StoreRoute:
    """The collectives of one save. Rank 0 is their root."""

    def __init__(self, store: LastingStore, prefix: str, rank: int, size: int) -> None:
        self._store, self._rank, self._size = store, rank, size
        self._steps, self._failure_key = (
            (f"{prefix}/{each}" for each in itertools.count()),
            f"{prefix}/failed",
        )

    def broadcast_object(self, value: Any) -> Any:
        key = next(self._steps)
        if not self._rank:
            self._put(key, value)
        return self._take(key, readers=self._size)

    def gather_object(self, value: Any) -> list[Any] | None:
        self._put(f"{(key := next(self._steps))}/{self._rank}", value)
        return None if self._rank else [self._take(f"{key}/{rank}") for rank in range(self._size)]

    def scatter_object(self, values: list[Any]) -> Any:
        key = next(self._steps)
        for rank, value in () if self._rank else enumerate(values):
            self._put(f"{key}/{rank}", value)
        return self._take(f"{key}/{self._rank}")

    def all_gather_object(self, value: Any) -> Any:
        return self.broadcast_object(self.gather_object(value))

    def barrier(self) -> None:
        self.all_gather_object(None)

    def close(self, save: Future[Any] | None) -> None:
        """Keeps the others from waiting for a save that has failed, or with None could not begin."""
        with self._store, contextlib.suppress(SessionEnded):
            if not save or save.cancelled() or save.exception():
                self._store.set(self._failure_key, str(self._rank).encode())

    def _put(self, key: str, value: Any) -> None:
        starts = range(0, len(data := dumps(value)), MAX_VALUE_BYTES)
        for part, start in enumerate(starts):
            self._store.set(f"{key}:{part}", data[start : start + MAX_VALUE_BYTES])
        self._store.set(key, str(len(starts)).encode())

    def _take(self, key: str, readers: int = 1) -> Any:
        """The last of its readers deletes it."""
        self._await(key)
        parts = [f"{key}:{part}" for part in range(int(self._store.get(key)))]
        data = b"".join(map(self._store.get, parts))
        if self._store.add(count_key := f"{key}:read", 1) == readers:
            for each in (*parts, key, count_key):
                self._store.delete(each)
        return pickle.loads(data)

    def _await(self, key: str) -> None:
        """A disk may take any time, so there is no limit."""
        while True:
            with contextlib.suppress(TimeoutError):
                return self._store.wait([key], PING_S)
            if self._store.check([self._failure_key]) and not self._store.check([key]):
                raise RuntimeError(
                    f"the save failed on the group's rank {int(self._store.get(self._failure_key))}"
                )
