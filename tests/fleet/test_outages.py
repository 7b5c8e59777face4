"""A service comes back, and keeps its slots, through cuts, drains and rivals."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.placement.suspects import Suspects, blame_of
from oarlock.errors import Cause
from tests.fleet.split_networks import comes_true, supervise
from tests.host.test_environments import permitted, private_network
from tests.support import sessions as rig
from tests.support.fleet import agent, cli, host_paused, hosts_of, leased, state_of, until
from tests.support.processes import part_of

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("patient_placement")]


def holds(scenario, folder):
    network = private_network(folder, "127.0.0.1 localhost\n")
    needs = "ip link add type veth && ip link add type bridge && ip rule add sport 1 blackhole && nsenter -V"
    permitted(*network, "sh", "-c", needs, "sh")
    source = f"from tests.fleet import split_networks; print(split_networks.{scenario}())"
    with rig.python(source, under=network, env=rig.environment(OARLOCK_PLAINTEXT="1")) as program:
        status, out, err = program.finish(280)
    if status:
        raise RuntimeError(err)
    return out.split() == ["True"]


def test_a_service_leaves_a_host_whose_firewall_hides_its_store(tmp_path):
    assert holds("leaves_a_firewalled_store", tmp_path)


def test_a_service_finds_room_on_one_side_of_a_split(tmp_path):
    assert holds("finds_room_within_one_rack", tmp_path)


def test_a_standby_takes_over_from_a_host_that_is_silent_only_to_the_controller(tmp_path):
    assert holds("switches_before_the_ending", tmp_path)


@contextlib.contextmanager
def rivals(hosts, count=1, job_s=None):
    """Sessions of one worker, which keep asking. Gives a list that grows with each that starts."""
    stop, started = threading.Event(), []

    def ask(delay_s):
        stop.wait(delay_s)
        while not stop.is_set():
            with contextlib.suppress(oarlock.OarlockError), oarlock.Session(1, hosts=hosts):
                started.append(True)
                stop.wait(job_s)

    with ThreadPoolExecutor(count) as pool:
        try:
            for number in range(count):
                pool.submit(ask, number * (job_s or 0) / count)
            yield started
        finally:
            stop.set()


def test_a_service_keeps_its_place_on_its_other_host_while_one_is_silent():
    failures = []
    with rig.fleet_of(1, 1) as hosts, supervise(2, hosts, on_failure=failures.append) as supervisor:
        first = state_of(supervisor)
        with rivals(hosts_of(first)[:1]) as started:
            with host_paused(part_of(first, "agent", 1).pid):
                until(lambda: any(isinstance(each, oarlock.FleetFull) for each in failures), 60)
            assert not started
            until(lambda: supervisor.serving, 60)


def test_a_crashed_replica_that_shares_a_host_keeps_its_slots():
    sessions = []
    with rig.fleet_of(2, 2, 2) as hosts, supervise(3, hosts, sessions.append, replicas=2) as supervisor:
        until(lambda: supervisor.serving == 2, 60)
        with rivals(hosts) as started:
            for count in range(3, 7):
                time.sleep(0.5)
                sessions[-1].on(0).send(os._exit, 1)
                until(lambda count=count: started or (len(sessions) >= count and supervisor.serving == 2), 60)
                assert not started


def test_a_service_with_nowhere_to_go_from_a_drain_outlasts_a_silence_of_its_other_host():
    failures = []
    with rig.fleet_of(1, 1) as hosts, supervise(2, hosts, on_failure=failures.append) as supervisor:
        first = state_of(supervisor)
        cli("drain", hosts_of(first)[0])
        with host_paused(part_of(first, "agent", 1).pid):
            until(lambda: first.ending, 30)
            failures.clear()
            until(lambda: sum(isinstance(each, oarlock.FleetFull) for each in failures) > 1, 90)
        assert comes_true(lambda: supervisor.serving, 15)


def test_small_sessions_do_not_starve_a_replacement():
    with (
        rig.fleet_of(3, 3) as hosts,
        supervise(3, hosts, patience_s=10, placement_timeout_s=10) as supervisor,
    ):
        state_of(supervisor)
        with rivals(hosts, 3, 2) as started:
            until(lambda: len(started) > 3, 60)
            supervisor.replace()


def test_a_service_that_can_no_longer_fit_lets_others_have_its_idle_host(monkeypatch):
    monkeypatch.setattr("oarlock._controller.supervision.builder._STAY_S", 0.5)
    failures = []
    with (
        rig.fleet_of(1, 1) as hosts,
        supervise(2, hosts, on_failure=failures.append, placement_timeout_s=8) as supervisor,
    ):
        first = state_of(supervisor)
        os.kill(part_of(first, "agent", 1).pid, signal.SIGKILL)
        until(lambda: leased(hosts_of(first)[:1]) == [0], 60)
        with oarlock.Session(1, hosts=hosts_of(first)[:1], placement_timeout_s=4):
            assert not supervisor.serving


def test_closing_a_service_that_is_down_empties_its_draining_host():
    failures = []
    with rig.fleet_of(1, 1) as hosts:
        with supervise(2, hosts, on_failure=failures.append, placement_timeout_s=0.1) as supervisor:
            first = state_of(supervisor)
            cli("drain", drained := hosts_of(first)[0])
            os.kill(part_of(first, "agent", 1).pid, signal.SIGKILL)
            until(lambda: any(isinstance(each, oarlock.SessionEnded) for each in failures[:-2]), 60)
            assert leased([drained]) == [1]
        until(lambda: leased([drained]) == [0], 4)  # It would lapse after 6.5 s.


def test_starts_change_sides_once_the_stores_side_of_a_split_has_no_more_hosts():
    suspects, tried = Suspects(), []
    for _ in range(4):
        tried.append(hosts := "".join(sorted("aXbYZ", key=lambda host: blame_of(host, suspects))[:3]))
        joins = {host: host.islower() == hosts[0].islower() for host in hosts}
        suspects.blame_for_start(Cause.of(oarlock.StoreLost, "cut off").error(""), hosts[0], joins)
    assert tried == ["aXb", "abY", "abZ", "abX"]
    assert min(blame_of(host, suspects) for host in "ab") > max(blame_of(host, suspects) for host in "XYZ")


def test_a_host_that_keeps_missing_the_store_gives_way_to_one_that_failed_long_ago():
    (suspects := Suspects()).add("c", 5)
    for _ in range(4):
        hosts = sorted(sorted("abcx", key=lambda host: blame_of(host, suspects))[:3])
        joins = {host: host != "x" for host in hosts}
        suspects.blame_for_start(Cause.of(oarlock.StoreLost, "cut off").error(""), hosts[0], joins)
    assert max("abcx", key=lambda host: blame_of(host, suspects)) == "x"


def test_a_service_that_is_down_may_have_more_of_a_host_whose_drain_is_undone(tmp_path, monkeypatch):
    def undo_between_attempts(error):
        if isinstance(error, oarlock.FleetFull):
            kept.extend(leased(hosts[:1]))
            cli("drain", hosts[0], "--undo")
            until(lambda: not any(each.draining for each in supervisor._builder.drained.kept), 30)
            comes_true(lambda: leased(hosts[:1]) == [0], 3)

    kept, path = [], tmp_path / "hosts"
    options = {"hosts": path, "on_failure": undo_between_attempts, "placement_timeout_s": 0.1}
    monkeypatch.setattr("oarlock._controller.supervision.jobs._HUNG_S", 600)
    with rig.fleet_of(2, 1) as hosts, oarlock.Supervisor(lambda session: session, 2, **options) as supervisor:
        path.write_text(f"{hosts[0]} slots=1\n{hosts[1]}")
        first = state_of(supervisor)
        path.write_text("\n".join(hosts))
        supervisor._scheduler._planner._spare_backoff._until = float("inf")  # No move while it serves.
        cli("drain", hosts[0])
        os.kill(part_of(first, "agent", 1).pid, signal.SIGKILL)
        until(lambda: first.ending and supervisor.serving, 60)
        assert kept == [1]


def test_an_error_of_set_up_costs_a_service_no_slots_of_a_pending_drain():
    def set_up(session):
        if errors:
            raise errors.pop()
        return session

    errors, failures = [], []
    with rig.fleet_of(1) as hosts, supervise(1, hosts, set_up, on_failure=failures.append) as supervisor:
        first = state_of(supervisor)
        cli("drain", hosts[0])
        until(lambda: failures, 60)
        errors.append(OSError())
        first.send(os._exit, 1)
        until(lambda: supervisor._scheduler.is_suspended and not supervisor._roster.spent, 60)
        until(lambda: not supervisor._scheduler.enders, 60)
        until(lambda: supervisor.serving, 30)


def test_one_of_several_replicas_returns_to_its_draining_host(tmp_path):
    def set_up(session):
        session.call(lambda: 1 / ("IS_SPARE" not in os.environ)).gather()
        sessions.append(session)

    sessions, path = [], tmp_path / "hosts"
    with (
        rig.fleet_of(1, 1, 1, 1) as hosts,
        agent("--slots", "1", env={**os.environ, "IS_SPARE": "1"}) as spare,
        oarlock.Supervisor(set_up, 2, hosts=path, replicas=2, on_failure=id) as supervisor,
    ):
        path.write_text("\n".join(hosts))
        until(lambda: supervisor.serving == 2, 60)
        path.write_text("\n".join([*hosts, spare.host]))
        cli("drain", hosts[0])
        until(lambda: sessions[2:] and supervisor.serving == 2, 60)
        assert hosts[0] in hosts_of(sessions[2])
