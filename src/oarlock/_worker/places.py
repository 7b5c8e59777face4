"""Follows the controller's working directory and `sys.path`. A command's own changes stay if they can."""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
import threading

from oarlock._codec.module_files import choose_files, chosen, finds
from oarlock._protocol.environment import Environment, Place
from oarlock.errors import Refused

_version, _following = 0, threading.Lock()
_directory: tuple[bytes, tuple[int, ...]] = b"", ()
"""The name and identity of the one that was last given."""
_home = b""
"""The agent's directory, for when this host lacks the controller's."""
_searches: dict[int, tuple[tuple[str, ...], dict[str, str]]] = {}
"""The path and chosen files of each version that may have overtaken a command. 0 has those before."""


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


def follow(place: Place) -> None:
    """Only the path changes while other streams run. `check_import` keeps their ranks to one version."""
    global _directory, _version
    with _following:
        if place.may_overtake:
            path, files = _searches.setdefault(0, (tuple(map(str, sys.path)), chosen.by_name.copy()))
            files = files | {name: os.fsdecode(file) for name, file in place.files}
            _searches[place.version] = tuple(_in_order(list(path), place)), files
        if place.version <= _version:  # Another stream or thread has sent it, or a later one.
            return
        _version = place.version
        if (place.directory, place.identity) != _directory:
            _directory = place.directory, place.identity
            _enter(place.directory)
        choose_files(place.files)
        sys.path[:] = _in_order(sys.path, place)
        importlib.invalidate_caches()


def check_import(name: str, file: str) -> None:
    """Only a name's first file may be imported, since a rank that is behind may have taken that one."""
    verdicts = [
        files[name] == file if name in files else finds(path, name, file)
        for _, (path, files) in sorted(_searches.copy().items())
    ]
    if True in verdicts and False in verdicts[: verdicts.index(True)]:
        raise Refused(
            f"{name} has come to mean {file} since this session got a second stream or a depth, and ranks "
            "may have imported another file. Call restart(), or set sys.path before the session starts"
        )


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
