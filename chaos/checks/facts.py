"""What several checks read from a history."""

import itertools

from chaos.plan import STOPS

TICK_GAP_S = 1


def faults_of(history, generation):
    return history.faults if generation.epoch == 0 else []


def pid_of(generation, log):
    return generation.start["pid"] if log is generation.controller else log.first("hello")["pid"]


def pauses(history, generation, log):
    """When this process was stopped, as (from, to)."""
    if history.one_clock:
        pid = pid_of(generation, log)
        return [(f["t"], f["healed"]) for f in history.faults if f["kind"] in STOPS and pid in f["pids"]]
    ticker = history.conductor if log is generation.controller else log  # The same process, across hosts.
    ticks = itertools.pairwise(event["t"] for event in ticker.events("tick", "begin", "end", "ran"))
    return [(before, after) for before, after in ticks if after - before > TICK_GAP_S]


def errors(log):
    """The calls through which the session told this process of an error."""
    calls = (call for call in log.calls() if call["error"] and not call.get("apart"))
    return sorted((call for call in calls if call["call"] != "probe"), key=lambda call: call["end"])
