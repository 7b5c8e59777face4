"""Times `serve`'s steps of 8 and 256 KiB hop by hop, and then the CPU time of its small commands alone.

    python benchmarks/hops.py WORKERS SECONDS [STEP_MS]

It makes a rack of two hosts with TLS. Any in OARLOCK_HOSTS must share this machine's clock and process ids.
"""

import contextlib
import itertools
import os
import statistics
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

from rack import Rack

import oarlock
from oarlock._protocol.commands import WINDOW_BYTES
from oarlock.bench import oarlock_tasks
from oarlock.bench.open_loop import TICK_S, Load, OpenLoop
from oarlock.bench.system import SessionSystem
from oarlock.bench.workload import Steps

HOPS = {
    "late": ("due", "begun"),
    "call": ("begun", "called"),
    "fetch": ("called", "fetched"),
    "to_first": ("begun", "first"),
    "to_last": ("begun", "last"),
    "sums": ("last", "end"),
    "back": ("end", "done"),
}


class TimedSystem(SessionSystem):
    def prepare(self, streams, rewrite):
        super().prepare(streams, rewrite)
        self.rows, self.times = [], self.session.call(list)

    def step(self, stream, x, done):
        self.rows.append(row := {"batch": len(x), "begun": time.perf_counter()})
        result = self.session.call(timed_step, self._chains[0], self.times, x)
        row["called"] = time.perf_counter()
        future = result.fetch()
        row["fetched"] = time.perf_counter()
        future.add_done_callback(partial(self._finish_row, row, done))

    def _finish_row(self, row, done, future):
        self._finish(done, future)
        row["done"] = time.perf_counter()


def timed_step(chain, times, x):
    start = time.perf_counter()
    result = oarlock_tasks.step(chain, x)
    times.append((start, time.perf_counter()))
    return result


def usage():
    """CPU nanoseconds and wake-ups so far, by the kind of process."""
    totals = Counter()
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            name = (thread.parent.parent / "comm").read_text().strip().rstrip("0123456789")
            name = "controller" if thread.parent.parent.name == str(os.getpid()) else name
            used_ns, _, runs = map(int, (thread / "schedstat").read_text().split())
            totals.update({(name, "ns"): used_ns, (name, "runs"): runs})
    return totals


def time_steps(system, load):
    loop, pool = OpenLoop(system, load), Steps(load.seed, system.workers, system.dtype).draw(4096)
    by_size = [[each for each in pool if len(each[0]) == batch] for batch in (1, 32)]
    loop._steps = itertools.cycle(itertools.chain.from_iterable(zip(*by_size, strict=False)))
    for _ in range(WINDOW_BYTES >> 18):  # The ring's first lap costs each worker page faults.
        system.session.call(len, by_size[1][0][0]).get()
    loop.back_to_back(0, 10)
    waits_s, rows = loop.on_schedule(), system.rows[10:]
    for row, wait_s, spans in zip(
        rows, waits_s, [*zip(*system.times.gather(), strict=True)][10:], strict=True
    ):
        starts, ends = zip(*spans, strict=True)
        row.update(first=min(starts), last=max(starts), end=max(ends), due=row["done"] - wait_s)
    for batch in (1, 32):
        own = [row for row in rows if row["batch"] == batch]
        hops = {name: [row[stop] - row[start] for row in own] for name, (start, stop) in HOPS.items()}
        hops["way"] = list(map(sum, zip(hops["late"], hops["to_last"], hops["back"], strict=True)))
        print(
            f"{8 * batch} KiB, us:", *(f"{name} {statistics.median(s) * 1e6:.0f}" for name, s in hops.items())
        )


def time_small_commands(system, rate, duration_s=2):
    before, start, sent = usage(), time.perf_counter(), 0
    while (elapsed_s := time.perf_counter() - start) < duration_s:
        for number in range(sent, sent := int(elapsed_s * rate)):
            system.note(number, number)
        system.wait(TICK_S)
    used = usage() - before
    for name in ("controller", "oarlock-relay", "oarlock-rank"):
        cores, runs = used[name, "ns"] / 1e9 / elapsed_s, used[name, "runs"] / elapsed_s
        print(f"{name} {cores:.3f} cores {runs:.0f} wakes/s", end="; ")
    print()


if __name__ == "__main__":
    workers, duration_s, step_ms = [*map(float, sys.argv[1:]), Load.step_ms][:3]
    if "OARLOCK_HOSTS" not in os.environ:
        slots = -(-int(workers) // 2)
        rack = Rack(2, min(slots, len(os.sched_getaffinity(0)) // 2), slots, agents="tls")
        os.execvp((command := [*rack.prefix(), sys.executable, *sys.argv])[0], command)
    with oarlock.Session(int(workers), hosts=os.environ["OARLOCK_HOSTS"].split(",")) as session:
        system = TimedSystem(session, given_agents=True)
        system.prepare(1, False)
        time_steps(system, Load(duration_s, 1, step_ms=step_ms))
        time_small_commands(system, Load.rate)
