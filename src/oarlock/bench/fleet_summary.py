"""Merges the records of `oarlock bench fleet`, from one machine or many, and judges the run."""

from __future__ import annotations

import statistics
from collections import Counter
from collections.abc import Callable, Sequence

from msgspec import Struct

from .fleet_records import Load, Record
from .meters import Figures

_MOST_LISTED = 10
_LIMITS = {"first_serve_s_worst": 30, "fault_to_serving_s_worst": 10, "moves": 0, "unused_set_ups": 0}
"""No host is slowed on purpose, so a move is needless."""
_HELD = 0.99


class Fault(Struct, frozen=True):
    at: float
    hosts: list[str]


class Look(Struct):
    """One run of `oarlock status`."""

    at: float
    took_s: float
    hosts_up: int = 0
    sessions: int = 0
    short_values: int = 0


class Results(Struct):
    """What one machine prints. `sizes` has every session of the run, and `records` this machine's."""

    load: Load
    hosts: int
    slots: int
    sizes: list[int]
    records: list[Record]
    fault: Fault | None = None
    looks: list[Look] = []


def _spread(name: str, values: Sequence[float], worst: Callable[[Sequence[float]], float] = max) -> Figures:
    return {f"{name}_median": statistics.median(values), f"{name}_worst": worst(values)} if values else {}


def _answers_from(record: Record, moment: float) -> float | None:
    """When a generation first answered, at or after `moment`."""
    times = (generation.first_answer_at for generation in record.generations)
    return next((at for at in times if at and at >= moment), None)


def _was_hit(record: Record, fault: Fault) -> bool:
    """Whether a generation that served at or after the fault was on a lost host, or failed on one."""
    ended_at = {failure.generation: failure.at for failure in record.failures}
    return any(
        ended_at.get(number, generation.left_at or fault.at) >= fault.at
        and (generation.first_answer_at or number in ended_at)
        and set(generation.hosts) & set(fault.hosts)
        for number, generation in enumerate(record.generations)
    ) or any(
        failure.generation is None and failure.at >= fault.at and failure.host in fault.hosts
        for failure in record.failures
    )


def _served_through(record: Record, fault: Fault) -> bool:
    """Whether one generation answered before the fault and after every error, so only a spare was lost."""
    last_error_at = max((failure.at for failure in record.failures), default=fault.at)
    return any(
        (each.first_answer_at or fault.at) < fault.at <= last_error_at < (each.last_answer_at or 0)
        and set(each.hosts).isdisjoint(fault.hosts)
        for each in record.generations
    )


def _recovery(hit: list[Record], fault: Fault) -> Figures:
    errors_s, recoveries_s, silences_s, outages_s = [], [], [], []
    for record in hit:
        if times := [failure.at for failure in record.failures if failure.at >= fault.at]:
            errors_s.append(times[0] - fault.at)
            if again := _answers_from(record, times[-1]):
                recoveries_s.append(again - fault.at)
            # These need no fault time, which is vague when hosts do not all go at one moment.
            lasts = (generation.last_answer_at for generation in record.generations)
            if last := max((at for at in lasts if at and at <= times[0]), default=None):
                silences_s.append(times[0] - last)
                outages_s += [again - last] if again else []
    return {
        "lost_hosts": len(fault.hosts),
        "sessions_on_lost_hosts": len(hit),
        "of_those_without_an_error": len(hit) - len(errors_s),
        "of_those_not_serving_again": len(hit) - len(recoveries_s),
        "their_errors": dict(Counter(failure.kind for record in hit for failure in record.failures)),
        **_spread("fault_to_error_s", errors_s),
        **_spread("fault_to_serving_s", recoveries_s),
        **_spread("answer_to_error_s", silences_s),
        **_spread("answer_to_answer_s", outages_s),
    }


def _reasons(records: list[Record], start_at: float) -> Figures:
    moves = [(record.index, each) for record in records for each in record.generations if each.left_at]
    steps = [(record.index, each) for record in records for each in record.slow_steps]
    slowest = {index: each for index, each in sorted(steps, key=lambda pair: pair[1].wait_s)}
    return {
        "moves": len(moves),
        "moves_by_kind": dict(Counter(each.left_because.partition(":")[0] for _, each in moves)),
        "move_reasons": [
            f"session {index} moved, {(each.left_at or 0) - start_at:.1f} s: {each.left_because}"
            for index, each in moves
        ],
        "unused_set_ups": sum(record.unused_set_ups for record in records),
        "slow_steps_by_stage": dict(Counter(each.stage for _, each in steps)),
        "slowest_steps": [
            f"session {index}, {each.due_at - start_at:.1f} s: a step took {each.wait_s:.2f} s: "
            f"{each.detail or each.stage}"
            for index, each in sorted(slowest.items(), key=lambda pair: -pair[1].wait_s)[:_MOST_LISTED]
        ],
    }


def _saves(records: list[Record]) -> Figures:
    confirmed_s = [each for record in records for each in record.saves.confirmed_s]
    restored_s = [each for record in records for each in record.saves.restored_s]
    return {
        "saves": len(confirmed_s),
        **_spread("save_s", confirmed_s),
        "restores": len(restored_s),
        **_spread("restore_s", restored_s),
        "saved_values_lost": sum(len(record.saves.lost) for record in records),
    }


def summarize(parts: Sequence[Results], fault: Fault | None) -> Figures:
    """`passed` is about errors and answers. Rates, times and moves only add to `targets_missed`."""
    run = parts[0]
    if any((part.load, part.sizes) != (run.load, run.sizes) for part in parts):
        raise ValueError("the results are from different runs: their seeds, start times or settings differ")
    fault = fault or run.fault
    records = list({record.index: record for part in parts for record in part.records}.values())
    hit = [record for record in records if fault and _was_hit(record, fault)]
    unexplained = [
        f"session {record.index}, {failure.at - run.load.start_at:.1f} s: {failure.kind}: {failure.cause}"
        for record in records
        for failure in record.failures
        if not (fault and record in hit and failure.at >= fault.at)
    ]
    unexplained += [
        f"session {record.index}: {record.failed_steps} steps failed, though no generation ended"
        for record in records
        if record.failed_steps and not record.failures
    ]
    unexplained += [
        f"session {record.index}, {note.at - run.load.start_at:.1f} s: {what}: {note.text}"
        for record in records
        for what, notes in (("a value was lost", record.saves.lost), ("a save failed", record.saves.failed))
        for note in notes
        if notes is record.saves.lost or not (fault and record in hit and note.at >= fault.at)
    ]
    looks = [look for part in parts for look in part.looks]
    unexplained += [
        f"status, {look.at - run.load.start_at:.1f} s: only {look.hosts_up} of {run.hosts} hosts were up"
        for look in looks
        if look.hosts_up < run.hosts - (len(fault.hosts) if fault and fault.at < look.at + look.took_s else 0)
    ]
    firsts_s = [at - run.load.start_at for record in records if (at := _answers_from(record, 0))]
    starts_s = [
        record.generations[0].started_at - run.load.start_at for record in records if record.generations
    ]
    machines = {name: usage for record in records for name, usage in record.machines.items()}
    figures: Figures = {
        "benchmark": "fleet",
        "seed": run.load.seed,
        "tls": run.load.tls,
        "hosts": run.hosts,
        "machines_measured": len(machines),
        "sessions": len(run.sizes),
        "workers": sum(run.sizes),
        "workers_median": statistics.median_low(run.sizes),
        "workers_widest": sorted(run.sizes, reverse=True)[:10],
        "filled": sum(run.sizes) / run.slots,
        "sessions_missing": sorted(set(range(len(run.sizes))) - {record.index for record in records}),
        "sessions_never_serving": len(records) - len(firsts_s),
        **_spread("workers_up_s", starts_s),
        **_spread("first_serve_s", firsts_s),
        "rate": run.load.rate,
        **_spread("commands_per_s", [record.commands_per_s for record in records], min),
        **_spread("step_p50_ms", [record.step_ms["p50"] for record in records if record.step_ms]),
        **_spread("step_p99_ms", [record.step_ms["p99"] for record in records if record.step_ms]),
        **_reasons(records, run.load.start_at),
        **_saves(records),
        **_spread(
            "domains_in_a_session", [each.domains for record in records for each in record.generations]
        ),
        "steps": sum(record.steps for record in records),
        "steps_lost_to_errors": sum(record.failed_steps for record in records),
        "wrong_answers": sum(record.wrong_answers for record in records),
        **_spread("machine_cpu_cores", [usage.cpu_cores for usage in machines.values()]),
        **_spread("machine_stolen_cores", [usage.stolen_cores for usage in machines.values()]),
        **_spread("machine_memory_mib", [usage.memory_mib for usage in machines.values()]),
        **_spread("controller_cores", [record.controller_cores for record in records]),
        "status_s": [round(look.took_s, 2) for look in looks],
        "status_hosts_up": [look.hosts_up for look in looks],
        "status_sessions": [look.sessions for look in looks],
        "status_short_values": [look.short_values for look in looks],
        **(_recovery([each for each in hit if not _served_through(each, fault)], fault) if fault else {}),
        "unexplained_errors": unexplained,
    }
    faults = "sessions_missing", "sessions_never_serving", "wrong_answers", "of_those_not_serving_again"
    missed = [name for name, most in _LIMITS.items() if figures.get(name, 0) > most]
    missed += ["commands_per_s_worst"] * (figures.get("commands_per_s_worst", 0) < _HELD * run.load.rate - 1)
    return figures | {"targets_missed": missed, "passed": not (unexplained or any(map(figures.get, faults)))}
