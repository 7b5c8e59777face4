"""Runs an update's coroutine, and sees to it that no task fails or is cut short unnoticed."""

from __future__ import annotations

import asyncio
import inspect
import sys
import threading
import traceback
import weakref
from collections.abc import Coroutine, Iterable
from concurrent.futures import Future
from functools import partial
from types import FrameType
from typing import Any

from oarlock._compat.asyncio_futures import (
    future_behind,
    has_unread_error,
    is_cancelled_over_an_error,
    outermost_frame,
    peek_at_error,
    threadsafe_future_of,
    waiting_frames,
)
from oarlock._controller.commands.aio import AsyncWorkers
from oarlock._controller.supervision.catches import Catches, with_causes
from oarlock.errors import OarlockError


def _is_issuing(frames: Iterable[FrameType]) -> bool:
    return any(each.f_code.co_qualname.startswith(f"{AsyncWorkers.__name__}.") for each in frames)


def _is_oarlocks(error: BaseException) -> bool:
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_tb(error.__traceback__))
    return isinstance(error, OarlockError) or any(each.startswith("oarlock.") for each in modules)


class _ThreadsFuture(Future[Any]):
    """What `run_coroutine_threadsafe` returns. asyncio reads its task's error only to put it here."""

    unread: dict[int, BaseException | None]

    def set_exception(self, exception: BaseException | None) -> None:
        self.unread[id(exception)] = exception
        super().set_exception(exception)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self.unread.pop(id(error := super().exception(timeout)), None)
        return error

    def result(self, timeout: float | None = None) -> Any:
        try:
            return super().result(timeout)
        except BaseException as error:
            self.unread.pop(id(error), None)
            # Without this frame, so that the program's own error does not pass for Oarlock's.
            error.__traceback__ = error.__traceback__ and error.__traceback__.tb_next
            raise
        finally:
            del self  # The traceback would make a cycle.


class _Loop(asyncio.SelectorEventLoop):
    """It keeps no future alive, since a result may be a whole shard."""

    def __init__(self, catches: Catches) -> None:
        self._catches, catches.loops_thread = catches, threading.current_thread()
        self._futures = weakref.WeakSet[asyncio.Future[Any]]()
        self._dropped_errors: list[BaseException] = []
        self._unread_by_threads: dict[int, BaseException | None] = {}
        super().__init__()

    def create_future(self) -> asyncio.Future[Any]:
        self._watch(future := super().create_future())
        return future

    def create_task(self, *arguments: Any, **options: Any) -> asyncio.Task[Any]:
        is_in_a_group = sys._getframe(1).f_globals is vars(asyncio.taskgroups)
        self._watch(task := super().create_task(*arguments, **options), is_in_a_group=is_in_a_group)
        return task

    def call_soon(self, callback: Any, *arguments: Any, context: Any = None) -> asyncio.Handle:  # type: ignore[override]
        """Every task's steps come here, however it was made."""
        return super().call_soon(self._call, callback, *arguments, context=context)

    def call_soon_threadsafe(self, callback: Any, *arguments: Any, context: Any = None) -> asyncio.Handle:  # type: ignore[override]
        if type(future := threadsafe_future_of(callback)) is Future:
            vars(future)["unread"], future.__class__ = self._unread_by_threads, _ThreadsFuture
        return super().call_soon_threadsafe(callback, *arguments, context=context)

    def _call(self, callback: Any, *arguments: Any) -> None:
        if asyncio.isfuture(future := future_behind(callback)) and future.get_loop() is self:
            self._watch(future)
            if isinstance(future, asyncio.Task) and is_cancelled_over_an_error(future):
                self._catches.note_dropped()
        callback(*arguments)

    def _watch(self, future: asyncio.Future[Any], *, is_in_a_group: bool = False) -> None:
        if future in self._futures:
            return
        self._futures.add(future)
        frame = None
        if isinstance(future, asyncio.Task):
            future.add_done_callback(self._note_cancellation)
            frame = None if future.done() else outermost_frame(future)
        if not is_in_a_group:  # A group raises its tasks' errors.
            future.add_done_callback(partial(self._note_outcome, frame))

    def _note_outcome(self, frame: FrameType | None, future: asyncio.Future[Any]) -> None:
        if (error := peek_at_error(future)) and not isinstance(error, asyncio.CancelledError):
            self._catches.note_held(error, frame)
            if (
                isinstance(future, asyncio.Task) and not frame
            ):  # An eager one. Nothing will show who awaits it.
                self._catches.note_dropped()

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
        kept += self._unread_by_threads.copy().values()
        # A gather holds its child's cancellation as an error.
        return [each for each in (*self._dropped_errors, *kept) if isinstance(each, Exception)]


async def _finish(work: Any) -> object:
    while inspect.iscoroutine(work) or (asyncio.isfuture(work) and not work.cancelled()):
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
