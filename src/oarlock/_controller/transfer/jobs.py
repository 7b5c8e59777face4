"""Runs the jobs of one push side by side, on as many threads as the connection budget allows.

However a run ends, no job is still reading the caller's memory afterwards.
"""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeAlias

from oarlock._controller.commands.tickets import ticket
from oarlock._controller.generation import Generation
from oarlock._controller.transfer.connection_budget import ConnectionPool
from oarlock._controller.transfer.sender import Exchange
from oarlock._io.task_group import TaskGroup
from oarlock._os.thread_pool import Pool

Job: TypeAlias = Callable[[], Exchange | None]
"""It may return a request that it has started, for its thread to finish."""


class Batch(NamedTuple):
    jobs: Iterable[Job]
    """They start in order."""
    threads: int
    depth: int = 1
    """Requests that a thread may have open. Only the oldest is timed, so more than one suits short ones."""
    most_threads: Callable[[], int] | None = None
    """Asked before each job, and at least 1. Threads beyond it rest, and leave the jobs to the others."""


_REPORT_S = _REST_S = 0.1
_SEARCHERS = 32


class _Abandoned(Exception):
    """The push that this job belongs to has been given up."""


class Jobs:
    def __init__(
        self,
        generation: Generation,
        threads: Pool,
        connections: ConnectionPool,
        report: Callable[[], None] | None,
    ) -> None:
        """`report` is called on the caller's thread while it waits."""
        self._generation, self._threads, self._connections, self._report = (
            generation,
            threads,
            connections,
            report,
        )
        self._abandoned, self._ticket = False, ticket.get()

    def check(self) -> None:
        """Raises once jobs should stop."""
        self._generation.check()
        if self._abandoned:
            raise _Abandoned
        if self._ticket:
            self._ticket.check()

    def run(self, *batches: Batch) -> None:
        """A job may wait for earlier ones and for those of earlier batches, however few threads there are."""
        queues = [(queue, batch) for batch in batches if (queue := deque(batch.jobs))]
        # The batches take turns for the threads, and a thread keeps to its batch while that has jobs.
        turns = sorted(
            (n, at) for at, (q, batch) in enumerate(queues) for n in range(min(batch.threads, len(q)))
        )
        if not turns:
            return
        depth = min(batch.depth for _, batch in queues)
        with self._connections.share(len(turns) * depth, self.check) as granted:
            threads, unserved = min(granted, len(turns)), [queue for queue, _ in queues[granted:]]
            emptied = [threading.Event() for _ in queues]

            def work(thread: int) -> None:
                number, queue_at = turns[thread]
                queue, batch = queues[queue_at]
                most = batch.most_threads if number else None
                self._work(
                    [queue, *unserved],
                    granted // threads,
                    lambda: not most or number < most(),
                    emptied[queue_at],
                )

            self._work_on(threads, work)

    def search(self, jobs: Iterable[Job]) -> None:
        """For jobs that each ask one host."""
        self.run(Batch(jobs, _SEARCHERS))

    def _work(
        self, queues: list[deque[Job]], depth: int, may_go_on: Callable[[], bool], emptied: threading.Event
    ) -> None:
        started: deque[Exchange] = deque()
        try:
            for queue in queues:
                while queue:
                    self.check()
                    if not may_go_on():
                        emptied.wait(_REST_S)
                    elif (job := _next(queue)) and (exchange := job()):
                        started.append(exchange)
                    if len(started) == depth:
                        started.popleft().finish()
            emptied.set()
            while started:
                started.popleft().finish()
        finally:
            for exchange in started:
                exchange.close()

    def _work_on(self, threads: int, work: Callable[[int], None]) -> None:
        if threads == 1 and not self._report:
            return work(0)
        group = TaskGroup(self._threads)
        try:
            group.start(work, threads)
            while not group.wait(_REPORT_S):
                if self._report:
                    self._report()
        except BaseException as error:
            self._abandoned = True
            group.cancel()
            if isinstance(error, RuntimeError):  # Closing the session also closes its threads to new work.
                self._generation.check()
            raise


def _next(queue: deque[Job]) -> Job | None:
    try:
        return queue.popleft()
    except IndexError:
        return None
