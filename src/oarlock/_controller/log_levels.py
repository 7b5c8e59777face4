"""Notices changes to the controller's logging levels, cheaply enough to look before every command."""

from __future__ import annotations

import itertools
import logging
import threading
from collections.abc import Callable

from oarlock._compat.log_levels import log_level_cache
from oarlock._os.locks import interruptible
from oarlock._protocol.commands import LevelChanges
from oarlock._protocol.environment import LogLevels

up_to_date = log_level_cache()
"""Holds each `StreamLevels` that has sent the present levels. `logging` empties it when any level changes."""


def _current() -> LogLevels:
    loggers = list(logging.root.manager.loggerDict.values())
    levels = {each.name: each.level for each in loggers if isinstance(each, logging.Logger) and each.level}
    return LogLevels(levels | {"": logging.root.level}, logging.root.manager.disable)


class LevelTracker:
    """Remembers the levels that one generation's workers started with, and each change since."""

    def __init__(self) -> None:
        self.levels = self._latest = _current()
        self._changes: LevelChanges = {}
        """Replaced, and never changed."""
        self._versions = itertools.count(1)
        self._lock = interruptible(threading.RLock())
        self._streams: list[StreamLevels] = []

    def changes(self) -> LevelChanges:
        with self._lock:
            old, new = _flat(self._latest), _flat(now := _current())
            if old != new:
                version, names = next(self._versions), old.keys() | new.keys()
                changed = {
                    name: (version, new.get(name, 0)) for name in names if old.get(name) != new.get(name)
                }
                self._changes, self._latest = self._changes | changed, now
            return self._changes

    def for_stream(self) -> StreamLevels:
        self._streams.append(stream := StreamLevels(self))
        return stream

    def close(self) -> None:
        for stream in self._streams:
            up_to_date.pop(stream, None)


class StreamLevels:
    """Each stream carries every change itself, since it is not ordered with the others."""

    def __init__(self, tracker: LevelTracker) -> None:
        self._tracker = tracker
        self._sent: LevelChanges = {}

    def catch_up(self, send: Callable[[LevelChanges], object]) -> None:
        """For when this is not in `up_to_date`. If `send` raises, the changes stay due."""
        if (changes := self._tracker.changes()) != self._sent:
            send(changes)
            self._sent = changes
        up_to_date[self] = True
        if self._tracker.changes() != changes:  # Meanwhile, so the mark has missed it.
            up_to_date.pop(self, None)


def _flat(levels: LogLevels) -> dict[str | None, int]:
    return {name: int(level) for name, level in (*levels.by_logger.items(), (None, levels.disabled))}
