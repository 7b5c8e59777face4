"""A sample of the seeded fault runs, and proof that each of their checks can fail."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

import oarlock

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT))

from chaos import bugs, islands, late, outside, pairs, plan, runs, soak, traffic  # noqa: E402
from chaos.checks import failure, store  # noqa: E402
from chaos.promises import PROMISES, verdict  # noqa: E402
from chaos.record import History, Recorder  # noqa: E402
from chaos.rig import make_certificates  # noqa: E402

JOBS = min(2 * len(os.sched_getaffinity(0)), 8)  # A run mostly waits.


def run_all(plans, folder):
    folders = [folder / str(index) for index in range(len(plans))]
    with ThreadPoolExecutor(JOBS) as pool:
        return list(pool.map(partial(runs.run, apart=True), plans, folders))


def sample():
    """For each kind of fault, the first seed with a small layout."""
    chosen = {}
    for drawn in map(plan.draw, range(2000)):
        if drawn["workers"] <= 4 and len(drawn["faults"]) == 1:
            chosen.setdefault(drawn["faults"][0]["kind"], drawn)
    assert chosen.keys() == plan.KINDS.keys()
    return list(chosen.values())


def broken(plans, verdicts, but=None):
    found = ({name: texts for name, texts in v["violations"].items() if name != but} for v in verdicts)
    return {f"{p['seed']}, {plan.summary(p)}": wrong for p, wrong in zip(plans, found, strict=True) if wrong}


def paired():
    """A paused store or relay beside a stuck worker or a silent link, a paused bystander, a frozen relay,
    and a stuck worker whose host loses the store."""
    return [pairs.draw(number) for number in (3, 49, 56, 39, 73)]


def staggered():
    """The store stops just before its verdict on a full queue, a one-way link, a stuck or a slow worker."""
    return [*map(late.draw, (261, 736, 723)), late.draw_slow(125)]


def in_islands():
    """In the pooled sum and in a hand-back: a death halfway through a copy, a kernel timer, a flipped bit."""
    return list(map(islands.draw, (0, 4, 18, 19, 39, 40)))


def with_tls():
    plans = (drawn | {"tls": True} for drawn in sample() if drawn["hosts"])
    return [
        drawn
        for drawn in plans
        if drawn["faults"][0]["kind"] in ("kill", "freeze", "cut", "corrupt", "oneway")
    ]


@pytest.mark.long
@pytest.mark.heavy
@pytest.mark.parametrize("choose", [sample, with_tls, paired, staggered, in_islands])
def test_every_promise_holds_under_every_kind_of_fault(choose, tmp_path):
    """Other tests crowd the machine meanwhile, so the tighter times have a test of their own."""
    plans = choose()
    verdicts = run_all(plans, tmp_path)
    assert broken(plans, verdicts, but="times") == {}
    assert sum(bool(found["faults"]) for found in verdicts) >= max(len(plans) - 2, 1)


@pytest.mark.alone
def test_errors_come_within_the_documented_times(tmp_path):
    faults = [
        plan.fault("stuck", "worker", "user", place="before-sum"),
        plan.fault("freeze", "worker", "phase", place="small"),
        plan.fault("kill", "worker", "phase", place="small"),
        plan.fault("corrupt", "link", "bytes", link="peer"),
    ]
    plans = [plan.plan(0, 2, 1, "auto", [fault]) for fault in faults]
    verdicts = run_all(plans, tmp_path)
    assert broken(plans, verdicts) == {}
    assert all(found["detection_s"] for found in verdicts)


@pytest.mark.long
@pytest.mark.heavy
def test_each_planted_bug_is_found_by_its_check(tmp_path):
    assert {bug.promise for bug in bugs.BUGS.values()} == set(PROMISES)
    verdicts = run_all([bugs.planted(name) for name in bugs.BUGS], tmp_path)
    missed = {
        name: found["violations"]
        for (name, bug), found in zip(bugs.BUGS.items(), verdicts, strict=True)
        if bug.evidence not in " ".join(found["violations"].get(bug.promise, []))
    }
    assert missed == {}


def rewrite(path, change):
    events = change([json.loads(line) for line in path.read_text().splitlines()])
    path.write_text("".join(json.dumps(event, separators=(",", ":")) + "\n" for event in events))


def test_doctored_records_are_found_out(tmp_path):
    """These are the violations that no patch of the public API can bring about."""
    clean = tmp_path / "clean"
    found = runs.run(plan.plan(0, 0, 3, "pipe", [plan.fault("kill", "store")]), clean)
    assert found["violations"] == {}
    struck = History(clean).faults[0]["t"]
    late = [dict(e="ran", t=struck + 6, number=0, consecutive_before=0)] * 2

    def lingering(events):
        return [{**event, "t": event["t"] + 11 * (event["e"] == "exit")} for event in events]

    def without(*kinds):
        return lambda events: [event for event in events if event["e"] not in kinds]

    for index, (changes, promise, evidence) in enumerate(
        [
            ({"0-rank1": lambda events: events + late}, "fencing", "after its lease had lapsed"),
            ({"0-rank1": without("end"), "conductor": lingering}, "bound", "0-rank1 had the error after"),
            ({"1-rank1": without("begin", "end")}, "reductions", "a member never entered it"),
            ({f"1-rank{rank}": without("aside") for rank in range(3)}, "order", "for some ranks"),
        ]
    ):
        doctored = shutil.copytree(clean, tmp_path / str(index))
        for name, change in changes.items():
            rewrite(doctored / f"{name}.jsonl", change)
        assert evidence in " ".join(verdict(History(doctored))["violations"][promise])


@pytest.mark.parametrize(
    ("target", "host", "since_s", "excused"),
    [
        ("relay", 1, 4, True),
        ("relay", 1, 2, False),  # It woke in time to report.
        ("relay", 0, 4, False),
        ("store", 1, 4, False),
        ("host-links", 0, 4, True),
        ("controller-links", 0, 4, True),
        ("controller", 0, 4, False),
        ("report-links", 1, 4, False),  # The relay still reaches the controller.
        ("relay", 1, 5.5, False),  # It had reported the move.
    ],
)
def test_a_slow_worker_may_be_called_stuck_only_where_the_docs_say(target, host, since_s, excused):
    slow = late.dawdle("before-sum", 5) | dict(rank=1, pids=[11], t=0, healed=5)
    pause = late.passing(target) | dict(host=host, pids=[], t=since_s, healed=since_s + late.PAUSE_S)
    generation = SimpleNamespace(hosts=["a", "b"], start={"ok": True})
    assert failure.may_end(generation, [slow, pause], dict(type="WorkerStuck", rank=1)) == excused
    assert not failure.may_end(generation, [slow, pause], dict(type="WorkerStuck", rank=0))
    lost = dict(type="StoreLost", rank=None)
    assert failure.may_end(generation, [slow, pause], lost, cut_off=True) == excused
    assert not failure.may_end(generation, [slow, pause], lost)


def test_an_exception_between_calls_fails_the_run_and_is_not_taken_for_an_ending(tmp_path):
    def slip():
        raise LookupError("between calls")

    Recorder(tmp_path, "conductor").write("run", one_clock=False)
    recorder = Recorder(tmp_path, "0-controller")
    with traffic.start(recorder, lambda: oarlock.Session(2), "auto") as session:
        driven = traffic.Traffic(session, recorder, outside.LOAD, 0, before_push=slip)
        driven.begin(str(tmp_path), 0, [], False)
        assert driven.stop.wait(60)
        driven.finish()
    assert not driven.failed
    violations = verdict(History(tmp_path))["violations"]
    assert list(violations) == ["checker"]
    assert "LookupError: between calls" in violations["checker"][0]


def request(verb, begin, end, value="", got=None):
    return dict(verb=verb, begin=begin, end=end or float("inf"), ok=bool(end), value=value, got=got)


@pytest.mark.parametrize(
    ("legal", "check", "history"),
    [
        (True, store.register, [("set", 0, 9, "a"), ("get", 1, 2, "", "a"), ("get", 1, 3, "", None)]),
        (False, store.register, [("set", 0, 9, "a"), ("get", 1, 2, "", "a"), ("get", 3, 4, "", None)]),
        (False, store.register, [("set", 0, 1, "a"), ("set", 2, 3, "b"), ("get", 4, 5, "", "a")]),
        (True, store.register, [("set", 0, None, "a"), ("set", 2, 3, "b"), ("get", 4, 5, "", "a")]),
        (False, store.register, [("get", 0, 1, "", "a"), ("set", 2, 3, "a")]),
        (True, store.counter, [("add", 0, None), ("add", 1, 2, "", 2), ("count", 3, 4, "", "2")]),
        (False, store.counter, [("add", 0, 1, "", 1), ("add", 2, 3, "", 3)]),
        (False, store.counter, [("add", 0, 3, "", 1), ("add", 1, 2, "", 1)]),
        (False, store.counter, [("add", 0, 1, "", 1), ("count", 2, 3, "", None)]),
    ],
)
def test_store_histories_are_judged_rightly(legal, check, history):
    assert (not list(check([request(*row) for row in history]))) == legal


def test_a_soak_notices_growing_memory():
    def samples(step_bytes):
        return [{"sizes": {"relay": (100 << 20) + index * step_bytes}} for index in range(40)]

    assert not list(soak.growth(samples(1 << 10)))
    assert list(soak.growth(samples(2 << 20)))


@pytest.mark.parametrize("tls", [False, True])
def test_given_hosts_are_checked_though_one_is_destroyed(tls, tmp_path, monkeypatch):
    if tls:
        monkeypatch.setenv("OARLOCK_TLS", str(make_certificates(tmp_path / "keys")))
    with oarlock.local_fleet(3, 2) as fleet:
        options = [
            "--hosts",
            ",".join(fleet.hosts),
            "--workers",
            "6",
            "--duration",
            "9",
            "--records",
            tmp_path,
        ]
        command = [sys.executable, "-m", "chaos", *options, "--patience", "1", *["--tls"] * tls]
        with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, text=True) as checker:
            output = ""
            while "generation 0 has 6 workers" not in output and (line := checker.stdout.readline()):
                output += line
            time.sleep(1)
            os.kill(fleet.pids[2], signal.SIGKILL)
            output += checker.stdout.read()
    assert checker.returncode == 0, output
    assert "generation 0 HostLost" in output
    assert "has 4 workers" in output
    assert f"{fleet.hosts[2]}: out of reach" in output
