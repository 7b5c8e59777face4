"""Every documented metric has the right value as an agent's state changes."""

import os
import re
import resource
import socket
import sys
from pathlib import Path

import numpy as np
import pytest
import rig
from fleet_rig import agent, cli, paused, running, until
from test_fleet_operation import descriptors, metrics
from test_shards_kept import entries

import oarlock
from oarlock.wire.handshake import split_address

DOCUMENTED = re.findall(r"`oarlock_(\w+)`", (Path(__file__).parents[1] / "docs/fleet.md").read_text())


@pytest.fixture
def host():
    with agent("--slots", "4", "--http", "127.0.0.1:0") as process:
        yield process


def becomes(host, **values):
    """Waits until these metrics have these values, and all others those of a new agent."""
    wanted = dict.fromkeys(DOCUMENTED, 0) | dict(slots=4, slots_free=4, healthy=1) | values

    def shown():
        return {name[8:]: value for name, value in metrics(host.http).items() if name.startswith("oarlock_")}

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
            becomes(host, launches_total=1, lapsed_leases_total=1)


def test_metrics_count_a_failed_launch(host):
    limits, used = resource.prlimit(host.pid, resource.RLIMIT_NOFILE), descriptors(host)
    # Room for a lease and a launch's connection, but for no more.
    spare = [fd for fd in range(max(used) + 3) if fd not in used]
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (spare[1] + 1, limits[1]))
    with pytest.raises(oarlock.HostLost):
        oarlock.Session(1, hosts=[host.host])
    until(lambda: metrics(host.http)["oarlock_healthy"] == 0)
    assert metrics(host.http)["oarlock_slots_free"] == 0
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, limits)
    until(lambda: metrics(host.http)["oarlock_healthy"] == 1)
    assert [metrics(host.http)[f"oarlock_{name}_total"] for name in ("launches", "launch_failures")] == [0, 1]
