"""Finds the errors that an update's function has provably caught. Any other fails the update.

To be raised is not to be caught: a task or a pool's job may die of an error that nobody reads. The proof is a
function of the program that the error has reached, and that has then returned, or whose caller has.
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


def _has_returned(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]].endswith(("RETURN_VALUE", "RETURN_CONST"))


def _last_stack(error: BaseException) -> list[FrameType]:
    """The last frame that it reached, and that one's callers."""
    last = error.__traceback__
    return [frame for frame, _ in traceback.walk_stack(last.tb_frame)] if last else []


def _catchers_stack(error: BaseException) -> list[FrameType]:
    """Empty unless the program stopped the error, and any that it raised in that one's place."""
    for frame in (stack := _last_stack(error)):
        if _has_returned(frame):
            return [] if str(frame.f_globals.get("__name__")).partition(".")[0] in _CARRIERS else stack
    return []


def with_causes(error: BaseException) -> list[BaseException]:
    """It, and all that it groups or was raised for."""
    found = [error]
    for each in found:
        inner = each.exceptions if isinstance(each, BaseExceptionGroup) else ()
        found += [
            other for other in (*inner, each.__cause__, each.__context__) if other and other not in found
        ]
    return found


class Catches:
    def __init__(self, is_in_fn: Callable[[], bool]) -> None:
        self._is_in_fn = is_in_fn
        self.own_frames: list[FrameType | None] = []
        """Whatever these call is the update's, and no request's."""
        self.blocks: list[Block] = []
        self.task_errors: list[BaseException] = []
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
        self.task_errors.clear()
        self.own_frames.clear()

    def is_in_a_block(self, key: int, *, has_depth: bool) -> bool:
        """An `exclusive` block is all or nothing. With a depth, its calls may be numbered after its end."""
        stream, command = split_key(key)
        spans = ([each.get(stream, 0) for each in block.barriers] for block in self.blocks)
        return any(start < command and (has_depth or not end or command <= end[0]) for start, *end in spans)

    def is_caught(self, failure: Failure) -> bool:
        own = self._errors.get(failure, [])
        of_tasks = [each for each in self.task_errors if any(map(own.__contains__, with_causes(each)))]
        frames = (frame for each in (*own, *of_tasks) for frame in _catchers_stack(each))
        return any(failure in self._got or frame in self.own_frames for frame in frames)
