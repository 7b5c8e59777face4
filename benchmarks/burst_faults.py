"""At the peak of a burst on three replicas, a worker is killed, a host goes silent and a link slows.

Each fault hits another replica, and lasts to the end. Clients record what they send and get, and the record
is then checked against the promises. It starts a rack of its own, with TLS, and needs `nft`.
"""

import argparse
import asyncio
import json
import math
import os
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from itertools import count, cycle

import numpy as np

import oarlock
from oarlock.bench import oarlock_tasks
from oarlock.bench.impairments import Victim
from oarlock.bench.meters import percentile
from oarlock.bench.workload import Array, Chain, Ledger, Steps, require, same_bits

REPLICAS, HOSTS = 3, 10
"""A session takes two hosts. A standby still fits once two are out of use."""
DEPTH, DEADLINE_S, LIMIT_S = 2, 0.1, 0.25
ERROR_WITHIN_S = 10


@dataclass
class Request:
    number: int
    due: float
    generation: str
    ended: float = math.inf
    error: Exception | None = None
    is_exact: bool = False
    ledgers: frozenset[tuple[int, ...]] = frozenset()
    """What the workers had run by then. Each answer brings them, since a lost session cannot be asked."""

    @property
    def wait_s(self) -> float:
        return math.inf if self.error else self.ended - self.due


@dataclass(frozen=True)
class Fault:
    name: str
    generation: str
    host: str
    is_fatal: bool


def check(record: list[Request], faults: list[Fault]) -> None:
    """`record` is in the order of issue. Raises `WrongAnswer` for the first promise that was broken."""
    ledgers = defaultdict[str, Ledger](Ledger)
    lost = {fault.generation: fault.host for fault in faults if fault.is_fatal}
    for each in record:
        require(each.ended - each.due < ERROR_WITHIN_S, f"a client hung: {each}")
        if isinstance(each.error, oarlock.Expired):
            require(each.ended - each.due >= DEADLINE_S, f"withdrawn before its deadline: {each}")
        elif each.error:
            require(each.generation in lost, f"failed on a replica that was not lost: {each}")
            is_explained = isinstance(each.error, oarlock.SessionEnded)
            require(is_explained and each.error.host == lost[each.generation], f"the wrong cause: {each}")
        else:
            require(each.is_exact, f"a wrong answer: {each}")
            (ledger := ledgers[each.generation]).note(each.number, 0)
            require(each.ledgers == {ledger.state()}, f"workers ran more or less than was answered: {each}")


def _step(chain: Chain, ledger: Ledger, number: int, x: Array) -> tuple[Array, list[list[int]]]:
    ledger.note(number, 0)
    ledgers = oarlock.allgather(np.array(ledger.state())).reshape(-1, 2).tolist()
    return oarlock_tasks.step(chain, x).copy(), ledgers


class Model:
    def __init__(self, session: oarlock.Session) -> None:
        self.session, self.generation = session, session.generation
        self.stream = session.stream(depth=DEPTH)
        self.state = self.stream.call(oarlock_tasks.chain, False), self.stream.call(Ledger)
        self.stream.call(oarlock.barrier).get()


class Clients:
    def __init__(self, supervisor: oarlock.Supervisor[Model], steps: Steps) -> None:
        self._supervisor, self._steps, self._numbers = supervisor, cycle(steps.draw(4096)), count()
        self.record: list[Request] = []
        self.sessions: dict[str, oarlock.Session] = {}

    async def _ask(self, due: float) -> None:
        x, expected = next(self._steps)
        async with self._supervisor.use() as model:
            self.sessions[model.generation] = model.session
            self.record.append(request := Request(next(self._numbers), due, model.generation))
            try:
                with model.stream.deadline(max(due + DEADLINE_S - time.monotonic(), 0)):
                    ref = await model.stream.aio.call(_step, *model.state, request.number, x)
                result, ledgers = await ref.aio.get()
                request.is_exact = same_bits(result, expected)
                request.ledgers = frozenset(map(tuple, ledgers))
            except oarlock.OarlockError as error:
                request.error = error.with_traceback(None)
            request.ended = time.monotonic()

    async def capacity_per_s(self, duration_s: float) -> float:
        async def keep_asking() -> None:
            while (now := time.monotonic()) < end:
                await self._ask(now)

        first, end = len(self.record), time.monotonic() + duration_s
        await asyncio.gather(*(keep_asking() for _ in range(2 * DEPTH * REPLICAS)))
        return sum(not each.error and each.ended <= end for each in self.record[first:]) / duration_s

    async def offer(self, start: float, phases: list[tuple[float, float]]) -> None:
        """Each phase is a duration and a rate. Requests come whether or not earlier ones were answered."""
        limit_s = sum(duration_s for duration_s, _ in phases) + ERROR_WITHIN_S
        async with asyncio.timeout(limit_s), asyncio.TaskGroup() as requests:
            for duration_s, rate in phases:
                for due in np.arange(start, start := start + duration_s, 1 / rate).tolist():
                    if (early_s := due - time.monotonic()) > 0:
                        await asyncio.sleep(early_s)
                    requests.create_task(self._ask(due))


def _prepare(sessions: list[oarlock.Session], undo: ExitStack) -> dict[Fault, Callable[[], object]]:
    slowed, silenced, killed = sessions
    hits = [
        ("slow", slowed, Victim(slowed, undo).throttle()),
        ("silent", silenced, Victim(silenced, undo).drop(100)),
        ("killed", killed, partial(os.kill, killed.members[-1].pid, signal.SIGKILL)),
    ]
    return {Fault(name, on.generation, on.members[-1].host, on is not slowed): hit for name, on, hit in hits}


def _p99_ms(requests: list[Request]) -> float:
    return round(percentile([each.wait_s for each in requests], 99) * 1000, 1)


def _figures(record: list[Request], capacity: float, begin: float, end: float) -> dict[str, object]:
    """Of a burst from `begin` to `end`. Times count from its middle."""
    peak, seconds = (begin + end) / 2, defaultdict[int, list[Request]](list)
    for each in record:
        seconds[math.floor(each.due - peak)].append(each)
    quiet_ms = _p99_ms([each for each in record if each.due < begin - LIMIT_S])
    # Answers that came after the end do not count, since they used the capacity that followed it.
    in_burst = [each for each in record if each.wait_s <= LIMIT_S and begin <= each.due and each.ended <= end]
    halves = Counter(each.ended > peak for each in in_burst)
    misses = [each.due for each in record if each.wait_s > LIMIT_S]
    raised = {at for at, own in seconds.items() if _p99_ms(own) > 2 * quiet_ms}
    return {
        "capacity_per_s": round(capacity),
        "outcomes": Counter(
            type(each.error).__name__ if each.error else "late" if each.wait_s > LIMIT_S else "on_time"
            for each in record
        ),
        "on_time_of_capacity_by_half": [round(halves[n] / capacity / (end - peak), 2) for n in (False, True)],
        "missed_after_burst": [sum(due >= end for due in misses), sum(each.due >= end for each in record)],
        "last_miss_after_s": round(max(misses, default=peak) - peak, 1),
        "quiet_p99_ms": quiet_ms,
        "quiet_again_after_s": next(at for at in count() if raised.isdisjoint(range(at, at + 5))),
        "seconds_over_twice_quiet_p99": sorted(raised),
        "last_5_s_p99_ms": _p99_ms([each for each in record if each.due > record[-1].due - 5]),
        "p99_of_each_second_ms": [_p99_ms(own) for at, own in sorted(seconds.items()) if at >= 0],
    }


async def _run(options: argparse.Namespace, stack: ExitStack) -> None:
    def set_up(session: oarlock.Session) -> Model:
        models.append(model := Model(session))
        return model

    models, workers = list[Model](), 2 * options.cores
    supervisor = oarlock.Supervisor(
        set_up, workers, hosts=oarlock.hosts_from_env(), replicas=REPLICAS, standby=options.standby
    )
    clients = Clients(stack.enter_context(supervisor), Steps(options.seed, workers, oarlock_tasks.STEP_DTYPE))
    async with asyncio.timeout(120):
        while supervisor.serving < REPLICAS or len(models) < REPLICAS + options.standby:
            await asyncio.sleep(0.05)
    await clients.capacity_per_s(1)
    capacity = await clients.capacity_per_s(3)
    faults: dict[Fault, Callable[[], object]] = {}
    first, start = len(clients.record), time.monotonic()
    begin, peak, end = (start + options.before + share * options.burst for share in (0, 0.5, 1))

    def strike() -> None:
        time.sleep(max(begin - time.monotonic(), 0))
        if not options.no_faults:
            latest = dict.fromkeys(each.generation for each in clients.record[::-1])
            faults.update(_prepare([clients.sessions[each] for each in latest][:REPLICAS], stack))
        time.sleep(max(peak - time.monotonic(), 0))
        for hit in faults.values():
            hit()

    phases = [(options.before, capacity / 2), (options.burst, 2 * capacity), (options.after, capacity / 2)]
    await asyncio.gather(clients.offer(start, phases), asyncio.to_thread(strike))
    last_used = {each.generation: each.due for each in clients.record}
    left_s = {fault.name: round(last_used[fault.generation] - peak, 2) for fault in faults}
    figures = _figures(clients.record[first:], capacity, begin, end)
    print(json.dumps(figures | {"left_after_s": left_s, "set_ups": len(models)}))
    check(clients.record, list(faults))
    in_use = {generation for generation, due in last_used.items() if due > end + options.after - 1}
    healthy = in_use - {fault.generation for fault in faults}
    require(len(healthy) >= REPLICAS, f"only {len(healthy)} healthy replicas served at the end")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=2, help="Of each host, which has as many workers.")
    parser.add_argument("--gbit", type=float, default=10, help="Each link's rate. One falls to a tenth.")
    parser.add_argument("--standby", type=int, choices=[0, 1], default=1)
    parser.add_argument("--before", type=float, default=10, help="Seconds at half of capacity.")
    parser.add_argument("--burst", type=float, default=4, help="Seconds at twice capacity.")
    parser.add_argument("--after", type=float, default=20, help="Seconds at half of capacity again.")
    parser.add_argument("--no-faults", action="store_true", help="The burst alone, for comparison.")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    if "BENCH_ROOT_PID" not in os.environ:
        from rack import Rack

        rack = Rack(HOSTS, arguments.cores, slots=arguments.cores, gbit=arguments.gbit, agents="tls")
        if not rack.fits():
            sys.exit(f"this needs {HOSTS} hosts of {arguments.cores} cores: lower --cores")
        sys.exit(subprocess.call([*rack.prefix(), sys.executable, *sys.argv]))
    with ExitStack() as exits:
        asyncio.run(_run(arguments, exits))
