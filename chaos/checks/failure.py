"""Checks of how generations end: in time, for a cause, for good, and leaving nothing.

On one machine, times run from the recorded fault. Across machines the faults are unknown and clocks differ,
so each process is timed on its own clock from its last finished reduction, which needed every member and so
came before the fault. Time for which a process was itself stopped never counts against it.
"""

import itertools
import math

from chaos.plan import STOPS, SURVIVABLE_S, label

BOUND_S = 10
LEASE_S = 5
TICK_GAP_S = 1
BLAME = {
    "kill worker": "WorkerLost",
    "freeze worker": "WorkerFrozen",
    "stuck worker": "WorkerStuck",
    "raise worker": "CollectiveMismatch",
    "kill store": "StoreLost",
    "freeze store": "StoreLost",
    "kill controller": "ControllerLost",
    "freeze controller": "ControllerLost",
    "restart controller": "SessionClosed",
    **{f"{kind} link": "LinkFailed" for kind in ("cut", "corrupt", "blackhole", "oneway")},
}


def _faults(history, generation):
    return history.faults if generation.epoch == 0 else []


def _pid(generation, log):
    return generation.start["pid"] if log is generation.controller else log.first("hello")["pid"]


def pauses(history, generation, log):
    """When this process was stopped, as (from, to)."""
    if history.one_clock:
        pid = _pid(generation, log)
        return [(f["t"], f["healed"]) for f in history.faults if f["kind"] in STOPS and pid in f["pids"]]
    ticker = history.conductor if log is generation.controller else log  # The same process, across hosts.
    ticks = itertools.pairwise(event["t"] for event in ticker.events("tick", "begin", "end", "ran"))
    return [(before, after) for before, after in ticks if after - before > TICK_GAP_S]


def _running_s(begin, end, stopped):
    total_s = end - begin
    for since, to in sorted(stopped):
        total_s -= max(min(end, to) - max(begin, since), 0)
        begin = max(begin, to)
    return total_s


def errors(log):
    """The calls through which the session told this process of an error."""
    calls = (call for call in log.calls() if call["error"] and not call.get("apart"))
    return sorted((call for call in calls if call["call"] != "probe"), key=lambda call: call["end"])


def _last_sign(history, generation, log):
    if history.one_clock:
        return history.exits.get(_pid(generation, log)) or history.conductor.first("finished")["t"]
    return max(event["t"] for event in log.events("tick", "begin", "end", "ran", "hello"))


def _fatal_at(history):
    """When the clock starts: at the first fault that must end the generation, or else at the last."""
    fatal = [fault["t"] for fault in history.faults if fault["expect"] == "ends"]
    return min(fatal) if fatal else max(fault["t"] for fault in history.faults)


def _nobody_waiting(faults):
    """Some faults show only once somebody waits, and a second, passing, fault can put that off."""
    lasting = [fault for fault in faults if not fault["length_s"]]
    if lasting and all(f["kind"] in ("stuck", "raise") or f["target"] == "link" for f in lasting):
        return [(fault["t"], fault["healed"]) for fault in faults if fault["length_s"]]
    return []


def delays(history, generation):
    """For each survivor, the seconds until it had the error or was gone. Empty if the generation lived."""
    told = {log.name: (errors(log) or [{"end": math.inf}])[0]["end"] for log in generation.logs}
    controller = generation.controller
    if not history.one_clock:
        if told[controller.name] == math.inf or not generation.start["ok"]:
            return {}
        found = {}
        for log in generation.logs:
            end = min(told[log.name], _last_sign(history, generation, log))
            done = [
                c["end"]
                for c in log.calls("reduce", "chain", "result", "start")
                if c["ok"] and c["end"] <= end
            ]
            begin = max(done) if done else log.first("hello")["t"]
            found[log.name] = _running_s(begin, end, pauses(history, generation, log))
        return found
    faults = _faults(history, generation)
    lost = {pid for f in faults if f["kind"] in ("kill", "stuck", "freeze") for pid in f["pids"]}
    fatal = any(fault["expect"] == "ends" for fault in faults)
    own = _pid(generation, controller)
    if not faults or not (fatal or own in lost or told[controller.name] < math.inf):
        return {}
    names = {_pid(generation, log): log.name for log in generation.logs}
    found = {}
    for pid in {own, *(event["pid"] for event in history.conductor.events("worker"))} - lost:
        end = told.get(names.get(pid), math.inf)
        if pid != own:
            end = min(end, history.exits.get(pid, math.inf))
        stopped = [(f["t"], f["healed"]) for f in faults if f["kind"] in STOPS and pid in f["pids"]]
        delay_s = _running_s(_fatal_at(history), end, stopped + _nobody_waiting(faults))
        found[names.get(pid, f"process {pid}")] = max(delay_s, 0)
    return found


def bounded(history, generation):
    for who, delay_s in delays(history, generation).items():
        if delay_s > BOUND_S:
            yield f"{who} had the error {'never' if delay_s == math.inf else f'after {delay_s:.1f} s'}"
    slowed = [(f["t"], f["healed"]) for f in _faults(history, generation) if f["expect"] == "survives"]
    slowed += _nobody_waiting(_faults(history, generation))
    stuck = {pid for fault in history.faults if fault["kind"] == "stuck" for pid in fault["pids"]}
    for log in generation.logs:
        if history.one_clock and _pid(generation, log) in stuck:
            continue
        excused = pauses(history, generation, log) + slowed
        last_sign = _last_sign(history, generation, log)
        for call in log.calls():
            # With unknown faults, a slow success may be a slow link, and `delays` has timed the errors.
            if not history.one_clock and call["end"] < math.inf and call["call"] not in ("close", "probe"):
                continue
            if (took_s := _running_s(call["begin"], min(call["end"], last_sign), excused)) > BOUND_S:
                yield f"{log.name} was in {call['call']} for {took_s:.1f} s"
    if generation is history.generations[-1] and history.conductor.first("hung"):
        yield "the controller did not finish"


def first_cause(history, generation):
    faults = _faults(history, generation)
    named = {}
    for log in generation.logs:
        for call in errors(log):
            error = call["error"]
            # User code's own exception, in its worker and as the unseen error that `close` raises.
            planned = any(
                log is generation.workers.get(f["rank"])
                or (call["call"], error["rank"]) == ("close", f["rank"])
                for f in faults
                if f["kind"] == "raise" or f["point"].startswith("torn")
            )
            if _names_its_frozen_relay(history, generation, log, error):
                continue
            if error["ending"]:
                named.setdefault(
                    (error["type"], error["rank"], error["host"]), f"{log.name}: {error['text']}"
                )
            elif not planned and not (error["ours"] and call["call"] == "start"):
                yield f"{log.name} got {error['type']} from {call['call']}, not SessionEnded: {error['text']}"
    if any(fault["point"] == "close" for fault in faults):
        named = {cause: text for cause, text in named.items() if cause[0] != "SessionClosed"}
    # Whoever cannot reach the store names the store, and without a store nobody need agree.
    others = [text for cause, text in named.items() if cause[0] != "StoreLost"]
    if len(others) > 1 and not _store_in_doubt(history, generation):
        yield f"different first causes: {' | '.join(others)}"
    if len(faults) == 1 and faults[0]["expect"] == "ends" and not faults[0]["point"].startswith("torn"):
        yield from _blame(faults[0], generation, named)


def _names_its_frozen_relay(history, generation, log, error):
    """Such a worker has no other source of the cause."""
    own = [generation.hosts[rank] for rank, worker in generation.workers.items() if worker is log]
    if error["type"] != "HostLost" or [error["host"]] != own:
        return False
    host = list(dict.fromkeys(generation.hosts)).index(error["host"])
    frozen = [f["host"] for f in history.faults if f["kind"] in STOPS and f["target"] in ("relay", "host")]
    return host in frozen if history.one_clock else bool(pauses(history, generation, log))


def _store_in_doubt(history, generation):
    if not history.one_clock:
        causes = [call["error"] for call in errors(generation.controller)]
        return any(c["type"] == "StoreLost" or c["host"] in generation.hosts[:1] for c in causes)
    return any(
        fault["target"] == "store"
        or (fault["target"] in ("relay", "agent", "host", "host-links") and fault["host"] == 0)
        for fault in history.faults
    )


def _blame(fault, generation, named):
    wanted = BLAME.get(label(fault).replace("rank0", "worker"))
    if fault["target"] in ("relay", "agent", "host") and fault["host"]:
        wanted = "HostLost"
    if wanted is None or (fault["kind"], fault["point"]) == ("stuck", "phase"):
        return
    for (kind, rank, _), text in named.items():
        cut_off = kind == "StoreLost" and fault["kind"] == "freeze" and fault["target"] != "worker"
        right_rank = fault["target"] not in ("worker", "rank0") or rank == fault["rank"]
        if not cut_off and (kind != wanted or not right_rank):
            yield f"{label(fault)} (rank {fault['rank']}, host {fault['host']}) was named {kind} by {text}"


def no_false_alarm(history, generation):
    """A stall is survivable only as it really went, and two that overlap only as their whole span."""
    faults = _faults(history, generation)
    if generation is history.generations[-1] and (crash := history.conductor.first("crashed")):
        yield f"the controller crashed with status {crash['status']}"
    if not history.one_clock or any(fault["expect"] != "survives" for fault in faults):
        return
    stalls = [fault for fault in faults if fault["kind"] in ("pause", "stall")]
    if stalls and max(f["healed"] for f in stalls) - min(f["t"] for f in stalls) > SURVIVABLE_S:
        return
    if generation.epoch and not generation.start["ok"]:
        if generation is history.generations[-1]:
            yield f"no new generation could start: {generation.start['error']}"
        return
    failed = (call for call in generation.controller.calls() if call["error"] and call["call"] != "probe")
    if call := min(failed, key=lambda call: call["end"], default=None):
        yield f"{call['call']} raised {call['error']['type']}: {call['error']['text']}"


def fencing(history, generation):
    for call in generation.controller.calls("probe"):
        kind = call["error"] and call["error"]["type"]
        refused = kind == "ValueError" if call["what"] == "ref" else kind and call["error"]["ours"]
        if not refused and call["end"] < math.inf:
            yield f"a {call['what']} after the end was not refused: {call['error'] or 'it succeeded'}"
    earlier = [g.start.get("generation") for g in history.generations if g.epoch < generation.epoch]
    if generation.start["ok"] and generation.start["generation"] in earlier:
        yield "the generation's id was used before"
    if endings := [call for call in errors(generation.controller) if call["error"]["ending"]]:
        for call in generation.controller.calls("issue", "push", "aside", "store"):
            if call["ok"] and call["begin"] > endings[0]["end"] and not call.get("apart"):
                yield f"{call['call']} was accepted after the controller had seen the end"
    lost = [f for f in _faults(history, generation) if f["target"] in ("store", "controller")]
    lapses = [f["t"] + LEASE_S for f in lost if f["kind"] in ("kill", "freeze")]
    for log in generation.workers.values():
        long = [since for since, to in pauses(history, generation, log) if to - since > LEASE_S + 0.5]
        lapse = min(lapses + [since + LEASE_S for since in long], default=math.inf)
        late = sum(event["t"] > lapse for event in log.events("ran"))
        if late > 1:  # One command may have passed the lease's check just before the pause.
            yield f"{log.name} ran {late} or more commands after its lease had lapsed"


def nothing_left(history, generation):
    if generation is history.generations[-1]:
        yield from (f"{event['what']} was left behind" for event in history.conductor.events("leftover"))
