"""Makes user code's other threads work for the right stream, once a worker has several.

Otherwise threads that work for two streams would use the same one, and could pair each other's sums. A thread
belongs to the stream that started it, and a job in one of Python's pools to the stream that submitted it.
Python has no hook for either, so this wraps the methods.
"""

from __future__ import annotations

import contextlib
import functools
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from oarlock._collectives import context

_POOL_METHODS = "apply_async", "imap", "imap_unordered", "map", "map_async", "starmap", "starmap_async"


def pass_streams_on() -> None:
    """Call it once, before the second stream runs."""
    context.require_streams()
    _wrap_start()
    _wrap_submission(ThreadPoolExecutor, "submit")
    with contextlib.suppress(ImportError, OSError, MemoryError):  # A stream needs less than it does.
        from multiprocessing.pool import ThreadPool

        for name in _POOL_METHODS:
            _wrap_submission(ThreadPool, name)


def _wrap_start() -> None:
    original = threading.Thread.start

    @functools.wraps(original)
    def start(thread: threading.Thread) -> None:
        run, health = thread.run, context.current_health()

        def bind_and_run() -> None:
            vars(thread).pop("run", None)  # Or the thread would refer to itself.
            context.work_for(health)
            run()

        vars(thread)["run"] = bind_and_run
        original(thread)

    threading.Thread.start = start  # type: ignore[method-assign, assignment]


class _Job:
    """Its thread stays with its stream afterwards, for the callbacks of its future."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function, self._health = function, context.current_health()

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        context.work_for(self._health)
        return self._function(*args, **kwargs)

    def __reduce__(self) -> Any:
        """For a subclass that runs its jobs in other interpreters."""
        return functools.partial, (self._function,)


def _wrap_submission(pool_type: type, name: str) -> None:
    original = getattr(pool_type, name)

    @functools.wraps(original)
    def submit(pool: Any, /, *args: Any, **kwargs: Any) -> Any:
        if args:
            args = _Job(args[0]), *args[1:]
        elif "func" in kwargs:
            kwargs["func"] = _Job(kwargs["func"])
        return original(pool, *args, **kwargs)

    setattr(pool_type, name, submit)
