"""Runs an update's coroutine, and sees to it that no task fails or is cut short unnoticed."""

from __future__ import annotations

import asyncio
import inspect
import sys
import threading
import traceback
import weakref
from collections.abc import Coroutine, Iterable
from functools import partial
from types import FrameType
from typing import Any

from oarlock._compat.asyncio_futures import has_unread_error, outermost_frame, peek_at_error, waiting_frames
from oarlock._controller.commands.aio import AsyncWorkers
from oarlock._controller.supervision.catches import Catches, with_causes
from oarlock.errors import OarlockError


def _is_issuing(frames: Iterable[FrameType]) -> bool:
    return any(each.f_code.co_qualname.startswith(f"{AsyncWorkers.__name__}.") for each in frames)


def _is_oarlocks(error: BaseException) -> bool:
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_tb(error.__traceback__))
    return isinstance(error, OarlockError) or any(each.startswith("oarlock.") for each in modules)


class _Loop(asyncio.SelectorEventLoop):
    """It keeps no future alive, since a result may be a whole shard."""

    def __init__(self, catches: Catches) -> None:
        self._catches, catches.loops_thread = catches, threading.current_thread()
        self._futures = weakref.WeakSet[asyncio.Future[Any]]()
        self._dropped_errors: list[BaseException] = []
        super().__init__()

    def create_future(self) -> asyncio.Future[Any]:
        self._futures.add(future := super().create_future())
        future.add_done_callback(self._note_outcome)
        return future

    def create_task(self, *arguments: Any, **options: Any) -> asyncio.Task[Any]:
        self._futures.add(task := super().create_task(*arguments, **options))
        task.add_done_callback(self._note_cancellation)
        if sys._getframe(1).f_globals is not vars(asyncio.taskgroups):  # A group raises its tasks' errors.
            task.add_done_callback(partial(self._note_outcome, frame=outermost_frame(task)))
        return task

    def _note_outcome(self, future: asyncio.Future[Any], frame: FrameType | None = None) -> None:
        if not future.cancelled() and (error := peek_at_error(future)):
            self._catches.note_held(error, frame)

    def _note_cancellation(self, task: asyncio.Task[Any]) -> None:
        """One that comes in a `finally` takes the place of the task's error."""
        if task.cancelled():
            error = peek_at_error(task)
            if not error or any(isinstance(each, Exception) for each in with_causes(error)):
                self._catches.note_dropped()

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self._catches.note_dropped()
        if "future" in context and "exception" in context:
            self._dropped_errors.append(context["exception"])
        super().call_exception_handler(context)

    def unread_errors(self) -> list[BaseException]:
        kept = [each.exception() for each in self._futures if has_unread_error(each)]
        # A gather holds its child's cancellation as an error.
        return [each for each in (*self._dropped_errors, *kept) if isinstance(each, Exception)]


async def _finish(work: Any) -> object:
    while inspect.iscoroutine(work) or (asyncio.isfuture(work) and not work.done()):
        work = await work
    return work


def run_coroutine(coroutine: Coroutine[Any, Any, object], catches: Catches) -> object:
    """As `asyncio.run`, which cancels the tasks that are left, and only logs errors that nobody has read."""
    loop = _Loop(catches)
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        returned = runner.run(_finish(coroutine))
        if any(
            _is_issuing(waiting_frames(each)) for each in asyncio.all_tasks(loop) if not each.cancelling()
        ):
            raise RuntimeError(
                "the update returned before one of its tasks had issued a call: await that task"
            )
    for error in loop.unread_errors():
        if own := next(
            (each for each in with_causes(error) if isinstance(each, Exception) and _is_oarlocks(each)), None
        ):
            raise own
        if any(map(_is_oarlocks, with_causes(error))):  # Such as a timeout that cancelled a call.
            raise error
    return returned
