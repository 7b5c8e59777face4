"""Knows the buffered files of preloads and commands, so that flushing them takes no search of the heap."""

from __future__ import annotations

import contextlib
import io
import os
import sys
import weakref
from collections.abc import Iterable
from typing import Any

from oarlock._native import note_files
from oarlock._os.process_control import flush_c_streams

BUFFERED_FILES: tuple[type, ...] = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_references: list[weakref.ref[Any]] = []
_watchers: set[int] = set()


def watch_files() -> None:
    """Once, in a worker. Any earlier, it would note the relay's files, whose descriptors have been reused."""
    _watchers.add(os.getpid())
    _references.extend(map(weakref.ref, (sys.stdout, sys.stderr)))  # No user code has run yet.
    for kind, base in enumerate(BUFFERED_FILES):
        classes = [base]
        for each in classes:
            classes += type.__subclasses__(each)
        note_files(_references, kind, vars(base)["__init__"], classes)


def is_watching() -> bool:
    """False in a worker's forked child, whose files may be its parent's."""
    return os.getpid() in _watchers


def _files() -> list[Any]:
    return [file for each in _references.copy() if (file := each()) is not None]


def _is_on_disk(file: Any) -> bool:
    """Makes no system call, each of which would hand the GIL to a command that is still running."""
    with contextlib.suppress(Exception):
        raw = (file.buffer if isinstance(file, io.TextIOWrapper) else file).raw
        return type(raw) is io.FileIO and raw.seekable()
    return False


def _keeps_nothing_back(file: Any) -> bool:
    return type(file) in BUFFERED_FILES and getattr(file, "write_through", True)


def _flush(files: Iterable[Any]) -> None:
    for each in files:
        with contextlib.suppress(Exception):
            each.flush()


def flush_disk_files() -> None:
    """Leaves out pipes, sockets and whatever else could wait for another party."""
    _flush(filter(_is_on_disk, _files()))


def flush_beside_threads(is_disk_only: bool) -> None:
    """Leaves plain files to native/last_flush.c. Python's flush can make another thread's `tell` wrong."""
    files = [each for each in _files() if not (_is_on_disk(each) and _keeps_nothing_back(each))]
    _flush(filter(_is_on_disk, files))
    _flush(() if is_disk_only else [sys.stdout, sys.stderr, *files])


def flush_files() -> None:
    """Flushes C's streams, the standard ones, and every Python file that a preload or a command opened."""
    flush_disk_files()
    _flush([sys.stdout, sys.stderr, *_files(), sys.__stdout__, sys.__stderr__])
    flush_c_streams()
