"""The functions beneath the `signal` module, which it looks up at each call."""

from __future__ import annotations

import functools
import signal
import sys
from collections.abc import Callable
from typing import Any


class _Routed(functools.partial[Any]):
    """Its first argument is the handler that the program gave."""


def route_handlers(run: Callable[[Any, int, Any], object]) -> None:
    """Has `run(handler, number, frame)` called in place of each handler. The program still sees its own."""
    native: Any = sys.modules["_signal"]
    install, look_up = native.signal, native.getsignal

    def as_given(handler: Any) -> Any:
        return handler.args[0] if type(handler) is _Routed else handler

    def install_routed(number: int, handler: Any) -> Any:
        return as_given(install(number, _Routed(run, handler) if callable(handler) else handler))

    native.signal, native.getsignal = install_routed, lambda number: as_given(look_up(number))
    for number in signal.valid_signals():
        if callable(handler := look_up(number)):
            install_routed(number, handler)


def has_handler(number: int) -> bool:
    """`signal.getsignal` takes microseconds, to try the handler as a member of an enum."""
    return callable(sys.modules["_signal"].getsignal(number))
