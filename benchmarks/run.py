"""Runs Oarlock and its peers side by side, and writes the table and the plot in docs/.

Every peer, in every setting, runs in the first round. Those that were best where the target is a
ratio go on to the other rounds, alternating with Oarlock. All get the same seed in a round.
"""

import argparse
import json
import os
import platform
import secrets
import subprocess
import sys
import time
from pathlib import Path

import contenders
import report
from contenders import BASELINE, HERE, OARLOCK, ROOT
from rows import CASES


def _git(*args, where=ROOT):
    return subprocess.run(["git", *args], cwd=where, check=True, stdout=subprocess.PIPE).stdout


def checkout(revision):
    """A folder as it is, or else that revision of this repository, exported and built."""
    if Path(revision, "src/oarlock").is_dir():
        return Path(revision).resolve()
    commit = (
        _git("rev-parse", "--short", "--verify", "--end-of-options", f"{revision}^{{commit}}")
        .decode()
        .strip()
    )
    folder = ROOT / "build" / commit
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-x"], input=_git("archive", commit), cwd=folder, check=True)
    subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "--inplace"], cwd=folder, check=True)
    return folder


def setup():
    names = [line for line in Path("/proc/cpuinfo").read_text().splitlines() if line.startswith("model name")]
    processor = names[0].partition(":")[2].strip() if names else platform.machine()
    commit = _git("describe", "--always", "--dirty", "--exclude=*").decode().strip()
    cores = len(os.sched_getaffinity(0))
    return f"{cores} cores of {processor}, Python {platform.python_version()}, at `{commit}`"


def on_real_hosts(case, hosts, seed):
    """Through the command line, since the workers on those hosts have only what is installed there."""
    size = str(case.sizes["array"])
    common = ["--hosts", hosts, "--workers", str(case.workers), "--seed", str(seed), "--link", "--json"]
    common += ["--duration", "5"]  # On a fast link, the default would time only one transfer.
    push, allreduce = (
        contenders.execute([sys.executable, "-m", "oarlock", "bench", *command, *common], {}, case.timeout_s)
        for command in (["push", "--to", "one", "--size", size], ["allreduce", "--sizes", size])
    )
    shares = {f"allreduce_of_{what}": allreduce.get(f"{size}_of_{what}") for what in ("link", "both_ways")}
    figures = push | shares | {"allreduce": allreduce}
    if error := push["error"] or allreduce["error"]:
        return figures | {"error": error}
    return figures if push["real_hosts"] else {"error": "those agents are not on separate machines"}


def measure(name, case, repeats, baseline, hosts):
    ours = contenders.oarlock(OARLOCK, ROOT)
    field = [ours, *contenders.peers(case)]
    if baseline and case.trial != "real_hosts":
        field.append(contenders.oarlock(BASELINE, baseline))
    runs = {contender.name: [] for contender in field}
    if case.trial == "first_answer":  # Not timed: it leaves every program compiled and in the page cache.
        for contender in field:
            contenders.run(contender, case, 0)
    for _ in range(repeats):
        seed = secrets.randbits(32)
        for contender in field:
            start = time.monotonic()
            real = case.trial == "real_hosts"
            figures = on_real_hosts(case, hosts, seed) if real else contenders.run(contender, case, seed)
            runs[contender.name].append(figures | {"seed": seed})
            shown = figures.get("error") or ", ".join(
                f"{line.metric} {report.values([figures], line)[0]:.4g}" for line in case.lines
            )
            print(f"{name}, {contender.name} ({time.monotonic() - start:.1f} s): {shown}", file=sys.stderr)
        if len(runs[OARLOCK]) == 1:
            targets = [line for line in case.lines if line.times]
            finalists = {OARLOCK} | {report.best_peer(runs, line) for line in targets}
            if targets and len(contenders.peers(case)) <= 2:
                # These are the crowded cases, in which one noisy round could drop the better peer.
                finalists |= {
                    peer.name for peer in contenders.peers(case) if not runs[peer.name][0].get("error")
                }
            field = [contender for contender in field if contender.name in finalists]
        field.reverse()
    return runs


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", help="rows to measure, such as 1,2,6; default: all")
    parser.add_argument("--repeats", type=int, default=3, help="rounds, at least 3 (default)")
    parser.add_argument("--quick", action="store_true", help="one short round on small arrays; saves nothing")
    parser.add_argument(
        "--baseline", help="an older Oarlock to run once per case: a built checkout or a revision"
    )
    parser.add_argument("--hosts", help="agents on other machines, as host:port,host:port, for row 11")
    parser.add_argument("--results", type=Path, default=HERE / "results.json", help="merged, case by case")
    parser.add_argument("--page", type=Path, default=ROOT / "docs/benchmarks.md", help="where the table goes")
    parser.add_argument(
        "--redraw", action="store_true", help="measure nothing; write the page from the results"
    )
    options = parser.parse_args()
    known = {str(line.row) for case in CASES.values() for line in case.lines}
    options.rows = set(options.rows.split(",")) if options.rows else known - {None if options.hosts else "11"}
    if unknown := options.rows - known:
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    if "11" in options.rows and not options.hosts:
        parser.error("row 11 needs --hosts")
    if options.repeats < 3:
        parser.error("a range needs at least 3 repeats; --quick runs one")
    return options


def main():
    options = parse_options()
    baseline = options.baseline and checkout(options.baseline)
    saving = not options.quick
    results = json.loads(options.results.read_text()) if saving and options.results.exists() else {}
    chosen = {name: case for name, case in CASES.items() if options.rows & {str(x.row) for x in case.lines}}
    failed, where = [], setup() + (f", with `{baseline.name}` as the baseline" if baseline else "")
    for name, case in {} if options.redraw else chosen.items():
        sized, repeats = (case, options.repeats) if saving else (case.shrunk(), 1)
        runs = measure(name, sized, repeats, baseline, options.hosts)
        results[name] = {"setup": where, "runs": runs}
        failed += [name] * any(run.get("error") for run in runs[OARLOCK])
        if saving:
            options.results.write_text(json.dumps(results, indent=1) + "\n")
    if saving:
        report.update_page(options.page, results)
    print(report.table(results))
    if failed:
        sys.exit(f"Oarlock failed in: {', '.join(failed)}")


if __name__ == "__main__":
    main()
