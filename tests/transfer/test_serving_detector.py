"""A push takes every core of an idle machine, and gives way to any session on it that serves."""

import itertools
import os
import threading
import time
from types import SimpleNamespace

import pytest

import oarlock
from oarlock._controller.transfer import courier, serving_detector
from oarlock._controller.transfer.sender import Exchange
from oarlock._controller.transfer.serving_detector import Serving
from oarlock._os import marks
from tests.support.processes import until
from tests.support.work import digest, pattern


@pytest.fixture(autouse=True)
def neighbours(monkeypatch):
    """The only other sessions on the machine: the CPU time of each one's process, whose id is its mark."""
    used_ns = {}
    monkeypatch.setattr(serving_detector, "processes_by_mark", lambda _: {pid: [pid] for pid in used_ns})
    monkeypatch.setattr(serving_detector, "cpu_ns", lambda pid: used_ns[pid]())
    monkeypatch.setattr(courier, "usable_cores", lambda: 16)
    return used_ns


@pytest.fixture
def senders(monkeypatch):
    """The thread that started each run of chunks, in order."""
    threads, start = [], Exchange.start

    def noting(exchange, request, pieces=None):
        if pieces:
            threads.append(threading.get_ident())
        start(exchange, request, pieces)

    monkeypatch.setattr(Exchange, "start", noting)
    return threads


def test_a_neighbour_counts_as_serving_until_it_is_seen_to_be_idle_or_has_gone(neighbours, monkeypatch):
    own, clock = Serving(list, []), SimpleNamespace()
    monkeypatch.setattr(serving_detector, "time", clock)

    def is_serving(now_s, used_s, may_look=True):
        clock.monotonic = lambda: now_s
        neighbours.clear()
        neighbours.update({7: lambda: int(used_s * 1e9)} if used_s else {})
        return own.anywhere(may_look)

    assert not is_serving(1.0, None)
    assert not is_serving(5.0, 1.0, may_look=False)
    assert is_serving(5.0, 1.0)
    assert not is_serving(5.2, 1.01)
    assert is_serving(5.4, 1.2)
    assert not is_serving(5.6, None)


def test_a_session_is_found_by_its_mark_on_its_own_cores_and_is_not_its_own_neighbour(monkeypatch):
    with oarlock.Session(2) as session:
        pids, cores = [member.pid for member in session.members], frozenset(os.sched_getaffinity(0))
        found = {(mark := marks.mark_of(pids[0])): marks.processes_by_mark(cores)[mark]}
        assert set(pids) <= set(found[mark])
        assert mark not in marks.processes_by_mark(frozenset({max(cores) + 1}))
        monkeypatch.setattr(serving_detector, "processes_by_mark", lambda _: found)
        monkeypatch.setattr(serving_detector, "cpu_ns", marks.cpu_ns)
        assert Serving(list, []).anywhere(True)
        assert not Serving(list, pids).anywhere(True)


@pytest.mark.parametrize("idle_neighbours", [0, 2])
def test_a_push_on_an_idle_machine_has_a_thread_for_each_worker(monkeypatch, neighbours, idle_neighbours):
    neighbours.update(dict.fromkeys(range(1, 1 + idle_neighbours), lambda: 1))
    together, start, array = threading.Barrier(4), Exchange.start, pattern(32 << 20)
    runs = itertools.count()

    def start_together(exchange, request, pieces=None):
        if next(runs) < together.parties:
            together.wait(30)
        start(exchange, request, pieces)

    monkeypatch.setattr(Exchange, "start", start_together)
    with oarlock.Session(4) as session:
        assert session.call(digest, session.scatter([array] * 4)).gather() == [digest(array)] * 4


def test_a_push_beside_a_serving_neighbour_takes_an_eighth_of_the_cores(senders, neighbours):
    neighbours[1], array = lambda: 4 * time.monotonic_ns(), pattern(32 << 20)
    with oarlock.Session(4) as session:
        assert session.call(digest, session.scatter([array] * 4)).gather() == [digest(array)] * 4
    assert len(set(senders)) <= 2


def test_a_push_narrows_when_its_session_starts_to_serve(senders, monkeypatch):
    start, array = Exchange.start, pattern(128 << 20)

    def issuing(exchange, request, pieces=None):
        session.send(int)
        session.send(int)  # One alone may only be freeing a value.
        start(exchange, request, pieces)

    monkeypatch.setattr(serving_detector, "_LINGER_S", 600)
    monkeypatch.setattr(courier, "_NEAR_RUN_CHUNKS", 1)
    monkeypatch.setattr(Exchange, "start", issuing)
    with oarlock.Session(2) as session:
        assert session.call(digest, session.scatter([array] * 2)).gather() == [digest(array)] * 2
    assert len(senders) >= 128
    assert sum(senders.count(thread) > 1 for thread in set(senders)) <= 2


def test_no_thread_stays_confined_after_a_push():
    def unconfined():
        threads = [thread.native_id for thread in threading.enumerate()]
        return all(os.sched_getaffinity(thread) == os.sched_getaffinity(0) for thread in threads)

    with oarlock.Session(2) as session:
        session.scatter([pattern(64 << 20)] * 2)
        until(lambda: unconfined() and all(session.call(unconfined).gather()))
