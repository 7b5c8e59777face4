"""Finds the errors that an update's function has provably caught. Any other fails the update.

To be raised is not to be caught: a task or a pool's job may die of an error that nobody reads. The proof is a
function of the program that the error has reached, and that has then returned, or whose caller has.
A coroutine forgets its caller. So there the proof is that the update's loop has dropped no error at all.
"""

from __future__ import annotations

import dis
import inspect
import threading
import traceback
from collections.abc import Callable
from types import FrameType

from oarlock._controller.commands.exclusive_and_busy import Block
from oarlock._controller.commands.failures import Failure
from oarlock._protocol.commands import split_key

_CARRIERS = "asyncio", "concurrent", "multiprocessing", "oarlock", "threading"
"""These packages stop an error only to keep it for somebody else."""
_SUSPENDS = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR | inspect.CO_GENERATOR


def _has_returned(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]].endswith(("RETURN_VALUE", "RETURN_CONST"))


def _is_a_carriers(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _CARRIERS


def _last_stack(error: BaseException) -> list[FrameType]:
    """The last frame that it reached, and its callers up to a coroutine. Only some Pythons keep the rest."""
    last, stack = error.__traceback__, []
    for frame, _ in traceback.walk_stack(last.tb_frame) if last else ():
        stack.append(frame)
        if frame.f_code.co_flags & _SUSPENDS:
            break
    return stack


def _catchers_stack(error: BaseException) -> list[FrameType]:
    """Empty unless the program stopped the error, and any that it raised in that one's place."""
    for frame in (stack := _last_stack(error)):
        if _has_returned(frame):
            return [] if _is_a_carriers(frame) else stack
    return []


def _has_reached_a_coroutine(error: BaseException) -> bool:
    """Whether it was last in one, or in what that called, and no carrier stopped it there."""
    for frame in _last_stack(error):
        if _has_returned(frame) and _is_a_carriers(frame):
            break
        if frame.f_code.co_flags & _SUSPENDS:
            return True
    return False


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
        self.loops_thread: threading.Thread | None = None
        self._held: list[tuple[BaseException, FrameType | None]] = []
        self._has_dropped_one = False
        self._got: dict[Failure, set[threading.Thread]] = {}
        self._errors: dict[Failure, list[BaseException]] = {}

    def note_seen(self, failure: Failure) -> None:
        if self._is_in_fn():
            self._got.setdefault(failure, set()).add(threading.current_thread())

    def note_held(self, error: BaseException, tasks_frame: FrameType | None) -> None:
        """A task or another future of the update's loop has ended with it."""
        self._held.append((error, tasks_frame))

    def note_dropped(self) -> None:
        """The loop may have lost an error, which nobody can await."""
        self._has_dropped_one = True

    def note_made(self, failure: Failure, error: BaseException) -> None:
        self._errors.setdefault(failure, []).append(error)

    def forget(self) -> None:
        """Tracebacks may keep the weights."""
        self._errors.clear()
        self._held.clear()
        self.own_frames.clear()

    def is_in_a_block(self, key: int, *, has_depth: bool) -> bool:
        """An `exclusive` block is all or nothing. With a depth, its calls may be numbered after its end."""
        stream, command = split_key(key)
        spans = ([each.get(stream, 0) for each in block.barriers] for block in self.blocks)
        return any(start < command and (has_depth or not end or command <= end[0]) for start, *end in spans)

    def is_caught(self, failure: Failure) -> bool:
        own = self._errors.get(failure, [])
        held = [each for each, _ in self._held if any(map(own.__contains__, with_causes(each)))]
        frames = (frame for each in (*own, *held) for frame in _catchers_stack(each))
        if any(failure in self._got or frame in self.own_frames for frame in frames):
            return True
        on_the_loop = held + own if self.loops_thread in self._got.get(failure, ()) else held
        return any(map(_has_reached_a_coroutine, on_the_loop)) and self._were_all_awaited()

    def _were_all_awaited(self) -> bool:
        return not self._has_dropped_one and all(
            _last_stack(error)[:1] != [tasks_frame]
            and (_catchers_stack(error) or _has_reached_a_coroutine(error))
            for error, tasks_frame in self._held
        )
