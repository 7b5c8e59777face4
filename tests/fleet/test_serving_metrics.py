"""Trouble in serving leaves a trace, at the agents' port and in `oarlock.metrics()`."""

import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

import oarlock
from oarlock._metrics.families import serving_families, text_of
from oarlock._metrics.totals import KEPT_NAMES, KEPT_S, OTHERS, Past, Totals, highest, with_peaks
from oarlock.errors import Cause
from tests.fleet.test_operation import get
from tests.support.fleet import agent, cli, state_of, until

ROOT = Path(__file__).parents[2]
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")


@pytest.fixture(scope="module")
def agents():
    options = "--slots", "4", "--http", "127.0.0.1:0"
    with agent(*options) as first, agent(*options) as second:
        yield first, second


class Service:
    """One session name, as the controller and the agents show it."""

    def __init__(self, agents):
        self.name = f'é "x"}} 1 \\n {{{{y}}}} # {secrets.token_hex(4)} \\'
        self.agents, self.options = agents, dict(name=self.name, hosts=[each.host for each in agents])

    def pages(self):
        return [get(each.http, "/metrics")[1] for each in self.agents]

    def shown(self, metric, combine=sum, **labels):
        """In the controller, and over the agents."""
        found = (
            values(pages, metric, session=self.name, **labels)
            for pages in ([oarlock.metrics()], self.pages())
        )
        return [combine(each) if each else None for each in found]

    def becomes(self, metric, wanted, combine=sum, **labels):
        try:
            until(lambda: self.shown(metric, combine, **labels) == [wanted] * 2, 60)
        except AssertionError:
            assert self.shown(metric, combine, **labels) == [wanted] * 2


@pytest.fixture
def service(agents):
    return Service(agents)


def values(pages, metric, **labels):
    return [
        sample.value
        for page in pages
        for family in text_string_to_metric_families(page)
        for sample in family.samples
        if sample.name == f"oarlock_{metric}" and labels.items() <= sample.labels.items()
    ]


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.01)


def test_a_backlog_shows_while_it_lasts_and_after_its_session_has_gone(service, tmp_path):
    with oarlock.Session(5, **service.options) as session:
        stream = session.stream()
        for _ in range(400):
            stream.call(wait_for, str(tmp_path / "go")).fetch()
        service.becomes("backlog_commands", 400, stream="1")
        until(lambda: min(service.shown("backlog_oldest_seconds", stream="1")) > 0)
        time.sleep(0.25)
        (tmp_path / "go").touch()
    service.becomes("command_seconds_count", 400, stream="1")
    assert service.shown("command_seconds_bucket", stream="1", le="0.25") == [0, 0]
    assert min(service.shown("command_seconds_sum", stream="1")) > 400 * 0.25
    assert service.shown("backlog_commands") == [0, 0]
    assert service.shown("backlog_peak_commands", stream="1") == [400, 400]


def test_commands_that_wait_in_the_controller_and_are_withdrawn_leave_a_trace(service, tmp_path):
    with oarlock.Session(1, depth=1, **service.options) as session:
        session.call(wait_for, str(tmp_path / "go")).fetch()
        session.call(int).fetch()
        for future in [session.call(int).fetch() for _ in range(398)]:
            assert future.cancel()
        with session.deadline(0.01), pytest.raises(oarlock.Expired):
            session.call(int).get()
        service.becomes("withdrawals_total", 1, reason="expired")
        service.becomes("withdrawals_total", 398, reason="cancelled")
        service.becomes("backlog_commands", 2)
        time.sleep(0.25)
        (tmp_path / "go").touch()
    service.becomes("command_seconds_count", 2)
    assert service.shown("backlog_peak_commands") == [400, 400]
    assert service.shown("command_seconds_bucket", le="0.25") == [0, 0]


def test_a_busy_rank_does_not_count_against_commands_for_others(service, tmp_path):
    with oarlock.Session(2, **service.options) as session:
        session.on(0).send(wait_for, str(tmp_path / "go"))
        for _ in range(10):
            session.on(1).call(int).get()
        service.becomes("command_seconds_count", 10)
        assert service.shown("backlog_commands") == [1, 1]
        (tmp_path / "go").touch()


def test_a_killed_worker_is_counted_and_a_restart_resets_nothing(service):
    began = time.time()
    with oarlock.Session(2, **service.options) as session:
        assert service.shown("endings_total", cause="WorkerLost") == [0, 0]
        os.kill(session.call(os.getpid).get(), signal.SIGKILL)
        service.becomes("endings_total", 1, cause="WorkerLost")
        with session.restart() as restarted:
            restarted.send(int)
    service.becomes("endings_total", 2)
    service.becomes("command_seconds_count", 2)
    assert service.shown("endings_total", cause="WorkerLost") == [1, 1]
    assert all(
        began < at < time.time() for at in service.shown("last_ending_timestamp_seconds", cause="WorkerLost")
    )


def test_the_agents_show_an_ending_that_took_a_sessions_only_agent(service, tmp_path):
    with agent("--slots", "1") as lost:
        (hosts := tmp_path / "hosts").write_text(lost.host)
        with oarlock.Supervisor(lambda session: session, 1, name=service.name, hosts=hosts) as supervisor:
            first = state_of(supervisor)
            hosts.write_text("\n".join(service.options["hosts"]))
            lost.kill()
            until(lambda: first.ending and state_of(supervisor) is not first, 60)
            until(lambda: service.shown("last_ending_timestamp_seconds")[1], 3)


def test_replicas_and_switches_follow_a_loss_a_replacement_and_a_resize(service):
    (may_set_up := threading.Event()).set()

    def set_up(session):
        may_set_up.wait(120)
        return session

    with oarlock.Supervisor(set_up, 1, replicas=2, **service.options) as supervisor:
        with supervisor.use() as session:
            pid = session.members[0].pid
        service.becomes("replicas_serving", 2, min)
        may_set_up.clear()
        os.kill(pid, signal.SIGKILL)
        service.becomes("replicas_serving", 1, max)
        service.becomes("replicas_wanted", 2, max)
        may_set_up.set()
        service.becomes("switches_total", 1, reason="ended")
        supervisor.replace()
        service.becomes("switches_total", 2, reason="replaced")
        for replicas in (1, 2):
            supervisor.resize(replicas)
            service.becomes("replicas_serving", replicas, max)
        service.becomes("switches_total", 3)
    service.becomes("replicas_wanted", None)
    assert service.shown("switches_total") == [3, 3]


def test_failing_commands_standbys_versions_waiting_requests_and_a_blocked_update_are_shown(service):
    def hold(_):
        assert not is_held.is_set() or go.wait(120)

    is_held, go, version = threading.Event(), threading.Event(), 'v"1"\n\udc80'
    with (
        ThreadPoolExecutor(2) as pool,
        oarlock.Supervisor(lambda session: session, 1, standby=1, **service.options) as supervisor,
    ):
        state_of(supervisor)
        service.becomes("standbys_ready", 1, max)
        with supervisor.use() as session:
            with pytest.raises(oarlock.CommandError):
                session.call(abs, session.call(divmod, 1, 0)).get()
            service.becomes("command_failures_total", 1)
            updating = pool.submit(supervisor.update, hold, version=version)
            until(lambda: min(service.shown("update_blocked_seconds", max)) > 1, 60)
            is_held.set()
        until(lambda: supervisor._roster.serving[0].is_updating, 60)
        request = pool.submit(state_of, supervisor)
        service.becomes("requests_waiting", 1, max)
        service.becomes("replicas_open", 0, max)
        go.set()
        assert request.result() is session and not updating.result()
        supervisor.update(bool)
        service.becomes("version_replicas", 1, max, version='v"1"\n\\udc80')
        for metric, wanted in ("requests_waiting", 0), ("update_blocked_seconds", 0), ("replicas_open", 1):
            service.becomes(metric, wanted, max)


def test_leaving_a_drained_host_is_a_switch(service):
    with oarlock.Supervisor(lambda session: session.members[0].host, 1, **service.options) as supervisor:
        cli("drain", host := state_of(supervisor))
        try:
            service.becomes("switches_total", 1, reason="draining")
        finally:
            cli("drain", "--undo", host).check_returncode()


@pytest.mark.parametrize(
    ("command", "reason"),
    [((divmod, 1, 0), "failed_update"), ((os._exit, 1), "ended")],
    ids=["error", "exit"],
)
def test_an_update_that_fails_counts_as_a_fault_only_if_it_loses_a_worker(service, command, reason):
    with oarlock.Supervisor(lambda session: session, 1, **service.options) as supervisor:
        with pytest.raises(oarlock.OarlockError):
            supervisor.update(lambda session: session.send(*command))
        service.becomes("switches_total", 1)
        assert service.shown("switches_total", reason=reason) == [1, 1]


def test_a_local_supervisor_shows_that_it_has_no_replica_yet():
    name = secrets.token_hex(4)
    with oarlock.Supervisor(lambda _: oarlock.metrics(), 1, name=name) as supervisor:
        page = state_of(supervisor)
    assert [values([page], f"replicas_{what}", session=name) for what in ("wanted", "serving")] == [[1], [0]]


def test_each_agent_shows_its_link_to_the_other(service):
    def are_shown(metric):
        session.call(lambda: oarlock.allreduce(np.random.random(1 << 14))[0]).get()
        ends = zip(service.pages(), reversed(service.agents), strict=True)
        return all(
            sum(values([page], metric, session=service.name, peer=peer.host)) > 0 for page, peer in ends
        )

    with oarlock.Session(5, **service.options) as session:
        for metric in ("sent_bytes_per_second", "delivery_bytes_per_second", "round_trip_seconds"):
            until(lambda metric=metric: are_shown(f"link_{metric}"), 60)


def test_a_flood_of_names_makes_few_series_and_hides_no_fault():
    lost, closed = (Totals().ended(Cause(kind, ""), 123) for kind in ("WorkerLost", "SessionClosed"))
    past = (
        Past().plus("live", closed, {"live"}, 0).plus("gone", lost._replace(peaks={(0, 0): 400}), {"live"}, 0)
    )
    for index in range(1000):
        past = past.plus(f"job {index}", closed, {"live"}, 1)
    shown = past.beside([("live", Totals())], 2)
    page = [text_of(serving_families(shown, 2)).decode()]
    assert len(shown) == KEPT_NAMES + 2
    assert values(page, "last_ending_timestamp_seconds", session=OTHERS, cause="WorkerLost") == [123]
    assert values(page, "backlog_peak_commands", session=OTHERS) == [400]
    assert past.beside([("live", Totals())], 2 + KEPT_S) == {"live": closed}


def test_a_peak_lasts_for_five_minutes():
    peaks = with_peaks({}, [400], 59)
    for now_s in range(60, 1000, 5):
        peaks = with_peaks(peaks, [3], now_s)
        assert highest(peaks, 0, now_s) == (400 if now_s <= 59 + 300 else 3)
    assert len(peaks) <= 6


@needs_promtool
def test_promtool_accepts_the_pages(service):
    with oarlock.Supervisor(lambda session: session.call(int).get(), 1, **service.options) as supervisor:
        state_of(supervisor)
        service.becomes("replicas_serving", 1)
        for page in (oarlock.metrics(), *service.pages()):
            subprocess.run(["promtool", "check", "metrics"], input=page.encode(), check=True)


@needs_promtool
def test_each_alert_fires_for_its_trouble():
    subprocess.run(["promtool", "check", "rules", ROOT / "examples/deploy/alerts.yaml"], check=True)
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/fleet/alerts_test.yaml"], check=True)
