"""Locks that Ctrl-C cannot leave held, for whatever a user's main thread takes in a `with` statement.

Python 3.14 runs signal handlers after a native `__enter__` returns, before the statement protects its body.
It runs none as a Python function returns, or in a loop's first step, so a lock taken there is safe.
"""

from __future__ import annotations

import sys
from typing import Any, TypeVar, cast

from oarlock._compat.finalizers import native_method

_L = TypeVar("_L")


class _Guarded:
    __slots__ = ("_exit", "_is_owned", "_takings", "acquire", "release")

    def __init__(self, lock: Any) -> None:
        self.acquire, self.release, self._exit = lock.acquire, lock.release, lock.__exit__
        self._takings, self._is_owned = iter(lock.acquire, None), getattr(lock, "_is_owned", None)

    def __enter__(self) -> None:
        for _ in self._takings:
            return

    # Native, because a handler can run as a Python function starts.
    __exit__ = native_method("_exit")


def interruptible(lock: _L) -> _L:
    """A `Lock` or `RLock`, with only `with`, `acquire` and `release`."""
    return cast(_L, _Guarded(lock)) if sys.version_info >= (3, 14) else lock
