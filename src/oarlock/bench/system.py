"""An Oarlock session as a `measures.System`, on the public API only."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from numpy.typing import DTypeLike

import oarlock

from . import meters, oarlock_tasks, tasks
from .open_loop import Done
from .workload import Array, digest


class SessionSystem:
    """`given_agents` says that the session's hosts are not children of this process."""

    dtype: DTypeLike = oarlock_tasks.STEP_DTYPE
    errors: tuple[type[Exception], ...] = (oarlock.OarlockError,)

    def __init__(self, session: oarlock.Session, given_agents: bool) -> None:
        self.session = session
        self.workers = len(session.members)
        self._given_agents = given_agents
        self._member = session.call(oarlock_tasks.Member)
        self._step_done = threading.Event()
        self._streams: list[oarlock.Stream] = [session]
        self._chains: list[oarlock.Ref] = []

    def prepare(self, streams: int, rewrite: bool) -> None:
        self._streams += [self.session.stream() for _ in range(len(self._streams), streams)]
        self._chains = [stream.call(oarlock_tasks.chain, rewrite) for stream in self._streams]

    def note(self, number: int, key: int) -> None:
        self.session.send(tasks.note, number, key)

    def round_trip(self, number: int) -> int:
        answer: int = self.session.call(tasks.successor, number).get()
        return answer

    def gather(self, task: Callable[..., Any], *args: object) -> list[Any]:
        return self.session.call(task, self._member, *args).gather()

    def step(self, stream: int, x: Array, done: Done) -> None:
        result = self._streams[stream].call(oarlock_tasks.step, self._chains[stream], x)
        result.fetch().add_done_callback(partial(self._finish, done))

    def _finish(self, done: Done, future: Future[Array]) -> None:
        done(None if future.exception() else future.result())
        self._step_done.set()

    def step_times(self) -> list[tuple[int, float]]:
        """The size in bytes of each of stream 0's steps, and the least time that any worker spent in it."""
        sizes, times_s = zip(
            *self.session.call(oarlock_tasks.step_times, self._chains[0]).gather(), strict=True
        )
        return list(zip(sizes[0], map(min, zip(*times_s, strict=True)), strict=True))

    def wait(self, timeout_s: float) -> None:
        if self._step_done.wait(timeout_s):
            self._step_done.clear()

    def ledgers(self) -> list[tuple[int, int]]:
        return self.gather(tasks.take_ledger)

    def push(self, shards: list[Array]) -> tuple[float, list[int]]:
        return self.deliver(self.last(len(shards)).scatter, shards, len(shards))

    def last(self, count: int) -> Any:
        """The highest ranks, which are the furthest from a controller that shares the first host."""
        return self.session.on(range(self.workers - count, self.workers))

    def deliver(
        self, send: Callable[[Any], oarlock.Ref], value: object, targets: int
    ) -> tuple[float, list[int]]:
        """Times `send(value)` until the last `targets` workers can use it, then takes their digests."""
        self.session.sync()  # Lets the workers drop the previous value first.
        start = time.perf_counter()
        ref = send(value)
        self.session.sync()
        return time.perf_counter() - start, self.last(targets).call(digest, ref).gather()

    def cpu_seconds(self) -> meters.CpuSeconds:
        seconds = meters.cpu_seconds(os.getpid())
        if self._given_agents:
            one_per_host = sorted({m.host: m.rank for m in self.session.members}.values())
            for reading in self.session.on(one_per_host).call(oarlock_tasks.host_cpu_seconds).gather():
                seconds |= reading
        return seconds
