"""`deadline` blocks. One covers its thread, or its task and those that the task starts, until it ends."""

from __future__ import annotations

import math
import numbers
import operator
from contextvars import ContextVar

from oarlock._controller.commands.exclusive_and_busy import Block

deadlines: ContextVar[tuple[Deadline, ...]] = ContextVar("oarlock_deadlines", default=())


class Deadline(Block):
    """One `with` or `async with` statement's. `scope` stands for a stream, or for all of a session's."""

    made_by = "deadline"

    def __init__(self, scope: object, timeout_s: float) -> None:
        if not isinstance(timeout_s, float | numbers.Real) or not float(timeout_s) >= 0:
            raise ValueError(f"deadline needs a number of seconds that is 0 or more, not {timeout_s!r}")
        super().__init__(_enter)
        self.scope, self.timeout_s = scope, float(timeout_s)

    async def __aenter__(self) -> None:
        self.__enter__()

    async def __aexit__(self, *_: object) -> None:
        self._gate.release()


def _enter(block: Block) -> None:
    assert isinstance(block, Deadline)
    deadlines.set((*[each for each in deadlines.get() if each.is_open()], block))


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
