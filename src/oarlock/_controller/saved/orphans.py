"""Releases a save whose handle the program has lost, as with a future, a cancelled task or a failed `gather`.

A cancellation alone shows nothing, since the future can still be read. But a handle that was never pickled is
only ever in this process, and its copies share a *tie*. Once that has gone, nobody can get the handle.
"""

from __future__ import annotations

import contextlib
import gc
import os
import weakref
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from oarlock._compat.finalizers import hide_from_collector


@dataclass
class Fate:
    release: Callable[[], object]
    is_kept: bool = False
    """If so, losing the handle frees nothing."""
    is_released: bool = False

    def lose_handle(self) -> None:
        self.is_released = not self.is_kept
        if self.is_released:
            self.release()


class Tie:
    def __init__(self, release: Callable[[], object]) -> None:
        hide_from_collector(self)  # A finalizer in a dead cycle may yet pickle the handle.
        self.fate = _fates[weakref.ref(self, _dropped.append)] = Fate(release)


_fates: dict[weakref.ref[Tie], Fate] = {}
_dropped = deque[weakref.ref[Tie]]()
os.register_at_fork(before=_fates.clear)  # The child has the handles too.


def release_dropped() -> None:
    with contextlib.suppress(IndexError):
        while True:
            if fate := _fates.pop(_dropped.popleft(), None):
                fate.lose_handle()


def release_all() -> None:
    """After the program's last exit handler. Python's last collection may still pickle, but no later code."""
    if unkept := [each for each in _fates.copy().values() if not each.is_kept]:
        gc.collect()
    for fate in unkept:
        fate.lose_handle()
