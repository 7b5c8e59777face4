"""`python -m chaos`: seeded faults on this machine, outside faults on real hosts, or a soak."""

import argparse
import os
import sys
import tempfile
from pathlib import Path

from chaos import bugs, islands, late, outside, pairs, plan, runs, soak
from chaos.promises import PROMISES


def _options():
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser("python -m chaos", description=__doc__)
    add = parser.add_argument
    add("--runs", type=int, default=100, help="how many seeds to run (default 100)")
    add("--seed", type=int, default=0, help="the first seed (default 0)")
    add("--seeds", help="exactly these seeds, separated by commas")
    one_of = parser.add_mutually_exclusive_group().add_argument
    one_of("--pairs", action="store_true", help="run the fixed pairs of faults, or those that --seeds names")
    one_of("--late", action="store_true", help="seeds whose second fault comes seconds after the first")
    one_of("--slow", action="store_true", help="seeds with a slow worker and a pause, which must be survived")
    one_of("--islands", action="store_true", help="seeds that strike inside each route through shared memory")
    add("--only", default="", help="skip seeds whose description lacks this text, such as 'kill worker'")
    add("--jobs", type=int, default=cores, help="runs at once (default: one a core)")
    add("--records", type=Path, help="where records go (default: a new temporary folder)")
    add("--keep", action="store_true", help="keep the records of runs that pass, too")
    add("--promises", action="store_true", help="list what is checked")
    add("--plant", choices=bugs.BUGS, help="run with a planted bug, which the checks must find")
    add("--hosts", help="agents as host:port,host:port. You inject the faults.")
    add("--duration", type=float, default=120, help="seconds to run with --hosts (default 120)")
    add("--patience", type=float, default=30, help="seconds to wait for a host's records (default 30)")
    add("--soak", type=float, metavar="MINUTES", help="run without faults, beside CPU hogs")
    add("--hogs", type=int, default=cores // 2, help="CPU hogs in a soak (default: half the cores)")
    add("--workers", type=int, default=64, help="with --hosts or --soak (default 64)")
    add("--transport", choices=["auto", "pipe", "tcp"], default="auto", help="with --hosts or --soak")
    add("--tls", action="store_true", help="TLS in every run. With --hosts, OARLOCK_TLS gives the files.")
    options = parser.parse_args()
    if options.tls and options.hosts and not os.environ.get("OARLOCK_TLS"):
        parser.error("--tls with --hosts needs OARLOCK_TLS, here and for every agent")
    if options.tls and (options.soak or options.plant):
        parser.error("--tls does not apply to --soak or --plant")
    return options


def main():
    options = _options()
    if options.promises:
        for name, (_, text) in PROMISES.items():
            print(f"{name:12}{text}")
        return True
    records = (options.records or Path(tempfile.mkdtemp(prefix="oarlock-chaos-"))).resolve()
    if options.hosts:
        hosts = options.hosts.split(",")
        return outside.run(
            hosts,
            options.workers,
            options.transport,
            options.duration,
            options.patience,
            options.seed,
            records,
        )
    if options.soak:
        return soak.run(options.workers, options.transport, options.soak, options.hogs, options.seed, records)
    if options.plant:
        return runs.run_all([bugs.planted(options.plant)], records, 1, options.keep)
    seeds = range(pairs.COUNT) if options.pairs else range(options.seed, options.seed + options.runs)
    kinds = dict(pairs=pairs.draw, late=late.draw, slow=late.draw_slow, islands=islands.draw)
    draw = next((draw for option, draw in kinds.items() if getattr(options, option)), plan.draw)
    plans = map(draw, map(int, options.seeds.split(",")) if options.seeds else seeds)
    plans = (drawn | {"tls": True} if options.tls else drawn for drawn in plans)
    chosen = [drawn for drawn in plans if options.only in plan.summary(drawn)]
    return runs.run_all(chosen, records, options.jobs, options.keep)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
