"""What the threads of a `multiprocessing.pool.ThreadPool` are working on. They know no futures."""

from __future__ import annotations

import functools
import queue
import threading
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

POOL_MODULE = "multiprocessing.pool"
POOL_WAITS = ("ApplyResult", "wait"), ("IMapIterator", "next"), ("IMapIterator", "__next__")
"""The methods in which a thread waits for a result."""
_POOL, _JOB, _HAS_EXCHANGED = "_oarlock_pool", "_oarlock_job", "_oarlock_has_exchanged"
"""Attributes of a pool's threads."""


class _Tasks(queue.SimpleQueue[Any]):
    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        if not block:  # Whoever terminates the pool is emptying it.
            return super().get(False)
        notes = vars(threading.current_thread())
        notes[_JOB] = None
        task = super().get(True, timeout)
        notes[_JOB], notes[_HAS_EXCHANGED] = task and task[0], False
        return task


def name_running_jobs(module: Any) -> None:
    """Has the threads of each later pool note that pool, and the job that each is running."""
    start, make_queues = module.ThreadPool.__init__, module.ThreadPool._setup_queues

    @functools.wraps(start)
    def start_and_name(pool: Any, /, *args: Any, **kwargs: Any) -> None:
        start(pool, *args, **kwargs)
        for thread in (*pool._pool, pool._task_handler, pool._result_handler):
            vars(thread)[_POOL] = weakref.ref(pool)

    def make_telling_queues(pool: Any) -> None:
        make_queues(pool)
        pool._inqueue = _Tasks()
        pool._quick_put = pool._inqueue.put

    module.ThreadPool.__init__, module.ThreadPool._setup_queues = start_and_name, make_telling_queues


def note_pool_exchange(thread: object) -> None:
    if getattr(thread, _JOB, None) is not None:
        setattr(thread, _HAS_EXCHANGED, True)


def pool_threads(result: object) -> list[int]:
    """The ids of the threads on which a result depends. A pool of processes has two."""
    if (pool := getattr(result, "_pool", None)) is None or type(result).__module__ != POOL_MODULE:
        return []
    workers = *pool._pool, pool._task_handler, pool._result_handler
    return [each.ident or 0 for each in workers if isinstance(each, threading.Thread)]


def pool_waiters(thread: object, awaited: Mapping[int, Any]) -> Iterator[int]:
    """The threads that wait for this one as part of its pool. `awaited` has what each thread waits for.

    A job that no thread is running waits for all of them: for initializers, iterables, callbacks, and the
    first exchange of each job that is ahead of it.
    """
    notes = vars(thread)
    if not (reference := notes.get(_POOL)) or (pool := reference()) is None:
        return
    if pool._state == "CLOSE":
        yield pool._worker_handler.ident  # It ends after the last job, and `join` waits for it first.
    running = {vars(each).get(_JOB) for each in list(pool._pool)}
    for waiter, result in awaited.items():
        if getattr(result, "_pool", None) is pool and (
            result._job == notes.get(_JOB) or not (result._job in running or notes.get(_HAS_EXCHANGED))
        ):
            yield waiter
