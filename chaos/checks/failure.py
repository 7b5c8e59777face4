"""Checks of how generations end: for a cause, for good, and leaving nothing."""

import itertools
import math

from chaos.checks.facts import errors, faults_of, pauses, pid_of
from chaos.checks.timing import AT_ONCE_S
from chaos.plan import STOPS, SURVIVABLE_S, label

LEASE_S, VERDICT_S = 5, 0.5
STALL_S, SILENCE_S, REPORT_S = 7, 5, 0.25
BLAME = {
    "kill worker": "WorkerLost",
    "freeze worker": "WorkerFrozen",
    "stuck worker": "WorkerStuck",
    "raise worker": "CollectiveMismatch",
    "freeze agent": "HostLost",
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
    named, common = {}, {}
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
            if error["type"] == "SessionClosed" and any(fault["point"] == "close" for fault in faults):
                continue
            if error["ending"]:
                cause, text = (error["type"], error["rank"], error["host"]), f"{log.name}: {error['text']}"
                cut_off = _cut_off(history, generation, log, call)
                if not cut_off:
                    common.setdefault(cause, text)
                if not cut_off or error["type"] != "StoreLost":
                    named.setdefault(cause, text)
            elif not planned and not (error["ours"] and call["call"] == "start"):
                yield f"{log.name} got {error['type']} from {call['call']}, not SessionEnded: {error['text']}"
    if len(common) > 1:
        yield f"different first causes: {' | '.join(common.values())}"
    causes = [fault for fault in faults if (fault["point"], fault["expect"]) != ("late", "survives")]
    if len(causes) == 1 and causes[0]["expect"] == "ends" and not causes[0]["point"].startswith("torn"):
        if (rank := _hidden(generation, faults)) is not None:
            # Nobody could see that it froze, but it is as stuck, and a push to it as silent.
            as_true = ("WorkerStuck", rank), ("LinkFailed", rank)
            named = {cause: text for cause, text in named.items() if cause[:2] not in as_true}
        yield from _blame(causes[0], named)
    elif list(map(label, faults)) == ["freeze agent"] and generation.start["ok"]:
        yield from _blame(faults[0], named)


def _cut_off(history, generation, log, call):
    """Whether this process could not reach the store when `call` got its error."""
    if not history.one_clock:
        causes = [call["error"] for call in errors(generation.controller)]
        lost = any(c["type"] == "StoreLost" or c["host"] in generation.hosts[:1] for c in causes)
        return lost or call["error"]["type"] == "StoreLost"
    rank = next((rank for rank, each in generation.workers.items() if each is log), None)
    host = None if rank is None else _host_of(generation, rank)
    for fault in faults_of(history, generation):
        target, on_host_0 = fault["target"], fault["host"] == 0
        if fault["kind"] in ("kill", *STOPS):
            # The store dies with the relay or agent beside it, and may be gone when a stopped process wakes.
            beside = ["host", "relay", "agent"] if fault["kind"] == "kill" else ["host"]
            parted = target == "store" or (target in beside and on_host_0)
            parted |= fault["kind"] in STOPS and pid_of(generation, log) in fault["pids"]
        else:
            dialler = None if rank is None else generation.hosts[rank]
            parted = fault["kind"] != "slow" and {
                "store-links": True,
                "controller-links": host is None,
                "report-links": host == fault["host"],
                "host-links": (host == fault["host"]) != on_host_0,
                "link": fault["link"] == "store" and fault.get("dialler") == dialler,
            }.get(target, False)
        if parted and fault["t"] < call["end"] and errors(log)[0]["end"] < fault["healed"] + AT_ONCE_S:
            return True
    return False


def _blame(fault, named):
    wanted = BLAME.get(label(fault).replace("rank0", "worker"))
    if fault["target"] in ("relay", "agent", "host") and fault["host"]:
        wanted = "HostLost"
    if wanted is None or (fault["kind"], fault["point"]) == ("stuck", "phase"):
        return
    for (kind, rank, _), text in named.items():
        right_rank = fault["target"] not in ("worker", "rank0") or rank == fault["rank"]
        if kind != wanted or not right_rank:
            yield f"{label(fault)} (rank {fault['rank']}, host {fault['host']}) was named {kind} by {text}"


def _hidden(generation, faults):
    """The rank of a slow or frozen worker that may be called stuck, as nobody could see it move in time."""
    for slow, other in itertools.permutations(faults, 2):
        if label(slow) in ("dawdle worker", "freeze worker") and other["point"] == "late":
            moved, due = slow["t"] + slow.get("slow_s", math.inf), slow["t"] + STALL_S
            # A move has a second way to the store, through the controller. Word of a freeze has none.
            hiding = ["relay", "report-links"] if slow["kind"] == "freeze" else ["relay"]
            its_relay = other["target"] in hiding and other["host"] == _host_of(generation, slow["rank"])
            deaf = other["target"] in ("host-links", "controller-links")
            overlaps = other["t"] < min(moved + REPORT_S, due) and due < other["healed"] + REPORT_S
            if overlaps and (its_relay or deaf or slow["pids"][0] in other["pids"]):
                return slow["rank"]
    return None


def _too_long(generation, first, second):
    """Whether two pauses or stalls, which may be the same, made one silence that need not be survived."""
    span_s = second["healed"] - first["t"]
    if not first["t"] <= second["t"] <= first["healed"] + REPORT_S:
        return False
    if first is second or set(first["pids"]) & set(second["pids"]):
        return span_s > SURVIVABLE_S
    of_a_worker = first["target"] in ("worker", "rank0") and generation.start["ok"]
    its_relay = of_a_worker and (second["target"], second["host"]) == (
        "relay",
        _host_of(generation, first["rank"]),
    )
    return (its_relay or "stall" in (first["kind"], second["kind"])) and span_s > SILENCE_S - REPORT_S


def may_end(generation, faults, error, cut_off=False):
    """Whether the docs let these faults, each of which would pass, end the generation with this error."""
    stalls = [fault for fault in faults if fault["kind"] in ("pause", "stall")]
    if any(_too_long(generation, *pair) for pair in itertools.product(stalls, stalls)):
        return True
    if (rank := _hidden(generation, faults)) is None:
        return False
    return (error["type"], error["rank"]) == ("WorkerStuck", rank) or (
        cut_off and error["type"] == "StoreLost"
    )


def _host_of(generation, rank):
    return list(dict.fromkeys(generation.hosts)).index(generation.hosts[rank])


def no_false_alarm(history, generation):
    faults = faults_of(history, generation)
    if generation is history.generations[-1] and (crash := history.conductor.first("crashed")):
        yield f"the controller crashed with status {crash['status']}"
    if not history.one_clock or any(fault["expect"] != "survives" for fault in faults):
        return
    if generation.epoch and not generation.start["ok"]:
        if generation is history.generations[-1]:
            yield f"no new generation could start: {generation.start['error']}"
        return
    failed = (call for call in generation.controller.calls() if call["error"] and call["call"] != "probe")
    call = min(failed, key=lambda call: call["end"], default=None)
    cut_off = call and _cut_off(history, generation, generation.controller, call)
    if call and not may_end(generation, faults, call["error"], cut_off):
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
