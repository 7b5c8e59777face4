"""The event loop of one stream's `async def` commands. It runs only during those, and at the exit."""

from __future__ import annotations

import contextlib
import inspect
import sys
import time
import traceback
import weakref
from collections.abc import Callable
from concurrent.futures import CancelledError
from typing import Any

from oarlock._compat.asyncio_futures import (
    cancel_once,
    closes_a_generator,
    is_wrapped_for,
    may_have_generators,
    unfinished_process_jobs,
)
from oarlock._health.thread_waits import unfinished_jobs

_TASK_FAILED = "a task failed as the worker exited"
_abandoned_tasks = weakref.WeakSet[Any]()


class EventLoop:
    """Only its stream's thread may use it. `asyncio` is slow to import, so the first command does that."""

    def __init__(self) -> None:
        self._loop: Any = None

    def run(self, command: Any) -> Any:
        """`run_until_complete` can return with the task unfinished, to go on inside a later command."""
        import asyncio

        loop = self._loop = self._loop or asyncio.new_event_loop()
        task, stray = loop.create_task(command), None
        task.add_done_callback(lambda _: loop.stop())
        while not task.done():
            try:
                loop.run_forever()
            except BaseException as error:
                # A task's `SystemExit` also stays in the task, for whoever awaits it. A handler's does not.
                frames = traceback.walk_tb(error.__traceback__)
                if not any(frame.f_code.co_flags & inspect.CO_COROUTINE for frame, _ in frames):
                    stray = stray or error
                    task.cancel()
        try:
            if stray:
                raise stray
            return task.result()
        except BaseException:
            del task, stray  # Or the error would refer to itself, and keep the command's arguments.
            raise

    def release_unless_busy(self, has_time: bool) -> bool:
        """Returns whether `end` is needed. Otherwise the collector finalizes whatever is on the loop.

        User code may have closed the loop, or run it on another thread.
        """
        if (loop := self._loop) and not loop.is_closed() and not loop.is_running():
            tasks = sys.modules["asyncio"].all_tasks(loop)
            if has_time and (tasks or may_have_generators(loop)):
                return True
            _abandoned_tasks.update(tasks)
        self._loop = None  # This object outlives the teardown, and so would whatever a timer holds.
        return False

    def end(self, on_error: Callable[[BaseException | None], object], jobs_deadline: float) -> bool:
        """Cancels tasks and closes generators, as `asyncio.run` does, however long their clean-up takes.

        Pool jobs come first, since a task's end would cancel its job, or close a file under it. But a job may
        be waiting for that end, so this goes on at `jobs_deadline`. Returns whether no job suffered by that.

        The loop stays open for exit handlers and finalizers that have kept it.
        """
        import asyncio

        def note(_: Any, context: dict[str, Any]) -> None:
            """Timers and other callbacks run too, but were never sure to, so their errors do not count."""
            task = context.get("future")
            is_closing = isinstance(task, asyncio.Task) and closes_a_generator(task)
            if is_closing or "asyncgen" in context or context.get("message") == _TASK_FAILED:
                on_error(context.get("exception"))
            handler(loop, context)

        loop = self._loop
        handler = loop.get_exception_handler() or type(loop).default_exception_handler
        loop.set_exception_handler(note)
        jobs = [job for job in [*unfinished_jobs(), *unfinished_process_jobs()] if is_wrapped_for(loop, job)]
        for job in jobs:
            with contextlib.suppress(CancelledError, TimeoutError):
                job.exception(max(jobs_deadline - time.monotonic(), 0))
        late_jobs = [job for job in jobs if not job.done()]
        tasks = [task for task in asyncio.all_tasks(loop) if not closes_a_generator(task)]
        for task in tasks:
            cancel_once(task)  # Before the loop runs, or one that is ready would go on with its work.
        _wait_for(loop, tasks)
        _wait_for(loop, [loop.create_task(loop.shutdown_asyncgens())])
        while tasks := list(filter(closes_a_generator, asyncio.all_tasks(loop))):
            _wait_for(loop, tasks)
        self._loop = None
        return not any(job.cancelled() or job.exception() for job in late_jobs)


def close_abandoned_tasks() -> None:
    """Does the collector's work for those that are kept from it, as by a loop in native code."""
    for task in list(_abandoned_tasks):
        try:
            if not task.get_loop().is_running():
                task.get_coro().close()
        except BaseException:
            traceback.print_exc()


def _wait_for(loop: Any, tasks: list[Any]) -> None:
    """With no task of its own, which clean-up code could cancel or wait for."""
    import asyncio

    if not tasks:
        return
    outcomes = asyncio.gather(*tasks, return_exceptions=True)
    outcomes.add_done_callback(lambda _: loop.stop())
    while not outcomes.done():
        with contextlib.suppress(SystemExit):
            loop.run_forever()
    for error in outcomes.result():
        if isinstance(error, Exception):
            loop.call_exception_handler({"message": _TASK_FAILED, "exception": error})
