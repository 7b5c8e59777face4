"""What each worker is doing, for people, and which are slower than the rest. No I/O."""

from __future__ import annotations

import math
import operator
from collections import deque
from collections.abc import Sequence
from statistics import fmean, median, median_low
from typing import NamedTuple, TypeAlias

from oarlock._health.stream_history import StreamHistory
from oarlock._health.wait_graph import WaitGraph
from oarlock._protocol.health import HostReport, MemberStatus, total_times_s
from oarlock._protocol.pace import Pace
from oarlock._protocol.spec import Spec

_SAMPLE_NS = 900_000_000
_SAMPLES = 7
"""About so many seconds are compared."""
_SLOW, _AHEAD = math.log(1.12), math.log(1.05)
_MIN_SHARE = 0.02
"""Less than this share of the time holds nobody up."""
_STEADY_SPEED = 0.02
"""Cores whose speeds waver by less than this say nothing about what speed does to the work."""
_Table: TypeAlias = list[list[float]]
"""By rank, and then by second."""


class Second(NamedTuple):
    """What a rank did between two samples."""

    computing: float
    """As a share of the time."""
    queued: float
    """The part of that in which it had no core."""
    on_core: float
    """The rest, of stretches of computing that ended in this second."""
    speed: float
    """Of its core, in any unit. Zero if it was not measured."""


def _against_peers(table: _Table) -> _Table:
    medians = [median_low(column) for column in zip(*table, strict=True)]
    return [list(map(operator.sub, row, medians)) for row in table]


def _changes(table: _Table) -> list[float]:
    """What is left when each second's mean and each rank's have been taken out."""
    means = [fmean(column) for column in zip(*table, strict=True)]
    rows = (list(map(operator.sub, row, means)) for row in table)
    return [value - fmean(row) for row in rows for value in row]


def slowdowns(ranks: Sequence[Sequence[Second]]) -> list[float]:
    """By how much each rank steadily computes for longer than the typical one, or zero if it does not.

    A machine's noise is discounted: waits for a core if many ranks have them, and a core's speed as far as
    the work follows its changes. So one rank on a core that stays crowded or slow is still named.
    """
    if len(ranks) < 2 or min(map(len, ranks)) < _SAMPLES:
        return [0.0] * len(ranks)
    queuing = sum(fmean(each.queued for each in own) > _MIN_SHARE for own in ranks)
    share = operator.attrgetter("on_core" if queuing > max(1, len(ranks) / 4) else "computing")
    usual = median([each.speed for own in ranks for each in own if each.speed] or [1])
    times = [[math.log(max(share(each), _MIN_SHARE)) for each in own] for own in ranks]
    speeds = [[math.log(each.speed or usual) for each in own] for own in ranks]
    pairs = list(zip(_changes(speeds), _changes(times), strict=True))
    slope = min(0, fmean(x * y for x, y in pairs) / (fmean(x * x for x, _ in pairs) + _STEADY_SPEED**2))
    excess = _against_peers(
        [[t - slope * s for t, s in zip(*rows, strict=True)] for rows in zip(times, speeds, strict=True)]
    )
    least = max(_SLOW, 3 * median_low(abs(median(row)) for row in excess))
    return [
        round(math.expm1(median(row)), 2) if median(row) > least and sorted(row)[1] > _AHEAD else 0.0
        for row in excess
    ]


class StatusKeeper:
    def __init__(self, spec: Spec, graph: WaitGraph) -> None:
        self._spec, self._graph = spec, graph
        self.pace = Pace()
        self._totals: dict[int, list[int]] = {}
        self._seconds = [deque[Second](maxlen=_SAMPLES) for _ in range(spec.size)]

    def observe(self, report: HostReport) -> None:
        for worker in report.workers:
            before, seconds = self._totals.get(worker.rank), self._seconds[worker.rank]
            if before and report.sent_ns < before[0] + _SAMPLE_NS:
                continue
            by_stream = [(0,) * 5, *((each.computing_ns, *each.core) for each in worker.streams)]
            totals = self._totals[worker.rank] = [report.sent_ns, *map(sum, zip(*by_stream, strict=True))]
            if before:
                gains = map(operator.sub, totals, before)
                elapsed_ns, computing_ns, queued_ns, recent_ns, probes, speeds = gains
                speed = speeds / probes if min(speeds, probes) > 0 else 0
                times_ns = computing_ns, queued_ns, computing_ns - queued_ns - recent_ns
                seconds.append(Second._make([*(each / elapsed_ns for each in times_ns), speed]))

    def members(self, now: float) -> list[MemberStatus]:
        by_rank = zip(zip(*self._graph.streams.values(), strict=True), slowdowns(self._seconds), strict=True)
        return [self._member(streams, slowdown, now) for streams, slowdown in by_rank]

    def _member(self, streams: Sequence[StreamHistory], slowdown: float, now: float) -> MemberStatus:
        vertex = min((s for s in streams if not s.report.idle), key=lambda s: s.worked_at, default=streams[0])
        report, wait = vertex.report, next(iter(vertex.report.waits), None)
        host = self._spec.node_of(vertex.rank).host
        slow_host = next((each.text for each in self.pace.slow if host in each.hosts), "")
        return MemberStatus(
            vertex.rank,
            host,
            "waiting" if wait else "idle" if report.idle else "busy" if report.busy else "running",
            report.command,
            round(now - vertex.worked_at, 2),
            wait.what if wait else "",
            wait.peers if wait else [],
            vertex.stream,
            *total_times_s([each.report for each in streams]),
            0
            if self.pace.slow and not slow_host
            else slowdown,  # Waits for the slow host may look like work.
            slow_host,
        )
