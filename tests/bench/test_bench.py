"""The benchmarks catch wrong answers, charge for lateness, and run on a real session. None checks a speed."""

import json
import math
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Barrier

import ml_dtypes
import numpy as np
import pytest
from typer.testing import CliRunner

import oarlock
from oarlock.bench.measures import delivery_gb_per_s
from oarlock.bench.open_loop import Load, Serving
from oarlock.bench.subcommands import app
from oarlock.bench.workload import (
    SUMS_PER_STEP,
    Chain,
    Ledger,
    Reduction,
    Steps,
    WrongAnswer,
    check_ledgers,
    digest,
    same_bits,
)
from tests.support.fleet import cli

ROOT = Path(__file__).parents[2]


def step_is_exact(workers, dtype, spoil=lambda index, terms: terms, rewrite=False):
    """Runs one step on threads, rounding after every addition, in a new order for every sum."""
    x, expected = min(Steps(1, workers, dtype).draw(20), key=lambda pair: len(pair[0]))
    terms, totals, random = [None] * workers, [], np.random.default_rng(0)

    def add_up():
        spoiled = spoil(len(totals), list(terms))
        totals.append(sum((spoiled[i] for i in random.permutation(len(spoiled))), np.zeros_like(x)))

    barrier = Barrier(workers, add_up, timeout=60)

    def work(rank):
        def add_up(term, out):
            terms[rank] = term
            barrier.wait()
            out[:] = totals[-1]

        return Chain(rank, workers, dtype, rewrite).step(x, add_up)

    with ThreadPoolExecutor(workers) as pool:
        results = list(pool.map(work, range(workers)))
    assert len(totals) == SUMS_PER_STEP
    return same_bits(results[0], expected)


@pytest.mark.parametrize("dtype", [ml_dtypes.bfloat16, np.float32])
@pytest.mark.parametrize("workers", [1, 2, 3, 12, 64])
def test_a_step_is_exact_in_any_order(workers, dtype):
    assert step_is_exact(workers, dtype)
    assert step_is_exact(workers, dtype, rewrite=True)


@pytest.mark.parametrize("spoiled_sum", [0, 31, SUMS_PER_STEP - 1])
@pytest.mark.parametrize("rank", range(3))
def test_one_element_lost_from_one_worker_in_one_sum_shows_in_the_result(rank, spoiled_sum):
    def lose(index, terms):
        if index == spoiled_sum:
            terms[rank] = terms[rank].copy()
            terms[rank][0, 100] = 0
        return terms

    assert not step_is_exact(3, ml_dtypes.bfloat16, lose)


@pytest.mark.parametrize("seen", [[(0, 7), (1, 7)], [(1, 7), (0, 7), (2, 9)], [(0, 7), (1, 8), (2, 9)]])
def test_a_lost_reordered_or_altered_command_is_caught(seen):
    ledger = Ledger()
    for command in seen:
        ledger.note(*command)
    with pytest.raises(WrongAnswer, match="rank 0"):
        check_ledgers([ledger.state()], [7, 7, 9])


def test_a_wrong_last_element_of_an_allreduce_is_caught():
    reductions = [Reduction(rank, 3, "int8", "sum", seed=1) for rank in range(3)]
    total = sum(reduction.fill(np.empty(300_001, "int8")) for reduction in reductions)
    reductions[0].check(total)
    total[-1] += 1
    with pytest.raises(WrongAnswer):
        reductions[0].check(total)


def test_bytes_left_from_the_last_push_are_caught():
    held = []

    def deliver_only_once(parts):
        held.append(digest(parts[0]))
        return 1.0, held[:1]

    with pytest.raises(WrongAnswer):
        delivery_gb_per_s(deliver_only_once, 1, 10_000, 0, seed=1)


class OneWorker:
    """A `Server` whose answer to step number `index` is `answer(index, x)`."""

    workers, dtype, errors = 1, np.float32, ()
    wait = staticmethod(time.sleep)

    def __init__(self, answer):
        self.answer, self.steps, self.note = answer, 0, Ledger().note

    def step(self, stream, x, done):
        self.steps += 1
        done(self.answer(self.steps - 1, x))


def waits_s(answer):
    return Serving(OneWorker(answer), Load(duration_s=0.1, seed=1, step_ms=25)).on_schedule()


def test_a_step_waits_from_when_it_was_due_not_from_when_it_was_sent():
    def first_is_slow(index, x):
        time.sleep(0.3 if index == 0 else 0)
        return x

    assert waits_s(first_is_slow)[1] >= 0.3 - 0.025


def test_a_failed_step_is_infinitely_late():
    waits = waits_s(lambda index, x: None if index == 2 else x)
    assert [math.isinf(wait) for wait in waits] == [False, False, True, False]


def test_a_wrong_step_fails_the_run():
    with pytest.raises(WrongAnswer):
        waits_s(lambda index, x: x + (index == 3))


def test_serve_reports_the_part_of_a_wait_that_no_step_was_running():
    arguments = "serve --workers 2 --duration 0.3 --step-ms 2 --rate 100 --seed 1 --json"
    report = json.loads(CliRunner().invoke(app, arguments.split()).stdout)
    assert 0 < report["way_small_ms"] < report["worst_ms"]
    assert 0 < report["way_large_ms"] < report["worst_ms"]


@pytest.mark.parametrize(
    ("arguments", "figures"),
    [
        ("serve --hosts 2 --push-mib 4 --rate 2000", "p50_ms p99_ms steps_per_s cpu_cores pushed_gb_per_s"),
        ("commands --transport pipe", "sends_per_s calls_per_s subset_sends_per_s round_trip_us"),
        ("allreduce --sizes 2,1MiB --dtype bfloat16 --transport tcp", "2_us 1MiB_us"),
        ("allreduce --sizes 1KiB --dtype int8 --op avg", "1KiB_us"),
        (
            "allreduce --sizes 1KiB --op min --ordered --hosts 2 --link",
            "1KiB_us link_gb_per_s 1KiB_of_link 1KiB_of_both_ways",
        ),
        ("push --size 3MiB --arrays 100", "one_gb_per_s each_gb_per_s all_gb_per_s named_gb_per_s"),
        ("allreduce --sizes 8KiB --rewrite", "8KiB_us"),
        ("store", "gets_per_s adds_per_s"),
        ("start", "from_nothing_s from_agents_s"),
        ("idle", "resident_mib"),
    ],
)
def test_each_benchmark_runs_on_a_real_session(arguments, figures):
    result = CliRunner().invoke(app, [*arguments.split(), "--workers", "3", "--duration", "0.1", "--json"])
    assert result.exit_code == 0, result.output
    report = json.loads(result.stdout)
    assert (report["workers"], report["real_hosts"], report["error"]) == (3, False, None)
    assert all(report[name] > 0 for name in figures.split())


def test_steps_are_timed_beside_each_kind_of_traffic():
    options = "--workers 3 --hosts 2 --size 16MiB --rate 2000 --duration 0.1 --json"
    result = cli("bench", "beside", *options.split())
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    for traffic in "fetch", "gather", "push", "scatter", "argument":
        assert all(report[f"{traffic}_{figure}"] > 0 for figure in ("p99_ms", "call_p99_ms", "gb_per_s"))


def test_loading_counts_the_bytes_that_leave_the_controller():
    result = cli("bench", "load", "--workers", "3", "--hosts", "3", "--size", "64MiB", "--json")
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert 100 <= report["put_to_one_host_sent_percent"] < 101
    assert 100 <= report["put_to_all_hosts_sent_percent"] < 101
    assert 0 < report["checkpoint_on_hosts_sent_percent"] < 1


def test_a_drain_under_the_serving_load_loses_no_step():
    options = "--workers 2 --fault drain --size 1MiB --rate 1000 --step-ms 200 --duration 6 --json"
    result = CliRunner().invoke(app, ["failover", *options.split()])
    report = json.loads(result.stdout)
    assert (report["steps"], report["lost_steps"], report["switched"]) == (30, 0, True)


def test_a_benchmark_takes_a_hosts_file(tmp_path):
    with oarlock.local_fleet(2, 1) as fleet:
        (path := tmp_path / "hosts.txt").write_text("\n".join(fleet.hosts))
        options = ["--hosts", str(path), "--workers", "2", "--duration", "0.1", "--json"]
        result = CliRunner().invoke(app, ["idle", *options])
    assert json.loads(result.stdout)["hosts"] == 2


@pytest.mark.parametrize(
    "arguments", ["serve --hosts 0", "serve --hosts 9", "allreduce --sizes 1kb", "allreduce --sizes 6"]
)
def test_a_bad_option_is_refused(arguments):
    assert CliRunner().invoke(app, arguments.split()).exit_code == 2


def test_the_table_takes_the_best_peer_and_counts_a_failed_run_as_the_worst():
    def runs(metric, *figures):
        return [{metric: figure} if figure else {"error": "timed out"} for figure in figures]

    commands = {
        "Oarlock": runs("sends_per_s", 300, 400, None),
        "fast": runs("sends_per_s", 100, 100, 100),
        "slow": runs("sends_per_s", 10),
        "baseline": runs("sends_per_s", 30),
    }
    script = "import json, sys, report; print(report.table(json.load(sys.stdin)))"
    table = subprocess.check_output(
        [sys.executable, "-c", script],
        input=json.dumps({"commands-8": {"setup": "a test", "runs": commands}}),
        env=os.environ | {"PYTHONPATH": os.pathsep.join([str(ROOT / "benchmarks"), *sys.path])},
        text=True,
    )
    assert "| 300/s (0-400) | 100/s, fast | 3 (0-4) |  | 30/s |" in table
    assert "1 of 3 runs failed or timed out on Oarlock" in table
