"""Runs a script's signal handlers only once the backend's call has finished, as with gloo.

Gloo's calls are native throughout. Ours come back to Python while a tensor is half written, and a handler
that saves it would not know. A handler finds such a call on the stack, so a call need not announce itself.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import sys
import threading
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any, ParamSpec, TypeVar

_P = ParamSpec("_P")
_T = TypeVar("_T")
_held: dict[int, Callable[[int, FrameType | None], object]] = {}


def holding_signals(function: Callable[_P, _T]) -> Callable[_P, _T]:
    @functools.wraps(function)
    def call(*args: _P.args, **named: _P.kwargs) -> _T:
        try:
            return function(*args, **named)
        finally:
            if _held:
                _release(sys._getframe())

    return call


def run_or_hold(
    handler: Callable[[int, FrameType | None], object], number: int, frame: FrameType | None
) -> None:
    codes = [each.f_code for each, _ in traceback.walk_stack(frame)] if frame else []
    if any(outer is _CALL and inner is not _release.__code__ for inner, outer in itertools.pairwise(codes)):
        _held[number] = handler
    else:
        handler(number, frame)


def _release(frame: FrameType) -> None:
    """One that raises does not cancel the rest. A call that is inside another holds them again."""
    if threading.get_ident() == threading.main_thread().ident:
        with contextlib.ExitStack() as due:
            for number in sorted(_held, reverse=True):
                if handler := _held.pop(number, None):
                    due.callback(run_or_hold, handler, number, frame)


_CALL: Any = holding_signals(len).__code__
