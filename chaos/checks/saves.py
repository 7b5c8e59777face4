"""The checks of a `save` run. Each save has a version of its own."""

import itertools

from chaos.checks import MAX_SHOWN, run, summary

BOUND_S = 10


def _calls(history, *names):
    logs = (log for name, log in history.logs.items() if name.startswith("saver"))
    return sorted((call for log in logs for call in log.calls(*names)), key=lambda call: call["begin"])


def _whole_at(history, call):
    """When the fleet was last whole before the call."""
    return max(
        (each["t"] for each in history.conductor.events("whole") if each["t"] < call["begin"]), default=0
    )


def _fatal_faults(history, call):
    since_s = _whole_at(history, call)
    return [
        each for each in history.faults if each["expect"] != "passes" and since_s < each["t"] < call["end"]
    ]


def _struck_hosts(faults):
    return {each["host"] for each in faults if not each["target"].startswith(("worker", "controller"))}


def _lost_hosts(faults):
    """An agent that is stopped or drained must lose nothing."""
    return _struck_hosts(each for each in faults if each["kind"] not in ("stop", "drain"))


def _has_a_first_copy(history, save, call):
    """Whether each part must still be on a host that took it at the save, however many others are lost."""
    struck = _struck_hosts(_fatal_faults(history, save | dict(end=call["end"])))
    return save["ok"] and len(struck.intersection(save["holders"])) < history.plan["copies"]


def _may_be_destroyed(history, since_s, until_s):
    """Whether as many agents as a value has copies died, between two moments at which the fleet was whole."""
    for _, same_round in itertools.groupby(history.faults, lambda fault: fault["round"]):
        faults = [each for each in same_round if each["t"] < until_s]
        exits = [each for each in faults if each["kind"] in ("kill", "stop", "drain")]
        dead = _lost_hosts(faults) & {each["host"] for each in exits if each["target"] in ("agent", "host")}
        if len(dead) >= history.plan["copies"] and exits[-1]["t"] > since_s:
            return True
    return False


def _met(history, call, *targets):
    during = (each for each in history.faults if each["t"] < call["end"] and call["begin"] < each["healed"])
    return [each for each in during if each["target"] in targets]


def _is_reader_cut_off(history, call):
    own = (f for f in _met(history, call, "peer-links", "host-links") if f["host"] in call["hosts"])
    return any(each["kind"] == "silence" for each in [*own, *_met(history, call, "controller-links")])


def _explains(fault, save):
    """Whether it came between the controller and the host that the save's error names, during that save."""
    is_named = any(f"{host}:" in save["error"]["text"] for host in _struck_hosts([fault]))
    return save["begin"] < fault["t"] and (is_named or fault["target"].startswith("controller"))


def _earlier(history, call, *names):
    return [
        c for c in _calls(history, *names) if c["version"] == call["version"] and c["begin"] < call["begin"]
    ]


def _unavailable(history):
    return [c for c in _calls(history, "restore") if c["error"] and c["error"]["type"] == "Unavailable"]


def exactness(history):
    """Every rank gets the bytes that it had when `save` was called."""
    for call in _calls(history, "restore"):
        if call["ok"] and call["digests"] != _earlier(history, call, "save")[0]["digests"]:
            yield f"version {call['version']} was restored with other bytes"


def durability(history):
    """A value is restored unless it was released or may have expired, or as many hosts are lost as it has."""
    for call in _unavailable(history):
        save, *restores = _earlier(history, call, "save", "restore")
        used_s = max(each["begin"] for each in [save, *(each for each in restores if each["ok"])])
        is_live = call["end"] < used_s + save["ttl_s"] and not _earlier(history, call, "release")
        has_copy = len(_lost_hosts(_fatal_faults(history, call))) < history.plan["copies"]
        has_copy &= not _may_be_destroyed(history, used_s, call["end"])
        has_copy = has_copy or _has_a_first_copy(history, save, call)
        if is_live and has_copy and not _is_reader_cut_off(history, call):
            yield f"version {call['version']} had a copy, but: {call['error']['text']}"


def bound(history):
    """All of a call's time counts, except while its own process was stopped."""
    for call in _unavailable(history):
        stops = (each for each in _met(history, call, "controller") if each["kind"] != "kill")
        stopped_s = sum(min(each["healed"], call["end"]) - max(each["t"], call["begin"]) for each in stops)
        if (took_s := call["end"] - call["begin"] - stopped_s) > BOUND_S:
            yield f"version {call['version']} was found unavailable only after {took_s:.1f} s"


def revival(history):
    """Once the fleet is whole again, a value is gone if one of its hosts can have heard of its release."""
    for call in (each for each in _calls(history, "restore") if each["ok"]):
        for release in _earlier(history, call, "release"):
            faults = _fatal_faults(history, release | dict(end=call["begin"]))
            is_heard = len(_lost_hosts(faults)) < history.plan["copies"]
            is_heard &= not _met(history, release, "controller-links")
            if is_heard and release["end"] < _whole_at(history, call):
                yield f"version {call['version']} was restored after its release"


def alarms(history):
    """A session ends, or a save fails, only of a fault in that session. There are always hosts to spare."""
    for call in (each for each in _calls(history) if each["error"]):
        error, faults = call["error"], _fatal_faults(history, call)
        is_hit = any(
            each["target"].startswith("controller")
            or each["host"] in call["hosts"]
            or {*each["pids"]} & {*call["pids"]}
            for each in faults
        )
        if error["type"] == "Unavailable":  # A save also fails if a host that has taken a copy is lost.
            is_excused = call["call"] == "restore" or any(_explains(each, call) for each in faults)
        else:
            is_excused = error["ending"] and is_hit
        if not is_excused:
            yield f"{call['call']} of version {call['version']} raised {error}"


def repair(history):
    yield from (f"the fleet was not whole again: {e['what']}" for e in history.conductor.events("unrepaired"))
    for each in history.conductor.events("drained"):
        others = (f for f in history.faults if f["round"] == each["round"] and f["kind"] != "drain")
        if each["status"] and each["host"] not in (fault["host"] for fault in others):
            yield f"the drain of {each['host']} failed: see output.txt"


def leaks(history):
    for each in history.conductor.events("leaked"):
        yield f"agents kept {each['size_bytes']} bytes past every release and time to live"


def verdict(history):
    checks = (
        exactness,
        durability,
        bound,
        revival,
        alarms,
        repair,
        leaks,
        run.clean_exit,
        run.leftovers,
        run.secrecy,
    )
    found = {check.__name__: list(itertools.islice(check(history), MAX_SHOWN)) for check in checks}
    checked = {f"{name}s": len(_calls(history, name)) for name in ("save", "restore")}
    checked["failed saves and restores"] = sum(not each["ok"] for each in _calls(history, "save", "restore"))
    return summary(history, {name: texts for name, texts in found.items() if texts}, checked)
