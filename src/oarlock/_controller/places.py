"""Has workers follow the controller's working directory and `sys.path`, as each command finds them.

Nothing announces a change to either, so every command looks. It also counts the loaded modules, since one
may have come from a file that the path does not lead to.
"""

from __future__ import annotations

import functools
import os
import sys
import threading
from collections.abc import Callable

import msgspec

from oarlock._codec import module_files, names
from oarlock._controller.environment import located
from oarlock._native import directory_identity, is_in_place
from oarlock._os.locks import interruptible
from oarlock._protocol.environment import Environment, Place

_Seen = tuple[tuple[int, ...], list[str], int]
_UNSEEN: _Seen = (), [], 0


class PlaceTracker:
    """Remembers the place in which one generation's workers started, and the latest."""

    def __init__(self, settings: Environment) -> None:
        self._settings, self._lock = settings, interruptible(threading.RLock())
        self._seen, self._modules = _UNSEEN, set(sys.modules)
        self._first_directory, start = directory_identity(), located(settings)
        self._searched = module_files.Searched()
        self._note(place := Place(0, start.directory, start.path_before, start.path_after))
        files = tuple(sorted(self._searched.first_files().items()))
        self.place, self.start = place._replace(files=files), msgspec.structs.replace(start, files=files)

    def open(self) -> None:
        """From now until `close`, modules' names allow for this generation's paths."""
        module_files.generations.add(self._searched)
        names.known_names.clear()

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
            if (seen := (directory_identity(), list(sys.path), len(sys.modules))) != self._seen:
                modules = set(sys.modules)
                if (place := self._find_place(seen[0], modules)) != self.place:
                    self.place = place._replace(version=place.version + 1)
                self._seen, self._modules = seen, modules
            return self._seen, self.place

    def _find_place(self, directory: tuple[int, ...], modules: set[str]) -> Place:
        old, now = self.place, located(self._settings)
        path, old_path = now.path_before + now.path_after, old.path_before + old.path_after
        dropped = tuple(each for each in dict.fromkeys(old_path + old.dropped) if each not in path)
        place = Place(old.version, now.directory, now.path_before, now.path_after, dropped)
        if path != old_path:
            self._note(place)
        else:
            modules = (modules - self._modules).union(module_files.imported_by_file())
        identity = () if directory == self._first_directory else directory
        files = dict(old.files) | self._searched.shadowed_files(modules)
        return place._replace(files=tuple(sorted(files.items())), identity=identity)


class SentPlace:
    """What one stream has told the workers. Each carries a change, and they follow the first that comes."""

    def __init__(self, tracker: PlaceTracker) -> None:
        self._tracker, self._version = tracker, 0
        self._seen = list[object]([None])
        self.is_current = functools.partial(is_in_place, tracker, self._seen)
        """It asks the tracker too, since another thread may have taken the workers elsewhere meanwhile."""

    def catch_up(self, send: Callable[[Place], object]) -> None:
        """If `send` raises, the change stays due."""
        seen, place = self._tracker.latest()
        if place.version != self._version:
            send(place)
        self._version, self._seen[0] = place.version, (*seen, place)
