"""`oarlock bench replicas`: a supervisor starts, updates and mends many replicas, under checked traffic."""

from __future__ import annotations

import contextlib
import itertools
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, NamedTuple

import typer

import oarlock
from oarlock._controller.placement.host_list import hosts_in_setting

from .meters import Figures
from .open_loop import Load
from .options import Hosts, Json, Rate, Seed, choose_seed, report
from .workload import WrongAnswer

_CLIENTS, _PAUSE_S, _LIMIT_S, _LONG_REQUEST_S = 8, 0.01, 600, 50
_TICK_S, _MOST_AT_ONCE = 0.002, 500
_SETTLE_S, _WATCH_S = 2, 6
"""A broken replica's failures count from the first of these times until the second."""


def _forward(weights: dict[str, int], x: int) -> int:
    return int(oarlock.allreduce(weights["version"] * x)) // oarlock.size()


class _Model:
    def __init__(self, session: oarlock.Session, work_s: float) -> None:
        self.session = session
        self.load(1, work_s)

    def load(self, version: int, work_s: float) -> None:
        with self.session.busy(work_s + 60):
            self.session.call(time.sleep, work_s).get()
        self.weights = self.session.put({"version": version})


class _Request(NamedTuple):
    began: float
    waited_s: float
    has_failed: bool


class _Traffic:
    """A few keys are far busier than the rest. No answer may be older than one that came before its call."""

    def __init__(self, supervisor: oarlock.Supervisor[_Model], seed: int, rate: int) -> None:
        self._supervisor, self._seeds, self._rate = supervisor, itertools.count(seed), rate
        self.small_per_s = 0.0
        self.requests: list[_Request] = []
        self.least_version, self.most_version = 1, 1

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with ThreadPoolExecutor(_CLIENTS + 1) as pool:
            is_over = threading.Event()
            clients = [pool.submit(self._client, is_over) for _ in range(_CLIENTS)]
            clients.append(pool.submit(self._send_small_commands, is_over))
            try:
                yield
            finally:
                is_over.set()
            for each in clients:
                each.result()

    def _client(self, is_over: threading.Event) -> None:
        rng = random.Random(next(self._seeds))
        while not is_over.wait(rng.expovariate(1 / _PAUSE_S)):
            least, began, x = self.least_version, time.monotonic(), rng.randrange(1, 1 << 30)
            with self._supervisor.use(int(rng.paretovariate(1))) as model:
                waited_s = time.monotonic() - began
                try:
                    version, rest = divmod(model.session.call(_forward, model.weights, x).get(), x)
                except (oarlock.CommandError, oarlock.SessionEnded):
                    self.requests.append(_Request(began, waited_s, True))
                    continue
            if rest or not least <= version <= self.most_version:
                raise WrongAnswer(f"an answer had version {version}, after one with version {least}")
            self.least_version = max(self.least_version, version)
            self.requests.append(_Request(began, waited_s, False))

    def _send_small_commands(self, is_over: threading.Event) -> None:
        """As many as are due go in one block, and those that a closed replica has delayed catch up."""
        began, sent = time.monotonic(), 0
        while not is_over.wait(_TICK_S):
            due = min(int((time.monotonic() - began) * self._rate) - sent, _MOST_AT_ONCE)
            with contextlib.suppress(oarlock.SessionEnded), self._supervisor.use() as model:
                for _ in range(due):
                    model.session.send(abs, sent := sent + 1)
            self.small_per_s = sent / (time.monotonic() - began)

    def since(self, moment: float) -> list[_Request]:
        return [each for each in self.requests if each.began >= moment]

    def update(self, work_s: float, during: Callable[[], object] = bool) -> float:
        """Returns how long it took."""

        def load(model: _Model, version: int) -> None:
            during()
            model.load(version, work_s)

        began, self.most_version = time.monotonic(), self.most_version + 1
        self._supervisor.update(load, self.most_version, key="weights")
        self.least_version = self.most_version
        return time.monotonic() - began


def _time_until(condition: Callable[[], object]) -> float:
    began = time.monotonic()
    while not condition():
        if time.monotonic() - began > _LIMIT_S:
            raise TimeoutError(f"the replicas were not all serving after {_LIMIT_S} s")
        time.sleep(0.005)
    return time.monotonic() - began


def _use_us(supervisor: oarlock.Supervisor[_Model], has_keys: bool) -> float:
    def once() -> float:
        began = time.perf_counter()
        for key in range(1000) if has_keys else [None] * 1000:
            with supervisor.use(key):
                pass
        return (time.perf_counter() - began) * 1000

    return sorted(once() for _ in range(21))[10]


def _break_one(supervisor: oarlock.Supervisor[_Model], traffic: _Traffic, count: int) -> Figures:
    """The one with the busiest key."""
    with supervisor.use(1) as model:
        model.session.call(dict.clear, model.weights).get()
    began = time.monotonic()
    _time_until(lambda: not supervisor.is_serving(model) and supervisor.serving == count)
    replaced_s = time.monotonic() - began
    time.sleep(max(0, _WATCH_S - replaced_s))
    later = traffic.since(began + _SETTLE_S)
    return {
        "broken_replaced_after_s": replaced_s,
        "broken_failed_requests": sum(each.has_failed for each in traffic.since(began)),
        f"broken_failed_after_{_SETTLE_S}_s_percent": 100
        * sum(each.has_failed for each in later)
        / max(len(later), 1),
    }


def _lose_a_quarter(supervisor: oarlock.Supervisor[_Model], count: int) -> float:
    with contextlib.ExitStack() as blocks:
        lost = {blocks.enter_context(supervisor.use()) for _ in range(max(1, count // 4))}
        for model in lost:
            model.session.send(os._exit, 1)
    return _time_until(lambda: all(each.session.ending for each in lost) and supervisor.serving == count)


def _update_beside_a_long_request(
    supervisor: oarlock.Supervisor[_Model], traffic: _Traffic, work_s: float
) -> Figures:
    """The request lasts until the update is over, or for `_LONG_REQUEST_S`."""
    with ThreadPoolExecutor(1) as pool:
        with supervisor.use():
            began, updating = time.monotonic(), pool.submit(traffic.update, work_s)
            with contextlib.suppress(TimeoutError):
                updating.result(_LONG_REQUEST_S)
        update_s = updating.result()
    time.sleep(0.2)
    return {
        "lone_update_s": update_s,
        "lone_longest_wait_s": max(each.waited_s for each in traffic.since(began)),
    }


def measure(
    hosts: list[str], count: int, workers: int, work_s: float, seed: int, rate: int
) -> Iterator[Figures]:
    with oarlock.Supervisor(
        lambda session: _Model(session, work_s), workers, hosts=hosts, replicas=count, on_failure=id
    ) as supervisor:
        yield {"start_s": _time_until(lambda: supervisor.serving == count)}
        yield {"use_us": _use_us(supervisor, False), "use_with_key_us": _use_us(supervisor, True)}
        traffic, opened = _Traffic(supervisor, seed, rate), list[int]()
        with traffic.running():
            yield {
                "update_s": traffic.update(work_s, lambda: opened.append(len(supervisor._roster.open))),
                "update_fewest_open": min(opened),
                "update_failed_requests": sum(each.has_failed for each in traffic.requests),
            }
            traffic.update(0)  # So that a recovery takes one set-up.
            yield {"quarter_back_s": _lose_a_quarter(supervisor, count)}
            yield _break_one(supervisor, traffic, count)
            supervisor.resize(1)
            _time_until(lambda: supervisor.serving == 1)
            yield _update_beside_a_long_request(supervisor, traffic, work_s)
        yield {"lone_use_us": _use_us(supervisor, False), "requests": len(traffic.requests)}
        yield {"small_commands_per_s": traffic.small_per_s}


def replicas(
    count: Annotated[int, typer.Option("--replicas", min=2, help="Sessions that serve at once.")] = 32,
    workers: Annotated[int, typer.Option(min=1, help="Worker processes in each replica.")] = 1,
    hosts: Hosts = "4",
    work_s: Annotated[float, typer.Option(min=0, max=300, help="How long a set-up and an update take.")] = 1,
    rate: Rate = Load.rate,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Seconds to start and update many replicas, and to replace some that die and one that fails."""
    if hosts.isdecimal() and not int(hosts):
        raise typer.BadParameter("replicas need at least one host", param_hint="--hosts")
    addresses = [] if hosts.isdecimal() else hosts_in_setting(hosts, "--hosts")
    settings = {"replicas": count, "workers": workers, "work_s": work_s, "seed": (seed := choose_seed(seed))}
    with report(as_json, benchmark="replicas", **settings) as figures, contextlib.ExitStack() as stack:
        if not addresses:
            slots = workers * -(-count // int(hosts))
            addresses = stack.enter_context(oarlock.local_fleet(int(hosts), slots)).hosts
        for more in measure(addresses, count, workers, work_s, seed, rate):
            figures |= more
