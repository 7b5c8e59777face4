"""A pool of threads that works for as long as the program does.

`ThreadPoolExecutor` refuses work once the main thread has returned, though a server's threads run on after
that. These threads are daemons, so whoever submits a job must wait for it.
"""

from __future__ import annotations

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any

from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread
from oarlock.errors import ResourceExhausted


class Pool(Executor):
    """Starts a thread only when none is idle, up to `most`. It makes do with fewer, if it has one."""

    def __init__(self, most: int, name: str) -> None:
        self._most, self._name = most, name
        self._jobs: queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None] = queue.SimpleQueue()
        self._threads: list[threading.Thread] = []
        self._lock, self._idle = interruptible(threading.Lock()), 0
        self._closed = self._cancelling = False

    def submit(self, fn: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        future = Future[Any]()
        with self._lock:
            if self._closed:
                raise RuntimeError("the pool has been shut down")
            if self._idle <= 0 and len(self._threads) < self._most:
                try:
                    self._threads.append(start_thread(self._name, self._work))
                    self._idle += 1
                except ResourceExhausted:
                    if not self._threads:
                        raise
            self._idle -= 1
            self._jobs.put((future, partial(fn, *args, **kwargs)))
        return future

    def _work(self) -> None:
        while job := self._jobs.get():
            self._run(*job)
            del job
            with self._lock:
                self._idle += 1
        self._jobs.put(None)

    def _run(self, future: Future[Any], call: Callable[[], Any]) -> None:
        if self._cancelling:
            future.cancel()
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(call())
            except BaseException as error:
                future.set_exception(error)
                del future  # The error's traceback holds this frame, which would make a cycle.

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._closed, self._cancelling = True, cancel_futures
            self._jobs.put(None)
        for thread in self._threads if wait else ():
            thread.join()
