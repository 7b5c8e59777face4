"""The command line: `python -m chaos [sweep|remote|check|report] --help`."""

import argparse
import json
import os
import sys
import tempfile
from pathlib import Path

from chaos import maintenance, plan, planted_bugs, remote, saves, services, sweep, updates
from chaos.checks import verdict
from chaos.record import History

_FAULTS_HELP = """what you injected, in Unix time, as a JSON list of the form
[{"kind": "silence", "host": "b:7420", "from": 1800000000, "until": 1800000014}]. The kinds kill, freeze and
silence must end a generation on that host, and pause and stall must not. A silence or stall with no host cuts
off the controller. A destroyed host leaves no records, and the rest are checked without them."""


def draw(seed, max_workers):
    if seed >= maintenance.FIRST_SEED:
        return maintenance.draw(seed)
    if seed >= saves.FIRST_SEED:
        return saves.draw(seed)
    if seed >= services.FIRST_SEED:
        return services.draw(seed)
    return updates.draw(seed) if seed >= updates.FIRST_SEED else plan.draw(seed, max_workers)


def run_sweep(options):
    seeds = options.seeds or range(options.seed, options.seed + options.runs)
    if not options.seeds and options.seed < updates.FIRST_SEED:
        seeds = [
            *seeds,
            *(updates.FIRST_SEED + seed for seed in seeds[4::5]),
            *(services.FIRST_SEED + seed // 5 for seed in seeds[4::5]),
            *(saves.FIRST_SEED + seed // 5 for seed in seeds[4::5]),
            *(maintenance.FIRST_SEED + seed // 10 for seed in seeds[9::10]),
        ]
    plans = [draw(seed, options.max_workers) for seed in seeds]
    plans = [each for each in plans if options.only in plan.summary(each)]
    if options.plant:
        plans = [planted_bugs.BUGS[name].plan for name in options.plant]
    elif options.soak:
        plans = [plan.blank(workers=options.max_workers, streams=4, duration_s=options.soak)]
    records = (options.records or Path(tempfile.mkdtemp(prefix="chaos-"))).resolve()
    return sweep.report(sweep.run_all(plans, records, options.jobs, options.keep))


def run_remote(options):
    settings = {name: vars(options)[name] for name in ("workers", "streams", "steps_per_s", "duration_s")}
    hosts = options.hosts.split(",")
    remote.drive(plan.blank(hosts=len(hosts), **settings), hosts, options.records.resolve())
    return True


def run_check(options):
    faults = remote.read_faults(options.faults) if options.faults else []
    found = verdict(History(options.folders, options.skew_s, faults))
    for ending in found["endings"]:
        delay = "" if ending["delay_s"] is None else f" within {ending['delay_s']:.2f} s"
        print(f"generation {ending['epoch']}: {ending['type']} reached {ending['told']} survivors{delay}")
    sweep.show_violations(found)
    sweep.show_checked(found["checked"])
    print(f"Small commands a second before the first fault: {found['commands_per_s'] or 0:,.0f}")
    print("FAILED" if found["violations"] else "Passed.")
    return not found["violations"]


def run_report(options):
    paths = [path for folder in options.folders for path in folder.rglob("results.json")]
    return sweep.report([json.loads(line) for path in paths for line in path.read_text().splitlines()])


def main(arguments):
    parser = argparse.ArgumentParser("python -m chaos")
    commands = parser.add_subparsers()

    def command(name, run, text):
        (subparser := commands.add_parser(name, help=text, description=text)).set_defaults(run=run)
        return subparser.add_argument

    add = command("sweep", run_sweep, "Runs seeds on this machine. This is the default.")
    add("--runs", type=int, default=100)
    add("--seed", type=int, default=0, help="the first seed")
    add("--seeds", type=lambda text: list(map(int, text.split(","))), help="exactly these, with commas")
    add("--only", default="", help="only the seeds whose summary has this text")
    add("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // 3, 1), help="allow two cores each")
    add("--max-workers", type=int, default=64)
    add("--records", type=Path)
    add("--keep", action="store_true", help="keep the records of runs that pass")
    add("--plant", nargs="+", choices=planted_bugs.BUGS, metavar="BUG", help="run with these bugs instead")
    add("--soak", type=float, metavar="SECONDS", help="instead, one run of --max-workers with no fault")
    add = command("remote", run_remote, "Records traffic on running agents, while you inject faults.")
    add("--hosts", required=True, help="addresses, with commas")
    add("--records", type=Path, required=True, help="a folder, made on every machine")
    add("--workers", type=int, default=64)
    add("--streams", type=int, default=4)
    add("--steps-per-s", type=float, default=25)
    add("--duration-s", type=float, default=120)
    add = command("check", run_check, "Checks the records of one run, gathered from its machines.")
    add("folders", nargs="+", type=Path)
    add("--faults", type=Path, help=_FAULTS_HELP)
    add("--skew-s", type=float, default=0, help="how far the machines' clocks may differ; 0 for one machine")
    command("report", run_report, "Adds up several sweeps.")("folders", nargs="+", type=Path)
    has_command = arguments and arguments[0] in (*commands.choices, "-h", "--help")
    options = parser.parse_args(arguments if has_command else ["sweep", *arguments])
    return options.run(options)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
