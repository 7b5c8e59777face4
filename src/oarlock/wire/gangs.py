"""Numbered jobs on a pool, for a thread that may get Ctrl-C while it waits for them.

Waiting on a future runs Python code around a lock, which an interrupt can leave held, or turn into a
`RuntimeError`. Each wait here is one native call.
"""

from __future__ import annotations

import contextlib
import queue
from collections.abc import Callable

from oarlock.wire.streams import SLICE_S
from oarlock.wire.threads import Pool


class Gang:
    def __init__(self, pool: Pool) -> None:
        self._pool, self._dismissed = pool, False
        self._unfinished: set[int] = set()
        self._running: set[int] = set()
        self._errors: list[BaseException] = []
        self._bell: queue.SimpleQueue[None] = queue.SimpleQueue()

    def start(self, job: Callable[[int], object], count: int) -> None:
        self._unfinished = set(range(count))
        for number in range(count):
            self._pool.submit(self._run, job, number)

    def _run(self, job: Callable[[int], object], number: int) -> None:
        self._running.add(number)
        try:
            if not self._dismissed:
                job(number)
        except BaseException as error:
            self._errors.append(error)
        self._running.remove(number)
        self._unfinished.remove(number)
        if self._errors or self._dismissed or not self._unfinished:
            self._bell.put(None)

    def _doze(self, timeout_s: float) -> None:
        with contextlib.suppress(queue.Empty):
            self._bell.get(timeout=timeout_s)

    def wait(self, timeout_s: float) -> bool:
        """Returns whether all have finished. Raises the first error of any."""
        if self._unfinished:
            self._doze(timeout_s)
        finished = not self._unfinished
        if self._errors:
            raise self._errors[0]
        return finished

    def dismiss(self) -> None:
        """Starts no more jobs, and blocks until none is running."""
        self._dismissed = True
        while self._running:
            self._doze(SLICE_S)
        self._errors.clear()  # Their tracebacks lead back here, and to the caller's arrays.
