"""The serving load on an Oarlock session, with or without bulk traffic beside it."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial

import oarlock

from . import meters
from .open_loop import WARM_UP_STEPS, Load, Serving
from .system import SessionSystem
from .workload import MIB, ROW_BYTES, require, sample, shard

TRAFFIC = ("fetch", "gather", "push", "scatter", "argument")
_CALL_PERIOD_S = 0.005
_WAY_BYTES = {"way_small_ms": (0, ROW_BYTES), "way_large_ms": (28 * ROW_BYTES, math.inf)}
"""The least and the most of the steps that each figure covers: 8 KiB, and 224 to 256 KiB."""


class _Traffic:
    """Has a method for each name in `TRAFFIC`, which moves about `size_bytes` once and checks them."""

    def __init__(self, stream: oarlock.Stream, workers: int, size_bytes: int, seed: int) -> None:
        self._stream, self._workers, self._seed = stream, workers, seed
        self._data = shard(size_bytes, seed)
        self._part = self._data[: -(-size_bytes // workers)]
        self._held: dict[str, oarlock.Ref] = {}

    def prepare(self, name: str) -> None:
        if name == "fetch":
            self._held[name] = self._stream.on(0).call(shard, len(self._data), self._seed)
        elif name == "gather":
            self._held[name] = self._stream.call(shard, len(self._part), self._seed)
        self._stream.sync()

    def fetch(self, turn: int) -> None:
        """From the worker that also returns the steps' results."""
        require(sample(self._held["fetch"].get()) == sample(self._data), "a result was altered")

    def gather(self, turn: int) -> None:
        require({*map(sample, self._held["gather"].gather())} == {sample(self._part)}, "a result was altered")

    def push(self, turn: int) -> None:
        """To one worker after another."""
        target = self._stream.on(turn % self._workers)
        require(
            target.call(sample, target.put(self._data)).get() == sample(self._data), "a shard was altered"
        )

    def scatter(self, turn: int) -> None:
        samples = self._stream.call(sample, self._stream.scatter([self._part] * self._workers)).gather()
        require({*samples} == {sample(self._part)}, "a shard was altered")

    def argument(self, turn: int) -> None:
        """Of a call to every worker. It differs each time, so no host has it already."""
        self._data[0] = turn % 256
        samples = self._stream.call(sample, self._data).gather()
        require({*samples} == {sample(self._data)}, "an argument was altered")

    @contextmanager
    def running(self, name: str, record: Callable[[float], object]) -> Iterator[None]:
        """Repeats a transfer while the block runs, and records its GB/s."""
        stop = threading.Event()

        def repeat() -> None:
            turns, start = 0, time.perf_counter()
            with suppress(oarlock.SessionEnded):  # The serving loop reports it.
                while not (turns and stop.is_set()):
                    getattr(self, name)(turns)
                    turns += 1
            record(turns * self._data.nbytes / 1e9 / (time.perf_counter() - start))

        self.prepare(name)
        with ThreadPoolExecutor(1) as pool:
            repeating = pool.submit(repeat)
            try:
                yield
            finally:
                stop.set()
            repeating.result()


def _ways(system: SessionSystem, waits_s: list[float]) -> meters.Figures:
    """The median of a step's way out and back: its wait, less the time for which all workers were in it.

    They leave a step's last sum together, so that is the time of the last to start. No clocks are compared.
    """
    steps = list(zip(waits_s, system.step_times()[WARM_UP_STEPS:], strict=False))
    figures: meters.Figures = {}
    for name, (least, most) in _WAY_BYTES.items():
        ways_s = [wait_s - time_s for wait_s, (size_bytes, time_s) in steps if least <= size_bytes <= most]
        figures[name] = meters.percentile(ways_s, 50) * 1000 if ways_s else None
    return figures


def serve(system: SessionSystem, load: Load, push_mib: int = 0) -> meters.Figures:
    serving, pushed = Serving(system, load), meters.Figures()
    if push_mib:
        traffic = _Traffic(system.session, system.workers, push_mib * MIB, load.seed)
        with traffic.running("push", partial(pushed.__setitem__, "pushed_gb_per_s")):
            figures = serving.run()
    else:
        figures = serving.run()
    if load.streams == 1 and not (figures["failed_steps"] or figures["error"]):
        figures |= _ways(system, serving.scheduled_waits_s)
    return figures | pushed


def _call_times_s(system: SessionSystem, duration_s: float) -> list[float]:
    """Of calls that do nothing, which show a delay that a step's own length would hide."""
    times_s, until_s = list[float](), time.perf_counter() + duration_s
    while (start_s := time.perf_counter()) < until_s or not times_s:
        require(system.round_trip(len(times_s)) == len(times_s) + 1, "a call returned a wrong result")
        times_s.append(time.perf_counter() - start_s)
        time.sleep(_CALL_PERIOD_S)
    return times_s


def beside(system: SessionSystem, load: Load, names: Iterable[str], size_bytes: int) -> meters.Figures:
    """Serves quietly, and then beside each kind of traffic in turn, which has a stream of its own."""
    system.prepare(load.streams, load.rewrite)
    (serving := Serving(system, load)).back_to_back(0, WARM_UP_STEPS)
    traffic = _Traffic(system.session.stream(), system.workers, size_bytes, load.seed)
    figures: meters.Figures = {"failed_steps": 0}
    for name in ("quiet", *names):
        record = partial(figures.__setitem__, f"{name}_gb_per_s")
        with nullcontext() if name == "quiet" else traffic.running(name, record):
            waits_s, times_s = serving.on_schedule(), _call_times_s(system, load.duration_s / 4)
        figures["failed_steps"] += waits_s.count(math.inf)
        for label, each_s in (name, waits_s), (f"{name}_call", times_s):
            figures |= {f"{label}_p{rank}_ms": meters.percentile(each_s, rank) * 1000 for rank in (50, 99)}
    return figures
