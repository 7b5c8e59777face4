"""The insides of `tempfile` and `multiprocessing.shared_memory`."""

from __future__ import annotations

import contextlib
import functools
import importlib
import os
import tempfile
from collections.abc import Iterator
from typing import Any

NAMED_FILE: Any = tempfile._TemporaryFileWrapper
"""What `NamedTemporaryFile` returns. It looks up its file's methods in its own `__dict__` first."""


@contextlib.contextmanager
def noting_temporary_paths() -> Iterator[list[str | bytes]]:
    """Gives a list, which gets the path of each temporary file and folder that is made meanwhile."""
    module: Any = tempfile
    make_folder, make_file, paths = module.mkdtemp, module._mkstemp_inner, []

    def mkdtemp(*args: Any, **kwargs: Any) -> Any:
        path = make_folder(*args, **kwargs)
        if module.mkdtemp is mkdtemp:  # A module may keep it.
            paths.append(path)
        return path

    def mkstemp(*args: Any) -> Any:
        paths.append((made := make_file(*args))[1])
        return made

    module.mkdtemp, module._mkstemp_inner = functools.wraps(make_folder)(mkdtemp), mkstemp
    try:
        yield paths
    finally:
        module.mkdtemp, module._mkstemp_inner = make_folder, make_file


@contextlib.contextmanager
def noting_made_up_names() -> Iterator[list[str]]:
    """Gives a list, which gets the name of each `SharedMemory` that is made meanwhile without one."""
    native: Any = importlib.import_module("_posixshmem")
    shm_open, names = native.shm_open, []

    def note(path: str, flags: int, mode: int = 0o777) -> Any:
        fd = shm_open(path, flags, mode)
        if flags & os.O_EXCL and path.startswith("/psm_"):
            names.append(path)
        return fd

    native.shm_open = note
    try:
        yield names
    finally:
        native.shm_open = shm_open
