"""Gives each worker its own `flock` on a file that a preload opened only for writing.

Workers share such an open file, so that its one position keeps them from overwriting each other. All would
then hold its lock together, so each locks a second open file in its place.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import gc
import io
import os
import posix
import signal
from collections.abc import Callable
from typing import Any

_F_SETSIG, _F_GETSIG = 10, 11
_MARK = signal.SIGURG
"""Set as an open file's signal, which a regular file never sends. It tells that from a later one."""
_shared: set[int] = set()
_stand_ins: dict[int, int] = {}


def wrap_flock() -> None:
    """For before the imports, since a module may keep the function."""
    flock = fcntl.flock

    @functools.wraps(flock)
    def flock_own(file: Any, operation: int, /) -> None:
        fd: Any = file.fileno() if hasattr(file, "fileno") else file
        if fd in _shared and fcntl.fcntl(fd, _F_GETSIG) != _MARK:
            _forget(fd)
        if fd in _shared and fd not in _stand_ins:
            _wrap_close()
            _stand_ins[fd] = os.open(f"/proc/self/fd/{fd}", os.O_WRONLY)
        flock(_stand_ins.get(fd, fd), operation)

    fcntl.flock = staticmethod(flock_own)  # Like a builtin, it takes no `self` in a class.


@functools.cache
def _wrap_close() -> None:
    close = os.close

    @functools.wraps(close)
    def close_and_unlock(fd: int) -> None:
        if fd in _stand_ins:
            _forget(fd)
        close(fd)

    os.close = posix.close = staticmethod(close_and_unlock)


def plan_lock(fd: int) -> Callable[[], object]:
    """What each worker must do."""
    fcntl.fcntl(fd, _F_SETSIG, _MARK)
    files = [each for each in gc.get_objects() if type(each) is io.FileIO and not each.closed]
    return functools.partial(_separate, fd, [each for each in files if each.fileno() == fd])


def _separate(fd: int, files: list[io.FileIO]) -> None:
    def close(file: io.FileIO) -> None:
        _forget(fd)
        io.FileIO.close(file)

    _shared.add(fd)
    for each in files:
        vars(each)["close"] = functools.partial(close, each)


def _forget(fd: int) -> None:
    _shared.discard(fd)
    with contextlib.suppress(KeyError):
        os.close(_stand_ins.pop(fd))
