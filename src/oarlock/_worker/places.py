"""Follows the controller's working directory and `sys.path`. A command's own changes stay if they can."""

from __future__ import annotations

import contextlib
import ctypes
import importlib
import os
import sys
import threading

from oarlock._codec.module_files import choose_files
from oarlock._protocol.environment import Environment, Place

_lock = threading.Lock()
_CLONE_FS = 0x200
_Directory = tuple[bytes, tuple[int, ...]]
_version = 0
_directory: _Directory = b"", ()
"""The name and identity of the one that was last given to the whole process."""
_stream = threading.local()
"""Has `directory` once a stream has one of its own."""
_has_parted = False
"""Whether any stream has."""
_home = b""
"""The agent's directory, for when this host lacks the controller's."""


def begin(environment: Environment) -> None:
    """For a process that is still in the agent's directory."""
    global _directory, _home
    _directory = environment.directory, ()
    with contextlib.suppress(OSError):
        _home = os.getcwdb()
    _enter(environment.directory)
    choose_files(environment.files)


def _enter(directory: bytes) -> None:
    for each in (directory, _home):
        with contextlib.suppress(OSError, ValueError):
            return os.chdir(each)


def _follow_directory(directory: _Directory, is_only_stream: bool) -> None:
    """Other streams may still have earlier commands to run, so they stay where they are if Linux allows."""
    global _directory, _has_parted
    if directory == getattr(_stream, "directory", _directory):
        return
    if hasattr(_stream, "directory") or (not is_only_stream and _take_own_directory()):
        _stream.directory, _has_parted = directory, True
    else:
        _directory = directory
    _enter(directory[0])


def _take_own_directory() -> bool:
    return not ctypes.CDLL(None).unshare(_CLONE_FS)


def directory_for_job() -> bytes | None:
    """The calling thread's, if a pool's threads may be in another."""
    with contextlib.suppress(OSError):
        return os.getcwdb() if _has_parted else None
    return None


def enter_for_job(directory: bytes | None) -> None:
    """Moves only the calling thread."""
    if directory and directory != directory_for_job() and _take_own_directory():
        _enter(directory)


def follow(place: Place, is_only_stream: bool) -> None:
    """On a stream's own thread."""
    global _version
    with _lock:
        _follow_directory((place.directory, place.identity), is_only_stream)
        if place.version <= _version:  # Another stream has brought it, or a later one.
            return
        _version = place.version
        choose_files(place.files)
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
