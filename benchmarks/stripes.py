"""Serves with several least sizes of a stripe in turn, in one session, since real links drift.

    python benchmarks/stripes.py --kib 8 64 512 --streams 8 --steps 96 [--scheduled] [--interface eth0]

It needs two hosts in OARLOCK_HOSTS, and prints a line of JSON for each turn, with what the first host sent.
With `--period`, rounds begin at `--offset` in each period of the clock, so that roofline/sockets.py can take
turns with it.
"""

import argparse
import gc
import json
import time
from pathlib import Path

import numpy as np

import oarlock
from oarlock._collectives import allreduce
from oarlock._collectives.plan import Plan
from oarlock.bench.open_loop import Load, OpenLoop
from oarlock.bench.system import SessionSystem


def set_stripes(size_bytes):
    allreduce._least_stripe_bytes = lambda *_: size_bytes
    for each in gc.get_objects():
        if type(each) is Plan and each.what.startswith("allreduce"):
            each.schedules.clear()


def sent(interface):
    (line,) = (each for each in Path("/proc/net/dev").read_text().splitlines() if f"{interface}:" in each)
    return np.array(line.split(":")[1].split()[8:10], int)


def turn(system, options, seed):
    load = Load(options.steps * options.step_ms / 1e3, seed, step_ms=options.step_ms, streams=options.streams)
    loop, first = OpenLoop(system, load), system.session.on(0)
    before = first.call(sent, options.interface).get()
    if options.scheduled:
        p50_ms, p99_ms = np.percentile(loop.on_schedule(), [50, 99], method="higher") * 1e3
        figures = {"p50_ms": p50_ms, "p99_ms": p99_ms}
    else:
        figures = {"steps_per_s": loop.back_to_back(0, options.steps)}
    for stream in system._streams:
        stream.sync()
    size_bytes, packets = first.call(sent, options.interface).get() - before
    return figures | {"mb": size_bytes / 1e6, "packets": float(packets)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"workers": 16, "streams": 8, "steps": 96, "step-ms": 40, "rounds": 3}
    for name, default in (defaults | {"period": 1, "offset": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--kib", type=int, nargs="+", default=[8, 64, 512])
    parser.add_argument("--scheduled", action="store_true", help="Otherwise steps go back to back.")
    parser.add_argument("--interface", default="eth0")
    options = parser.parse_args()
    with oarlock.Session(options.workers, hosts=oarlock.hosts_from_env()) as session:
        system = SessionSystem(session, True)
        system.prepare(options.streams, True)
        OpenLoop(system, Load(1, 0, streams=options.streams)).back_to_back(0, 5 * options.streams)
        for number in range(options.rounds):
            time.sleep((options.offset - time.time()) % options.period)
            for kib in np.roll(options.kib, number).tolist():
                with session.exclusive():
                    session.send(set_stripes, kib << 10)
                figures = {name: round(each, 1) for name, each in turn(system, options, number).items()}
                print(json.dumps({"round": number, "kib": kib} | figures), flush=True)


if __name__ == "__main__":
    main()
