"""Every documented metric has the right value as an agent's state changes."""

import functools
import os
import re
import resource
import socket
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

import oarlock
from oarlock._io.handshake import split_address
from tests.fleet.test_operation import descriptors, get, metrics
from tests.support import sessions as rig
from tests.support.fleet import agent, cli, paused, running, until
from tests.transfer.test_shards_kept import entries

DOCUMENTED = re.findall(
    r"`oarlock_(?!rank_)(\w+)`", (Path(__file__).parents[2] / "docs/fleet.md").read_text()
)


@pytest.fixture
def host():
    with agent("--slots", "4", "--save-mib", "1", "--http", "127.0.0.1:0") as process:
        yield process


def becomes(host, **values):
    """Waits until these metrics have these values, and all others without labels those of a new agent."""
    wanted = (
        dict.fromkeys(DOCUMENTED, 0)
        | dict(slots=4, slots_free=4, healthy=1, saved_capacity_bytes=1 << 20)
        | values
    )

    def shown():
        found = re.findall(r"^oarlock_(\w+) (.*)", get(host.http, "/metrics")[1], re.M)
        return {name: float(value) for name, value in found}

    try:
        until(lambda: shown() == wanted, 15)
    except AssertionError:
        assert shown() == wanted


def test_metrics_follow_leases_generations_shards_and_a_drain(host):
    becomes(host)
    with oarlock.Session(2, hosts=[host.host]) as first, oarlock.Session(1, hosts=[host.host]) as second:
        both = dict(slots_leased=3, slots_free=1, leases=2)
        becomes(host, **both, workers=3, launches_total=2)
        second.put(np.ones(rig.MB, "uint8"), keep=True)
        (path,) = until(lambda: entries(host.pid)).values()
        kept = dict(kept_bytes=path.stat().st_size)
        first.send(os._exit, 1)
        becomes(host, **both, **kept, workers=1, launches_total=2)
        with first.restart():
            becomes(host, **both, **kept, workers=3, launches_total=3)
    becomes(host, **kept, launches_total=3)
    cli("drain", host.host)
    becomes(host, **kept, launches_total=3, draining=1, slots_free=0)


def test_metrics_and_status_show_a_slow_rank_under_the_name_of_its_session(host, tmp_path):
    def step():
        if not (tmp_path / "enough").exists():
            time.sleep(0.2 if oarlock.rank() == 1 else 0.1)
        oarlock.barrier()

    name = 'my "model" [bold] \\ {x}'
    with oarlock.Session(3, hosts=[host.host], name=name) as session:
        for _ in range(45):
            session.send(step)
        session.sync()
        seconds = {
            (sample.name.split("_")[2], sample.labels["rank"]): sample.value
            for family in text_string_to_metric_families(get(host.http, "/metrics")[1])
            for sample in family.samples
            if sample.labels.get("session") == name and "rank" in sample.labels
        }
        for _ in range(500):  # However long the command line takes to start, it sees these.
            session.send(step)
        status = functools.partial(cli, "status", name, "--hosts", host.host)
        assert until(lambda: re.findall(r"rank (\d) on .* slower", status().stdout), 30) == ["1"]
        (tmp_path / "enough").touch()
    assert seconds["computing", "1"] > 1.5 * seconds["computing", "0"] > 3
    assert seconds["waiting", "0"] > 3 > seconds["waiting", "1"]
    ended = cli("status", name, "--hosts", host.host)
    assert "ended with SessionClosed" in ended.stderr


def test_metrics_count_dropped_connections(host, monkeypatch):
    socket.create_connection(split_address(host.host)).close()
    monkeypatch.setenv("OARLOCK_TOKEN", "another")
    assert cli("status", "--hosts", host.host).returncode == 1
    becomes(host, dropped_connections_total=2)


@pytest.mark.long
def test_metrics_count_a_lease_that_lapses(host):
    program = (
        f"import oarlock, time; oarlock.Session(2, hosts=[{host.host!r}]); print(flush=True); time.sleep(99)"
    )
    with running([sys.executable, "-c", program]) as controller:
        controller.stdout.readline()
        with paused(controller.pid):
            try:
                becomes(host, launches_total=1, lapsed_leases_total=1)
            finally:
                assert controller.poll() is None, "a controller's death ends its lease without a lapse"


def test_metrics_count_a_failed_launch(host):
    limits, used = resource.prlimit(host.pid, resource.RLIMIT_NOFILE), descriptors(host)
    # Room for a reservation and a launch's connection, but for no more.
    spare = [fd for fd in range(max(used) + 3) if fd not in used]
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (spare[1] + 1, limits[1]))
    with pytest.raises(oarlock.OutOfResources, match="RLIMIT_NOFILE"):
        oarlock.Session(1, hosts=[host.host])
    until(lambda: metrics(host.http)["oarlock_healthy"] == 0)
    assert metrics(host.http)["oarlock_slots_free"] == 0
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, limits)
    until(lambda: metrics(host.http)["oarlock_healthy"] == 1)
    assert [metrics(host.http)[f"oarlock_{name}_total"] for name in ("launches", "launch_failures")] == [0, 1]
