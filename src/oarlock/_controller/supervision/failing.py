"""Finds the replicas that fail far more requests than their peers. It does no I/O and reads no clock.

A replica that fails quickly is never busy, so it would draw most of the traffic. A few failures are enough
to *shun* it: it then gets only *probes*, which are whichever requests come next, whatever their keys.

That is also its trial. Bad requests now fail on its peers, and are no likelier among its probes. So it is
replaced only if the probes fail far more than the peers' requests have since, and otherwise it is trusted
again. A key that has failed on two replicas in a row says nothing about either, until it succeeds.
"""

from __future__ import annotations

import logging
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.roster import Roster

_LAST_FEW, _PERIOD_S = 8, 5.0
"""A replica's last few requests show a sudden fault. Its last two periods show one that only some requests
meet, such as steps among many small commands."""
_LEAST_FAILURES, _LEAST_ODDS = 4, 8
_SHUN_AT, _REPLACE_AT = 8.0, 11.0
"""Chance would give such a run of failures less than once in e to this power."""
_PROBE_S, _MOST_EXPECTED = 0.2, 25
"""A trial ends once the replica would have failed that many probes, at the rate for which it was shunned."""
_SPARE_FAILURES, _REQUESTS_A_PROBE = 5, 200
"""Probes may fail that many more requests than the peers would have, and then one in that many."""
_LATE_ERRORS_S = 1.5
"""Errors that nobody waits for are heard of within this. They must not be taken for the probes'."""
_KEPT_KEYS = 10_000
_log = logging.getLogger("oarlock")


@dataclass
class Tally:
    requests: int = 0
    failures: int = 0

    def add(self, outcomes: Sequence[bool]) -> None:
        self.requests += len(outcomes)
        self.failures += sum(outcomes)

    def __add__(self, other: Tally) -> Tally:
        return Tally(self.requests + other.requests, self.failures + other.failures)

    @property
    def rate(self) -> float:
        """One that has seen few requests is taken to fail few."""
        return (self.failures + 0.01) / (self.requests + 1)

    @property
    def cautious_rate(self) -> float:
        """One that has seen few requests is taken to fail half."""
        return (self.failures + 1) / (self.requests + 2)

    def stands_out(self, usual: float, surprise: float) -> bool:
        bad, good = self.failures, self.requests - self.failures
        if bad < _LEAST_FAILURES or bad * (1 - usual) < _LEAST_ODDS * good * usual:
            return False
        counts = (bad, usual), (good, 1 - usual)
        return sum(n * math.log(n / (share * self.requests)) for n, share in counts if n) >= surprise


@dataclass
class _Trial:
    rate: float
    """At which the replica was failing."""
    next_probe_at: float
    probes: Tally = field(default_factory=Tally)
    peers: Tally = field(default_factory=Tally)
    offered: int = 0
    ignored: int = 0
    probed_at: int = 0
    """How many requests the peers had had by the last probe."""
    streak: int = 0
    """Of probes that have succeeded."""
    has_just_failed: bool = False
    batch: int = 1
    """How many probes go together. Rare failures need many."""

    def note_probe(self, has_failed: bool) -> None:
        """Bad requests may come in a burst, so one turn's failures count once."""
        if has_failed and self.has_just_failed:
            self.ignored += 1
            return
        self.probes.add([has_failed])
        self.streak = 0 if has_failed else self.streak + 1
        self.has_just_failed |= has_failed

    def is_due(self, now: float, would_decide: bool) -> bool:
        """Whether a probe is. One that has yet to end counts as a failure."""
        probes, under_way = self.probes, self.offered - self.ignored - self.probes.requests
        excess = 0 if self.streak or would_decide else probes.failures - self.peers.rate * probes.requests
        is_spare = under_way // self.batch + excess < (1 if would_decide else _SPARE_FAILURES)
        is_earned = self.peers.requests >= self.probed_at + _REQUESTS_A_PROBE
        return (is_spare or is_earned) and (self.streak > 0 or now >= self.next_probe_at)

    @property
    def is_cleared(self) -> bool:
        probes = self.probes
        is_usual = probes.requests >= _LEAST_FAILURES and probes.rate <= 2 * self.peers.rate
        has_mended = self.streak * min(self.rate, 0.5) >= _LEAST_FAILURES
        is_too_long = probes.requests * min(self.rate, 0.25) >= _MOST_EXPECTED
        return has_mended or is_too_long or (is_usual and self.peers.rate > self.rate / 4)


@dataclass
class _Record:
    strays: int = 0
    """Errors that were heard of outside any block, and that no block's end has accounted for yet."""
    has_guessed: bool = False
    were_open: set[object] = field(default_factory=set)
    recent: deque[bool] = field(default_factory=lambda: deque(maxlen=100))
    periods: tuple[Tally, Tally] = field(default_factory=lambda: (Tally(), Tally()))
    trial: _Trial | None = None


def _is_error(kind: object) -> bool:
    return isinstance(kind, type) and issubclass(kind, Exception)


class Failing:
    def __init__(self) -> None:
        self._records: dict[Replica[Any], _Record] = {}
        self._period = 0.0
        self._failed_on: dict[int, _Record | None] = {}
        """By key, where its last request failed, or None if the one before failed elsewhere."""

    def review(self, roster: Roster[Any], now: float) -> None:
        """Shuns and ejects replicas, and gives the router those that are due a probe."""
        known, serving = self._records, roster.serving
        self._records = {each: known.get(each) or _Record() for each in serving}
        for replica in self._records.keys() - known.keys():
            replica.failures.on_told = replica.blocks.note_error
        if (period := now // _PERIOD_S) != self._period:
            self._period = period
            for record in self._records.values():
                record.periods = record.periods[1], Tally()
        ended = [self._read(*each) for each in self._records.items()]
        for replica, record in self._records.items():
            if record.trial:
                for outcomes in ended:
                    record.trial.peers.add(outcomes)
                share = sum(map(len, ended)) // len(ended)
                record.trial.batch = max(1, min(share, int(1 / (4 * record.trial.rate))))
                self._try(replica, record, roster, now)
        for (replica, record), outcomes in zip(self._records.items(), ended, strict=True):
            if any(outcomes) and not record.trial:
                self._judge(replica, record, now)

    def _read(self, replica: Replica[Any], record: _Record) -> list[bool]:
        """Returns whether each request has failed that has ended since the last turn, but for probes.

        One has if it was told of a failed command. An error that was heard of outside any block, as by an
        engine's thread, is put down to one that an exception ends. Failing that, it goes to the next that
        ends, unless a longer one is open, which may be the source of any number.
        """
        blocks, trial = replica.blocks, record.trial
        ended = [blocks.outcomes.popleft() for _ in range(len(blocks.outcomes))]
        strays = record.strays + len([blocks.stray_errors.pop() for _ in range(len(blocks.stray_errors))])
        strays *= not trial or trial.offered > 0
        is_any_long, record.were_open = (
            not record.were_open.isdisjoint(blocks.open.copy()),
            {*blocks.open.copy()},
        )
        has_raised = bool(strays) and any(_is_error(closed[0]) for _, _, closed, _ in ended)
        outcomes: list[bool] = []
        for key, is_probe, closed, errors in ended:
            has_failed = bool(errors)
            if strays and not errors and (_is_error(closed[0]) if has_raised else not is_any_long):
                has_failed, strays = True, strays - 1
                record.has_guessed |= not has_raised
            counts = key is None or self._counts(key, record, has_failed)
            if not trial:
                outcomes += [has_failed] * counts
            elif is_probe and counts:
                trial.note_probe(has_failed)
            elif is_probe:
                trial.ignored += 1
        record.strays = min(strays, blocks.count() + (not has_raised))
        record.recent.extend(outcomes)
        record.periods[1].add(outcomes)
        return outcomes

    def _counts(self, key: int, record: _Record, has_failed: bool) -> bool:
        last = self._failed_on.pop(key, record)
        if has_failed:
            self._failed_on[key] = record if last is record else None
            if len(self._failed_on) > _KEPT_KEYS:
                del self._failed_on[next(iter(self._failed_on))]
        return last is record or not has_failed

    def _judge(self, replica: Replica[Any], record: _Record, now: float) -> None:
        """At least half of the replicas stay trusted."""
        others = [each for each in self._records.values() if each is not record and not each.trial]
        if 2 * len(others) < len(self._records):
            return
        lately, few = Tally(), Tally()
        few.add([*record.recent][-_LAST_FEW:])
        for each in others:
            lately.add(each.recent)
        peers = sum((period for each in others for period in each.periods), Tally())
        for own, usual in (few, lately.rate), (sum(record.periods, Tally()), peers.cautious_rate):
            if own.stands_out(usual, _SHUN_AT):
                first_probe_at = now + (_LATE_ERRORS_S if record.has_guessed else _PROBE_S)
                replica.is_shunned, record.trial = True, _Trial(own.rate, first_probe_at)
                return _log.warning(
                    "%d of the last %d requests have failed on the replica on %s, so it gets few for now",
                    *(own.failures, own.requests, ", ".join(sorted(replica.hosts))),
                )
        return None

    def _try(self, replica: Replica[Any], record: _Record, roster: Roster[Any], now: float) -> None:
        trial = record.trial
        assert trial
        has_just_failed, trial.has_just_failed = trial.has_just_failed, False
        may_go = sum(not each.ejection for each in self._records) > max(roster.replicas_wanted // 2, 1)
        stands_out = may_go and trial.probes.stands_out(trial.peers.cautious_rate, _REPLACE_AT)
        if stands_out and has_just_failed:  # Old failures may be from a spell of bad requests that is over.
            _eject(replica, trial.probes, trial.peers)
        elif trial.is_cleared:
            replica.is_shunned, record.trial = False, None
            record.recent.clear()
            record.periods = Tally(), Tally()
            _log.warning("the replica on %s fails no more than its peers", ", ".join(sorted(replica.hosts)))
        elif trial.is_due(now, stands_out) and replica in roster.open and replica not in roster.router.probes:
            trial.next_probe_at, trial.probed_at = now + _PROBE_S, trial.peers.requests
            trial.offered += trial.batch
            roster.router.probes.extend([replica] * trial.batch)


def _eject(replica: Replica[Any], own: Tally, peers: Tally) -> None:
    text = f"it failed {own.failures} of {own.requests} requests, while the other replicas failed "
    text += f"{peers.failures} of {peers.requests}"
    if last := replica.failures.latest:
        text += f". The last error was rank {last.raised.rank}'s, on {last.host}:\n{last.raised.traceback}"
    replica.eject(text, last.host if last else None)
