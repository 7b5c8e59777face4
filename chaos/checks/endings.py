"""When and why a generation ended, who was told, and what it did afterwards.

The 10 s run on the wall clock from the first fatal fault. No later fault extends them, and no pause does.
"""

import itertools
import math

from chaos.hangs import BUSY_S

BOUND_S = 10
EXIT_S = 1
"""A survivor has this long after the ending before it is killed."""
AT_ONCE_S = 4
"""Far more than news of a death takes, and less than any limit on silence."""
LEASE_S = 5.5
"""The 5 s, and time for a signal to stop its process."""
DIAL_S = 3
LONG_QUEUE = 16_384
HOLDS = "silence", "one-way"
CAUSES = {
    "worker": dict(kill="WorkerLost", freeze="WorkerFrozen", hang="WorkerStuck")
    | {"raise": "CollectiveMismatch"},
    "store": dict(kill="StoreLost", freeze="StoreLost"),
    "relay": dict(kill="HostLost", freeze="HostLost"),
    "controller": dict(kill="ControllerLost", freeze="ControllerLost"),
}


def _is_fault(call):
    """Closing ends a generation too, but only a client that had work in hand can complain of it."""
    return call["error"]["type"] != "SessionClosed" or call["call"] not in ("listen", "set-up", "close")


def _errors(generation):
    failures = [(call, log) for log in generation.logs for call in log.failures() if _is_fault(call)]
    return sorted(failures, key=lambda failure: failure[0]["end"])


def _hits(history, generation):
    """The faults that may end this generation. One that struck while it was starting may have missed it."""
    start = generation.start
    for fault in history.faults:
        if fault["expect"] == "passes":
            continue
        if start.get("since", start["begin"]) < fault["t"] < start["end"] + history.skew_s:
            yield fault | dict(expect="either")
        elif fault["t"] < start["end"]:
            is_silent = (
                fault["kind"] in HOLDS and fault["target"] != "link" and fault["healed"] > start["end"]
            )
            if is_silent and fault["address"] in (None, *generation.hosts):
                yield fault | dict(expect="either", t=start["end"])
        elif fault["pids"]:
            is_known = not history.pids.get(generation.epoch, set()).isdisjoint(fault["pids"])
            if is_known or fault["point"] == "start":
                yield fault if is_known else fault | dict(expect="either")
        elif fault["address"] in (None, *generation.hosts):
            yield fault


def _owed_from(history, generation, fault):
    """A hang or a frozen agent counts from when somebody waits, and a link from when it holds a byte."""
    if fault["kind"] in HOLDS and not history.skew_s:
        held = (
            event["t"] for event in history.conductor.events("held-bytes") if event["index"] == fault["index"]
        )
        return max(min(held, default=math.inf), fault["t"])
    if (fault["kind"], fault["target"]) == ("freeze", "agent") and fault["point"] != "start":
        needs = (call["begin"] for call in generation.controller.failures() if call["call"] != "listen")
        return max(min(needs, default=0), fault["t"])
    if fault["how"] == "queue":
        full = generation.workers[fault["rank"]].last_numbers.max() + LONG_QUEUE
        sends = generation.controller.calls("send")
        return next((call["begin"] for call in sends if call.get("number", 0) >= full), fault["t"])
    if fault["kind"] == "hang" and fault["how"] not in ("after-sum", "pickling", "unwaited"):
        others = (log for rank, log in generation.workers.items() if rank != fault["rank"])
        waits = (
            call["begin"] for log in others for call in log.calls("reduce", "exchange") if not call["ok"]
        )
        return max(min(waits, default=0), fault["t"] + BUSY_S * (fault["how"] == "busy-expired"))
    return fault["t"]


def _first_owed(history, generation):
    """When the 10 s began, or infinity if the generation did not have to end."""
    hits = list(_hits(history, generation))
    fatal = [fault for fault in hits if fault["expect"] == "ends"] or (hits if _errors(generation) else [])
    return min((_owed_from(history, generation, fault) for fault in fatal), default=math.inf)


def _strikes(history, generation, log, *kinds):
    """The faults of those kinds that hit the process itself."""
    host = next(
        (generation.hosts[rank] for rank, each in generation.workers.items() if each is log), "controller"
    )
    faults = [f for f in history.faults if f["kind"] in kinds and f["healed"] > generation.start["end"]]
    return [f for f in faults if log.pid in f["pids"] or (f["target"], f["address"]) == ("host", host)]


def _survivors(history, generation):
    """The controller and the workers, but for those that a fatal fault struck itself."""
    deadline = _first_owed(history, generation) + BOUND_S
    logs = [generation.controller, *generation.workers.values()]
    fatal = "kill", "freeze", "hang", "raise"
    return [log for log in logs if all(f["t"] > deadline for f in _strikes(history, generation, log, *fatal))]


def _told_at(log):
    return next((call["end"] for call in log.failures() if call["error"]["ending"]), math.inf)


def _gone_at(history, log):
    """On real hosts nobody sees a process go."""
    return history.exits.get(log.pid, -math.inf if history.skew_s else math.inf)


def bound(history, generation):
    owed = _first_owed(history, generation)
    if owed == math.inf:
        limit_s = BOUND_S + sum(fault["length_s"] for fault in history.faults)
        for call in generation.controller.calls():
            if call["call"] not in ("listen", "start") and call["end"] - call["begin"] > limit_s:
                yield f"with no fatal fault, {call['call']} took {call['end'] - call['begin']:.1f} s"
        return
    deadline = owed + BOUND_S + history.skew_s
    for log in _survivors(history, generation):
        is_controller = log is generation.controller
        calls = [
            call for call in log.calls() if call["call"] != "close" and call["begin"] < deadline - EXIT_S
        ]
        gone = math.inf if is_controller else _gone_at(history, log)
        ends = [(call["end"] if call["end"] < math.inf else gone, call) for call in calls]
        end, last = max(ends, key=lambda each: each[0], default=(0, None))
        if end > deadline:
            yield f"{log.name} was in {last['call']} until {end - owed:.2f} s, and got {last['error']}"
        elif not is_controller and gone > deadline + EXIT_S:
            yield f"{log.name} was still there after {gone - owed:.2f} s"
        elif any(
            call["ok"] and call["begin"] > deadline for call in log.calls("reduce", "store", "send", "push")
        ):
            yield f"{log.name} was still working after {BOUND_S} s"


def promptness(history, generation):
    """A death ends the generation at once, and not through the silence that follows it."""
    if any(fault["kind"] != "kill" for fault in history.faults) or history.skew_s:
        return
    deaths = (f for f in _hits(history, generation) if (f["kind"], f["expect"]) == ("kill", "ends"))
    for death, (call, log) in itertools.product(deaths, _errors(generation)):
        if (waited_s := call["end"] - max(call["begin"], death["t"])) > AT_ONCE_S:
            yield f"{log.name} was in {call['call']} for {waited_s:.2f} s after a death"


def survivors(history, generation):
    """A survivor that is in a call gets the error. Being killed does not count, unless the program asked."""
    if (owed := _first_owed(history, generation)) == math.inf:
        return
    later = [each.start["begin"] for each in history.generations if each.epoch > generation.epoch]
    # Once it knows of a fault, `restart()` lets survivors raise first.
    later = [begin for begin in later if begin < _told_at(generation.controller)]
    kill_ordered = min(
        [*later, *(call["begin"] for call in generation.controller.calls("close"))], default=math.inf
    )
    for log in _survivors(history, generation):
        unanswered = [call for call in log.calls() if call["end"] == math.inf]
        if log is generation.controller or not unanswered or _told_at(log) < math.inf:
            continue
        gone = _gone_at(history, log)
        if kill_ordered < gone:
            continue
        pauses = _strikes(history, generation, log, "pause")
        if not any(
            pause["t"] < gone < pause["healed"] + EXIT_S for pause in pauses
        ):  # Then it could not run.
            yield f"{log.name} got no error, and was killed in a call at {gone - owed:.2f} s"


def _was_full(history, call):
    """Whether faults had taken more than the spare hosts, until too late for the start to dial one."""
    faults = [
        fault
        for fault in history.faults
        if fault["expect"] != "passes" and fault["t"] < call["end"] < fault["healed"] + BOUND_S
    ]
    moment, taken = max(call["begin"], call["end"] - DIAL_S), set()
    for fault in faults:
        hosts = {fault["address"], *fault.get("hosts", ())} - {None}
        is_lasting = fault["target"] in ("agent", "host") or fault["target"].endswith("-links")
        if moment < max(fault["t"] + BOUND_S, fault["healed"] if is_lasting else 0):
            if not hosts and fault["target"] not in ("link", "session"):
                return True  # It struck the controller or all the store's links, or the session is local.
            taken |= hosts
    for old in history.generations if faults else ():
        lingering = (rank for rank, log in old.workers.items() if _gone_at(history, log) + EXIT_S > moment)
        taken.update(old.hosts[rank] for rank in lingering if old.start["end"] < call["begin"])
    return len(taken) > history.plan["spare_hosts"]


def alarms(history, generation):
    """No error comes before a fault that can explain it."""
    first_hit = min((fault["t"] for fault in _hits(history, generation)), default=math.inf) - history.skew_s
    for call, log in _errors(generation)[:1]:
        is_excused_start = call["error"]["type"] == "FleetFull" and _was_full(history, call)
        if call["end"] < first_hit and not is_excused_start:
            yield f"{log.name} got {call['error']['type']} from {call['call']}: {call['error']['text']}"
    yield from (event["text"] for event in generation.controller.events("unexpected"))


def cause(history, generation):
    """Every error says that the generation ended. After a single fault, all name it."""
    hits, errors = list(_hits(history, generation)), _errors(generation)
    has_raised = any(fault["kind"] == "raise" for fault in hits)
    for call, log in errors:
        error = call["error"]
        is_expected = (
            error["ours"] if call["call"] == "start" else has_raised and error["type"] == "CommandError"
        )
        if not error["ending"] and not is_expected:
            yield f"{log.name} got {error['type']} from {call['call']}: {error['text']}"
    if len(history.faults) != 1 or not hits or (fault := hits[0])["expect"] != "ends":
        return
    if not (expected := CAUSES.get(fault["target"], {}).get(fault["kind"])):
        return
    allowed = {expected}
    if fault["target"] == "relay" and generation.hosts[fault["rank"]] == generation.hosts[0]:
        allowed.add("StoreLost")  # The store is on that host.
    if fault["point"] == "bad-page" and any("bad address" in call["error"]["text"] for call, _ in errors):
        allowed = {"CollectiveMismatch"}  # A system call met the missing page, so it neither died nor hung.
    names_rank = fault["target"] == "worker" and fault["how"] != "recv"  # A cycle has no one culprit.
    logs = _survivors(history, generation)
    for call, log in errors:
        error = call["error"]
        is_wrong = error["type"] not in allowed or (names_rank and error["rank"] != fault["rank"])
        if error["ending"] and is_wrong and log in logs:
            yield f"{log.name} got {error['type']} for rank {error['rank']}, not {expected}: {error['text']}"


def agreement(history, generation):
    """While nothing keeps anybody from the store, all survivors name the same cause, after any faults."""
    parts = {fault.get("link") or fault["target"].removesuffix("-links") for fault in history.faults}
    if parts <= {"command", "peer", "worker"}:
        logs = _survivors(history, generation)
        errors = (
            call["error"] for call, log in _errors(generation) if log in logs and call["error"]["ending"]
        )
        if len(texts := {error["text"] for error in errors}) > 1:
            yield f"the causes differ: {sorted(texts)[:2]}"


def refusal(history, generation):
    for probe in generation.controller.events("probe"):
        if not probe["refused"]:
            yield f"{probe['what']} was accepted after the end"
    told = _told_at(generation.controller)
    for call in generation.controller.calls("reduce", "push", "exchange", "swap", "ask"):
        if call["ok"] and call["begin"] > told:
            yield f"a {call['call']} that began after the ending was reported succeeded"


def fence(history, generation):
    """Once `restart()` returns, no old worker starts a command.

    A process that was stopped at that moment may have been stopped inside one, before its first line.
    """
    for successor in history.generations:
        if successor.start.get("restarts") != generation.epoch or not successor.start["ok"]:
            continue
        returned = successor.start["end"] + history.skew_s
        for log in generation.workers.values():
            stops = _strikes(history, generation, log, "freeze", "pause")
            was_stopped = any(stop["t"] < returned < stop["healed"] + 2 * history.skew_s for stop in stops)
            if (last := log.last_starts[:, 0 if was_stopped else 1].max()) > returned:
                yield f"{log.name} started a command {last - returned:.3f} s after restart() had returned"


def leases(history, generation):
    """No worker starts a command 5 s after the controller, the store or a relay froze.

    A stream's last start does not count: its worker may have been held up after it looked at its lease.
    """
    freezes = (f for f in _hits(history, generation) if (f["kind"], f["expect"]) == ("freeze", "ends"))
    for fault, log in itertools.product(() if history.skew_s else freezes, generation.workers.values()):
        late_s = log.last_starts[:, 0].max() - fault["t"]
        if fault["target"] in ("controller", "store", "relay", "host") and late_s > LEASE_S:
            yield f"{log.name} started a command {late_s:.2f} s after the {fault['target']} froze"


def summary(history, generation):
    """The ending, and how long the last survivor took to get it."""
    if not (errors := [call["error"] for call, _ in _errors(generation) if call["error"]["ending"]]):
        return None
    told = [at for log in _survivors(history, generation) if (at := _told_at(log)) < math.inf]
    delay_s = max(told) - owed if told and (owed := _first_owed(history, generation)) < math.inf else None
    return dict(
        epoch=generation.epoch,
        type=errors[0]["type"],
        text=errors[0]["text"],
        delay_s=delay_s,
        told=len(told),
    )
