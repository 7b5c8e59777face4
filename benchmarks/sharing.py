"""How well sessions share a machine: with each other, and with work that never waits.

    python benchmarks/sharing.py sessions 8
    python benchmarks/sharing.py neighbour session
    OARLOCK_WAIT=sleep python benchmarks/sharing.py neighbour session     # the same, with plain sleeping

OARLOCK_CORES=shared stops agents from giving sessions their own cores.
Each prints one JSON object. It uses only the public API, so it also runs on older versions.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time

import numpy as np

import oarlock

SPIN = """
import sys, time
stop = float(sys.argv[1])
while time.time() < stop:
    sum(range(1000))
print(time.process_time())
"""


def sessions(options):
    """Runs `oarlock bench serve` several times at once. The figures are those of the worst session."""
    with contextlib.ExitStack() as stack:
        hosts = str(options.hosts)
        if options.shared_agents:
            slots = options.count * -(-options.workers // options.hosts)
            hosts = ",".join(stack.enter_context(oarlock.local_fleet(options.hosts, slots)).hosts)
        command = [sys.executable, "-m", "oarlock", "bench", "serve", "--json", f"--hosts={hosts}"]
        command += [f"--workers={options.workers}", f"--duration={options.duration}"]
        running = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(options.count)]
        runs = [json.loads(each.communicate()[0]) for each in running]
    figures = {name: sorted(round(run[name] or np.inf, 1) for run in runs) for name in ("p50_ms", "p99_ms")}
    return figures | {
        "cpu_cores": round(max(run["cpu_cores"] or np.inf for run in runs), 1),
        "failed_steps": sum(run["failed_steps"] for run in runs),
        "worst_p99_ms": figures["p99_ms"][-1],
    }


def time_sums(size_bytes, duration_s):
    """The mean time of a sum, in µs. The last element tells all workers when to stop."""
    x, out = np.ones(size_bytes // 4, "f4"), np.empty(size_bytes // 4, "f4")
    count, start = 0, time.perf_counter()
    while not count or out[-1]:
        x[-1] = time.perf_counter() < start + duration_s
        oarlock.allreduce(x, out=out)
        count += 1
    if not (out[:-1] == oarlock.size()).all():
        raise ArithmeticError("a sum was wrong")
    return (time.perf_counter() - start) / count * 1e6


def compute(stop):
    """Returns the processor time that it got."""
    before = time.process_time()
    with oarlock.busy(stop - time.time() + 10):
        while time.time() < stop:
            sum(range(1000))
    return time.process_time() - before


def start_processes(count, stop, own_group):
    command = [sys.executable, "-c", SPIN, str(stop)]
    return [
        subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=own_group) for _ in range(count)
    ]


def neighbour(options):
    """Times a sum alone, and then beside `busy` threads that only compute."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    with contextlib.ExitStack() as stack:
        hosts = stack.enter_context(oarlock.local_fleet(1, options.workers + options.busy)).hosts
        session = stack.enter_context(oarlock.Session(options.workers, hosts=hosts))
        sums = options.kib << 10, options.duration
        alone_us = session.call(time_sums, *sums).get()
        if options.kind == "session":
            other = stack.enter_context(oarlock.Session(options.busy, hosts=hosts))
        start = time.time()
        stop = start + options.duration + 1
        if options.kind == "session":
            computed = other.call(compute, stop)
        else:
            # A worker's children are in its cgroup and, unless they leave it, its scheduling group. With
            # only one session on the machine, the agent confines nothing.
            processes = session.on(0).call(start_processes, options.busy, stop, options.kind == "other-group")
        time.sleep(0.5)
        beside_us = session.call(time_sums, *sums).get()
        if options.kind != "session":
            computed = session.on(0).call(
                lambda all: sum(float(each.communicate()[0]) for each in all), processes
            )
        neighbour_cores = sum(computed.gather()) / (stop - start)
    return {
        "alone_us": round(alone_us, 1),
        "beside_us": round(beside_us, 1),
        "neighbour_cores": round(neighbour_cores, 1),
        "times_slower": round(beside_us / alone_us, 1),
    }


def time_experts(work_s, duration_s):
    """The time of a step of 16 layers, and this worker's processor time for it, in ms."""
    x, count, start, cpu_start = np.ones(1024, "f4"), 0, time.perf_counter(), time.process_time()
    while x[0]:
        for layer in range(16):
            end = time.thread_time() + work_s * (layer % oarlock.size() == oarlock.rank())
            while time.thread_time() < end:
                pass
            x[:] = time.perf_counter() < start + duration_s
            oarlock.allreduce(x, out=x)
        count += 1
    return np.array([time.perf_counter() - start, time.process_time() - cpu_start]) / count * 1e3


def experts(options):
    """In each layer one rank works and the rest wait. Run it under a CPU quota."""
    with oarlock.Session(options.workers) as session:
        times = np.array(session.call(time_experts, options.work_us / 1e6, options.duration).gather())
    return {"step_ms": round(times[0, 0], 2), "cpu_ms": round(times[:, 1].sum(), 2)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    many = commands.add_parser("sessions", help=sessions.__doc__)
    many.add_argument("count", type=int)
    many.add_argument("--workers", type=int, default=16)
    many.add_argument("--hosts", type=int, default=2)
    many.add_argument("--shared-agents", action="store_true", help="Otherwise each session starts its own.")
    many.add_argument("--duration", type=float, default=30, help="Seconds. 30 gives 750 steps.")
    many.set_defaults(run=sessions)
    beside = commands.add_parser("neighbour", help=neighbour.__doc__)
    beside.add_argument("kind", choices=["session", "same-group", "other-group"])
    for name, default in {"workers": 16, "busy": 16, "cores": 10, "kib": 16}.items():
        beside.add_argument(f"--{name}", type=int, default=default)
    beside.add_argument("--duration", type=float, default=2)
    beside.set_defaults(run=neighbour)
    uneven = commands.add_parser("experts", help=experts.__doc__)
    for name, default in {"workers": 4, "work-us": 1000, "duration": 2}.items():
        uneven.add_argument(f"--{name}", type=int, default=default)
    uneven.set_defaults(run=experts)
    options = parser.parse_args()
    print(json.dumps(options.run(options)))


if __name__ == "__main__":
    main()
