"""The check of a burst's record notices each broken promise."""

import math
from dataclasses import replace

import pytest

import oarlock
from benchmarks.burst_faults import Fault, Request, check
from oarlock.bench.workload import Ledger, WrongAnswer

FAULTS = [Fault("killed", "lost", "a", is_fatal=True), Fault("slow", "slowed", "b", is_fatal=False)]


def ran(*numbers):
    ledger = Ledger()
    for number in numbers:
        ledger.note(number, 0)
    return frozenset([ledger.state()])


def loss(host):
    return oarlock.WorkerLost("lost", "killed", 1, host, None)


RECORD = [
    Request(0, 0, "lost", 0.01, None, True, ran(0)),
    Request(1, 0, "lost", 0.11, oarlock.Expired()),
    Request(2, 0, "slowed", 2, None, True, ran(2)),
    Request(3, 0, "lost", 0.12, None, True, ran(0, 3)),
    Request(4, 0, "lost", 5, loss("a")),
]


@pytest.mark.parametrize(
    ("number", "change", "complaint"),
    [
        (0, {"is_exact": False}, "a wrong answer"),
        (1, {"ended": 0.05}, "before its deadline"),
        (2, {"ended": math.inf}, "hung"),
        (2, {"error": loss("b")}, "not lost"),
        (3, {"ledgers": ran(0, 1, 3)}, "more or less"),
        (3, {"ledgers": ran(0, 3) | ran(3)}, "more or less"),
        (3, {"ledgers": ran(3, 0)}, "more or less"),
        (4, {"ended": 11}, "hung"),
        (4, {"error": loss("b")}, "the wrong cause"),
    ],
)
def test_a_good_record_passes_and_one_broken_promise_fails_it(number, change, complaint):
    check(RECORD, FAULTS)
    with pytest.raises(WrongAnswer, match=complaint):
        check([replace(each, **change) if each.number == number else each for each in RECORD], FAULTS)
