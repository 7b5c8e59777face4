"""The open-loop serving load, for any system that can play `Server`.

A step's wait runs from when it was due, not from when it was sent, so a system that holds up the
driver pays for that. A step that failed, or had not returned when the run ended, waited forever.
"""

from __future__ import annotations

import math
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import cycle, islice
from typing import Protocol

from numpy.typing import DTypeLike

from .meters import CpuSeconds, Figures, cores_used, percentile
from .workload import Array, Steps, check_ledgers, require, same_bits, zipf_keys

TICK_S = 0.0005
"""The driver wakes this often to send the small commands that have come due."""
STEP_TIMEOUT_S = 60.0
WARM_UP_STEPS = 5
_POOL = 4096

Done = Callable[[Array | None], None]


class StepServer(Protocol):
    """The controller's side of a system under test, as far as sending the load needs it."""

    workers: int
    dtype: DTypeLike
    errors: tuple[type[Exception], ...]
    """What its methods raise once it can serve no more."""

    def note(self, number: int, key: int) -> None:
        """Has every worker run `Ledger.note`."""

    def step(self, stream: int, x: Array, done: Done) -> None:
        """Starts a step. `done` gets the result, or None for a failure, on any thread."""

    def wait(self, timeout_s: float) -> None:
        """Lets time pass. May return early, and does once a step is done."""


class Server(StepServer, Protocol):
    def prepare(self, streams: int, rewrite: bool) -> None:
        """Sets the workers up for steps, as a `Load` describes them."""

    def ledgers(self) -> list[tuple[int, int]]:
        """Every worker's `Ledger.state` after all earlier commands. Resets them."""

    def cpu_seconds(self) -> CpuSeconds:
        """Of all the system's processes."""


@dataclass(frozen=True)
class Load:
    duration_s: float
    seed: int
    rate: int = 20_000
    step_ms: float = 40.0
    grace_s: float = 10.0
    """How long after the end of the schedule a step may still return."""
    streams: int = 1
    """Steps are dealt over this many streams in turn, so as many may overlap."""
    rewrite: bool = False
    """Whether workers write their whole input before each sum."""


class OpenLoop:
    """One server under one load. Methods block, and raise `WrongAnswer` for any inexact result."""

    def __init__(self, server: StepServer, load: Load) -> None:
        self._server = server
        self._load = load
        self._steps = cycle(Steps(load.seed, server.workers, server.dtype).draw(_POOL))
        self._keys = zipf_keys(load.seed, 16 * _POOL)
        self._started = 0
        self._wrong = 0
        self._waits_s: list[float] = []
        self.commands = 0
        self.error: Exception | None = None

    def _start_step(self, due: float) -> None:
        x, expected = next(self._steps)
        self._started += 1
        stream = self._started % self._load.streams
        self._server.step(stream, x, partial(self._finish_step, self._waits_s, due, expected))

    def _finish_step(self, waits_s: list[float], due: float, expected: Array, result: Array | None) -> None:
        if result is not None and not same_bits(result, expected):
            self._wrong += 1
        waits_s.append(math.inf if result is None else time.perf_counter() - due)

    def _drain(self, deadline: float, leaving: int = 0) -> None:
        while len(self._waits_s) + leaving < self._started and (left_s := deadline - time.perf_counter()) > 0:
            self._server.wait(left_s)
        require(not self._wrong, f"{self._wrong} steps returned a wrong result")

    def back_to_back(self, duration_s: float, at_least: int = 1) -> float:
        """Correct steps a second, with one in flight for each stream and no small commands."""
        self._started, self._waits_s = 0, []
        start = time.perf_counter()
        while (now := time.perf_counter()) < start + duration_s or self._started < at_least:
            self._start_step(now)
            self._drain(now + STEP_TIMEOUT_S, leaving=self._load.streams - 1)
        self._drain(now + STEP_TIMEOUT_S)
        return sum(map(math.isfinite, self._waits_s)) / (time.perf_counter() - start)

    def on_schedule(self) -> list[float]:
        """Sends both streams in the order that they come due, and returns each step's wait in seconds."""
        load, note, keys = self._load, self._server.note, self._keys
        period_s = load.step_ms / 1000
        steps = math.ceil(load.duration_s / period_s)
        self._started, self._waits_s = 0, []
        first = self.commands
        start = time.perf_counter()
        deadline = start + load.duration_s + load.grace_s
        try:
            while (now := time.perf_counter()) < deadline:
                due_s = min(self._started * period_s, load.duration_s)
                for number in range(self.commands, first + int(min(now - start, due_s) * load.rate)):
                    note(number, keys[number % len(keys)])
                    self.commands += 1
                if now < start + due_s:
                    self._server.wait(max(min(now + TICK_S, start + due_s) - time.perf_counter(), 0))
                elif self._started < steps:
                    self._start_step(start + due_s)
                else:
                    break
        except self._server.errors as error:
            self.error = error
        self._drain(deadline if self.error is None else 0)
        waits_s = list(self._waits_s)
        return waits_s + [math.inf] * (steps - len(waits_s))


class Serving(OpenLoop):
    _server: Server
    scheduled_waits_s: list[float]
    """Those of the latest `run`, in the order in which its steps returned."""

    def run(self) -> Figures:
        """Warms up, holds the load, checks the ledgers, then steps back to back for a quarter as long."""
        server = self._server
        server.prepare(self._load.streams, self._load.rewrite)
        self.back_to_back(0, WARM_UP_STEPS * self._load.streams)
        cpu_before, start = server.cpu_seconds(), time.perf_counter()
        self.scheduled_waits_s = waits_s = self.on_schedule()
        commands_per_s = cores = steps_per_s = None
        if late := waits_s.count(math.inf):
            print(f"{late} steps failed. Waiting for any that are still queued.", file=sys.stderr)
        try:
            ledgers = server.ledgers()
            elapsed_s = time.perf_counter() - start
            cores = cores_used(cpu_before, server.cpu_seconds(), elapsed_s)
            check_ledgers(ledgers, islice(cycle(self._keys), self.commands))
            commands_per_s = self.commands / elapsed_s
            self._drain(time.perf_counter() + STEP_TIMEOUT_S)  # The ledgers wait for one stream only.
            steps_per_s = self.back_to_back(self._load.duration_s / 4)
        except server.errors as error:
            self.error = self.error or error
        return {
            "steps": len(waits_s),
            "failed_steps": waits_s.count(math.inf),
            "p50_ms": percentile(waits_s, 50) * 1000,
            "p99_ms": percentile(waits_s, 99) * 1000,
            "worst_ms": max(waits_s) * 1000,
            "commands_per_s": commands_per_s,
            "steps_per_s": steps_per_s,
            "cpu_cores": cores,
            "error": self.error and str(self.error),
        }
