"""A worker keeps its core between steps, unless that would cost somebody else."""

import os
import subprocess
import sys
import time

import pytest

import oarlock
from oarlock._collectives.context import current_health
from oarlock._health.status_table import CORES, SPIN_PRICE
from oarlock._native import may_linger, now_ns, relax

LINGER_S = 0.05


def lingers(streams=1, head=()):
    """Just after a collective, with these words in the table. The relay may overwrite them at any time."""
    words = current_health().table.head
    while True:
        start_s = time.monotonic()
        oarlock.barrier()
        for word, value in head:
            words[word] = value
        answer = may_linger(streams)
        if time.monotonic() < start_s + LINGER_S and all(words[word] == value for word, value in head):
            return answer


@pytest.fixture
def session(monkeypatch):
    monkeypatch.setenv("OARLOCK_CORES", "shared")
    with oarlock.Session(1) as session:
        yield session


def test_only_for_a_while_after_a_collective(session):
    assert not session.call(may_linger, 1).get()
    assert session.call(lingers).get()
    time.sleep(LINGER_S)
    assert not session.call(may_linger, 1).get()


def test_only_with_a_core_for_every_stream_and_one_more_under_a_quota(session):
    cores = len(os.sched_getaffinity(0))
    cases = [(cores, cores), (cores + 1, cores), (cores - 1, cores - 1)] + [(1, 2)] * (cores > 2)
    answers = [session.call(lingers, streams, [(CORES, given)]).get() for streams, given in cases]
    assert answers == [True, False, False, True][: len(cases)]
    assert not session.call(lingers, 1, [(SPIN_PRICE, 16)]).get()


def test_never_if_spinning_is_off():
    with oarlock.Session(1, env={"OARLOCK_WAIT": "sleep"}) as session:
        assert not session.call(lingers).get()


def test_not_on_a_share_of_the_cores(session):
    assert session.call(lingers).get()
    session.call(os.sched_setaffinity, 0, {min(os.sched_getaffinity(0))}).get()
    time.sleep(LINGER_S)
    assert not session.call(lingers).get()


def linger_beside_a_loop():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    answers = [lingers()]
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as loop:
        until_s = time.monotonic() + 30
        while lingers() and time.monotonic() < until_s:
            while may_linger(1):
                relax(now_ns())
        loop.kill()
    answers.append(time.monotonic() < until_s)
    while not (again := lingers()) and time.monotonic() < until_s + 30:
        time.sleep(0.1)
    return [*answers, again]


def test_it_gives_its_core_up_to_a_process_that_wants_it_and_tries_again_later(session):
    assert session.call(linger_beside_a_loop).get() == [True, True, True]


def test_workers_are_asleep_soon_after_their_last_sum():
    with oarlock.Session(2) as session:
        session.call(oarlock.barrier).gather()
        before_s = session.call(time.thread_time).gather()
        time.sleep(1)
        after_s = session.call(time.thread_time).gather()
    assert max(after - before for before, after in zip(before_s, after_s, strict=True)) < 4 * LINGER_S
