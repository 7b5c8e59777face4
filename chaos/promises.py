"""Every promise that is checked, and the verdict on a history."""

import itertools
from collections import Counter

from chaos.checks import data, failure, store, timing
from chaos.plan import label

PROMISES = {
    "arrays": (data.whole_arrays, "An array arrives whole and identical, or not at all."),
    "store": (store.linearizable, "The store is linearizable, and each add counts once."),
    "order": (data.order, "Each worker runs its commands in the order of issue, at most once."),
    "reductions": (data.reductions, "A reduction gives the promised bits to every member, or an error."),
    "collectives": (data.collectives, "So do the other collectives, groups, and send and recv."),
    "bound": (timing.bounded, "Everyone has the error within 10 s, and no call hangs."),
    "times": (timing.as_documented, "So within 8 s, or 1 s after a death or damage, or is gone 1 s later."),
    "cause": (failure.first_cause, "Everyone who can reach the store names the same, true, first cause."),
    "fencing": (failure.fencing, "The end is one-way: nothing joins, runs or is accepted after it."),
    "alarms": (failure.no_false_alarm, "A survivable fault ends nothing, and a new generation can start."),
    "leftovers": (failure.nothing_left, "No process, port, memory or file outlives its generation."),
    "secrecy": (failure.nothing_readable, "With TLS, no link between hosts carries plain text."),
}
SHOWN = 3


def verdict(history):
    """The violations, with what was struck, how long detection took and how much was checked."""
    violations = {}
    for name, (check, _) in PROMISES.items():
        found = (f"generation {g.epoch}: {text}" for g in history.generations for text in check(history, g))
        if shown := list(itertools.islice(found, SHOWN)):
            violations[name] = shown
    if strays := [
        f"generation {g.epoch}: {event['thread']} raised outside any recorded call:\n{event['traceback']}"
        for g in history.generations
        for event in g.controller.events("stray")
    ]:
        violations["checker"] = strays[:SHOWN]
    checked = Counter()
    for generation in history.generations:
        for log in generation.logs:
            checked.update(call["call"] for call in log.calls("reduce", "exchange", "store") if call["ok"])
            checked["chained"] += sum(call.get("turns", 0) for call in log.calls("chain"))
            checked["array"] += sum(1 for _ in log.events("received"))
            checked["command"] += sum(event["consecutive_before"] + 1 for event in log.events("ran"))
    if not checked["reduce"]:
        violations.setdefault("alarms", []).append("no reduction ever succeeded")
    delays = timing.delays(history, history.generations[0]) if history.generations else {}
    return {
        "violations": violations,
        "faults": [label(fault) for fault in history.faults],
        "points": [fault["point"] for fault in history.faults],
        "detection_s": max(delays.values(), default=None),
        "checked": checked,
        "lag_s": (history.conductor.first("finished") or {}).get("lag_s", 0),
    }
