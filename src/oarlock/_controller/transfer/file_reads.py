"""Runs the controller's reads of a checkpoint on threads that it can leave behind.

A file server that has stalled holds a thread for as long as it likes. Errors, `close` and `restart` must not
wait for that. A job here touches only files and its own memory, so nobody need wait for its end.
"""

from __future__ import annotations

import queue
import time
from collections.abc import Callable, Generator, Iterable
from typing import Protocol, TypeVar

from oarlock._io.byte_stream import SLICE_S, Watch
from oarlock._io.task_group import TaskGroup
from oarlock._os.thread_pool import Pool

_T = TypeVar("_T")
_THREADS = 1024
_PATIENCE_S = 0.5


class Read(Protocol):
    def __call__(self, job: Callable[[], _T], threads: int = 1, /) -> _T:
        """Runs the job on so many threads. Gives what it returns on one, or raises what it does on any."""


def read_here(job: Callable[[], _T], _threads: int = 1, /) -> _T:
    return job()


def _take(made: queue.SimpleQueue[_T], watch: Watch) -> _T:
    while True:
        try:
            return made.get(timeout=SLICE_S)
        except queue.Empty:
            pass
        watch()


class FileReads:
    def __init__(self) -> None:
        self._threads = Pool(_THREADS, "oarlock-read")
        self._unfinished: set[object] = set()

    def run(self, watch: Watch, job: Callable[[], _T], threads: int = 1) -> _T:
        """Leaves the job behind if `watch` raises, which it must do from before `close`."""
        results = list[_T]()
        group = self._start(watch, lambda: results.append(job()), threads)
        while not group.wait(SLICE_S):
            watch()
        return results.pop()

    def ahead(self, watch: Watch, items: Iterable[_T]) -> Generator[_T, None, None]:
        """Makes each item while the caller uses the one before. The caller must close what this gives."""
        made, is_wanted = queue.SimpleQueue[list[_T]](), queue.SimpleQueue[bool]()

        def make() -> None:
            try:
                for item in items:
                    made.put([item])
                    if not is_wanted.get():
                        return
            finally:
                made.put([])

        try:
            group = self._start(watch, make, 1)
            while box := _take(made, watch):
                is_wanted.put(True)
                yield box.pop()
            while not group.wait(SLICE_S):
                watch()
        finally:
            is_wanted.put(False)

    def _start(self, watch: Watch, job: Callable[[], object], threads: int) -> TaskGroup:
        group = TaskGroup(self._threads)

        def work(thread: int) -> None:
            self._unfinished.add((group, thread))
            try:
                watch()
                job()
            finally:
                self._unfinished.remove((group, thread))

        watch()
        try:
            group.start(work, threads)
        except RuntimeError:  # It was closed meanwhile.
            watch()
            raise
        return group

    def close(self) -> None:
        expiry_s = time.monotonic() + _PATIENCE_S
        while self._unfinished and time.monotonic() < expiry_s:
            time.sleep(SLICE_S / 10)
        self._threads.shutdown(wait=not self._unfinished)
