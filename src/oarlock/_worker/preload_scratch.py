"""Keeps workers from overwriting each other's files in the temporary files and folders that a preload left.

Any object may hold such a path, so no worker can be given another. Instead, the first worker to overwrite a
file has it until it removes or renames it, and the others are refused. Reading and appending are free,
and so is a worker that locks a file there, since it knows of the others.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import functools
import gc
import os
import re
import struct
import sys
from collections.abc import Callable, Iterator
from typing import Any

from xxhash import xxh3_64_intdigest

from oarlock._compat.temporary_files import NAMED_FILE, noting_temporary_paths
from oarlock._os.memfd import memory_file

_F_OFD_SETLK = 37
_LOCK = struct.Struct("hhqqi4x")
temporary_paths: set[str] = set()
_LOCK_FILE = re.compile(r"(?i)(?<![bc])lock|\.lck$|mutex")
"""Workers open one before they can lock it."""
_takes_turns = False
_files: list[Any] = []
_claims: list[int] = []
"""If anything was left, a file in which each worker locks one byte for each of its paths."""


@contextlib.contextmanager
def noting_scratch() -> Iterator[None]:
    with noting_temporary_paths() as paths:
        yield
    temporary_paths.update(os.path.realpath(os.fsdecode(each)) for each in paths if os.path.exists(each))
    if temporary_paths:
        named = [each for each in gc.get_objects() if type(each) is NAMED_FILE and not each.closed]
        _files.extend(each for each in named if not fcntl.fcntl(each, fcntl.F_GETFL) & os.O_APPEND)


def open_claims() -> list[int]:
    """Returns the descriptors that workers must inherit."""
    _claims.extend([memory_file("oarlock-scratch")] if temporary_paths else [])
    return _claims


def guard() -> None:
    """For a newly forked worker."""
    if not _claims:
        return
    os.dup2(own := os.open(f"/proc/self/fd/{_claims[0]}", os.O_RDWR), _claims[0], inheritable=False)
    os.close(own)
    for file in _files:
        for name in ("write", "writelines", "truncate"):
            vars(file)[name] = functools.partial(_write, file.name, getattr(file.file, name))
    sys.addaudithook(_hear)


def _write(path: str, method: Callable[..., Any], *args: Any) -> Any:
    _lock(path, fcntl.F_WRLCK)
    return method(*args)


def _hear(event: str, args: tuple[Any, ...]) -> None:
    global _takes_turns
    if event in ("fcntl.flock", "fcntl.lockf"):
        if not _takes_turns and _is_shared(os.path.realpath(f"/proc/self/fd/{args[0]}")):
            _takes_turns = True
            fcntl.fcntl(_claims[0], _F_OFD_SETLK, _LOCK.pack(fcntl.F_UNLCK, os.SEEK_SET, 0, 0, 0))
    elif event == "open":
        # `os.open` has no mode. It is how libraries open a file that is only there to be locked.
        if args[1] and args[2] & os.O_TRUNC and not isinstance(args[0], int):
            _lock(args[0], fcntl.F_WRLCK)
    elif event in ("os.remove", "os.rename"):
        folder = args[1 if event == "os.remove" else 2]
        _lock(os.path.join(f"/proc/self/fd/{folder}" * (folder >= 0), os.fsdecode(args[0])), fcntl.F_UNLCK)


def _is_shared(path: str) -> bool:
    return any(path == root or path.startswith(root + "/") for root in temporary_paths)


def _lock(name: Any, kind: int) -> None:
    try:
        path = os.path.realpath(os.fsdecode(name))
        if _is_shared(path) and not _takes_turns and not _LOCK_FILE.search(os.path.basename(path)):
            place = xxh3_64_intdigest(os.fsencode(path)) >> 2
            fcntl.fcntl(_claims[0], _F_OFD_SETLK, _LOCK.pack(kind, os.SEEK_SET, place, 1, 0))
    except BlockingIOError:
        reason = (
            "Another worker has written this file. A host's workers share the temporary files and folders "
            "that a preload made, so put the rank in its name, or make it in a command"
        )
        raise PermissionError(errno.EACCES, reason, path) from None
    except (OSError, ValueError):  # The call itself will say what is wrong with the name.
        pass
