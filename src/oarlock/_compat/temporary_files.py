"""The insides of `tempfile`."""

from __future__ import annotations

import contextlib
import functools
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
