"""Finds the errors that an update's function has provably caught. Any other fails the update.

To be raised is not to be caught: a task or a pool's job may die of an error that nobody reads. The proof is a
function of the program that the error has reached, and that has then returned.
"""

from __future__ import annotations

import dis
import traceback
from collections.abc import Callable
from types import FrameType

from oarlock._controller.commands.exclusive_and_busy import Block
from oarlock._controller.commands.failures import Failure
from oarlock._protocol.commands import split_key

_CARRIERS = "asyncio", "concurrent", "multiprocessing", "oarlock", "threading"
"""These packages stop an error only to keep it for somebody else."""


def _is_catcher(frame: FrameType) -> bool:
    has_returned = dis.opname[frame.f_code.co_code[frame.f_lasti]].endswith(("RETURN_VALUE", "RETURN_CONST"))
    return has_returned and str(frame.f_globals.get("__name__")).partition(".")[0] not in _CARRIERS


class Catches:
    def __init__(self, is_in_fn: Callable[[], bool]) -> None:
        self._is_in_fn = is_in_fn
        self.own_frames: list[FrameType | None] = []
        """Whatever these call is the update's, and no request's."""
        self.blocks: list[Block] = []
        self._got: set[Failure] = set()
        self._errors: dict[Failure, list[BaseException]] = {}

    def note_seen(self, failure: Failure) -> None:
        if self._is_in_fn():
            self._got.add(failure)

    def note_made(self, failure: Failure, error: BaseException) -> None:
        self._errors.setdefault(failure, []).append(error)

    def forget(self) -> None:
        """Tracebacks may keep the weights."""
        self._errors.clear()
        self.own_frames.clear()

    def is_in_a_block(self, key: int, *, has_depth: bool) -> bool:
        """An `exclusive` block is all or nothing. With a depth, its calls may be numbered after its end."""
        stream, command = split_key(key)
        spans = ([each.get(stream, 0) for each in block.barriers] for block in self.blocks)
        return any(start < command and (has_depth or not end or command <= end[0]) for start, *end in spans)

    def is_caught(self, failure: Failure) -> bool:
        reached = (traceback.walk_tb(each.__traceback__) for each in self._errors.get(failure, ()))
        catchers = [frame for frames in reached for frame, _ in frames if _is_catcher(frame)]
        callers = (frame for each in catchers for frame, _ in traceback.walk_stack(each))
        return any(failure in self._got or frame in self.own_frames for frame in callers)
