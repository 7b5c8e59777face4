"""A worker's client of the store. No call to it is progress."""

from __future__ import annotations

import os
from collections.abc import Iterable
from typing import Any

from oarlock._health.status_table import BEATS
from oarlock._health.stream_health import StreamHealth
from oarlock._os.silence import Silence, clock_of
from oarlock._protocol.health import Wait
from oarlock._protocol.timing import LINK_SILENCE_S
from oarlock._store.client import Store
from oarlock._store.unanswered import Unanswered
from oarlock.errors import Cause, SessionEnded


class WorkerStore(Store):
    """Shows a command's wait for keys, which is excused while any member is `busy` on that stream."""

    def __init__(self, health: StreamHealth, secret: bytes) -> None:
        spec = health.spec
        same_host = spec.transport == "auto" and health.rank in spec.nodes[0].ranks
        super().__init__(
            spec.store, generation=spec.generation, secret=secret, watch=health.check, same_host=same_host
        )
        self._health, self._timeout_s = health, LINK_SILENCE_S
        self._store_ran_at = lambda: health.table.lease().heard_at
        self._row, self._pid = health.table.row(health.rank, 0), os.getpid()
        self._unanswered = Unanswered(clock_of(self._row.words, BEATS), self._show)

    def _show(self, silence: Silence | None) -> None:
        if os.getpid() == self._pid:  # A forked child shares the table.
            self._row.show_store_silence(silence)

    def _after_fork(self) -> None:
        """A worker's lease is in shared memory, so its child still sees it."""

    def _call(self, request: Any) -> Any:
        """A link to the store that has failed ends the generation, even if user code swallows the error."""
        try:
            return super()._call(request)
        except SessionEnded as error:
            if not self._health.is_original:
                raise
            self._health.end(Cause.behind(error))

    def wait(self, keys: Iterable[str], timeout_s: float) -> None:
        if not (health := self._health.calling_stream()):
            return super().wait(keys, timeout_s)
        try:
            health.stall(Wait(health.command, "the store", for_keys=True))
            super().wait(keys, timeout_s)
        finally:
            health.stop_waiting()
