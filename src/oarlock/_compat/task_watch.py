"""Sees the tasks of event loops and the jobs of pools, and whether the program has had their errors."""

from __future__ import annotations

import functools
import sys
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import Context
from typing import Any

_HOOKS = "call_soon", "create_future", "create_task"
OnTask = Callable[[Any, Context | None], object]
"""Gets a task, and its context, or None for the caller's."""


def _callers_module(depth: int = 1) -> str:
    return str(sys._getframe(depth + 1).f_globals.get("__name__"))


class Reads:
    """Of one task or future. It keeps neither alive.

    asyncio's own mark is not enough: `gather`, `shield` and `wait` read an error just to pass it on, or to
    drop it. Such an error counts as read only once it has been raised again.
    """

    def __init__(self, task: Any) -> None:
        self._task = weakref.ref(task)
        self._taken_with: tuple[object] | None = None
        """The error's traceback, if asyncio was the first to read it."""

    @classmethod
    def of(cls, task: Any) -> Reads:
        if not isinstance(reads := task.exception, cls):
            reads = task.exception = cls(task)
        return reads

    def __call__(self) -> Any:
        """As the task's `exception`. A `TaskGroup` raises all that it reads."""
        task: Any = self._task()
        is_first, error, reader = task._log_traceback, type(task).exception(task), _callers_module()
        if not reader.startswith("asyncio.") or reader == "asyncio.taskgroups":
            self._taken_with = None
        elif is_first:
            self._taken_with = (error.__traceback__,)
        return error

    @property
    def error(self) -> BaseException | None:
        """This does not count as reading it."""
        error: BaseException | None = getattr(self._task(), "_exception", None)
        return error

    @property
    def is_unread(self) -> bool:
        error, is_marked = self.error, getattr(self._task(), "_log_traceback", False)
        return error is not None and (is_marked or self._taken_with == (error.__traceback__,))


class _LoopWatch:
    """Its methods stand in for a loop's until nobody wants them. A task factory would miss `Task(...)`."""

    def __init__(self, loop: Any, on_new: OnTask, on_step: OnTask) -> None:
        self.wishes: set[Callable[[], bool]] = set()
        self._loop, self._on_new, self._on_step = loop, on_new, on_step
        self._task_type = sys.modules["asyncio"].Task
        self._real = {name: getattr(loop, name) for name in _HOOKS}
        self._hidden = {name: value for name, value in vars(loop).items() if name in _HOOKS}
        vars(loop).update({name: getattr(self, name) for name in _HOOKS}, _oarlock_watch=self)

    def call_soon(self, callback: Any, *arguments: Any, context: Context | None = None) -> Any:
        """A task's first step comes here, unless it is eager."""
        task = getattr(callback, "__self__", None)
        if context is not None and isinstance(task, self._task_type) and not task.done():
            self._on_step(task, context)
        self.wishes = {each for each in self.wishes if each()}
        if not self.wishes and vars(self._loop).get("_oarlock_watch") is self:
            for name in (*_HOOKS, "_oarlock_watch"):
                vars(self._loop).pop(name, None)
            vars(self._loop).update(self._hidden)
        return self._real["call_soon"](callback, *arguments, context=context)

    def create_task(self, *arguments: Any, **options: Any) -> Any:
        self._on_new(task := self._real["create_task"](*arguments, **options), options.get("context"))
        return task

    def create_future(self) -> Any:
        """Only the program's own for a thread's job, as from `run_in_executor`."""
        future, is_for_a_job = self._real["create_future"](), _callers_module() == "asyncio.futures"
        if is_for_a_job and not _callers_module(2).startswith("oarlock."):
            self._on_new(future, None)
        return future


def watch_loop(loop: Any, on_new: OnTask, on_step: OnTask, is_wanted: Callable[[], bool]) -> None:
    """Call it on the loop's thread."""
    (vars(loop).get("_oarlock_watch") or _LoopWatch(loop, on_new, on_step)).wishes.add(is_wanted)


@functools.cache
def around_loops(before: Callable[[Any], object], after: Callable[[Any], object]) -> None:
    """From now on they get each standard loop as it starts and stops. Nothing else shows a new one."""
    kind = sys.modules["asyncio"].BaseEventLoop
    run = kind.run_forever

    @functools.wraps(run)
    def run_forever(loop: Any) -> None:
        before(loop)
        try:
            run(loop)
        finally:
            after(loop)

    kind.run_forever = run_forever


class Job(Future[Any]):
    """A pool's future, which knows whether the program has had its error."""

    _is_read = False

    def result(self, timeout: float | None = None) -> Any:
        try:
            return super().result(timeout)
        except BaseException as error:
            self._is_read |= error is self._exception
            raise

    def exception(self, timeout: float | None = None) -> BaseException | None:
        """`concurrent.futures.wait` asks only to know when to return."""
        error = super().exception(timeout)
        self._is_read |= _callers_module() != Future.__module__
        return error

    @property
    def unread_error(self) -> BaseException | None:
        return None if self._is_read else self._exception


job_wrappers: list[Callable[[Callable[..., Any]], Callable[..., Any]]] = []
"""After `around_jobs`, each is given every job's function, by the thread that submits it."""


@functools.cache
def around_jobs(adopters: Callable[[], list[Callable[[Job], object]]]) -> None:
    """From now on those get each job of a `ThreadPoolExecutor`, unless a loop's future stands for it."""
    try:
        from concurrent.futures import ThreadPoolExecutor
    except RuntimeError:  # The main thread has returned, so no pool can be made either.
        return
    real: Callable[..., Any] = ThreadPoolExecutor.submit

    @functools.wraps(real)
    def submit(pool: ThreadPoolExecutor, /, *arguments: Any, **options: Any) -> Any:
        for wrap in job_wrappers if arguments else ():
            arguments = wrap(arguments[0]), *arguments[1:]
        job = real(pool, *arguments, **options)
        for adopt in adopters() if type(job) is Future else ():
            if not _callers_module().startswith("asyncio."):
                job.__class__ = Job
                adopt(job)
        return job

    ThreadPoolExecutor.submit = submit  # type: ignore[method-assign, assignment]
