"""Puts a failed call's arrays back as they were, in a worker whose signal handlers may save them.

It costs a copy of each array, so a worker with no handler makes none.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np

from oarlock._collectives.buffers import contiguous, deliver, new_array, to_overwrite, writable
from oarlock._collectives.context import current_health
from oarlock.errors import SessionEnded

_T = TypeVar("_T")
_under_way: set[threading.RLock] = set()


def run_with_spares(run: Callable[[], _T], arrays: list[np.ndarray]) -> _T:
    spares = [contiguous(array, current_health().moved, array.dtype) for array in arrays]
    with (writing := threading.RLock()):
        try:
            _under_way.add(writing)
            return run()
        except (SessionEnded, OverflowError):
            for array, spare in zip(arrays, spares, strict=True):
                array[...] = spare
            raise
        finally:
            _under_way.discard(writing)


def sparing_out(operation: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(operation)
    def call(*args: Any, **named: Any) -> Any:
        try:
            arrays = [writable(named["out"])]
        except (TypeError, ValueError):  # The operation says what is wrong with it, if it uses it.
            arrays = []
        if arrays and operation.__name__ == "recv":  # It may wait for so long that a spare would be stale.
            array = to_overwrite(named["out"])
            whole = operation(*args, **named | {"out": new_array(array.shape, array.dtype)})
            return deliver(whole, named["out"], current_health().moved)
        return run_with_spares(lambda: operation(*args, **named), arrays)

    return call


def await_undoing() -> None:
    """Once the generation has ended. A wait may hear of that before the thread that runs the collective."""
    for writing in _under_way.copy():
        with writing:
            pass
