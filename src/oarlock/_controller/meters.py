"""Reads how this process's sessions and supervisors are doing, for their agents and for `oarlock.metrics`.

Readers take no lock, and change nothing. Only a generation's own loop enters and removes its meter.
"""

from __future__ import annotations

import contextlib
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import NamedTuple, get_args

from msgspec.structs import replace

from oarlock._controller.commands.backlog import Backlog
from oarlock._io.frames import pack
from oarlock._metrics.totals import Past, Peaks, Totals, highest, with_peaks
from oarlock._native import Timeline
from oarlock._protocol.readings import Label, Loss, Reading, Replicas, StreamReading, Switch, Withdrawal
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import now_s
from oarlock.errors import Cause

PEAKS_S = 5.0
_LONGEST_VERSION = 200


class Source(NamedTuple):
    """Where any thread can read one stream's figures, without waiting."""

    timeline: Timeline
    backlog: Callable[[], Backlog]


class Meter:
    """That of one generation."""

    def __init__(self, spec: Spec, failures: list[int]) -> None:
        self._failures = failures
        """By stream."""
        self.name, self._generation = spec.session_name, spec.generation
        self._peaks: Peaks = {}
        self.sources: Callable[[], list[Source]] = list
        self.replicas: Callable[[], Replicas | None] = type(None)
        self.switch: Switch | None = None
        self.role = self.version = ""
        """A supervisor sets these, on any thread, for `oarlock status`."""

    def tick(self) -> None:
        """Due every `PEAKS_S`. A peak is noted before it is taken too, or a reader could miss it."""
        timelines = [each.timeline for each in self.sources()]
        for peaks in ([each.peak for each in timelines], map(Timeline.take_peak, timelines)):
            self._peaks = with_peaks(self._peaks, peaks, now_s())

    def frame(self, *, with_counts: bool) -> bytes:
        """For an agent. Only one gets the counts, so that sums over a fleet are right."""
        reading = (
            self.read() if with_counts else Reading(self.name, self._generation, replicas=self.replicas())
        )
        role = self.role or ("starting" if reading.replicas else "")
        version = self.version[:_LONGEST_VERSION].encode(errors="backslashreplace").decode()
        return pack(replace(reading, label=Label(role, version)))

    def read(self) -> Reading:
        streams = [self._read_stream(*each) for each in enumerate(self.sources())]
        earlier = _process.generations[1].by_name.get(self.name, (Totals(), 0))[0].ended_at
        lost_at = {cause: earlier[cause] for cause in get_args(Loss) if cause in earlier}
        return Reading(self.name, self._generation, streams, self.switch, self.replicas(), lost_at)

    def _read_stream(self, index: int, source: Source) -> StreamReading:
        backlog = source.backlog()
        peak = max(backlog.commands, source.timeline.peak, highest(self._peaks, index, now_s()))
        withdrawals: dict[Withdrawal, int] = {"expired": backlog.expired, "cancelled": backlog.cancelled}
        finished, total_s = source.timeline.histogram()
        return StreamReading(
            backlog.commands, backlog.oldest_s, peak, finished, total_s, withdrawals, self._failures[index]
        )


Ending = Callable[[], tuple[Cause | None, float]]
"""Gives a generation's cause, and its `time.monotonic()` of that."""


class _Process:
    def __init__(self) -> None:
        self.reset()
        os.register_at_fork(after_in_child=self.reset)

    def reset(self) -> None:
        self.changing = threading.Lock()
        self.generations: tuple[dict[Meter, Ending], Past] = {}, Past()
        """Replaced in one step, so that a reader counts each generation once."""
        self.supervisors: dict[Callable[[], Replicas | None], str] = {}


_process = _Process()


def _totals(meter: Meter, ending: Ending) -> Totals:
    totals, (cause, ended_at) = Totals.of(meter.read(), now_s()), ending()
    return totals.ended(cause, round(time.time() - time.monotonic() + ended_at, 3)) if cause else totals


@contextlib.contextmanager
def showing(meter: Meter, ending: Ending) -> Iterator[None]:
    """For the life of a generation's loop. Afterwards only its totals are kept."""
    with _process.changing:
        live, past = _process.generations
        _process.generations = {**live, meter: ending}, past
    del live  # Or this generation would keep the others, and all that they refer to.
    try:
        yield
    finally:
        with _process.changing:
            live, past = _process.generations
            del (live := live.copy())[meter]
            in_use = {each.name for each in live}
            _process.generations = live, past.plus(meter.name, _totals(meter, ending), in_use, now_s())


def show_replicas(name: str, read: Callable[[], Replicas | None]) -> Callable[[], Replicas | None]:
    """Shows what a method returns while its object lives. Returns a reader that does not keep that alive."""
    supervisors = _process.supervisors

    def read_weakly() -> Replicas | None:
        return method() if (method := weak()) else None

    weak = weakref.WeakMethod(read, lambda _: supervisors.pop(read_weakly, None))
    supervisors[read_weakly] = name
    return read_weakly


def metrics() -> str:
    """How this process's sessions and supervisors are serving, in Prometheus's text format.

    It waits for no worker and no lock, so a coroutine may call it.
    """
    from oarlock._metrics.families import serving_families, text_of  # Too slow to import for every session.

    (live, past), now = _process.generations, now_s()
    present = [(meter.name, _totals(meter, ending)) for meter, ending in live.items()]
    for read, name in _process.supervisors.copy().items():
        if replicas := read():
            present.append((name, Totals.of(Reading(name, replicas=replicas), now)))
    return text_of(serving_families(past.beside(present, now), now)).decode()
