"""Checks that errors come in time.

On one machine, times run from the recorded fault. Across machines the faults are unknown and clocks differ,
so each process is timed on its own clock from its last finished reduction, which needed every member and so
came before the fault. Time for which a process was itself stopped counts against it only if it
still lacks the error a second after it woke.
"""

import itertools
import math

from chaos.checks.facts import errors, faults_of, pauses, pid_of
from chaos.plan import LINK_KINDS, STOPS

BOUND_S = 10
TOLD_S, AT_ONCE_S, KILLED_AFTER_S = 8, 1, 1
SILENCES, DAMAGE = ("blackhole", "oneway"), ("cut", "corrupt")
HINDRANCES = (*STOPS, *SILENCES, "stall")  # Something is paused, frozen or cut off.
SHOWN_BY_WAITING = {
    "WorkerStuck": ["stuck"],
    "CollectiveMismatch": ["raise"],
    "LinkFailed": SILENCES,
}


def _running_s(begin, end, stopped):
    total_s = end - begin
    for since, to in sorted(stopped):
        total_s -= max(min(end, to) - max(begin, since), 0)
        begin = max(begin, to)
    return total_s


def _last_sign(history, generation, log):
    if history.one_clock:
        return history.exits.get(pid_of(generation, log)) or history.conductor.first("finished")["t"]
    return max(event["t"] for event in log.events("tick", "begin", "end", "ran", "hello"))


def _fatal_at(history, generation):
    """When the clock starts: at the first fault that must end the generation, or did, or else at the last."""
    fatal = [fault["t"] for fault in history.faults if fault["expect"] == "ends"]
    doubtful = [fault for fault in history.faults if fault["expect"] == "either"]
    if len(doubtful) == 1 and not fatal and doubtful == _shown_by_waiting(history, generation):
        return doubtful[0]["t"]
    return min(fatal) if fatal else max(fault["t"] for fault in history.faults)


def _entered(generation, ranks):
    """When the first of `ranks` entered a collective from which it never returned with a result."""
    logs = [log for rank, log in generation.workers.items() if rank in ranks]
    calls = (call for log in logs for call in errors(log) if call["error"]["ending"])
    return min((call.get("entered", math.inf) for call in calls), default=math.inf)


def _silences(history, fault):
    """When the proxy first held bytes in each direction."""
    return [event for event in history.conductor.events("silent") if event["index"] == fault["index"]]


def _ranks_on(generation, *hosts):
    return [rank for rank in generation.workers if generation.hosts[rank] in hosts]


def _waits_on(history, generation, fault):
    """For each direction of a silent link that held bytes: since when it was waited on, and by which pids."""
    for event in _silences(history, fault):
        if fault["link"] == "peer":
            ranks = _ranks_on(generation, event["to"])
            pids = {pid_of(generation, generation.workers[rank]) for rank in ranks}
            yield max(event["t"], _entered(generation, ranks)), pids
        else:
            yield event["t"], {pid_of(generation, generation.controller)}


def _awaited_at(history, generation, fault):
    """When somebody began to wait for a stuck worker or a silent link. Until then neither is a failure."""
    if fault["kind"] in LINK_KINDS:
        return min((since for since, _ in _waits_on(history, generation, fault)), default=math.inf)
    others = generation.workers.keys() - {fault["rank"]}
    moments = [_entered(generation, others)]
    moments += [call["begin"] for call in generation.controller.calls("flood") if not call["ok"]]
    if fault["place"] == "after-sum":  # Others wait as soon as they have finished the same command.
        own = generation.workers[fault["rank"]].calls("reduce")
        number = max(call["number"] for call in own if call["end"] <= fault["t"])
        calls = (call for rank in others for call in generation.workers[rank].calls("reduce"))
        moments += [call["end"] for call in calls if call["number"] == number and call["ok"]]
    return min(moments)


def _shown_by_waiting(history, generation):
    """The faults that only a wait can show, if one such ended the generation."""
    cause = next((call["error"]["type"] for call in errors(generation.controller)), None)
    kinds = SHOWN_BY_WAITING.get(cause, [])
    return [fault for fault in history.faults if fault["kind"] in kinds and fault["target"] != "host-links"]


def _onset(history, generation):
    """When the failure that ended the generation began to be one, unless another had come before it."""
    shown, fatal_at = _shown_by_waiting(history, generation), _fatal_at(history, generation)
    awaited = min((_awaited_at(history, generation, fault) for fault in shown), default=math.inf)
    others = [fault["t"] for fault in history.faults if fault["expect"] == "ends" and fault not in shown]
    return max(fatal_at, min([awaited, *others])) if awaited < math.inf else fatal_at


def _untimed(history, generation):
    """When a silent link was not timed, because whoever waited on it was stopped.

    That ends once the other end has waited as long, or the freeze has lasted as long.
    """
    onset, faults = _onset(history, generation), faults_of(history, generation)
    for link, stop in itertools.permutations(faults, 2):
        on_a_link = link["target"] == "command-links" or (
            link["target"] == "link" and link["link"] != "store"
        )
        if link["kind"] in SILENCES and on_a_link and stop["kind"] in STOPS:
            waits = list(_waits_on(history, generation, link))
            awake = [since for since, pids in waits if pids.isdisjoint(stop["pids"])]
            if len(awake) < len(waits):
                begin = max(stop["t"], onset)
                next_clock = min([*awake, math.inf if stop["kind"] == "pause" else stop["t"]])
                yield begin, min(stop["healed"], begin + next_clock - onset)


def _held_up(history, generation):
    """The spans that the docs do not count: the part of a passing fault before the onset, which
    it may have put off; a link's time without a reader; and all before the last of three faults."""
    faults = faults_of(history, generation)
    passing = [fault for fault in faults if fault["length_s"]]
    spans = [(fault["t"], min(fault["healed"], _onset(history, generation))) for fault in passing]
    if any(fault["kind"] in DAMAGE and fault["target"] == "link" for fault in faults):
        spans += [(fault["t"], fault["healed"]) for fault in faults if fault["kind"] == "busy"]
    troubles = [fault["t"] for fault in faults if fault["kind"] in (*HINDRANCES, "stuck")]
    if len(troubles) > 2:
        return [*spans, (-math.inf, max(troubles))]
    return [*spans, *_untimed(history, generation)] if faults else []


def delays(history, generation, excused=()):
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
    faults = faults_of(history, generation)
    lost = {pid for f in faults if f["kind"] in ("kill", "stuck", "freeze") for pid in f["pids"]}
    fatal = any(fault["expect"] == "ends" for fault in faults)
    own = pid_of(generation, controller)
    if not faults or not (fatal or own in lost or told[controller.name] < math.inf):
        return {}
    excused = [*excused, *_held_up(history, generation)]
    names = {pid_of(generation, log): log.name for log in generation.logs}
    found = {}
    for pid in {own, *(event["pid"] for event in history.conductor.events("worker"))} - lost:
        end = told.get(names.get(pid), math.inf)
        if pid != own:
            end = min(end, history.exits.get(pid, math.inf))
        waking_s = AT_ONCE_S + (0 if end == told.get(names.get(pid)) else KILLED_AFTER_S)
        stops = [(f["t"], f["healed"]) for f in faults if f["kind"] in STOPS and pid in f["pids"]]
        stopped = [(since, to) for since, to in stops if end <= to + waking_s]
        delay_s = _running_s(_fatal_at(history, generation), end, stopped + excused)
        found[names.get(pid, f"process {pid}")] = max(delay_s, 0)
    return found


def bounded(history, generation):
    for who, delay_s in delays(history, generation).items():
        if delay_s > BOUND_S:
            yield f"{who} had the error {'never' if delay_s == math.inf else f'after {delay_s:.1f} s'}"
    faults, slowed = faults_of(history, generation), _held_up(history, generation)
    if not any(fault["expect"] == "ends" for fault in faults):
        slowed += [(fault["t"], fault["healed"]) for fault in faults if fault["expect"] == "survives"]
    stuck = {pid for fault in history.faults if fault["kind"] == "stuck" for pid in fault["pids"]}
    for log in generation.logs:
        if history.one_clock and pid_of(generation, log) in stuck:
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


def _read_at(history, generation, fault):
    """The earliest that a damaged or closed link can have been read, by what its readers were still doing.

    A worker that got on to a command issued after the fault was not held up by earlier ones.
    """
    ranks = _ranks_on(generation, fault.get("reader")) if fault["link"] != "store" else []
    issues = generation.controller.calls("issue")
    later = min((call["number"] for call in issues if call["begin"] > fault["t"]), default=math.inf)
    moments = []
    for log in map(generation.workers.get, ranks):
        steps = [(event["t"], event["number"]) for event in log.events("ran", "received")]
        for call in log.calls("reduce", "chain", "exchange"):
            steps.append((call["end"] if call["ok"] else call.get("entered", 0), call["number"]))
        behind = all(number < later for _, number in steps)
        moments.append(max((moment for moment, _ in steps if behind), default=0))
    return max(fault["t"], min(moments, default=0))


def _sudden_at(history, generation):
    """When the first death or damage came that must be told at once, or None."""
    faults = faults_of(history, generation)
    # Before the start has succeeded, the controller may still be looking for hosts.
    if not generation.start["ok"]:
        return None
    if any(fault["kind"] in HINDRANCES for fault in faults):
        return None
    if len(faults) == 1 and faults[0]["kind"] in DAMAGE:
        return _read_at(history, generation, faults[0])
    # Another fault can keep a link from being read, and a torn page from being reached.
    sure = [fault for fault in faults if len(faults) == 1 or not fault["point"].startswith("torn")]
    return min((fault["t"] for fault in sure if fault["kind"] == "kill"), default=None)


def as_documented(history, generation):
    """The times that the docs give, which leave 2 s of slack inside the bound."""
    if not faults_of(history, generation):
        return
    told = {log.name for log in generation.logs if errors(log)}
    clocks = [(_onset(history, generation), TOLD_S), (_sudden_at(history, generation), AT_ONCE_S)]
    for start, allowed_s in (clock for clock in clocks if clock[0] is not None):
        for who, delay_s in delays(history, generation, [(-math.inf, start)]).items():
            limit_s = allowed_s + (0 if who in told else KILLED_AFTER_S)
            if delay_s > limit_s:
                what = "had the error" if who in told else "was gone"
                yield f"{who} {what} after {delay_s:.2f} s, and the docs say {limit_s} s"
