"""The full serving load with no faults, beside CPU hogs: any ending is a false alarm, and memory is flat."""

import statistics

from chaos import plan, runs
from chaos.record import History

MIB = 1 << 20
GROWTH = 0.05
GROWTH_FLOOR_BYTES = 8 * MIB


def growth(samples):
    """Compares the last quarter with the second, because the first is warm-up."""
    quarter = len(samples) // 4
    for role in samples[0]["sizes"] if quarter else []:
        sizes = [sample["sizes"].get(role, 0) for sample in samples]
        early, late = statistics.median(sizes[quarter : 2 * quarter]), statistics.median(sizes[-quarter:])
        if late - early > max(GROWTH * early, GROWTH_FLOOR_BYTES):
            yield f"{role} memory grew from {early / MIB:.0f} to {late / MIB:.0f} MiB"


def run(workers, transport, minutes, hogs, seed, records):
    load = dict(rounds=64, commands_per_s=20_000, large_bytes=1 << 20)
    soak = plan.plan(seed, 0, workers, transport, [], load=load, duration_s=minutes * 60, hogs=hogs)
    folder = records / "soak"
    print(f"{plan.summary(soak)}, {hogs} hogs, {minutes:g} minutes. Records: {folder}", flush=True)
    verdict = runs.run(soak, folder)
    history = History(folder)
    samples = list(history.conductor.events("memory"))
    if samples:
        roles = sorted(samples[0]["sizes"])
        print("MiB in all processes of each kind\nminute" + "".join(f"{role:>12}" for role in roles))
        for sample in samples[:: max(len(samples) // 15, 1)]:
            sizes = "".join(f"{sample['sizes'].get(role, 0) / MIB:12.1f}" for role in roles)
            print(f"{(sample['t'] - samples[0]['t']) / 60:6.1f}{sizes}")
    if grown := list(growth(samples)):
        verdict["violations"]["memory"] = grown
    if verdict["checked"]:
        runs.show_checked(verdict["checked"])
        rates = [verdict["checked"][what] / workers / minutes / 60 for what in ("command", "reduce")]
        print("Each worker ran {:,.0f} commands a second, {:.1f} of them with reductions.".format(*rates))
    runs.show_violations(verdict)
    print("FAILED" if verdict["violations"] else "No false alarm, no wrong result, and flat memory.")
    return not verdict["violations"]
