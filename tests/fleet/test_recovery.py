"""Restarts that replace lost hosts, and the supervisor."""

import contextlib
import itertools
import os
import signal
import threading
import time

import pytest

import oarlock
from oarlock._controller.placement.reservation import ANSWER_S
from tests.support.fleet import (
    agent,
    check_serves,
    host_paused,
    hosts_of,
    kept_address,
    leased,
    paused,
    state_of,
    until,
)


@pytest.fixture
def fleet():
    with oarlock.local_fleet(4, 2) as fleet:
        yield fleet


@pytest.mark.parametrize("lost", [0, 1])
@pytest.mark.usefixtures("patient_placement")
def test_a_dead_host_is_replaced_and_survivors_keep_their_ranks(fleet, lost):
    with oarlock.Session(5, hosts=fleet.hosts) as session:
        before = hosts_of(session)
        os.kill(fleet.pids[lost], signal.SIGKILL)
        assert until(lambda: session.ending).host == fleet.hosts[lost]
        with session.restart() as session:
            check_serves(session)
            assert hosts_of(session) == [fleet.hosts[3] if h == fleet.hosts[lost] else h for h in before]


def test_silent_hosts_are_not_waited_for_a_second_time(fleet):
    with oarlock.Session(4, hosts=fleet.hosts) as session:
        used = [host in hosts_of(session) for host in fleet.hosts]
        with host_paused(*itertools.compress(fleet.pids, used)):
            until(lambda: session.ending)
            start = time.monotonic()
            session = session.restart()
            assert time.monotonic() - start < ANSWER_S
        with session:
            check_serves(session)
            until(lambda: leased(fleet.hosts) == [0 if was_used else 2 for was_used in used])


@pytest.mark.usefixtures("patient_placement")
def test_a_frozen_agent_is_replaced_and_frees_its_slots_when_it_wakes(fleet):
    with oarlock.Session(4, hosts=fleet.hosts) as session:
        with paused(fleet.pids[1]):
            session = session.restart()
        with session:
            check_serves(session)
            until(lambda: leased(fleet.hosts) == [2, 0, 2, 0])


def test_a_failed_restart_holds_nothing_and_can_be_retried_on_a_restarted_agent():
    with (
        kept_address() as address,
        agent("--slots", "2") as first,
        agent("--slots", "2", listen=address) as second,
    ):
        hosts = [first.host, second.host]
        session = oarlock.Session(4, hosts=hosts, placement_timeout_s=0.5)
        before = hosts_of(session)
        second.kill()
        second.wait()
        with pytest.raises(oarlock.FleetFull, match=f"to replace {second.host}"):
            session.restart()
        assert leased(hosts[:1]) == [0]
        with agent("--slots", "2", listen=second.host), session.restart() as session:
            assert hosts_of(session) == before
            check_serves(session)


def test_a_lost_part_can_join_a_host_that_the_session_already_uses():
    with oarlock.local_fleet(2, 3) as fleet:
        with oarlock.Session(1, hosts=fleet.hosts[:1]), oarlock.Session(2, hosts=fleet.hosts[1:]):
            session = oarlock.Session(3, hosts=fleet.hosts)
        assert hosts_of(session) == [fleet.hosts[0], *fleet.hosts]
        os.kill(fleet.pids[1], signal.SIGKILL)
        until(lambda: session.ending)
        with session.restart() as session:
            assert hosts_of(session) == [fleet.hosts[0]] * 3
            check_serves(session)
            assert session.put(bytes(4 << 20), keep=True).gather() == [bytes(4 << 20)] * 3


@pytest.mark.usefixtures("patient_placement")
def test_a_lost_part_is_never_split(fleet):
    with contextlib.ExitStack() as stack:
        for host in fleet.hosts[1:]:
            stack.enter_context(oarlock.Session(1, hosts=[host]))
        session = oarlock.Session(2, hosts=fleet.hosts, placement_timeout_s=0.3)
        os.kill(fleet.pids[0], signal.SIGKILL)
        until(lambda: session.ending)
        with pytest.raises(oarlock.FleetFull, match="2 slots are needed on one host"):
            session.restart()


def test_the_supervisor_sets_up_each_generation_and_replays_nothing(tmp_path):
    failures, log = [], tmp_path / "log"

    def note(text):
        with log.open("a") as file:
            file.write(text)

    def set_up(session):
        session.send(note, "set-up ")
        return session

    with oarlock.Supervisor(set_up, 1, on_failure=failures.append) as supervisor:
        first = state_of(supervisor)
        assert state_of(supervisor) is first
        with pytest.raises(oarlock.WorkerLost):
            first.call(lambda: (note("command "), os._exit(1))).get()
        second = state_of(supervisor)
        check_serves(second)
    assert log.read_text() == "set-up command set-up "
    assert [type(error) for error in failures] == [oarlock.WorkerLost]
    assert isinstance(second.ending, oarlock.SessionClosed)
    with pytest.raises(RuntimeError, match="closed"):
        state_of(supervisor)


def test_the_supervisor_backs_off_and_gives_up():
    attempts = []

    def set_up(session):
        attempts.append(session.generation)
        session.send(os._exit, 1)

    with oarlock.Supervisor(set_up, 1, patience_s=2, on_failure=lambda _: None) as supervisor:
        with pytest.raises(oarlock.WorkerLost):
            state_of(supervisor)
        # The least back-off is 0, 0.05, 0.1, 0.2, 0.4, 0.8 and 1.6 s.
        assert len(set(attempts)) == len(attempts) <= 8


def test_the_supervisor_raises_a_bug_in_the_set_up_at_once():
    divisors = [1, 0]
    with oarlock.Supervisor(lambda session: session.call(divmod, 7, divisors.pop()), 1) as supervisor:
        with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
            state_of(supervisor)
        assert state_of(supervisor).get() == (7, 0)


def test_closing_the_supervisor_ends_its_wait_for_a_full_fleet(fleet):
    failed = threading.Event()
    supervisor = oarlock.Supervisor(id, 9, hosts=fleet.hosts, on_failure=lambda _: failed.set())
    closer = threading.Thread(target=lambda: (failed.wait(30), supervisor.close()))
    closer.start()
    with pytest.raises(RuntimeError, match="closed"):
        state_of(supervisor)
    closer.join()
