"""Shows totals in Prometheus's format, whose library escapes the names that users chose.

A counter is shown from zero, since Prometheus sees no increase in one that first appears at one.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import accumulate
from types import SimpleNamespace
from typing import Any, get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric

from oarlock._metrics.totals import PEAK_MINUTES, Totals, highest
from oarlock._native import LATENCY_BOUNDS_S
from oarlock._protocol.readings import BUCKETS, Replicas, Switch, Withdrawal
from oarlock.errors import ENDINGS, SessionEnded

_BOUNDS = [*map(str, LATENCY_BOUNDS_S), "+Inf"]


def family(name: str, meaning: str, labels: str, rows: Iterable[tuple[Any, ...]]) -> Metric:
    """A counter if `name` says so, and otherwise a gauge. A row has the values of `labels`, and a number."""
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    made = kind(f"oarlock_{name}", meaning, labels=labels.split())
    for *values, number in rows:
        made.add_metric(list(map(str, values)), number)
    return made


def text_of(families: Iterable[Metric]) -> bytes:
    collector: Any = SimpleNamespace(collect=lambda: families)
    return generate_latest(collector)


def serving_families(shown: Mapping[str, Totals], now_s: float) -> Iterator[Metric]:
    yield from _of_streams(shown, now_s)
    yield family(
        "endings_total",
        "Generations that have ended.",
        "session cause",
        (
            (name, cause, each.endings.get(cause, 0))
            for name, each in shown.items()
            for cause in (*ENDINGS, SessionEnded.__name__)
        ),
    )
    yield family(
        "last_ending_timestamp_seconds",
        "When a generation last ended.",
        "session cause",
        ((name, *ending) for name, each in shown.items() for ending in each.ended_at.items()),
    )
    yield family(
        "switches_total",
        "Times that a supervisor put one session in the place of another.",
        "session reason",
        (
            (name, why, each.switches.get(why, 0))
            for name, each in shown.items()
            if each.total_s or each.replicas
            for why in get_args(Switch)
        ),
    )
    yield from _of_supervisors(
        {name: [*each.replicas.values()] for name, each in shown.items() if each.replicas}
    )


def _of_supervisors(shown: Mapping[str, list[Replicas]]) -> Iterator[Metric]:
    for metric, field, meaning in (
        ("replicas_wanted", "wanted", "A supervisor's sessions that should serve."),
        ("replicas_serving", "serving", "A supervisor's sessions that are set up and alive."),
        ("replicas_open", "open", "A supervisor's sessions that new requests go to."),
        ("standbys_wanted", "standbys_wanted", "A supervisor's sessions that should stand by."),
        ("standbys_ready", "standbys", "A supervisor's sessions that could take over at once."),
        ("requests_waiting", "waiting", "Calls of use() that wait for a session."),
        (
            "update_blocked_seconds",
            "blocked_s",
            "For how long requests have held an update up on one session.",
        ),
    ):
        combine: Any = max if field == "blocked_s" else sum
        rows = ((name, combine(getattr(each, field) for each in shown[name])) for name in shown)
        yield family(metric, meaning, "session", rows)
    versions = {name: sum((Counter(each.versions) for each in shown[name]), Counter[str]()) for name in shown}
    yield family(
        "version_replicas",
        "A supervisor's replicas that have this version.",
        "session version",
        ((name, *each) for name in shown for each in versions[name].items()),
    )


def _of_streams(shown: Mapping[str, Totals], now_s: float) -> Iterator[Metric]:
    streams = [
        (name, stream, each)
        for name, each in shown.items()
        for stream in sorted({*each.total_s, *(key[0] for key in each.peaks)})
    ]

    def gauge(what: str, meaning: str, read: Callable[[Totals, int], float]) -> Metric:
        rows = ((name, stream, read(each, stream)) for name, stream, each in streams)
        return family(f"backlog_{what}", meaning, "session stream", rows)

    yield gauge("commands", "Commands that have not finished.", lambda each, i: each.backlog.get(i, 0))
    yield gauge(
        "oldest_seconds", "The oldest unfinished command's age.", lambda each, i: each.oldest_s.get(i, 0)
    )
    yield gauge(
        "peak_commands",
        f"The longest backlog of one session in the last {PEAK_MINUTES} minutes.",
        lambda each, i: highest(each.peaks, i, now_s),
    )
    yield family(
        "withdrawals_total",
        "Commands that were withdrawn before any worker got them.",
        "session stream reason",
        (
            (name, stream, why, each.withdrawals.get((stream, why), 0))
            for name, stream, each in streams
            for why in get_args(Withdrawal)
        ),
    )
    yield family(
        "command_failures_total",
        "Commands that raised. One that only used a failed result does not count.",
        "session stream",
        ((name, stream, each.failures.get(stream, 0)) for name, stream, each in streams),
    )
    latency = HistogramMetricFamily(
        "oarlock_command_seconds",
        "From a command's call until the controller heard that all its workers had finished it.",
        labels=["session", "stream"],
    )
    for name, stream, each in streams:
        counts = accumulate(each.finished.get((stream, bucket), 0) for bucket in range(BUCKETS))
        buckets = list(zip(_BOUNDS, counts, strict=True))
        latency.add_metric([name, str(stream)], buckets, each.total_s.get(stream, 0))
    yield latency
