"""Follows the controller's working directory and `sys.path`. A command's own changes stay if they can.

Streams that disagree have a directory each. A thread that a command started goes with its stream. It goes
with another's command if that is an earlier one, or no stream is at work in another directory.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import importlib
import os
import posix
import sys
import threading
import time
from dataclasses import dataclass
from typing import Any

from oarlock._codec import transactions
from oarlock._codec.module_files import choose_files
from oarlock._collectives import context
from oarlock._health.status_table import IDLE
from oarlock._native import move_thread
from oarlock._protocol.environment import Environment, Place

_lock = threading.Lock()
_chdir = os.chdir
_CLONE_FS = 0x200
_POLLS, _POLL_S = 500, 0.001
_Directory = tuple[bytes, tuple[int, ...]]
_version = 0
_directory: _Directory = b"", ()
"""The name and identity of the one that was last given to the whole process."""
_home = b""
"""The agent's directory, for when this host lacks the controller's."""
_latest = _directory
_by_stream: dict[int, _Directory] = {}
"""The directories of the streams that have their own."""
_followers: dict[int, _Follower] = {}
"""By the id of the `Thread`."""
_paths: dict[bytes, bytes] = {}
"""Those that threads have been sent to, which may read them at any later time."""


@dataclass
class _Follower:
    """A thread that a command started."""

    thread: threading.Thread
    stream: int
    directory: _Directory
    has_moved: bool = False

    def move(self, directory: _Directory, path: bytes) -> None:
        if not (native_id := self.thread.native_id):
            return
        # One that shares its stream's directory goes on doing so, and follows a command's own changes.
        if self.has_moved or not _is_same(b"/proc/self/task/%d/cwd" % native_id, path):
            # It may have begun a pool's job meanwhile.
            if id(self.thread) not in _followers or not move_thread(native_id, _paths.setdefault(path, path)):
                return
            self.has_moved = True
        self.directory = directory


def begin(environment: Environment) -> None:
    """For a process that is still in the agent's directory."""
    global _directory, _latest, _home
    _directory = _latest = environment.directory, ()
    with contextlib.suppress(OSError):
        _home = os.getcwdb()
    _enter(environment.directory)
    choose_files(environment.files)


def _enter(directory: bytes) -> None:
    for each in (directory, _home):
        with contextlib.suppress(OSError, ValueError):
            return _chdir(each)


def _follow_directory(stream: int, directory: _Directory, is_only_stream: bool) -> None:
    """Other streams may still have earlier commands to run, so they stay where they are if Linux allows."""
    global _directory
    if directory == _by_stream.get(stream, _directory):
        return
    if stream in _by_stream or (not is_only_stream and _take_own_directory()):
        if not _by_stream:
            _pass_changes_on()
        _by_stream[stream], transactions.on_start = directory, _on_start
    else:
        _directory = directory
    _enter(directory[0])


def _take_own_directory() -> bool:
    return not ctypes.CDLL(None).unshare(_CLONE_FS)


def directory_for_job() -> bytes | None:
    """The calling thread's, if a pool's threads may be in another."""
    with contextlib.suppress(OSError):
        return os.getcwdb() if _by_stream else None
    return None


def enter_for_job(directory: bytes | None) -> None:
    """Moves only the calling thread, which from now on goes where its jobs do."""
    drop_follower(threading.current_thread())
    if directory and directory != directory_for_job() and _take_own_directory():
        _enter(directory)


def add_follower(thread: threading.Thread) -> None:
    """Before the caller starts it."""
    stream, parent = transactions.calling_stream(), _followers.get(id(threading.current_thread()))
    directory = parent.directory if parent else _by_stream.get(stream, _directory)
    _followers.setdefault(id(thread), _Follower(thread, stream, directory))


def drop_follower(thread: threading.Thread) -> None:
    _followers.pop(id(thread), None)


def _is_same(one: bytes, other: bytes) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return os.path.samefile(one, other)
    return False


def _at_work_elsewhere(stream: int) -> set[int]:
    """The streams that are in another directory than this one, and have commands."""
    own, health = _by_stream.get(stream, _directory), context.this_worker().health
    elsewhere = [each for each in list(transactions.running) if _by_stream.get(each, _directory) != own]
    return {each for each in elsewhere if not health.for_stream(each).words[IDLE]}


def _move_followers(stream: int) -> None:
    """On that stream's own thread, with the lock held."""
    own = _by_stream.get(stream, _directory)
    if away := [each for each in _followers.copy().values() if each.directory != own]:
        working = _at_work_elsewhere(stream)
        for each in away:
            if each.stream == stream or not working or (own != _latest and each.stream not in working):
                with contextlib.suppress(OSError):
                    each.move(own, os.getcwdb())


def _let_others_finish(stream: int) -> None:
    """A stream that has just answered the controller takes a moment to show that it has nothing left."""
    for _ in range(_POLLS if _followers and _by_stream else 0):
        if all(transactions.running[each] is not None for each in _at_work_elsewhere(stream)):
            return
        time.sleep(_POLL_S)


def _pass_changes_on() -> None:
    """A thread that has been moved shares no directory any more, so a command's own change would miss it."""

    @functools.wraps(_chdir)
    def chdir(path: Any) -> None:
        _chdir(path)
        if transactions.threads.get(stream := transactions.calling_stream()) == threading.get_ident():
            for each in _followers.copy().values():
                if each.has_moved and each.stream == stream:
                    with contextlib.suppress(OSError):
                        each.move(each.directory, os.getcwdb())

    os.chdir = posix.chdir = chdir
    os.supports_fd.add(chdir)


def _on_start(stream: int) -> None:
    if _followers:
        with _lock:
            _move_followers(stream)


def follow(place: Place, is_only_stream: bool) -> None:
    """On a stream's own thread."""
    global _version, _latest
    stream, directory = transactions.calling_stream(), (place.directory, place.identity)
    with _lock:
        has_moved = directory != _by_stream.get(stream, _directory)
        _follow_directory(stream, directory, is_only_stream)
        _latest = directory if place.version > _version else _latest
        if place.version > _version:  # Otherwise another stream has brought it, or a later one.
            _version = place.version
            choose_files(place.files)
            sys.path[:] = _in_order(sys.path, place)
            importlib.invalidate_caches()
    if has_moved:
        _let_others_finish(stream)
        _on_start(stream)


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
