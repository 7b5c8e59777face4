"""Has workers follow the controller's working directory and `sys.path`, as each command finds them.

Nothing announces a change to either, so every command looks.
"""

from __future__ import annotations

import ctypes
import functools
import os
import sys
import threading
from collections.abc import Callable

from oarlock._codec import module_files, names
from oarlock._controller.environment import located
from oarlock._os.locks import interruptible
from oarlock._protocol.environment import Environment, Place

_PATH_BYTES = 4096
# `os.getcwd` lets go of the GIL, which a busy thread would then keep for 5 ms.
_getcwd = ctypes.PyDLL(None).getcwd
_getcwd.restype = ctypes.c_char_p
_directory = functools.partial(
    _getcwd, ctypes.create_string_buffer(_PATH_BYTES), ctypes.c_size_t(_PATH_BYTES)
)


class PlaceTracker:
    """Remembers the place in which one generation's workers started, and the latest."""

    def __init__(self, settings: Environment) -> None:
        self._settings, self._lock = settings, interruptible(threading.RLock())
        self._seen = _directory(), list(sys.path)
        self.start = located(settings)
        self.place = Place(0, self.start.directory, self.start.path_before, self.start.path_after)
        self._searched = module_files.Searched()

    def open(self) -> None:
        """From now until `close`, modules' names allow for this generation's paths."""
        module_files.generations.add(self._searched)
        self._note(self.place)

    def close(self) -> None:
        module_files.generations.discard(self._searched)

    def _note(self, place: Place) -> None:
        """What `env` puts on the path is meant to differ from the controller's."""
        own = len([each for each in self._settings.variables.get(b"PYTHONPATH", b"").split(b":") if each])
        path = filter(os.path.exists, place.path_before[own:] + place.path_after)
        self._searched.add(tuple(map(os.fsdecode, path)))
        names.known_names.clear()

    def latest(self) -> tuple[bytes | None, list[str], Place]:
        """With the directory and the path for which it holds."""
        with self._lock:
            if (seen := (_directory(), list(sys.path))) != self._seen:
                old, now = self.place, located(self._settings)
                path, old_path = now.path_before + now.path_after, old.path_before + old.path_after
                dropped = tuple(each for each in dict.fromkeys(old_path + old.dropped) if each not in path)
                place = Place(
                    old.version + 1, now.directory, now.path_before, now.path_after, dropped, old.files
                )
                if path != old_path:
                    self._note(place)
                    place = place._replace(files=self._searched.shadowed_files())
                self.place, self._seen = place, seen
            return *seen, self.place


class StreamPlace:
    """Each stream carries every change itself, since it is not ordered with the others."""

    def __init__(self, tracker: PlaceTracker) -> None:
        self._tracker, self._version = tracker, 0
        self._seen: tuple[bytes | None, list[str]] = b"", []

    def is_current(self) -> bool:
        directory, path = self._seen
        # Another stream may have taken the workers elsewhere, though the controller is back where it was.
        return self._version == self._tracker.place.version and sys.path == path and _directory() == directory

    def catch_up(self, send: Callable[[Place], object]) -> None:
        """If `send` raises, the change stays due."""
        directory, path, place = self._tracker.latest()
        if place.version != self._version:
            send(place)
        self._version, self._seen = place.version, (directory, path)
