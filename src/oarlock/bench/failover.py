"""`oarlock bench failover`: the serving load on a supervisor, while its session meets one fault."""

from __future__ import annotations

import contextlib
import itertools
import math
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import StrEnum
from functools import partial

import typer
from numpy.typing import DTypeLike

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS

from . import oarlock_tasks
from .impairments import Victim
from .layout import Layout
from .meters import Figures, percentile, process_tree
from .open_loop import Done, Load, OpenLoop
from .system import SessionSystem
from .workload import Array, shard

_SETTLE_S, _SLICE_S = 15, 5
_UNDER_WAY_S = 0.25
"""Steps that were due this shortly before the fault may have met it."""


class Fault(StrEnum):
    kill = "kill"
    silence = "silence"
    drain = "drain"
    cpu = "cpu"
    link = "link"
    loss = "loss"
    none = "none"


@dataclass(frozen=True)
class Service:
    load_model: Callable[[oarlock.Session], oarlock.Ref]
    standby: int = 0
    shadow: bool = False
    loaded_at: Sequence[float] = ()
    """`load_model` may note here when its weights have arrived."""


def scattered(shard_bytes: int, seed: int, session: oarlock.Session) -> oarlock.Ref:
    return session.scatter((shard(shard_bytes, seed + each.rank) for each in session.members), keep=True)


class _SupervisedServer:
    """A `serving.StepServer` that issues each command in a `use` block of its own."""

    dtype: DTypeLike = oarlock_tasks.STEP_DTYPE
    errors: tuple[type[Exception], ...] = ()

    def __init__(
        self, supervisor: oarlock.Supervisor[tuple[SessionSystem, oarlock.Ref]], workers: int
    ) -> None:
        self._use, self.workers = supervisor.use, workers
        self._numbers = itertools.count()
        self.finished_at: dict[int, float] = {}
        self.first_used_at: dict[str, float] = {}
        """By generation."""

    def note(self, number: int, key: int) -> None:
        with contextlib.suppress(oarlock.SessionEnded), self._use() as (system, _):
            system.note(number, key)

    def step(self, stream: int, x: Array, done: Done) -> None:
        def finish(result: Array | None) -> None:
            if result is not None:
                self.finished_at[number] = time.perf_counter()
            done(result)

        number = next(self._numbers)
        try:
            with self._use() as (system, _):
                self.first_used_at.setdefault(system.session.generation, time.perf_counter())
                system.step(stream, x, finish)
        except oarlock.SessionEnded:
            done(None)

    def wait(self, timeout_s: float) -> None:
        time.sleep(min(timeout_s, 0.01))


def _serving(supervisor: oarlock.Supervisor[tuple[SessionSystem, oarlock.Ref]]) -> oarlock.Session:
    with supervisor.use() as (system, _):
        return system.session


def _signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _prepare(
    fault: Fault, session: oarlock.Session, agents: dict[str, int], undo: contextlib.ExitStack
) -> Callable[[], object]:
    """Returns what hits the last rank or its host. `agents` has the process ids of hosts on loopback."""
    victim = session.members[-1]
    match fault:
        case Fault.kill if agents:
            return partial(os.kill, victim.pid, signal.SIGKILL)
        case Fault.kill:
            return partial(session.on(victim.rank).send, signal.raise_signal, signal.SIGKILL)
        case Fault.silence if agents:
            pids = list(process_tree(agents[victim.host]))
            undo.callback(_signal_all, pids, signal.SIGCONT)
            return partial(_signal_all, pids, signal.SIGSTOP)
        case Fault.silence | Fault.loss:
            return Victim(session, undo).drop(2 if fault is Fault.loss else 100)
        case Fault.cpu:
            return Victim(session, undo).starve()
        case Fault.link:
            return Victim(session, undo).throttle()
        case Fault.drain:
            query = Connector(victim.host, load_secret()).query
            undo.callback(query, Hello("undrain"), HOST_STATUS, ANSWER_S)
            return partial(query, Hello("drain"), HOST_STATUS, ANSWER_S)
    return bool


def _over_time(finished_s: list[float], period_s: float, fault_at_s: float) -> Figures:
    """`finished_s` has when each step was answered, from the start. Steps count where they were due."""
    steps = [(number * period_s, at_s) for number, at_s in enumerate(finished_s)]

    def p99_ms(start_s: float, stop_s: float) -> float | None:
        waits_s = [at_s - due_s for due_s, at_s in steps if start_s <= due_s < stop_s]
        return round(percentile(waits_s, 99) * 1000, 1) if waits_s else None

    next_at_s = min((at_s for due_s, at_s in steps if due_s >= fault_at_s), default=math.inf)
    starts_s = range(0, int(steps[-1][0]) + 1, _SLICE_S)
    return {
        "next_step_after_s": next_at_s - fault_at_s,
        "p99_ms": p99_ms(0, math.inf),
        "quiet_p99_ms": p99_ms(0, fault_at_s - _UNDER_WAY_S),
        f"p99_after_{_SETTLE_S}_s_ms": p99_ms(fault_at_s + _SETTLE_S, math.inf),
        f"p99_of_each_{_SLICE_S}_s_ms": [p99_ms(start_s, start_s + _SLICE_S) for start_s in starts_s],
    }


@contextlib.contextmanager
def _fleet(layout: Layout, standby: int, fault: Fault) -> Iterator[tuple[list[str], dict[str, int]]]:
    """Simulated, it has room for every session, and one host more if one may have to be left."""
    if isinstance(layout.hosts, list):
        yield layout.hosts, {}
        return
    count = layout.hosts * (1 + standby) + (fault is not Fault.kill)
    with oarlock.local_fleet(count, -(-layout.workers // layout.hosts)) as fleet:
        yield fleet.hosts, dict(zip(fleet.hosts, fleet.pids, strict=True))


def failover(layout: Layout, load: Load, fault: Fault, fault_at_s: float, service: Service) -> Figures:
    """Raises `WrongAnswer` if any step that returns is inexact."""
    if not fault_at_s < load.duration_s:
        raise ValueError(f"--fault-at must be less than --duration, which is {load.duration_s:g}")
    ready, started_at, ready_at = threading.Semaphore(0), list[float](), list[float]()

    def set_up(session: oarlock.Session) -> tuple[SessionSystem, oarlock.Ref]:
        started_at.append(time.perf_counter())
        system = SessionSystem(session, given_agents=True)
        shards = service.load_model(session)
        system.prepare(load.streams, load.rewrite)
        OpenLoop(system, load).back_to_back(0, 2 * load.streams)
        ready_at.append(time.perf_counter())
        ready.release()
        return system, shards

    with contextlib.ExitStack() as stack:
        hosts, agents = stack.enter_context(_fleet(layout, service.standby, fault))
        supervisor = oarlock.Supervisor(
            set_up,
            layout.workers,
            hosts=hosts,
            transport=layout.transport,
            standby=service.standby,
            shadow=service.shadow,
        )
        first = _serving(stack.enter_context(supervisor))
        labels = layout.labels(first)
        if not all(ready.acquire(timeout=600) for _ in range(1 + service.standby + service.shadow)):
            raise TimeoutError("the standby could not be set up")
        time.sleep(_UNDER_WAY_S)  # For the last of them to become a standby.
        typer.echo(f"serving on {', '.join(dict.fromkeys(m.host for m in first.members))}", err=True)
        server = _SupervisedServer(supervisor, layout.workers)
        loop, hit = OpenLoop(server, load), _prepare(fault, first, agents, stack)
        striker, is_over = stack.enter_context(ThreadPoolExecutor(1)), threading.Event()
        stack.callback(is_over.set)

        def strike() -> float:
            if not is_over.wait(fault_at_s):
                hit()
            return time.perf_counter()

        striking, start = striker.submit(strike), time.perf_counter()
        waits_s, struck_at = loop.on_schedule(), striking.result()
        finished_s = [server.finished_at.get(number, math.inf) - start for number in range(len(waits_s))]
        moments = sorted([0, *filter(math.isfinite, finished_s)])
        moments.append(max(moments[-1], load.duration_s))
        switched_at = list(server.first_used_at.values())[1:]
        figures = {
            "steps": len(waits_s),
            "lost_steps": waits_s.count(math.inf),
            "longest_gap_s": max(after - before for before, after in itertools.pairwise(moments)),
            "p50_ms": percentile(waits_s, 50) * 1000,
            "switched": _serving(supervisor) is not first,
            "switched_after_s": [round(at - struck_at, 2) for at in switched_at],
        }
        for name, times in (("started", started_at), ("loaded", service.loaded_at), ("set_up", ready_at)):
            figures[f"{name}_after_s"] = [round(at - struck_at, 2) for at in times if at > struck_at]
        with contextlib.suppress(oarlock.SessionClosed):  # Steps that are still queued count as lost.
            stack.close()
        return labels | figures | _over_time(finished_s, load.step_ms / 1000, struck_at - start)
