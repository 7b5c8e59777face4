"""Known faults of supervisors. docs/known-issues.md describes each."""

import threading
import time

import pytest

import oarlock
from tests.support.fleet import cli, hosts_of
from tests.support.processes import Process, until

pytestmark = pytest.mark.long


def noting(sessions):
    return lambda session: sessions.append(session) or session


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing moves a standby that shares a host")
def test_a_standby_returns_to_its_own_host_after_a_drain_is_undone():
    sessions = []
    with (
        oarlock.local_fleet(2, 2) as fleet,
        oarlock.Supervisor(noting(sessions), 1, hosts=fleet.hosts, standby=1, on_failure=id) as supervisor,
    ):
        supervisor.current()
        until(lambda: len(sessions) == 2, 60)
        cli("drain", other := hosts_of(sessions[1])[0])
        until(lambda: len(sessions) == 3, 60)
        cli("drain", other, "--undo")
        until(lambda: any(hosts_of(each) == [other] and not each.ending for each in sessions[2:]), 10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="none is built beside a retiring local session")
def test_a_local_supervisor_has_a_standby_soon_after_a_replacement():
    sessions = []
    with oarlock.Supervisor(noting(sessions), 1, standby=1, retire_timeout_s=600) as supervisor:
        supervisor.current()
        until(lambda: len(sessions) == 2, 60)
        new = supervisor.replace()
        until(lambda: sessions[-1] is not new, 10)


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="it first waits for a set-up that it then discards"
)
def test_a_replacement_is_not_charged_with_the_old_standbys_set_up():
    begun = []

    def set_up(session):
        begun.append(session)
        time.sleep(7)

    with oarlock.Supervisor(set_up, 1, standby=1, patience_s=12) as supervisor:
        supervisor.current()
        until(lambda: len(begun) == 2, 60)
        supervisor.replace()
        assert len(begun) >= 3


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="an abandoned attempt's error is dropped")
def test_the_ending_of_a_set_up_that_seemed_hung_is_reported():
    sessions, failures, has_returned = [], [], threading.Event()

    def set_up(session):
        sessions.append(session)
        if len(sessions) == 2:
            time.sleep(7)
            Process(session.members[0].pid).kill()
            time.sleep(2)
            has_returned.set()

    with oarlock.Supervisor(set_up, 1, on_failure=failures.append) as supervisor:
        supervisor.current()
        supervisor.replace()
        has_returned.wait(60)
        until(lambda: failures, 5)
