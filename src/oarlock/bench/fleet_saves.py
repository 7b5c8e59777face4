"""The saved values of one replica in `oarlock bench fleet`.

It keeps its first for the whole run, and its latest. Each new generation restores both, as the last does at
the end, and every worker checks its part.
"""

from __future__ import annotations

import math
import time
from concurrent.futures import Future
from functools import partial

import numpy as np

import oarlock

from .fleet_records import Load, Note, Record
from .workload import Array

_CONFIRM_S = 30


def _part(size_bytes: int, tag: tuple[int, ...]) -> Array:
    return np.random.default_rng((*tag, oarlock.rank())).integers(1 << 62, size=size_bytes // 8)


def _is_whole(part: Array, size_bytes: int, tag: tuple[int, ...]) -> bool:
    return np.array_equal(part, _part(size_bytes, tag))


class Values:
    def __init__(self, load: Load, record: Record) -> None:
        self._load, self._saves, self._index = load, record.saves, record.index
        self._kept: list[tuple[oarlock.Saved, tuple[int, ...]]] = []
        self._pending: tuple[Future[oarlock.Saved], tuple[int, ...]] | None = None
        self._count, self._due = 0, 0.0 if load.save_bytes else math.inf

    def save_if_due(self, session: oarlock.Session) -> None:
        if self._pending and self._pending[0].done():
            self._settle()
        if not self._pending and (now := time.monotonic()) >= self._due:
            load, self._count = self._load, self._count + 1
            tag, self._due = (load.seed, self._index, self._count), now + load.save_every_s
            future = session.save(session.call(_part, load.save_bytes, tag), ttl_s=3 * load.duration_s + 60)
            future.add_done_callback(partial(self._time, now))
            self._pending = future, tag

    def _time(self, began: float, future: Future[oarlock.Saved]) -> None:
        if not future.exception():
            self._saves.confirmed_s.append(time.monotonic() - began)

    def _settle(self) -> None:
        if not self._pending:
            return
        (future, tag), self._pending = self._pending, None
        try:
            self._kept.append((future.result(_CONFIRM_S), tag))
        except oarlock.SessionEnded:
            return
        except (oarlock.OarlockError, TimeoutError) as error:
            return self._saves.failed.append(Note(time.time(), f"{type(error).__name__}: {error}"))
        if len(self._kept) > 2:
            self._kept.pop(1)[0].release()

    def check(self, session: oarlock.Session) -> None:
        """Raises only the session's ending."""
        self._settle()
        for saved, tag in list(self._kept):
            began = time.monotonic()
            try:
                if all(session.call(_is_whole, session.restore(saved), self._load.save_bytes, tag).gather()):
                    self._saves.restored_s.append(time.monotonic() - began)
                    continue
                problem = "it came back with other bytes"
            except oarlock.Unavailable as error:
                problem = str(error)
            self._kept = [each for each in self._kept if each[0] is not saved]
            self._saves.lost.append(Note(time.time(), f"save {tag[-1]}: {problem}"))

    def release(self) -> list[Future[bool]]:
        return [saved.release() for saved, _ in self._kept]
