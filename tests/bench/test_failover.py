"""`oarlock bench failover` reports waits over time, and impairs only what it may."""

import json
import math
import subprocess
import sys

import pytest
from typer.testing import CliRunner

from benchmarks.rack import Rack
from oarlock.bench.failover import _over_time
from oarlock.bench.subcommands import app
from tests.host.test_environments import permitted


def test_a_step_counts_where_it_was_due_and_a_lost_one_waits_for_ever():
    finished_s = [due_s + (0.01 if due_s < 5 else 0.02) for due_s in range(25)]
    finished_s[5:7] = math.inf, 30
    assert _over_time(finished_s, 1, 5) == {
        "next_step_after_s": pytest.approx(2.02),
        "p99_ms": math.inf,
        "quiet_p99_ms": 10,
        "p99_after_15_s_ms": 20,
        "p99_of_each_5_s_ms": [10, math.inf, 20, 20, 20],
    }


@pytest.mark.parametrize(("fault", "lack"), [("cpu", "cores"), ("link", "link")])
def test_a_fault_that_would_hit_the_whole_machine_is_refused(fault, lack):
    options = f"--workers 2 --standby 0 --size 1KiB --fault {fault} --json"
    result = CliRunner().invoke(app, ["failover", *options.split()])
    assert f"has no {lack} of its own" in json.loads(result.stdout)["error"]


def test_recovery_gets_back_to_serving_in_each_case():
    options = "--workers 2 --size 1KiB --warm-up 0 --duration 2 --rate 100 --case shadow --case kill --json"
    figures = json.loads(CliRunner().invoke(app, ["recovery", *options.split()]).stdout)
    assert all(0 < figures[f"{case}_next_step_after_s"] < math.inf for case in ("shadow", "kill")), figures


IMPAIR = """
import contextlib, os, subprocess, oarlock
from oarlock.bench.impairments import Victim

def rules():
    return session.call(subprocess.getoutput, "tc qdisc; nft list ruleset").get()

with oarlock.Session(1, hosts=[os.environ["OARLOCK_HOSTS"]]) as session:
    with contextlib.ExitStack() as undo:
        victim = Victim(session, undo)
        victim.throttle()(), victim.drop(2)()
        assert "rate 100Mbit" in (during := rules()) and "drop" in during, during
    assert "rate 1Gbit" in (after := rules()) and "drop" not in after, after
"""


def test_a_simulated_hosts_link_is_impaired_and_then_restored():
    needs = "ip link add type veth && ip link add type bridge && hash nsenter && hostname probe"
    needs += " && tc qdisc add dev lo root tbf rate 1gbit burst 128kb latency 50ms"
    needs += " && nft 'add table inet t; add chain inet t c; add rule inet t c numgen random mod 2 0 drop'"
    permitted("unshare", "-Urnmuipf", "--mount-proc", "sh", "-c", needs)
    rack = Rack(hosts=1, cores=1, slots=1, gbit=1, agents="plain")
    subprocess.run([*rack.prefix(), sys.executable, "-c", IMPAIR], check=True)
