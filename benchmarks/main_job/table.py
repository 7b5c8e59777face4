"""Prints where the main job's time went, from the output of run.py and of every machine's watch.py.

A host has finished a start when its last worker exists, and a load when it has 99.9% of the bytes that it
received in it. The shares of CPU time run until 90% of the hosts have finished. The clocks must agree.

    python benchmarks/main_job/table.py job.jsonl host*.jsonl controller.jsonl
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from oarlock.bench.meters import percentile

SHARES = {
    "computing": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "disk": ("iowait",),
    "waiting": ("idle",),
    "stolen": ("steal",),
}
LEAST_LOAD_BYTES = 16 << 20


def counter(readings, field, at):
    return np.interp(at, [each["at"] for each in readings], [each[field] for each in readings])


def grown(machines, fields, start, end):
    return sum(np.diff(counter(each, field, [start, end]))[0] for each in machines for field in fields)


def shares(machines, start, end):
    ticks = [grown(machines, fields, start, end) for fields in SHARES.values()]
    return " / ".join(f"{100 * each / max(sum(ticks), 1e-9):.0f}" for each in ticks)


def finished_at(readings, start, end):
    """The phase's end, for a host that received next to nothing."""
    before, after = counter(readings, "received", [start, end])
    if after - before < LEAST_LOAD_BYTES:
        return end
    return min(
        end, next(each["at"] for each in readings if each["received"] >= after - (after - before) / 1e3)
    )


def row(phase, machines):
    start, end = phase["start"], phase["end"]
    finished = phase.get("finished") or {h: finished_at(machines[h], start, end) for h in phase["hosts"]}
    half, most, last = (percentile([*finished.values()], rank) - start for rank in (50, 90, 100))
    hosts, controller = [machines[name] for name in finished], [machines["controller"]]
    cells = [phase["phase"], f"{end - start:.2f}", f"{half:.2f} / {most:.2f} / {last:.2f}"]
    cells += [shares(each, start, start + most) for each in (hosts, controller)]
    cells += [f"{grown(controller, ['sent'], start, end) / 1e9:.1f}", max(finished, key=finished.get)]
    return f"| {' | '.join(cells)} |"


def steps(phase):
    """A step's sums take as long as the last worker to start spends in it. The rest is its way and queue."""
    waits_ms, spans = np.array(phase["waits_s"]) * 1e3, np.array(phase["spans"])
    spans, order = spans[:, : len(waits_ms)], np.argsort(waits_ms[: spans.shape[1]])
    yield f"{len(waits_ms)} steps, {np.isinf(waits_ms).sum()} failed. p50 and p99, in ms: " + ", ".join(
        f"{percentile(list(waits_ms), rank):.1f}" for rank in (50, 99)
    )
    yield "\n| Steps | Rows | Wait, ms | Sums | Way and queue | A worker ran |\n|---|---|---|---|---|---|"
    count = len(order)
    for name, some in (
        ("Middle 10%", order[count * 9 // 20 : count * 11 // 20]),
        ("Slowest 1%", order[-count // 100 :]),
    ):
        wait, sums = waits_ms[some].mean(), spans[:, some, 1].min(axis=0).mean() * 1e3
        figures = spans[0, some, 0].mean(), wait, sums, wait - sums, spans[:, some, 2].mean() * 1e3
        yield f"| {name} | {' | '.join(f'{figure:.1f}' for figure in figures)} |"


def main():
    records = [json.loads(line) for path in sys.argv[1:] for line in Path(path).read_text().splitlines()]
    machines, phases = defaultdict(list), {each["phase"]: each for each in records if "phase" in each}
    for each in records:
        machines[each.get("name")].append(each)
    print(f"Bare TCP from the controller to one host: {phases.pop('link')['gb_per_s']:.2f} GB/s")
    print(f"Shares are percentages of all cores: {' / '.join(SHARES)}\n")
    print("| Phase | Took, s | Half / 90% / last | Hosts | Controller | It sent, GB | Last host |")
    print("|---" * 7 + "|", *(row(phase, machines) for phase in phases.values()), "", sep="\n")
    print(*steps(phases["serve"]), sep="\n")


if __name__ == "__main__":
    main()
