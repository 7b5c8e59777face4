"""`oarlock bench requests`: how many requests a second one controller carries, with few replicas and many.

A request is written as the manual says: `use`, a `step` with one call that has a sum, and its checked result.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import os
import random
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import numpy as np
import typer

import oarlock

from .meters import Figures, percentile
from .options import Each, Hosts, Json, Seed, Transport, Workers, choose_seed, parse_layout, report
from .workload import require

_WARM_UP_S, _START_S, _DEADLINE_S = 0.4, 600, 60


def total(x: int) -> int:
    return int(oarlock.allreduce(np.full(256, x + oarlock.rank()))[0])


def total_with(tokens: np.ndarray, x: int) -> int:
    return total(x + int(tokens[-1]) - len(tokens) + 1)


def _plans(seed: int) -> Iterator[tuple[int, list[np.ndarray]]]:
    """Each is a key, of which a few are far busier than the rest, and the tokens of each step."""
    chance, tokens = random.Random(seed), np.arange(8192)
    sizes = [[chance.choice([16, 16, 512, 8192]), *[1] * chance.randrange(4)] for _ in range(4096)]
    return itertools.cycle([(int(chance.paretovariate(0.3)), [tokens[:n] for n in each]) for each in sizes])


class _Clients:
    """Each sends at least one request, however late it starts, and the next once it has its answer."""

    def __init__(self, supervisor: oarlock.Supervisor[oarlock.Session], workers: int, count: int, seed: int):
        self._use, self._workers, self._count = supervisor.use, workers, count
        self._inputs, self._plans = itertools.count(random.Random(seed).getrandbits(40)), _plans(seed)
        self._waits_s: list[float] = []

    def _note(self, x: int, answer: int, began_s: float) -> float:
        require(2 * answer == self._workers * (2 * x + self._workers - 1), "a request got a wrong sum")
        self._waits_s.append((now_s := time.perf_counter()) - began_s)
        return now_s

    def threads(self, duration_s: float) -> None:
        def client(now_s: float) -> None:
            until_s = now_s + duration_s
            while now_s <= until_s:
                with self._use() as session:
                    with session.step():
                        ref = session.call(total, x := next(self._inputs))
                    now_s = self._note(x, ref.get(), now_s)

        with ThreadPoolExecutor(self._count) as pool:
            list(pool.map(client, [time.perf_counter()] * self._count))

    def tasks(self, duration_s: float) -> None:
        async def client(now_s: float) -> None:
            until_s = now_s + duration_s
            while now_s <= until_s:
                async with self._use() as session:
                    async with session.step():
                        ref = await session.aio.call(total, x := next(self._inputs))
                    now_s = self._note(x, await ref.aio.get(), now_s)

        asyncio.run(self._gather(client))

    def mixed(self, duration_s: float) -> None:
        """From tasks, with keys and deadlines. Each step of a request counts as one."""

        async def client(now_s: float) -> None:
            until_s = now_s + duration_s
            while now_s <= until_s:
                key, steps = next(self._plans)
                async with self._use(key) as session:
                    for tokens in steps:
                        async with session.deadline(_DEADLINE_S), session.step():
                            ref = await session.aio.call(total_with, tokens, x := next(self._inputs))
                        now_s = self._note(x, await ref.aio.get(), now_s)

        asyncio.run(self._gather(client))

    async def _gather(self, client: Callable[[float], Awaitable[None]]) -> None:
        await asyncio.gather(*map(client, [time.perf_counter()] * self._count))

    def measure(self, name: str, run: Callable[[float], None], duration_s: float) -> Figures:
        run(min(_WARM_UP_S, duration_s))
        self._waits_s, began_s, began_cpu_s = [], time.perf_counter(), time.process_time()
        run(duration_s)
        return {
            f"{name}_per_s": len(self._waits_s) / (time.perf_counter() - began_s),
            f"{name}_p99_ms": percentile(self._waits_s, 99) * 1000,
            f"{name}_cpu_us": (time.process_time() - began_cpu_s) / len(self._waits_s) * 1e6,
        }


@contextlib.contextmanager
def _fleet(hosts: int | list[str], slots: int, own_cores: int) -> Iterator[list[str]]:
    """Simulated hosts leave the controller its own cores, as real ones would."""
    if isinstance(hosts, list):
        yield hosts
        return
    cores = sorted(os.sched_getaffinity(0))
    is_split = 0 < own_cores < len(cores)
    try:
        os.sched_setaffinity(0, cores[own_cores:] if is_split else cores)
        with oarlock.local_fleet(hosts, -(-slots // hosts)) as fleet:
            os.sched_setaffinity(0, cores[:own_cores] if is_split else cores)
            yield fleet.hosts
    finally:
        os.sched_setaffinity(0, cores)


def _idle_cores(duration_s: float) -> float:
    began_cpu_s = time.process_time()
    time.sleep(duration_s)
    return (time.process_time() - began_cpu_s) / duration_s


def requests(
    workers: Workers = 2,
    hosts: Hosts = "8",
    duration: Each = 3,
    seed: Seed = None,
    as_json: Json = False,
    replicas: Annotated[str, typer.Option(help="The numbers of replicas to measure with.")] = "1,32",
    clients: Annotated[int, typer.Option(min=1, max=10_000, help="Requests that are open at once.")] = 64,
    depth: Annotated[int, typer.Option(min=0, help="Each replica's depth, or 0 for none.")] = 64,
    own_cores: Annotated[int, typer.Option(min=0, help="Cores that simulated hosts leave free.")] = 2,
) -> None:
    """Requests a second through one supervisor, from tasks and threads. --workers is for one replica."""
    if not all(each.strip().isdecimal() and int(each) for each in replicas.split(",")):
        raise typer.BadParameter(f"{replicas!r} is not a list such as 1,32", param_hint="--replicas")
    counts, seed = [*map(int, replicas.split(","))], choose_seed(seed)
    layout = parse_layout(workers * max(counts), hosts, Transport.auto)
    settings = {"workers": workers, "clients": clients, "depth": depth, "seed": seed}
    with (
        report(as_json, benchmark="requests", **settings) as figures,
        _fleet(layout.hosts, layout.workers, own_cores) as addresses,
        oarlock.Supervisor(lambda each: each, workers, hosts=addresses, depth=depth or None) as supervisor,
    ):
        load = _Clients(supervisor, workers, clients, seed)
        for count in counts:
            supervisor.resize(count)
            overdue_s = time.monotonic() + _START_S
            while supervisor.serving != count:
                if time.monotonic() > overdue_s:
                    raise TimeoutError(f"only {supervisor.serving} of {count} replicas could be set up")
                time.sleep(0.05)
            name = f"replicas_{count}"
            figures |= load.measure(f"{name}_tasks", load.tasks, duration)
            figures |= load.measure(f"{name}_threads", load.threads, duration)
            figures |= load.measure(f"{name}_mixed", load.mixed, duration)
            figures[f"{name}_idle_cores"] = _idle_cores(min(duration, 1))
            figures[f"{name}_own_threads"] = threading.active_count()
