"""How long and whom a relay holds, by a simulated clock. test_giving_way.py has real sessions."""

import itertools
import os
import random
import signal
import subprocess
from types import SimpleNamespace

import pytest

from oarlock._health.status_table import AWAKE_NS, ENDED, IN_COLLECTIVE, STREAMS
from oarlock._host import giving_way
from oarlock._host.processes import is_stopped
from oarlock._protocol.timing import PING_S, SUSPECT_S
from tests.support.fleet import until

BUSY, IDLE, LOOK_S = 1, 2, 0.001


def holds_beside(monkeypatch, is_in_a_step, duration_s=60):
    """When the busy one of a shadow's two processes was stopped and continued, on a host of one core."""
    clock, signals = SimpleNamespace(now=0.0, ran_s=0.0, next=None), []
    words = {STREAMS: 1, AWAKE_NS: 0, IN_COLLECTIVE: 0}
    row = SimpleNamespace(rank=0, words=words)
    table = SimpleNamespace(
        head={ENDED: 0}, rows=[row], row=lambda *_: row, node=SimpleNamespace(count=1, cores=1)
    )
    stand_ins = {
        "now_s": lambda: clock.now,
        "cpu_ns": lambda pid: int(clock.ran_s * 1e9) * (pid == BUSY),
        "os": SimpleNamespace(kill=lambda pid, number: signals.append((pid, number, clock.now))),
        "is_stopped": lambda _: False,
        "_is_stopped_twice": lambda _: False,
        "_others_runnable": lambda: 1,
    }
    for name, stand_in in stand_ins.items():
        monkeypatch.setattr(giving_way, name, stand_in)
    loop = SimpleNamespace(after=lambda *call: setattr(clock, "next", call))
    (relay := giving_way.GivingWay(loop, table, lambda: [BUSY, IDLE])).to(table)
    while clock.now < duration_s:
        delay_s, look = clock.next
        clock.now += delay_s
        clock.ran_s += delay_s * (len(signals) % 2 == 0)
        words[IN_COLLECTIVE] = is_in_a_step(clock.now)
        look()
    relay.to(None)
    assert [each[:2] for each in signals] == [(BUSY, signal.SIGSTOP), (BUSY, signal.SIGCONT)] * (
        len(signals) // 2
    )
    return [(stop[2], go[2]) for stop, go in zip(signals[::2], signals[1::2], strict=True)]


def uneven_steps(seed):
    draw = random.Random(seed)
    ticks = [n % 2 for n in range(2000) for _ in range(int(2 ** draw.uniform(0, 10)))]
    return lambda now: ticks[int(now / LOOK_S)]


@pytest.mark.parametrize("seed", [None, 0, 1, 2])
def test_no_hold_makes_a_shadow_look_silent_and_it_has_a_third_of_the_time(monkeypatch, seed):
    holds = holds_beside(monkeypatch, (lambda _: 1) if seed is None else uneven_steps(seed))
    assert PING_S / 2 < max(go - stop for stop, go in holds) <= PING_S + 2 * LOOK_S < SUSPECT_S - PING_S
    assert sum(go - stop for stop, go in holds) <= 60 * 2 / 3 + PING_S
    if seed is None:
        assert min(after[0] - before[1] for before, after in itertools.pairwise(holds)) >= 0.1 - 2 * LOOK_S


def test_a_shadow_is_held_for_all_of_each_step_and_for_none_of_the_gaps(monkeypatch):
    holds = [each for each in holds_beside(monkeypatch, lambda now: now % 0.04 < 0.01) if 1 < each[0] < 59]
    assert len(holds) == pytest.approx(58 / 0.04, abs=1)
    assert all(stop % 0.04 < 2 * LOOK_S and abs(go % 0.04 - 0.01) < 2 * LOOK_S for stop, go in holds)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each takes the other's stop for an operator's")
def test_a_process_goes_on_if_another_program_stops_it_at_the_same_instant_and_defers_too(monkeypatch):
    def stop_after_the_look(pid):
        os.kill(pid, signal.SIGSTOP)
        until(lambda: is_stopped(pid), 60)

    with subprocess.Popen(["sleep", "600"]) as process:
        try:
            monkeypatch.setattr(giving_way, "is_stopped", stop_after_the_look)
            relay = giving_way.GivingWay(None, None, list)
            relay._busy_until = {process.pid: 0}
            relay._hold()
            if not giving_way._is_stopped_twice(process.pid):
                os.kill(process.pid, signal.SIGCONT)
            relay.to(None)
            assert not is_stopped(process.pid)
        finally:
            process.kill()
