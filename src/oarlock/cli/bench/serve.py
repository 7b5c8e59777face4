"""The serving load on an Oarlock session."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

import ml_dtypes
from numpy.typing import DTypeLike

import oarlock

from . import meters, tasks
from .serving import Done, Load, Serving
from .workload import MIB, Array, require, sample, shard


class SessionServer:
    """A session as a `serving.Server`. `given_agents` says that its hosts are not this process's children."""

    dtype: DTypeLike = ml_dtypes.bfloat16
    errors: tuple[type[Exception], ...] = (oarlock.OarlockError,)

    def __init__(self, session: oarlock.Session, given_agents: bool) -> None:
        self._session = session
        self._given_agents = given_agents
        self._chain = session.call(tasks.make_chain)
        self._step_done = threading.Event()
        self.workers = len(session.members)

    def note(self, number: int, key: int) -> None:
        self._session.send(tasks.note, number, key)

    def step(self, x: Array, done: Done) -> None:
        self._session.call(tasks.step, self._chain, x).fetch().add_done_callback(partial(self._finish, done))

    def _finish(self, done: Done, future: Future[Array]) -> None:
        done(None if future.exception() else future.result())
        self._step_done.set()

    def wait(self, timeout_s: float) -> None:
        if self._step_done.wait(timeout_s):
            self._step_done.clear()

    def ledgers(self) -> list[tuple[int, int]]:
        return self._session.call(tasks.take_ledger).gather()

    def cpu_seconds(self) -> meters.CpuSeconds:
        seconds = meters.cpu_seconds(os.getpid())
        if self._given_agents:
            one_per_host = sorted({member.host: member.rank for member in self._session.members}.values())
            for reading in self._session.on(one_per_host).call(tasks.host_cpu_seconds).gather():
                seconds |= reading
        return seconds


@contextmanager
def _pushing(session: oarlock.Session, data: Array, figures: meters.Figures) -> Iterator[None]:
    """Pushes `data` to one worker after another while the block runs, and adds the rate to `figures`."""
    stop = threading.Event()

    def push() -> None:
        pushes, start = 0, time.perf_counter()
        with suppress(oarlock.SessionEnded):  # The serving loop reports it.
            while not (pushes and stop.is_set()):
                target = session.on(pushes % len(session.members))
                require(target.call(sample, target.put(data)).get() == sample(data), "a shard was altered")
                pushes += 1
        figures["pushed_gb_per_s"] = pushes * data.nbytes / 1e9 / (time.perf_counter() - start)

    with ThreadPoolExecutor(1) as pool:
        pusher = pool.submit(push)
        try:
            yield
        finally:
            stop.set()
        pusher.result()


def serve(session: oarlock.Session, load: Load, *, given_agents: bool, push_mib: int = 0) -> meters.Figures:
    serving = Serving(SessionServer(session, given_agents), load)
    if not push_mib:
        return serving.run()
    pushed: meters.Figures = {}
    with _pushing(session, shard(push_mib * MIB, load.seed), pushed):
        figures = serving.run()
    return figures | pushed
