"""Tells whether a command is waiting for another thread, whose work is then the command's own.

It follows waits backwards: from a thread to its job's future, and from either to whoever waits for it.
"""

from __future__ import annotations

import contextlib
import functools
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any, TypeAlias

from oarlock._compat.asyncio_futures import (
    name_waiting_threads,
    process_managers,
    settled_by,
    thread_with_id,
    waiters_of,
)
from oarlock._compat.imports import when_imported
from oarlock._compat.multiprocessing_pools import (
    POOL_MODULE,
    POOL_WAITS,
    name_running_jobs,
    note_pool_exchange,
    pool_threads,
    pool_waiters,
)
from oarlock._compat.threads import all_frames, native_ids, threads_of, waits_for_a_thread
from oarlock._protocol.timing import PING_S, now_s

HELPER_NAME = "oarlock-nonblocking"
POLL_S, BRIEF_POLLS = 0.001, 250
"""A brief wait for a thread counts its polls, so that a pause of the process does not use it up."""
_Node: TypeAlias = Any
"""A thread's id, a future of either kind, or the result of a `multiprocessing` pool."""


class _Backlog:
    """A pool's unfinished jobs. Whoever waits for one that is queued waits for the pool's threads."""

    def __init__(self) -> None:
        self.jobs: dict[Future[Any], None] = {}
        self._waiters: set[_Node] = set()
        self._looked_at = 0.0

    def forget(self, job: Future[Any]) -> None:
        """As a job's callback, it keeps the backlog of a pool that has been dropped."""
        del self.jobs[job]

    def waiters(self) -> set[_Node]:
        """As of a moment ago, since there may be thousands of jobs."""
        if now_s() - self._looked_at > PING_S:
            queued = [job for job in list(self.jobs) if not job.running()]
            self._waiters, self._looked_at = {each for job in queued for each in _waiters(job)}, now_s()
        return self._waiters


_awaited: dict[int, _Node] = {}
"""By the id of the thread that waits."""
_jobs = weakref.WeakValueDictionary[int, Future[Any]]()
"""By the id of the thread that ran it last."""
_backlogs = weakref.WeakValueDictionary[int, _Backlog]()
"""By the id of each of its pool's threads."""
_have_exchanged = weakref.WeakSet[Future[Any]]()
_HAS_A_THREAD, _POOLS_THREADS = "_oarlock_has_a_thread", "_oarlock_pools_threads"
_note_helpers: Callable[[Sequence[int]], object] = len
starters: set[int] = set()
"""The kernel's ids of the threads that are in `Thread.start`, which waits until the new one has the GIL."""


def on_helper_thread() -> bool:
    return threading.current_thread().name == HELPER_NAME


def track_waits(note_helpers: Callable[[Sequence[int]], object]) -> None:
    """Call it once in a worker. Python has no hook for this, so it wraps the methods.

    `note_helpers` gets the kernel's ids of the threads that its caller may wait for, since nobody can ask
    under a held GIL.
    """
    global _note_helpers
    _note_helpers = note_helpers
    from concurrent.futures import ThreadPoolExecutor  # This fails once a main thread has returned.

    _track(threading.Thread, "join", lambda thread: thread.ident)
    _track(Future, "result", lambda future: future)
    _track(Future, "exception", lambda future: future)
    name_waiting_threads(_note_wait)
    when_imported(_track_pools, POOL_MODULE)
    original_submit: Callable[..., Any] = ThreadPoolExecutor.submit
    original_begin, original_cancel = Future.set_running_or_notify_cancel, Future.cancel

    @functools.wraps(original_start := threading.Thread.start)
    def start(self: threading.Thread) -> None:
        try:
            starters.add(threading.get_native_id())
            _note_helpers(())
            original_start(self)
            if settled_by(self):
                _note_wait(self.ident)
        finally:
            starters.discard(threading.get_native_id())
            _note_helpers(())

    @functools.wraps(original_submit)
    def submit(pool: ThreadPoolExecutor, /, *args: Any, **kwargs: Any) -> Any:
        job = original_submit(pool, *args, **kwargs)
        backlog = vars(pool).setdefault("_oarlock_backlog", _Backlog())
        _backlogs.update(dict.fromkeys(threads := threads_of(pool), backlog))
        backlog.jobs[job] = None
        vars(job)[_HAS_A_THREAD] = len(backlog.jobs) <= len(threads)
        vars(job)[_POOLS_THREADS] = threads
        job.add_done_callback(backlog.forget)
        return job

    @functools.wraps(original_begin)
    def begin(job: Future[Any]) -> bool:
        _jobs[threading.get_ident()] = job
        return original_begin(job)

    @functools.wraps(original_cancel)
    def cancel(job: Future[Any]) -> bool:
        """Always loses the race with a free thread, or the job's collectives would run on only some ranks."""
        for _ in range(BRIEF_POLLS * vars(job).pop(_HAS_A_THREAD, False)):
            if job.running() or job.done():
                break
            time.sleep(POLL_S)
        return original_cancel(job)

    @functools.wraps(original_add := Future.add_done_callback)
    def add_done_callback(self: Future[Any], fn: Callable[[Future[Any]], object]) -> None:
        """That is how asyncio waits. `submit` comes here too."""
        _note_wait(self)
        original_add(self, fn)

    Future.add_done_callback = add_done_callback  # type: ignore[method-assign]
    threading.Thread.start = start  # type: ignore[method-assign]
    Future.cancel = cancel  # type: ignore[method-assign, assignment]
    ThreadPoolExecutor.submit = submit  # type: ignore[method-assign, assignment]
    Future.set_running_or_notify_cancel = begin  # type: ignore[method-assign, assignment]


def _track_pools(module: Any) -> None:
    name_running_jobs(module)
    for cls, name in POOL_WAITS:
        _track(getattr(module, cls), name, lambda result: result)


def _track(cls: type, name: str, node_of: Callable[[Any], _Node]) -> None:
    original = getattr(cls, name)

    @functools.wraps(original)
    def wait(self: Any, timeout: float | None = None) -> Any:
        try:
            _awaited[threading.get_ident()] = node_of(self)
            _note_wait(node_of(self))
            if isinstance(self, threading.Thread) and self.native_id:
                _note_helpers([self.native_id])  # One that is exiting is not listed, but needs the GIL.
            return original(self, timeout)
        finally:
            _awaited.pop(threading.get_ident(), None)
            del self  # Or a job's error would refer to itself, through this frame.

    setattr(cls, name, wait)


def _note_wait(node: _Node) -> None:
    """A helper may have begun a wait of its own before it was known as one."""
    seen, threads = set[int](), _threads_behind(node)
    while threads:
        _note_helpers(native_ids(threads))
        seen.update(threads)
        nodes = filter(None, map(_awaited.get, threads))
        threads = [each for node in nodes for each in _threads_behind(node) if each not in seen]


def _threads_behind(node: _Node) -> Sequence[int]:
    if isinstance(node, Future):
        return vars(node).get(_POOLS_THREADS) or [each.ident for each in process_managers()]
    return [node] if isinstance(node, int) else pool_threads(node)


@contextlib.contextmanager
def waiting_for(thread: int) -> Iterator[None]:
    try:
        _awaited[threading.get_ident()] = thread
        yield
    finally:
        _awaited.pop(threading.get_ident(), None)


def _waiters(node: _Node) -> Iterator[_Node]:
    awaited = _awaited.copy()
    yield from (thread for thread, each in awaited.items() if each == node)
    if not isinstance(node, int):
        yield from waiters_of(node)
        return
    if found := thread_with_id(node):
        yield from settled_by(found)
        yield from pool_waiters(found, awaited)
    job = _jobs.get(node)
    if job and job.running():
        yield job
        if job in _have_exchanged:
            return
    if backlog := _backlogs.get(node):
        yield from backlog.waiters()


def unfinished_jobs() -> set[Future[Any]]:
    """Of all thread pools."""
    backlogs = filter(None, [each() for each in _backlogs.valuerefs()])
    return {job for backlog in backlogs for job in list(backlog.jobs)}


def note_exchange() -> None:
    """A job counts for those queued behind it only through its first, since it may loop for ever."""
    if job := _jobs.get(threading.get_ident()):
        _have_exchanged.add(job)
    note_pool_exchange(thread_with_id(threading.get_ident()))


def is_held_up_by(waiter: int, thread: int) -> bool:
    """Whether one thread waits with no timeout, for the other or with nobody else at work for it.

    A daemon counts as at work for it only if it waits for that daemon, since many only keep watch.
    """
    frames = all_frames()
    waiting = {each for each, frame in frames.items() if waits_for_a_thread(frame)}
    return waiter in waiting and (
        waits_for(waiter, thread)
        or not any(
            not other.daemon or waits_for(waiter, each)
            for each in frames.keys() - waiting - {thread}
            if (other := thread_with_id(each))
        )
    )


def waits_for(waiter: int, thread: int) -> bool:
    """Whether one thread waits for the other, or for its job, directly or not."""
    seen, paths = {thread}, [_waiters(thread)]
    while paths and waiter not in seen:
        if (node := next(paths[-1], None)) is None:
            paths.pop()
        elif node not in seen:
            seen.add(node)
            paths.append(_waiters(node))
    return waiter in seen
