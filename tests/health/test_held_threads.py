"""A link owes nothing to a thread that is held while its process runs. A pause excuses nothing."""

import os
import time
from unittest.mock import Mock

import numpy as np
import pytest

import oarlock
from oarlock._controller import health
from oarlock._controller.transfer import connection_budget, sender
from oarlock._health.obligations import PeerClock
from oarlock._health.status_table import BEATS, StatusTable
from oarlock._health.stream_history import UNUSED, StreamHistory
from oarlock._os.memfd import memory_file
from oarlock._protocol.health import WorkerReport
from oarlock._protocol.spec import Node
from oarlock._store.unanswered import Unanswered


class Time:
    """A process's clock, with four heartbeats a second while it runs."""

    def __init__(self):
        self.now, self.beats = 100.0, 0

    def __call__(self):
        return self.now, self.beats

    def run(self, seconds, each_beat=bool):
        for _ in range(4 * seconds):
            self.now, self.beats = self.now + 0.25, self.beats + 1
            each_beat()

    def pause(self, seconds):
        self.now, self.beats = self.now + seconds, self.beats + 1


@pytest.mark.parametrize("is_polled", [True, False])
def test_a_push_is_owed_its_pauses_and_not_the_time_that_its_thread_is_held(is_polled, monkeypatch):
    clock = Time()
    monkeypatch.setattr(health, "now_ns", lambda: int(clock.now * 1e9))
    owed = health.Expectation(set(), clock, Mock(), [0])

    def silent_s():
        return clock.now - owed.owed_since_ns(600) / 1e9

    owed.is_polled = is_polled
    owed.start()
    clock.run(10)
    assert silent_s() == (before_s := 0 if is_polled else 10)
    owed.look()
    clock.run(1, owed.look)
    clock.pause(4)
    assert silent_s() == before_s + 5
    owed.look()
    clock.run(100)
    assert silent_s() == before_s + 5
    clock.run(1000)
    assert silent_s() == 1115 - 600


@pytest.mark.parametrize("is_dial", [False, True])
def test_a_thread_that_is_held_between_all_its_looks_cannot_hide_a_silent_link(is_dial, monkeypatch):
    """The first hold may have come before its request, and the last after the answer."""
    clock = Time()
    monkeypatch.setattr(health, "now_ns", lambda: int(clock.now * 1e9))
    owed = health.Expectation(set(), clock, Mock(), [0])
    owed.is_polled, owed.is_dial = True, is_dial
    owed.start()
    for _ in range(9):
        clock.run(1)
        owed.look()
    assert clock.now - owed.owed_since_ns(600) / 1e9 == (0 if is_dial else 7)


def test_a_relay_dates_a_workers_oldest_request_even_before_the_worker_has_looked():
    clock, fd = Time(), memory_file("table")
    row = StatusTable(fd, Node("host", "", 0, 1), 1).rows[0]
    os.close(fd)
    requests = Unanswered(clock, row.show_store_silence)

    def silent_s():
        row.words[BEATS] = clock.beats
        return clock.now - row.store_owes_since_ns(int(clock.now * 1e9)) / 1e9

    requests.begin("held", 0)
    clock.pause(4)
    assert silent_s() == 4
    requests.look("held")
    requests.begin("polled", 0)
    clock.run(2, lambda: requests.look("polled"))
    assert silent_s() == 4
    clock.run(4, lambda: requests.look("polled"))
    assert silent_s() == 6
    requests.end("polled")
    assert silent_s() == 4
    requests.end("held")
    assert silent_s() == 0


@pytest.mark.long
@pytest.mark.parametrize("step", ["reuse", "narrow", "send_chunks"])
def test_a_push_whose_thread_is_held_for_longer_than_a_links_limit_goes_on(step, monkeypatch):
    owner = connection_budget.ConnectionPool if step == "reuse" else sender
    original = getattr(owner, step)

    def held(*arguments):
        monkeypatch.undo()
        goal = reports[health._REPORTS] + 32
        while reports[health._REPORTS] < goal and not session.ending:
            time.sleep(0.05)
        return original(*arguments)

    with oarlock.Session(1, transport="pipe") as session:
        reports = session._generation.health._words
        monkeypatch.setattr(owner, step, held)
        assert session.call(np.sum, session.put(np.ones(2 << 20, np.uint8))).get() == 2 << 20
        assert getattr(owner, step) is original


@pytest.mark.parametrize(("beats", "is_held"), [(2, False), (16, True)], ids=["paused", "held"])
def test_a_worker_whose_heartbeat_wakes_first_from_a_pause_is_not_taken_for_held(beats, is_held):
    history = StreamHistory(0, 0, PeerClock(0))
    history.observe(WorkerReport(0, 10**12, 10**12, [], beats=100), UNUSED, False)
    history.observe(WorkerReport(0, 10**12 + 4 * 10**9, 10**12, [], beats=100 + beats), UNUSED, False)
    assert history.is_held == is_held
    history.observe(WorkerReport(0, 10**12 + 6 * 10**9, 10**12, [], beats=108 + beats), UNUSED, False)
    assert history.is_held
