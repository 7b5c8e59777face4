"""Runs Oarlock and its peers side by side, and writes the tables of results.

Every peer, in every setting, has a short trial. The best for each figure then alternates with Oarlock for
the rounds that count. All get the same seed in a round.
"""

import argparse
import json
import math
import os
import platform
import secrets
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import report
import systems
from cases import ALL, CASES, STEP_PERIOD_MS
from systems import BASELINE, BASELINE_PLAIN, HERE, OARLOCK, OURS, PLAIN, ROOT

_PUBLISHED = HERE / "results.json"
"""The manual's tables are drawn from this file, and from no other."""
_TRIAL_S = 4


def _git(*args):
    return subprocess.run(["git", *args], cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout


def checkout(revision):
    """A folder as it is, or else that revision of this repository, exported and built."""
    if Path(revision, "src/oarlock").is_dir():
        return Path(revision).resolve()
    commit = _git("rev-parse", "--verify", "--end-of-options", f"{revision}^{{commit}}").decode().strip()
    folder = ROOT / "build" / commit
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-x"], input=_git("archive", commit), cwd=folder, check=True)
    subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "--inplace"], cwd=folder, check=True)
    return folder


def setup():
    names = [line for line in Path("/proc/cpuinfo").read_text().splitlines() if line.startswith("model name")]
    processor = names[0].partition(":")[2].strip() if names else platform.machine()
    return f"{len(os.sched_getaffinity(0))} cores of {processor}, Python {platform.python_version()}"


def run_once(name, case, contender, seed):
    start = time.monotonic()
    figures = systems.run(contender, case, seed)
    shown = figures.get("error") or ", ".join(
        f"{line.metric} {report.values([figures], line)[0]:.4g}" for line in case.lines
    )
    print(f"{name}, {contender.name} ({time.monotonic() - start:.1f} s): {shown}", file=sys.stderr)
    return figures | {"seed": seed}


def best_peers(name, case):
    short, peers = replace(case, duration_s=min(case.duration_s, _TRIAL_S)), systems.peers(case)
    trials = {peer.name: [run_once(f"{name} (trial)", short, peer, 0)] for peer in peers}
    # A short run's p99 is one slow step, so serving peers are chosen by their median.
    lines = [line for line in case.lines if line.metric == "p50_ms"] or case.lines
    if all(run.get("p50_ms", math.inf) > STEP_PERIOD_MS for (run,) in trials.values()):  # All fell behind.
        lines = [line for line in case.lines if line.metric == "steps_per_s"] or lines
    best = {report.best_peer(trials, line) for line in lines}
    return [peer for peer in peers if peer.name in best]


def measure(name, case, repeats, baseline, chosen, setting):
    sources = {OARLOCK: ROOT, BASELINE: baseline if case.streams == 1 else None}
    if case.rack:
        sources |= {PLAIN: ROOT, BASELINE_PLAIN: baseline}
    ours = [system for key, system in OURS.items() if key in chosen and sources.get(system)]
    field = [systems.oarlock(system, sources[system]) for system in ours]
    case = replace(case, peers=tuple(peer for peer in case.peers if peer in chosen))
    field += [peer for peer in systems.peers(case) if peer.name == setting] or best_peers(name, case)
    if not field:
        sys.exit(f"{name} runs on none of those systems: name other cases, or add oarlock to --systems")
    runs = {contender.name: [] for contender in field}
    if case.trial == "first_answer":  # Not timed: it leaves every program compiled and in the page cache.
        for contender in field:
            systems.run(contender, case, 0)
    for _ in range(repeats):
        seed = secrets.randbits(32)
        for contender in field:
            runs[contender.name].append(run_once(name, case, contender, seed))
        field.reverse()
    return runs


def adjusted(case, options):
    if options.quick:
        case = case.shrunk()
    if options.duration:
        case = case.lasting(options.duration)
    if options.gbit:
        case = replace(case, rack=replace(case.rack, gbit=options.gbit))
    return case


def parse_options():
    unsaved = "Nothing is saved with --quick, --systems, --peer, --duration, --gbit or fewer than 3 repeats."
    parser, everyone = argparse.ArgumentParser(description=__doc__, epilog=unsaved), [*OURS, *ALL]
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"{', '.join(CASES)}; default: all")
    parser.add_argument("--repeats", type=int, default=3, help="rounds; default: 3")
    parser.add_argument("--quick", action="store_true", help="one short round on small arrays")
    parser.add_argument("--systems", help=f"some of {','.join(everyone)}; default: all that a case has")
    parser.add_argument("--peer", help="use this setting with no trial, such as 'Intel MPI, unpinned'")
    parser.add_argument("--duration", type=float, help="seconds for each figure; a p99 needs 30")
    parser.add_argument("--gbit", type=float, help="the Gbit/s that each host of a rack may send")
    parser.add_argument("--baseline", help="an older Oarlock to run as well: a built checkout or a revision")
    parser.add_argument("--no-peers", action="store_true", help="run only Oarlock, and any baseline")
    parser.add_argument("--results", type=Path, default=_PUBLISHED, help="merged, case by case")
    parser.add_argument("--page", type=Path, default=HERE / "results.md", help="where the whole table goes")
    parser.add_argument("--redraw", action="store_true", help="only write the tables, from the results")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    for name in "repeats", "duration", "gbit":
        if (value := getattr(options, name)) is not None and not 0 < value < math.inf:
            parser.error(f"--{name} must be a number above 0")
    fitting = [name for name, case in CASES.items() if not case.rack or case.rack.fits()]
    options.cases = options.cases or fitting
    for name in options.cases:
        rack = CASES[name].rack
        if name not in fitting:
            parser.error(f"{name} needs {rack.hosts * rack.cores} cores: use a larger machine")
        if options.gbit and not rack:
            parser.error(f"{name} runs on loopback, which --gbit cannot limit: name only cases on a rack")
        settings = [peer.name for peer in systems.peers(CASES[name])]
        if options.peer and options.peer not in settings:
            parser.error(f"{name} has no peer {options.peer!r}: choose from {settings}")
    options.chosen = set(options.systems.split(",") if options.systems else everyone)
    if unknown := options.chosen - set(everyone):
        parser.error(f"no such system: {', '.join(sorted(unknown))}; choose from {','.join(everyone)}")
    if "baseline" in (options.systems or "") and not options.baseline:
        parser.error("--systems names a baseline: say which with --baseline")
    if options.no_peers:
        options.chosen -= set(ALL)
    altered = options.quick or options.systems or options.peer or options.duration or options.gbit
    options.saving = options.repeats >= 3 and not altered
    return options


def main():
    options = parse_options()
    baseline = options.baseline and checkout(options.baseline)
    saving, repeats = options.saving, 1 if options.quick else options.repeats
    results = json.loads(options.results.read_text()) if saving and options.results.exists() else {}
    failed = []
    for name in [] if options.redraw else options.cases:
        runs = measure(name, adjusted(CASES[name], options), repeats, baseline, options.chosen, options.peer)
        results[name] = {"setup": setup(), "runs": runs}
        failed += [name] * any(run.get("error") for ours in (OARLOCK, PLAIN) for run in runs.get(ours, []))
        if saving:
            options.results.write_text(json.dumps(results, indent=1) + "\n")
    if saving:
        report.update_page(options.page, report.table(results))
    if saving and options.results == _PUBLISHED:
        report.update_page(ROOT / "docs/benchmarks.md", report.table(results, only_targets=True))
        report.update_page(ROOT / "README.md", report.headline_table(results))
    print(report.table(results))
    if failed:
        sys.exit(f"Oarlock failed in: {', '.join(failed)}")


if __name__ == "__main__":
    main()
