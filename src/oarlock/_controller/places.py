"""Has workers follow the controller's working directory and `sys.path`, as each command finds them.

Nothing announces a change to either, so every command looks. It also counts the loaded modules, since one
may have come from a file that the path does not lead to.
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
_Seen = tuple[bytes | None, list[str], int]
_UNSEEN: _Seen = b"", [], 0


class PlaceTracker:
    """Remembers the place in which one generation's workers started, and the latest."""

    def __init__(self, settings: Environment) -> None:
        self._settings, self._lock = settings, interruptible(threading.RLock())
        self._seen, self._modules = _UNSEEN, set(sys.modules)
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

    def latest(self) -> tuple[_Seen, Place]:
        """With the directory, path and count of modules for which it holds."""
        with self._lock:
            if (seen := (_directory(), list(sys.path), len(sys.modules))) != self._seen:
                modules = set(sys.modules)
                if (place := self._find_place(modules)) != self.place:
                    self.place = place._replace(version=place.version + 1)
                self._seen, self._modules = seen, modules
            return self._seen, self.place

    def _find_place(self, modules: set[str]) -> Place:
        """What the path alone hid at the start is left to it, as in any new interpreter."""
        old, now = self.place, located(self._settings)
        path, old_path = now.path_before + now.path_after, old.path_before + old.path_after
        dropped = tuple(each for each in dict.fromkeys(old_path + old.dropped) if each not in path)
        place = Place(old.version, now.directory, now.path_before, now.path_after, dropped)
        if path != old_path:
            self._note(place)
        else:
            modules = (modules - self._modules).union(module_files.imported_by_file())
        files = dict(old.files) | self._searched.shadowed_files(modules)
        return place._replace(files=tuple(sorted(files.items())))


class StreamPlace:
    """Each stream carries every change itself, since it is not ordered with the others."""

    def __init__(self, tracker: PlaceTracker) -> None:
        self._tracker, self._version = tracker, 0
        self._seen = _UNSEEN

    def is_current(self) -> bool:
        directory, path, modules = self._seen
        return (
            len(sys.modules) == modules
            and sys.path == path
            and _directory() == directory
            # Another stream may have taken the workers elsewhere, though the controller is back where it was.
            and self._version == self._tracker.place.version
        )

    def catch_up(self, send: Callable[[Place], object]) -> None:
        """If `send` raises, the change stays due."""
        seen, place = self._tracker.latest()
        if place.version != self._version:
            send(place)
        self._version, self._seen = place.version, seen
