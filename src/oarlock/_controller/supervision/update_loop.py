"""Runs an update's coroutine, and sees to it that no task fails or is cut short unnoticed."""

from __future__ import annotations

import asyncio
import traceback
import weakref
from collections.abc import Coroutine, Iterable
from types import FrameType
from typing import Any

from oarlock._compat.asyncio_futures import has_unread_error, waiting_frames
from oarlock._controller.commands.aio import AsyncWorkers
from oarlock.errors import OarlockError


def _is_issuing(frames: Iterable[FrameType]) -> bool:
    return any(each.f_code.co_qualname.startswith(f"{AsyncWorkers.__name__}.") for each in frames)


class _Loop(asyncio.SelectorEventLoop):
    """It keeps no future alive, since a result may be a whole shard."""

    def __init__(self) -> None:
        self._futures = weakref.WeakSet[asyncio.Future[Any]]()
        self._dropped_errors: list[BaseException] = []
        super().__init__()

    def create_future(self) -> asyncio.Future[Any]:
        self._futures.add(future := super().create_future())
        return future

    def create_task(self, *arguments: Any, **options: Any) -> asyncio.Task[Any]:
        self._futures.add(task := super().create_task(*arguments, **options))
        return task

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if "future" in context and "exception" in context:
            self._dropped_errors.append(context["exception"])
        super().call_exception_handler(context)

    def unread_errors(self) -> list[BaseException]:
        kept = [each.exception() for each in self._futures if has_unread_error(each)]
        return [*self._dropped_errors, *filter(None, kept)]


def run_coroutine(coroutine: Coroutine[Any, Any, object]) -> None:
    """As `asyncio.run`, which cancels the tasks that are left, and only logs errors that nobody has read."""
    loop = _Loop()
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(coroutine)
        if any(
            _is_issuing(waiting_frames(each)) for each in asyncio.all_tasks(loop) if not each.cancelling()
        ):
            raise RuntimeError(
                "the update returned before one of its tasks had issued a call: await that task"
            )
    for error in loop.unread_errors():
        frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
        if isinstance(error, OarlockError) or _is_issuing(frames):
            raise error
