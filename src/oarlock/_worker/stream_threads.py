"""Passes a command's permit to communicate (_collectives/permits.py) on to its threads and pool jobs.

A thread works for the command that started it, and a job in one of Python's pools for its submitter.
Python has no hook for either, so this wraps the methods.
"""

from __future__ import annotations

import functools
import inspect
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from oarlock._collectives import context
from oarlock._collectives.permits import is_inherited, live_jobs
from oarlock._compat.imports import when_imported
from oarlock._compat.multiprocessing_pools import POOL_MODULE
from oarlock._compat.threads import CheckedThread
from oarlock._native import current_permit
from oarlock._worker import late_work

_POOL_METHODS = "apply_async", "imap", "imap_unordered", "map", "map_async", "starmap", "starmap_async"
_POOL_FUNCTIONS = "func", "callback", "error_callback"


def pass_streams_on() -> None:
    """Call it once, before any command can keep a method that is not wrapped."""
    when_imported(_wrap_pool, POOL_MODULE)
    original_start = threading.Thread.start
    original_submit: Callable[..., Any] = ThreadPoolExecutor.submit

    @functools.wraps(original_start)
    def start(thread: threading.Thread) -> None:
        run = _Job(thread.run, is_needed=not thread.daemon, is_thread=True)
        run.is_programs = not isinstance(thread, CheckedThread)

        def bind_and_run() -> None:
            vars(thread).pop("run", None)  # Or the thread would refer to itself.
            run()

        vars(thread)["run"] = bind_and_run
        original_start(thread)

    @functools.wraps(original_submit)
    def submit(pool: ThreadPoolExecutor, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        job = _Job(function, is_needed=not threading.current_thread().daemon)
        return original_submit(pool, job, *args, **kwargs)

    threading.Thread.start = start  # type: ignore[method-assign, assignment]
    ThreadPoolExecutor.submit = submit  # type: ignore[method-assign, assignment]


def has_jobs() -> bool:
    """Whether the caller's command has started threads or jobs that have not finished."""
    permit, jobs = current_permit.get(None), filter(None, [each() for each in live_jobs.valuerefs()])
    return any(job.permit is permit and job.is_programs for job in jobs)


class _Job:
    """Its thread keeps its permit afterwards, for the callbacks of its future."""

    is_programs = True

    def __init__(
        self, function: Callable[..., Any], is_needed: bool = False, is_thread: bool = False
    ) -> None:
        """A close that breaks off a job which `is_needed` has lost work."""
        self._function, self._health, self._is_needed = function, context.current_health(), is_needed
        self.permit, self._is_inherited = current_permit.get(None), is_thread or is_inherited.get()
        live_jobs[id(self)] = self

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        if not self._health.calling_stream():
            current_permit.set(self.permit)
            is_inherited.set(self._is_inherited)
        try:
            return self._function(*args, **kwargs)
        except BaseException as error:
            live_jobs.pop(id(self), None)  # Its traceback keeps it alive.
            if self._is_needed:
                late_work.note_failure(self._health, error)
            raise

    def __reduce__(self) -> Any:
        """For a subclass that runs its jobs in other interpreters."""
        return functools.partial, (self._function,)


def _wrap_pool(module: Any) -> None:
    for name in _POOL_METHODS:
        setattr(module.ThreadPool, name, _with_jobs(getattr(module.ThreadPool, name)))


def _with_jobs(method: Callable[..., Any]) -> Callable[..., Any]:
    signature = inspect.signature(method)

    @functools.wraps(method)
    def submit(*args: Any, **kwargs: Any) -> Any:
        call = signature.bind(*args, **kwargs)
        for name in _POOL_FUNCTIONS:
            if (function := call.arguments.get(name)) is not None:
                call.arguments[name] = _Job(function)
        return method(*call.args, **call.kwargs)

    return submit
