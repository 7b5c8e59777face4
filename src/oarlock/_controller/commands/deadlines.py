"""`deadline` blocks. One covers its thread, or its task and those that the task starts, until it ends."""

from __future__ import annotations

import math
import numbers
import operator
from contextvars import ContextVar

from oarlock._native import Ending

deadlines: ContextVar[tuple[Deadline, ...]] = ContextVar("oarlock_deadlines", default=())
_REAL = float, int, numbers.Real
"""The last is slow to check."""


class Deadline(Ending):
    """One `with` or `async with` statement's. `scope` stands for a stream, or for all of a session's."""

    __slots__ = "_is_used", "scope", "timeout_s"
    inside = deadlines

    def __init__(self, scope: object, timeout_s: float) -> None:
        if not isinstance(timeout_s, _REAL) or not float(timeout_s) >= 0:
            raise ValueError(f"deadline needs a number of seconds that is 0 or more, not {timeout_s!r}")
        self.scope, self.timeout_s, self._is_used = scope, float(timeout_s), False

    def __enter__(self) -> None:
        if self._is_used:
            raise RuntimeError("each `with` needs its own call of deadline()")
        try:
            self._is_used, outer = True, deadlines.get()
            deadlines.set((*filter(Ending.is_open, outer), self) if outer else (self,))
        except BaseException:
            self.end(None)
            raise

    __exit__ = Ending.end

    async def __aenter__(self) -> None:
        self.__enter__()

    async def __aexit__(self, *_: object) -> None:
        self.end(None)


def callers_timeout_s(*scopes: object) -> float:
    """The shortest of the caller's open blocks."""
    timeout_s = math.inf
    for each in deadlines.get():
        if each.timeout_s < timeout_s and each.scope in scopes and each.is_open():
            timeout_s = each.timeout_s
    return timeout_s


def check_depth(depth: int | None) -> int | None:
    if depth is None:
        return None
    if isinstance(depth, bool) or not hasattr(depth, "__index__"):
        raise TypeError(f"depth must be a whole number of commands, or None, not {depth!r}")
    if (depth := operator.index(depth)) < 1:
        raise ValueError(f"depth must be 1 or more, not {depth}")
    return depth
