"""A host offers slots when it can start workers, and only then."""

import re
import shutil
import urllib.request
from pathlib import Path

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import agent, hosts_of, status_of

pytestmark = pytest.mark.usefixtures("patient_placement")


def test_an_upgraded_host_is_skipped_until_its_agent_restarts(tmp_path):
    shutil.copytree(Path(oarlock.__file__).parent, tmp_path / "oarlock")
    version = tmp_path / "oarlock/_version.py"
    with agent("--slots", "1", env=rig.environment(tmp_path)) as upgraded, rig.fleet_of(1) as others:
        version.write_text((text := version.read_text()).replace(oarlock.__version__, "99.0"))
        with oarlock.Session(1, hosts=[upgraded.host, *others]) as session:
            assert hosts_of(session) == others
        assert "restart the agent" in status_of(upgraded.host).problem
        version.write_text(text)
        assert status_of(upgraded.host).free == 1


def test_a_preload_that_asks_for_too_much_harms_only_its_own_session(tmp_path, monkeypatch):
    (tmp_path / "greedy.py").write_text("table = bytearray(1 << 60)")
    monkeypatch.syspath_prepend(tmp_path)
    with agent("--slots", "1", "--http", "127.0.0.1:0") as host:
        with pytest.raises(oarlock.OutOfResources, match=r"greedy\.py"):
            oarlock.Session(1, hosts=[host.host], preload=["greedy"])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{host.http}/metrics") as page:
            assert re.search(rb"^oarlock_launch_failures_total 0", page.read(), re.MULTILINE)


def test_a_preload_may_print_though_the_agents_log_is_full(tmp_path, monkeypatch):
    (tmp_path / "chatty.py").write_text("import sys\nprint('loading', file=(log := sys.stderr), flush=True)")
    monkeypatch.syspath_prepend(tmp_path)
    with (
        open("/dev/full", "w") as full,
        agent("--slots", "1", stderr=full) as host,
        oarlock.Session(1, hosts=[host.host], preload=["chatty"]) as session,
    ):
        assert session.call(lambda: __import__("chatty").log.write("ok\n")).get() == 3
