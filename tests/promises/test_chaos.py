"""A sample of the seeded fault runs, and proof that each of their checks can fail."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import oarlock
from chaos import checks, plan, planted_bugs, sweep, traffic, work
from chaos.checks import store
from chaos.cluster import ROOT
from chaos.hangs import HANGS
from chaos.record import History

CORES = len(os.sched_getaffinity(0))
JOBS = min(max(CORES // 2, 2), 6)  # A run mostly waits.
pytestmark = [pytest.mark.long, pytest.mark.timeout(900)]


def run_all(plans, folder):
    folders = [folder / str(index) for index in range(len(plans))]
    with ThreadPoolExecutor(JOBS) as pool:
        return list(pool.map(partial(sweep.run, own_session=True), plans, folders))


def first_small_plan_of_each(key):
    chosen = {}
    for drawn in (plan.draw(seed) for seed in range(5000)):
        if drawn["workers"] <= 4:
            chosen.setdefault(key(drawn), drawn)
    return chosen


def assert_all_pass(plans, folder):
    outcomes = zip(plans, run_all(plans, folder), strict=True)
    for drawn, verdict in outcomes:
        assert not verdict["violations"], f"seed {drawn['seed']}, {plan.summary(drawn)}"
        assert verdict["checked"]["reductions"]


@pytest.mark.heavy
def test_each_scenario_keeps_the_promises(tmp_path):
    plans = first_small_plan_of_each(lambda drawn: drawn["scenario"])
    assert len(plans) == len(plan.SCENARIOS)
    assert_all_pass(list(plans.values()), tmp_path)


@pytest.mark.heavy
def test_each_kind_of_hang_is_reported_in_time(tmp_path):
    plans = first_small_plan_of_each(lambda drawn: drawn["scenario"] == "hang" and drawn["faults"][0]["how"])
    assert_all_pass([plans[how] for how in HANGS], tmp_path)


@pytest.mark.heavy
def test_each_planted_bug_is_caught_by_its_check(tmp_path):
    assert {bug.check for bug in planted_bugs.BUGS.values()} == set(checks.NAMES)
    verdicts = run_all([bug.plan for bug in planted_bugs.BUGS.values()], tmp_path)
    for (name, bug), verdict in zip(planted_bugs.BUGS.items(), verdicts, strict=True):
        assert bug.check in verdict["violations"], (name, verdict["violations"])


def test_records_from_running_agents_are_merged_and_checked_against_outside_faults(tmp_path):
    chaos = [sys.executable, "-m", "chaos"]
    with oarlock.local_fleet(3, 1) as fleet:
        options = ["--hosts", ",".join(fleet.hosts), "--workers", "3", "--streams", "2", "--duration-s", "12"]
        command = [*chaos, "remote", *options, "--records", tmp_path / "records"]
        with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, text=True) as controller:
            assert "generation 0 is serving" in controller.stdout.readline()
            (generation,) = History([tmp_path / "records"]).generations
            fault = {"kind": "freeze", "host": generation.hosts[1], "from": time.time()}
            os.kill(generation.workers[1].pid, signal.SIGKILL)
            controller.communicate()

    def check(*faults):
        (path := tmp_path / "faults.json").write_text(json.dumps(faults))
        command = [*chaos, "check", tmp_path / "records", "--skew-s", "0.1", "--faults", path]
        return subprocess.run(command, cwd=ROOT, capture_output=True, text=True).stdout

    fault["until"] = fault["from"] + 1
    assert "Passed." in check(fault)
    assert "[alarms]" in check()


def request(verb, begin, end, value=None, got=None):
    return dict(verb=verb, begin=begin, end=end, value=value, got=got, ok=True)


def test_a_stale_read_is_wrong_only_after_the_newer_write_was_acknowledged():
    writes = [request("set", 0, 1, "a"), request("set", 2, 4, "b")]
    assert not list(store.register([*writes, request("get", 3, 5, got="a")]))
    assert list(store.register([*writes, request("get", 5, 6, got="a")]))


def test_an_unanswered_add_may_count_once_but_not_twice():
    unanswered = request("add", 0, float("inf")) | dict(ok=False)
    assert not list(store.counter([unanswered, request("add", 1, 2, got=2)]))
    assert list(store.counter([unanswered, request("add", 1, 2, got=3)]))


def test_the_loads_pipelines_are_of_a_kind_that_may_follow_a_planned_raise(monkeypatch, tmp_path):
    monkeypatch.setattr(work, "VERBS", ["pipeline"])
    load = traffic.Traffic(str(tmp_path), 0, plan.draw(70) | dict(listen=False, children=False, files=False))
    assert [fault["kind"] for fault in load.faults] == ["raise"]
    with oarlock.Session(2) as session:
        load.start(lambda: session)
        assert session.call(int, "x").fetch().exception()
        load._exchange(traffic.Client(load, 0, 0))
