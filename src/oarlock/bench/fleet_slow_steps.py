"""Says where each slow step of `oarlock bench fleet` spent its time, from the stamps that workers keep."""

from __future__ import annotations

import contextlib
import os
import threading
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import oarlock
from oarlock._os.thread_sleeps import core_times_s

from .fleet_records import SlowStep

SLOW_S = 0.5
_FETCH_S = 10


class Stamp(NamedTuple):
    entered_at: float
    left_at: float
    queued_s: float
    """For how long the worker has waited for a core, in all."""


class _Slow(NamedTuple):
    number: int
    due_at: float
    issued_at: float
    answered_at: float
    step: SlowStep


@contextlib.contextmanager
def stamping(stamps: list[Stamp]) -> Iterator[None]:
    entered_at = time.time()
    yield
    stamps.append(Stamp(entered_at, time.time(), core_times_s(os.getpid(), threading.get_native_id())[1]))


def _stamps_of(stamps: list[Stamp], numbers: list[int]) -> list[Stamp]:
    """Each has only the waits for a core since the step before."""
    return [
        stamps[at]._replace(queued_s=stamps[at].queued_s - stamps[max(at - 1, 0)].queued_s) for at in numbers
    ]


def explain(slow: _Slow, stamps: Sequence[Stamp], hosts: Sequence[str]) -> None:
    """`stamps` and `hosts` are by rank."""
    last, starved = (max(range(len(stamps)), key=lambda rank: stamps[rank][at]) for at in (0, 2))
    entered_at, left_at = stamps[last].entered_at, max(each.left_at for each in stamps)
    spread_s = entered_at - min(each.entered_at for each in stamps)
    stages = {
        "issuing": slow.issued_at - slow.due_at,
        "reaching a worker": entered_at - slow.issued_at,
        "summing": left_at - entered_at,
        "replying": slow.answered_at - left_at,
    }
    slow.step.stage = max(stages, key=stages.__getitem__)
    slow.step.detail = (
        f"{', '.join(f'{name} {seconds:.2f} s' for name, seconds in stages.items())}; "
        f"{hosts[last]} entered {spread_s:.2f} s after the first; "
        f"a worker on {hosts[starved]} waited {stamps[starved].queued_s:.2f} s for a core"
    )


class SlowSteps:
    """Those of one generation."""

    def __init__(self, session: oarlock.Session) -> None:
        self._session, self._unexplained = session, list[_Slow]()
        self.stamps = session.call(list)

    def note(self, number: int, wait_s: float, late_s: float) -> SlowStep:
        """A step has just answered, which was issued `late_s` after it was due."""
        now = time.time()
        step = SlowStep(now - wait_s, wait_s, "issuing" if late_s > wait_s / 2 else "in a lost generation")
        self._unexplained.append(_Slow(number, step.due_at, step.due_at + late_s, now, step))
        return step

    def ask_workers(self) -> None:
        if slow := self._unexplained[:]:
            del self._unexplained[: len(slow)]
            by_rank = self._session.call(_stamps_of, self.stamps, [each.number for each in slow])
            hosts = [member.host for member in self._session.members]
            for each, stamps in zip(slow, zip(*by_rank.gather(_FETCH_S), strict=True), strict=True):
                explain(each, stamps, hosts)
