"""Checks of how generations end: for a cause, for good, and leaving nothing."""

import itertools
import math

from chaos.checks.facts import errors, faults_of, pauses
from chaos.plan import STOPS, SURVIVABLE_S, label

LEASE_S, VERDICT_S = 5, 0.5
STALL_S, REPORT_S = 7, 0.25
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
    **{f"{kind} command-links": "LinkFailed" for kind in ("blackhole", "oneway")},
}


def first_cause(history, generation):
    faults = faults_of(history, generation)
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
    causes = [fault for fault in faults if (fault["point"], fault["expect"]) != ("late", "survives")]
    if len(causes) == 1 and causes[0]["expect"] == "ends" and not causes[0]["point"].startswith("torn"):
        if progress_hidden(generation, faults):  # Then its silence is hidden too, and it is just as stuck.
            stuck = "WorkerStuck", causes[0]["rank"]
            named = {cause: text for cause, text in named.items() if cause[:2] != stuck}
        yield from _blame(causes[0], generation, named)


def _store_in_doubt(history, generation):
    if not history.one_clock:
        causes = [call["error"] for call in errors(generation.controller)]
        return any(c["type"] == "StoreLost" or c["host"] in generation.hosts[:1] for c in causes)
    return any(
        fault["target"] in ("store", "store-links")
        or (fault["target"] in ("relay", "agent", "host", "host-links") and fault["host"] == 0)
        for fault in history.faults
        # A store outlives a short pause, and goes on answering when the relay or agent beside it is stopped.
        if fault["expect"] != "survives"
        and not (fault["kind"] in STOPS and fault["target"] in ("relay", "agent"))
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


def progress_hidden(generation, faults):
    """Whether a slow or frozen worker's time ran out while it or its relay was paused, or a host cut off."""
    for slow, other in itertools.permutations(faults, 2):
        overlaps = other["t"] < slow["t"] + STALL_S < other["healed"] + REPORT_S
        if label(slow) in ("dawdle worker", "freeze worker") and other["point"] == "late" and overlaps:
            beside = other["target"] == "relay" and other["host"] == _host_of(generation, slow["rank"])
            return beside or slow["pids"][0] in other["pids"] or other["target"] == "host-links"
    return False


def _host_of(generation, rank):
    return list(dict.fromkeys(generation.hosts)).index(generation.hosts[rank])


def no_false_alarm(history, generation):
    """A stall is survivable only as it really went, and two that overlap only as their whole span."""
    faults = faults_of(history, generation)
    if generation is history.generations[-1] and (crash := history.conductor.first("crashed")):
        yield f"the controller crashed with status {crash['status']}"
    if not history.one_clock or any(fault["expect"] != "survives" for fault in faults):
        return
    stalls = [fault for fault in faults if fault["kind"] in ("pause", "stall")]
    if stalls and max(f["healed"] for f in stalls) - min(f["t"] for f in stalls) > SURVIVABLE_S:
        return
    if progress_hidden(generation, faults):
        return
    if generation.epoch and not generation.start["ok"]:
        if generation is history.generations[-1]:
            yield f"no new generation could start: {generation.start['error']}"
        return
    failed = (call for call in generation.controller.calls() if call["error"] and call["call"] != "probe")
    if call := min(failed, key=lambda call: call["end"], default=None):
        yield f"{call['call']} raised {call['error']['type']}: {call['error']['text']}"


def _lapse(history, generation, rank):
    """The time from which this worker can have no lease. Its relay renews that, by asking the store."""
    faults, host = faults_of(history, generation), _host_of(generation, rank)
    renewers = [f for f in faults if f["target"] == "store" or (f["target"], f["host"]) == ("relay", host)]
    lost = renewers + [fault for fault in faults if fault["target"] == "controller"]
    lapses = [fault["t"] + LEASE_S for fault in lost if fault["kind"] in ("kill", "freeze")]
    for since, to in pauses(history, generation, generation.workers[rank]):
        judged = since + LEASE_S + VERDICT_S
        # A relay or store that stops after the worker has renewed its lease meanwhile, and cannot judge it.
        for fault in renewers:
            if fault["kind"] in STOPS and since < fault["t"] < judged and fault["healed"] > since + LEASE_S:
                judged = max(judged, min(fault["healed"], fault["t"] + LEASE_S) + VERDICT_S)
        if to > judged:
            lapses.append(since + LEASE_S)
    return min(lapses, default=math.inf)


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
    for rank, log in generation.workers.items():
        lapse = _lapse(history, generation, rank)
        late = sum(event["t"] > lapse for event in log.events("ran"))
        if late > 1:  # One command may have passed the lease's check just before the pause.
            yield f"{log.name} ran {late} or more commands after its lease had lapsed"


def nothing_left(history, generation):
    if generation is history.generations[-1]:
        yield from (f"{event['what']} was left behind" for event in history.conductor.events("leftover"))


def nothing_readable(history, generation):
    if generation.epoch == 0:
        yield from (
            f"a {event['link']} link carried plain text" for event in history.conductor.events("plain")
        )
