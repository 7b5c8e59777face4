"""`oarlock bench burst`: the serving load's steps at half of capacity, then at far more, then at half again.

A step is *on time* if its checked result is here within the limit of being due. Each also enters itself in
every worker's ledger, which must end up with exactly the steps that were answered, in order.
"""

from __future__ import annotations

import math
import time
from array import array
from collections import deque
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

import oarlock

from . import oarlock_tasks, tasks
from .meters import Figures, percentile
from .open_loop import STEP_TIMEOUT_S, WARM_UP_STEPS
from .options import Hosts, Json, Seed, Transport, Via, Workers, choose_seed, measuring, parse_layout
from .system import SessionSystem
from .workload import Array, Ledger, Steps, require, same_bits

_POOL, _IN_FLIGHT = 4096, 4


@dataclass(frozen=True)
class Burst:
    seed: int
    times: float
    duration_s: float
    quiet_s: float
    depth: int
    deadline_ms: float
    limit_ms: float


def resident_mib() -> float:
    """Private memory only, since the queues' rings fill their fixed size as they go round."""
    return int(Path("/proc/self/status").read_text().partition("RssAnon:")[2].split()[0]) / 1024


class _Run:
    def __init__(self, system: SessionSystem, burst: Burst) -> None:
        self._system, self._burst, self._stream = system, burst, system.session.stream()
        self._steps = cycle(Steps(burst.seed, system.workers, system.dtype).draw(_POOL))
        self._chain = self._stream.call(oarlock_tasks.chain, False)
        self._due_s, self._waits_s = array("d"), array("d")
        """A wait is NaN until its step ends, and infinite if that was withdrawn or failed."""
        self._ended = self._wrong = self._failed = 0

    def _saturate(self, duration_s: float) -> float:
        """Steps a second, while the workers always have their next."""
        start, count, flying = time.perf_counter(), 0, deque[tuple[Future[Array], Array]]()
        while (goes_on := count < WARM_UP_STEPS or time.perf_counter() < start + duration_s) or flying:
            while goes_on and len(flying) < _IN_FLIGHT:
                x, expected = next(self._steps)
                flying.append((self._stream.call(oarlock_tasks.step, self._chain, x).fetch(), expected))
            future, expected = flying.popleft()
            require(same_bits(future.result(STEP_TIMEOUT_S), expected), "a step returned a wrong result")
            count += 1
        return count / (time.perf_counter() - start)

    def _offer(self, start: float, duration_s: float, rate: float) -> slice:
        """Returns the numbers of those steps."""
        stream, first = self._stream, len(self._due_s)
        for index in range(math.ceil(duration_s * rate)):
            time.sleep(max((due := start + index / rate) - time.perf_counter(), 0))
            x, expected = next(self._steps)
            self._due_s.append(due)
            self._waits_s.append(math.nan)
            left_s = max(due + self._burst.deadline_ms / 1000 - time.perf_counter(), 0)
            with stream.step(), stream.deadline(left_s):
                stream.send(tasks.note, first + index, 0)
                future = stream.call(oarlock_tasks.step, self._chain, x).fetch()
            future.add_done_callback(partial(self._finish, first + index, expected))
        return slice(first, len(self._due_s))

    def _finish(self, number: int, expected: Array, future: Future[Array]) -> None:
        error = future.exception()
        self._wrong += not error and not same_bits(future.result(), expected)
        self._failed += bool(error) and not isinstance(error, oarlock.Expired)
        self._waits_s[number] = math.inf if error else time.perf_counter() - self._due_s[number]
        self._ended += 1

    def _check(self) -> None:
        self._stream.sync()
        while self._ended < len(self._due_s):
            time.sleep(0.001)
        require(not self._wrong, f"{self._wrong} steps returned a wrong result")
        answered = Ledger()
        for number in np.flatnonzero(np.isfinite(self._waits_s)).tolist():
            answered.note(number, 0)
        for rank, state in enumerate(self._system.ledgers()):
            require(state == answered.state(), f"rank {rank} did not run just the answered steps, in order")

    def run(self) -> Figures:
        burst, session = self._burst, self._system.session
        self._saturate(0)
        capacity = self._saturate(burst.quiet_s)  # Before any stream has a depth, so that its cost counts.
        self._stream = session.stream(depth=burst.depth or None)
        self._chain = self._stream.call(oarlock_tasks.chain, False)
        self._saturate(0)
        before = self._offer(start := time.perf_counter(), burst.quiet_s, capacity / 2)
        memory = [(resident_mib(), session.call(resident_mib))]
        during = self._offer(start + burst.quiet_s, burst.duration_s, capacity * burst.times)
        memory += [(resident_mib(), session.call(resident_mib))]
        self._offer(end := start + burst.quiet_s + burst.duration_s, burst.quiet_s, capacity / 2)
        self._check()
        waits_s, due_s = np.array(self._waits_s), np.array(self._due_s)
        is_on_time = waits_s <= burst.limit_ms / 1000
        # Answers that came after the end do not count, since they used the capacity that followed it.
        in_burst = (is_on_time & (due_s + waits_s <= end))[during]
        return {
            "capacity_per_s": capacity,
            "steps": len(waits_s),
            "failed_steps": self._failed,
            "withdrawn_steps": int(np.isinf(waits_s).sum()) - self._failed,
            "late_steps": int((np.isfinite(waits_s) & ~is_on_time).sum()),
            "quiet_p99_ms": percentile(waits_s[before].tolist(), 99) * 1000,
            "on_time_of_capacity": float(in_burst.sum() / (capacity * burst.duration_s)),
            "worst_answer_ms": float(waits_s[np.isfinite(waits_s)].max(initial=0)) * 1000,
            "last_miss_after_s": float(due_s[~is_on_time].max(initial=end) - end),
            "controller_growth_mib": memory[1][0] - memory[0][0],
            "worker_growth_mib": float(np.subtract(memory[1][1].gather(), memory[0][1].gather()).max()),
        }


def burst(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Annotated[float, typer.Option(min=0.01, max=3600, help="Seconds that the burst lasts.")] = 4,
    seed: Seed = None,
    as_json: Json = False,
    times: Annotated[float, typer.Option(min=0.1, max=100, help="The burst's rate over the capacity.")] = 2,
    quiet: Annotated[
        float, typer.Option(min=0.01, max=300, help="Seconds for the capacity, and around the burst.")
    ] = 5,
    depth: Annotated[int, typer.Option(min=0, help="The stream's depth, or 0 for none.")] = 2,
    deadline_ms: Annotated[float, typer.Option(min=0, help="How long a step may wait to be admitted.")] = 100,
    limit_ms: Annotated[float, typer.Option(min=0, help="How soon an answer must come.")] = 250,
) -> None:
    """Offer more steps than the session can serve, and report how many are still answered on time."""
    layout = parse_layout(workers, hosts, transport)
    settings = Burst(choose_seed(seed), times, duration, quiet, depth, deadline_ms, limit_ms)
    with measuring(layout, as_json, benchmark="burst", **vars(settings)) as (system, figures):
        figures |= _Run(system, settings).run()
