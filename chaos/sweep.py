"""Runs plans side by side, each under a conductor process of its own, and reports on them."""

import json
import os
import shutil
import statistics
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed

from chaos.cluster import ROOT
from chaos.plan import summary

PATIENCE_S = 300
CONDUCTORS = {"update": "chaos.updates", "save": "chaos.saves", "maintenance": "chaos.maintenance"}
CONDUCTORS |= {"service": "chaos.services"}


def run(plan, folder, own_session=False):
    """Blocks until the run is over and checked. Replaces `folder` with its records.

    With `own_session` it has a POSIX session of its own, and Ctrl-C misses it. Where Linux shares processors
    among sessions, it otherwise gets only a part of its caller's one share.
    """
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "plan.json").write_text(json.dumps(plan, indent=1))
    module = CONDUCTORS.get(plan["scenario"], "chaos.conductor")
    command = [sys.executable, "-m", module, str(folder)]
    options = dict(cwd=ROOT, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"}, start_new_session=own_session)
    with (
        open(folder / "output.txt", "w") as output,
        subprocess.Popen(command, stdout=output, stderr=output, **options) as conductor,
    ):
        try:
            conductor.wait(PATIENCE_S + 2 * plan["duration_s"])
        except subprocess.TimeoutExpired:
            conductor.terminate()
    for large in ("files", "states"):
        shutil.rmtree(folder / large, ignore_errors=True)
    if conductor.returncode:
        trouble = {"checker": [(folder / "output.txt").read_text()[-1000:]]}
        return dict(violations=trouble, checked={}, struck=[], endings=[], commands_per_s=None, lag_s=0)
    return json.loads((folder / "verdict.json").read_text())


def show_violations(verdict):
    for check, texts in verdict["violations"].items():
        for text in texts:
            print(f"    [{check}] {text}", flush=True)


def show_checked(checked):
    print("Checked, over all workers:", ", ".join(f"{count:,} {what}" for what, count in checked.items()))


def run_all(plans, records, jobs, keep):
    """Prints failures as they come, and appends every outcome to results.json. Returns the outcomes."""
    results, pool = [], ThreadPoolExecutor(jobs)
    records.mkdir(parents=True, exist_ok=True)
    folder = lambda plan: records / (plan["bug"] or f"seed-{plan['seed']}")  # noqa: E731
    try:
        futures = {pool.submit(run, plan, folder(plan)): plan for plan in plans}
        for future in as_completed(futures):
            plan, verdict = futures[future], future.result()
            results.append(verdict | dict(plan=plan))
            with open(records / "results.json", "a") as file:
                print(json.dumps(results[-1]), file=file)
            if verdict["violations"]:
                print(
                    f"FAILED {folder(plan)}: {summary(plan)}. The checker lagged by {verdict['lag_s']:.2f} s."
                )
                show_violations(verdict)
            elif not keep:
                shutil.rmtree(folder(plan))
    finally:
        pool.shutdown(cancel_futures=True)
    return results


def report(results):
    """Prints the spread of detection times and the totals. True if all passed."""
    rows, checked = defaultdict(list), Counter()
    for result in results:
        rows[result["plan"]["scenario"]].append(result)
        checked.update(result["checked"])
    print("\nSeconds from the first fatal fault until the last survivor had the error:")
    print(f"{'scenario':20}{'runs':>6}{'failed':>8}{'no fault':>10}{'endings':>9}{'median':>8}{'most':>8}")
    for name, runs in sorted(rows.items()):
        delays = [e["delay_s"] for run in runs for e in run["endings"] if e["delay_s"] is not None]
        failed, missed = sum(bool(run["violations"]) for run in runs), sum(not run["struck"] for run in runs)
        spread = f"{statistics.median(delays):8.2f}{max(delays):8.2f}" if delays else ""
        print(f"{name:20}{len(runs):6}{failed:8}{missed:10}{len(delays):9}{spread}")
    show_checked(checked)
    if rates := [result["commands_per_s"] for result in results if result["commands_per_s"]]:
        print(f"Small commands a second before the first fault: median {statistics.median(rates):,.0f}")
    failed = sorted(result["plan"]["seed"] for result in results if result["violations"])
    print(f"{len(results) - len(failed)} of {len(results)} runs passed.")
    if failed:
        print("Failing seeds:", ",".join(map(str, failed)))
    return not failed
