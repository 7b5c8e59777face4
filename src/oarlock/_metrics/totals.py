"""Adds up the generations of each session name. It does no I/O, and takes the time as an argument.

Nothing here changes a value in place, so any thread may read what another has published. Reading changes
nothing either, so any number of scrapers see the same.
"""

from __future__ import annotations

import operator
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import starmap
from typing import Any, NamedTuple, TypeAlias, TypeVar

from oarlock._protocol.readings import Reading, Replicas
from oarlock.errors import Cause

PEAK_MINUTES = 5
"""Prometheus takes a series for stale after this, so no scrapes are further apart."""
KEPT_S, KEPT_NAMES = 900, 32
"""How long a name is remembered after its last session, and how many such names."""
OTHERS = "(others)"
"""Has the latest endings and the peaks of the names for which there was no room."""
_K = TypeVar("_K")
Peaks: TypeAlias = Mapping[tuple[int, int], int]
"""The longest backlog, by stream and minute."""


def _merge(a: Mapping[_K, Any], b: Mapping[_K, Any], both: Callable[[Any, Any], Any]) -> dict[_K, Any]:
    return {**a, **{key: both(a[key], value) if key in a else value for key, value in b.items()}}


def _recent(peaks: Peaks, now_s: float) -> Peaks:
    return {key: peak for key, peak in peaks.items() if key[1] >= now_s // 60 - PEAK_MINUTES}


def with_peaks(peaks: Peaks, by_stream: Iterable[int], now_s: float) -> Peaks:
    new = {(stream, int(now_s // 60)): peak for stream, peak in enumerate(by_stream)}
    return _merge(_recent(peaks, now_s), new, max)


def highest(peaks: Peaks, stream: int, now_s: float) -> int:
    return max((peak for key, peak in _recent(peaks, now_s).items() if key[0] == stream), default=0)


class Totals(NamedTuple):
    """Of any number of generations. Whatever concerns commands is by stream first."""

    finished: Mapping[tuple[int, int], int] = {}
    total_s: Mapping[int, float] = {}
    withdrawals: Mapping[tuple[int, str], int] = {}
    failures: Mapping[int, int] = {}
    switches: Mapping[str, int] = {}
    endings: Mapping[str, int] = {}
    backlog: Mapping[int, int] = {}
    oldest_s: Mapping[int, float] = {}
    peaks: Mapping[tuple[int, int], int] = {}
    ended_at: Mapping[str, float] = {}
    """By cause, in seconds since 1970."""
    replicas: Mapping[str, Replicas] = {}

    @classmethod
    def of(cls, reading: Reading, now_s: float) -> Totals:
        streams = list(enumerate(reading.streams))
        return cls(
            finished={(i, bucket): n for i, each in streams for bucket, n in enumerate(each.finished) if n},
            total_s={i: each.total_s for i, each in streams},
            withdrawals={(i, why): n for i, each in streams for why, n in each.withdrawals.items()},
            failures={i: each.failures for i, each in streams},
            switches={reading.switch: 1} if reading.switch else {},
            backlog={i: each.backlog for i, each in streams},
            oldest_s={i: each.oldest_s for i, each in streams},
            peaks=with_peaks({}, (each.peak for each in reading.streams), now_s),
            ended_at={str(cause): at for cause, at in reading.lost_at.items()},
            replicas={reading.replicas.supervisor: reading.replicas} if reading.replicas else {},
        )

    def ended(self, cause: Cause, unix_s: float) -> Totals:
        kind = type(cause.error("")).__name__  # One of a few, whatever a message said.
        return self.plus(Totals(endings={kind: 1}, ended_at={kind: unix_s}))

    def plus(self, other: Totals) -> Totals:
        rules = (_NOT_SUMS.get(field, operator.add) for field in self._fields)
        return Totals(*starmap(_merge, zip(self, other, rules, strict=True)))


_NOT_SUMS: dict[str, Callable[[Any, Any], Any]] = {
    **dict.fromkeys(("oldest_s", "peaks", "ended_at"), max),
    "replicas": lambda *both: max(both, key=operator.attrgetter("read_at_s")),
}


class Past(NamedTuple):
    """What is left of the generations that have gone."""

    by_name: Mapping[str, tuple[Totals, float]] = {}
    """With when each was last added to, and in that order."""

    def _kept(self, in_use: Collection[str], now_s: float) -> dict[str, tuple[Totals, float]]:
        return {
            name: each for name, each in self.by_name.items() if name in in_use or each[1] > now_s - KEPT_S
        }

    def plus(self, name: str, totals: Totals, in_use: Collection[str], now_s: float) -> Past:
        """`in_use` are the names that have sessions, whose counters must not fall."""
        kept = self._kept({*in_use, name}, now_s)

        def add(name: str, more: Totals) -> None:
            added = kept.pop(name, (Totals(), 0))[0].plus(more)
            peaks = _recent(added.peaks, now_s)
            kept[name] = added._replace(backlog={}, oldest_s={}, replicas={}, peaks=peaks), now_s

        add(name, totals)
        for oldest in [each for each in kept if each not in in_use and each != OTHERS][:-KEPT_NAMES]:
            gone = kept.pop(oldest)[0]
            add(OTHERS, Totals(peaks=gone.peaks, ended_at=gone.ended_at))
        return Past(kept)

    def beside(self, present: list[tuple[str, Totals]], now_s: float) -> dict[str, Totals]:
        """All that there is to show, by name."""
        shown = {name: each[0] for name, each in self._kept(dict(present), now_s).items()}
        for name, totals in present:
            shown[name] = shown[name].plus(totals) if name in shown else totals
        return shown
