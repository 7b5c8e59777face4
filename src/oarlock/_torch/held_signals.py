"""Runs a script's signal handlers only once the backend's call has finished, as with gloo.

Gloo's calls are native throughout. Ours come back to Python while a tensor is half written, and a handler
that saves it would not know. A handler finds such a call on the stack, so a call need not announce itself.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any, ParamSpec, TypeAlias, TypeVar

from oarlock._protocol.timing import PING_S

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Handler: TypeAlias = Callable[[int, FrameType | None], object]
_MOST_HELD_S = 5.0
"""A peer may be stuck, and a script that was told to stop has only so long to save."""
_EVENT_LOOPS = "asyncio.unix_events", "uvloop.loop"
_held: dict[int, tuple[_Handler, float]] = {}
"""With the time at which each is overdue. Whoever removes one sees to it that it runs."""
_overdue: set[int] = set()


def holding_signals(function: Callable[_P, _T]) -> Callable[_P, _T]:
    @functools.wraps(function)
    def call(*args: _P.args, **named: _P.kwargs) -> _T:
        try:
            return function(*args, **named)
        finally:
            if _held:
                _release(sys._getframe())

    return call


def run_or_hold(handler: _Handler, number: int, frame: FrameType | None) -> None:
    codes = [each.f_code for each, _ in traceback.walk_stack(frame)] if frame else []
    in_call = any(outer is _CALL and inner not in _AROUND_CALL for inner, outer in itertools.pairwise(codes))
    # An event loop's handler does nothing, and the loop would count a signal that is sent again.
    if in_call and number not in _overdue and getattr(handler, "__module__", "") not in _EVENT_LOOPS:
        _held.setdefault(number, (handler, time.monotonic() + _MOST_HELD_S))
    else:
        _overdue.discard(number)
        handler(number, frame)


def resend_overdue(has_ended: Callable[[], object]) -> None:
    """For a thread of its own, until the generation has ended, and with it every call."""
    while not has_ended():
        time.sleep(PING_S)
        for number, (_, overdue_at) in _held.copy().items():
            if time.monotonic() > overdue_at and _held.pop(number, None) is not None:
                _overdue.add(number)
                os.kill(os.getpid(), number)


def _release(frame: FrameType) -> None:
    """One that raises does not cancel the rest. A call that is inside another holds them again."""
    if threading.get_ident() == threading.main_thread().ident:
        with contextlib.ExitStack() as due:
            for number in sorted(_held, reverse=True):
                if held := _held.pop(number, None):
                    due.callback(run_or_hold, held[0], number, frame)


_CALL: Any = holding_signals(len).__code__
_AROUND_CALL = _release.__code__, run_or_hold.__code__
