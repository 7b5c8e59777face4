"""Runs plans side by side, each under a conductor process of its own, and reports on them."""

import json
import os
import shutil
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed

import numpy as np

from chaos.plan import label, summary
from chaos.rig import ROOT

PATIENCE_S = 300
CROWDED_S = 0.2


def run(plan, folder, apart=False):
    """Blocks until the run is over and checked. Replaces `folder` with its records.

    A run that is `apart` has a POSIX session of its own, as every local agent has, and Ctrl-C misses it.
    Where Linux shares processors among sessions, it otherwise gets only a part of its caller's one share.
    """
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "plan.json").write_text(json.dumps(plan, indent=1))
    command = [sys.executable, "-m", "chaos.trial", str(folder)]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    with (
        open(folder / "output.txt", "w") as output,
        subprocess.Popen(
            command, cwd=ROOT, env=environment, stdout=output, stderr=output, start_new_session=apart
        ) as conductor,
    ):
        try:
            conductor.wait(PATIENCE_S + 2 * plan["duration_s"])
        except subprocess.TimeoutExpired:
            conductor.terminate()
    if conductor.returncode:
        trouble = (folder / "output.txt").read_text()[-1000:]
        return dict(violations={"checker": [trouble]}, faults=[], points=[], detection_s=None, checked={})
    return json.loads((folder / "verdict.json").read_text())


def show_violations(verdict):
    for promise, texts in verdict["violations"].items():
        for text in texts:
            print(f"    [{promise}] {text}", flush=True)


def show_checked(checked):
    print(
        f"Checked {checked['command']:,} commands, {checked['reduce']:,} reducing commands, "
        f"{checked['chained']:,} chained reductions, {checked['exchange']:,} other collectives, "
        f"{checked['array']:,} pushed arrays and {checked['store']:,} store requests, over all processes."
    )


def run_all(plans, records, jobs, keep):
    """Prints failures as they come, then the spread of detection times. True if all passed."""
    failed, checked, points, delays = [], Counter(), Counter(), defaultdict(list)
    pool = ThreadPoolExecutor(jobs)
    try:
        futures = {pool.submit(run, plan, records / f"seed-{plan['seed']}"): plan for plan in plans}
        for done, future in enumerate(as_completed(futures), 1):
            plan, verdict = futures[future], future.result()
            checked.update(verdict["checked"])
            points.update(verdict["points"] or ["never struck"])
            delays[_row(plan, verdict)].append((verdict["detection_s"], plan["seed"]))
            folder = records / f"seed-{plan['seed']}"
            if verdict["violations"]:
                failed.append(plan["seed"])
                print(f"FAILED seed {plan['seed']}: {summary(plan)}\n    records: {folder}")
                show_violations(verdict)
                if verdict.get("lag_s", 0) > CROWDED_S:
                    print(
                        f"    The machine was crowded: the checker itself ran {verdict['lag_s']:.1f} s late."
                    )
            elif not keep:
                shutil.rmtree(folder)
            if done % 50 == 0:
                print(f"{done} of {len(plans)} done, {len(failed)} failed", flush=True)
    finally:
        pool.shutdown(cancel_futures=True)
    _show_spread(delays)
    print("Points:", ", ".join(f"{point} {count}" for point, count in points.most_common()))
    show_checked(checked)
    print(f"{len(plans) - len(failed)} of {len(plans)} runs passed.")
    if failed:
        print("Failing seeds:", ",".join(map(str, sorted(failed))))
    return not failed


def _row(plan, verdict):
    if "late" in verdict["points"]:
        return f"{label(plan['faults'][0])} + late"
    if len(verdict["faults"]) != 1:
        return "two faults" if verdict["faults"] else "no fault"
    row = verdict["faults"][0].replace("rank0", "worker")
    if verdict["points"][0] in ("join", "join-bytes", "close"):
        return f"{row.split()[0]}, at {verdict['points'][0].split('-')[0]}"
    if verdict["points"][0].startswith("torn"):
        return f"{row.split()[0]}, by a torn page"
    return f"{row}, one host" if row == "kill worker" and plan["hosts"] <= 1 else row


def _show_spread(delays):
    print("\nMilliseconds from the fault until the last survivor had the error or was gone:")
    print(f"{'fault':32}{'runs':>6}{'ended':>6}{'min':>8}{'median':>8}{'p90':>8}{'max':>8}  its seed")
    for row, runs in sorted(delays.items()):
        ended = [delay_s * 1000 for delay_s, _ in runs if delay_s is not None]
        slowest = max((run for run in runs if run[0] is not None), default=(0, ""))[1]
        spread = np.quantile(ended, [0, 0.5, 0.9, 1], method="higher") if ended else []
        columns = "".join(f"{value:8.0f}" for value in spread)
        print(f"{row:32}{len(runs):6}{len(ended):6}{columns}  {slowest}".rstrip())
