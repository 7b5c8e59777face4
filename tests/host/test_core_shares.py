"""Busy sessions get cores of their own while there are too few, and only then."""

import os
import subprocess
import sys
import time

import pytest

from oarlock._host.containment import new_mark, session_of
from oarlock._host.core_shares import CoreShares, divide
from oarlock._io.loop import Loop

SPIN = "import sys, oarlock._host.containment as c; c.take_mark(int(sys.argv[1]))\nwhile True: pass"


@pytest.mark.parametrize(
    ("wanted", "counts"),
    [
        ([16, 16], [5, 5]),
        ([16, 4, 30], [4, 3, 3]),
        ([40, 1], [8, 2]),
        ([16, 0.01, 16], [5, 0, 5]),
        ([3, 2], [0, 0]),
        ([64, 0.01], [0, 0]),
        ([2] * 11, [0] * 11),
    ],
)
def test_ten_cores_are_divided_only_when_that_is_needed_and_possible(wanted, counts):
    cores = range(4, 24, 2)
    shares = divide(cores, dict(enumerate(wanted)))
    assert [len(shares.get(session, ())) for session in range(len(wanted))] == counts
    assert not shares or sorted(core for share in shares.values() for core in share) == list(cores)


@pytest.fixture
def two_cores():
    allowed = os.sched_getaffinity(0)
    if len(allowed) < 2:
        pytest.skip("needs two cores")
    os.sched_setaffinity(0, cores := set(sorted(allowed)[:2]))
    yield cores
    os.sched_setaffinity(0, allowed)


@pytest.fixture
def start_session():
    """Starts marked processes that only compute."""
    started = []

    def start(count, mark):
        for _ in range(count):
            started.append(subprocess.Popen([sys.executable, "-c", SPIN, str(mark)]))
        return started[-count:]

    yield start
    for process in started:
        process.kill()
        process.wait()


def look_until(agents, holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        for agent in agents:
            agent.look()
        time.sleep(0.05)


def affinities(processes):
    return {frozenset(os.sched_getaffinity(process.pid)) for process in processes}


@pytest.mark.parametrize("one_agent", [True, False])
def test_sessions_are_kept_apart_until_one_goes_and_a_chosen_affinity_is_left_alone(
    two_cores, start_session, monkeypatch, one_agent
):
    marks = sorted([new_mark("one"), new_mark("another")])
    first, second = (start_session(3, mark) for mark in marks)
    monkeypatch.setattr("oarlock._os.marks.all_pids", lambda: [process.pid for process in first + second])
    low, high = (frozenset({core}) for core in sorted(two_cores))
    os.sched_setaffinity(first[2].pid, high)
    agents = [CoreShares(Loop(), own.copy) for own in ([marks] if one_agent else [marks[:1], marks[1:]])]
    look_until(agents, lambda: affinities(first[:2]) == {low} and affinities(second) == {high})
    for process in second:
        process.kill()
        process.wait()
    look_until(agents, lambda: affinities(first[:2]) == {frozenset(two_cores)})
    assert affinities(first[2:]) == {high}


def test_no_session_is_given_so_few_cores_that_it_cannot_show_that_it_lives():
    small = dict.fromkeys(range(1, 8), 2.0)
    assert divide(range(8), small | {0: 16.0})
    assert divide(range(8), small | {0: 64.0}) == {}


def test_the_simulated_hosts_of_one_session_have_their_own_marks_but_one_share():
    first, second, other = new_mark("one"), new_mark("one"), new_mark("another")
    assert first != second and session_of(first) == session_of(second) != session_of(other)
