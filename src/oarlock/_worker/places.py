"""Follows the controller's working directory and `sys.path`. A command's own changes stay if they can."""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
import threading

from oarlock._codec.module_files import choose_files
from oarlock._protocol.environment import Place

_lock = threading.Lock()
_place = Place(0, b"", (), ())
_home = b""
"""The agent's directory, for when this host lacks the controller's."""


def begin(directory: bytes) -> None:
    """For a process that is still in the agent's directory."""
    global _place, _home
    _place = _place._replace(directory=directory)
    with contextlib.suppress(OSError):
        _home = os.getcwdb()
    _enter(directory)


def _enter(directory: bytes) -> None:
    for each in (directory, _home):
        with contextlib.suppress(OSError, ValueError):
            return os.chdir(each)


def follow(place: Place) -> None:
    global _place
    with _lock:
        if place.version <= _place.version:  # Another stream has brought it, or a later one.
            return
        if place.directory != _place.directory:
            _enter(place.directory)
        _place = place
        choose_files(dict(place.files))
        sys.path[:] = _in_order(sys.path, place)
        importlib.invalidate_caches()


def _in_order(path: list[str], place: Place) -> list[str]:
    """Dropped entries go last, since the controller may have imported from them already."""
    before, after, dropped = (
        [os.fsdecode(each) for each in part if os.path.exists(each)]
        for part in (place.path_before, place.path_after, place.dropped)
    )
    path = [entry for entry in path if entry not in dropped]
    limit = len(path)
    for entry in reversed(dict.fromkeys([*before, os.path.dirname(os.__file__), *after])):
        if entry in path[:limit]:
            limit = path.index(entry)
        else:
            path[limit:] = [entry, *(each for each in path[limit:] if each != entry)]
    return path + dropped
