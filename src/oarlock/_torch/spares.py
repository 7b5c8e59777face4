"""Puts a failed collective's tensors back as they were, in a script whose SIGTERM handler may save them.

A fault sends that signal itself. It costs a copy of each tensor, so a script with no handler makes none.
"""

from __future__ import annotations

import functools
import signal
import threading
from collections.abc import Callable
from typing import Any

from oarlock._collectives.buffers import contiguous
from oarlock._compat.signals import has_handler
from oarlock._torch.arrays import memory_of

_under_way: set[threading.RLock] = set()


def may_be_saved() -> bool:
    return has_handler(signal.SIGTERM)


def undone_on_failure(
    run: Callable[[], None], tensors: list[Any], moved: Callable[[], None]
) -> Callable[[], None]:
    return functools.partial(_run_with_spares, run, memory_of(tensors), moved)


def _run_with_spares(run: Callable[[], None], arrays: list[Any], moved: Callable[[], None]) -> None:
    spares = [contiguous(array, moved, array.dtype) for array in arrays]
    with (writing := threading.RLock()):
        try:
            _under_way.add(writing)
            run()
        except BaseException:
            for array, spare in zip(arrays, spares, strict=True):
                array[...] = spare
            raise
        finally:
            _under_way.discard(writing)


def await_undoing() -> None:
    """Once the generation has ended. A wait may hear of that before the thread that runs the collective."""
    for writing in _under_way.copy():
        with writing:
            pass
