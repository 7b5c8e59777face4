"""The checks of a `save` run. Each save has a version of its own.

The conductor takes a census of the agents' memory after each call and whenever the fleet is whole, and of an
agent that it is about to kill. So the checks know where each part was, wherever it has moved.
"""

import itertools
import math
from collections import Counter

from chaos.census import part_name
from chaos.checks import MAX_SHOWN, run, summary

BOUND_S = 10
SURVIVED_S = 4
"""A shorter silence or freeze excuses nothing."""
DROPPED_S = 9.5
"""A controller that has been frozen for so long may find that agents have dropped its unconfirmed copies."""
REPAIR_DUE_S = 10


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


def _met(history, call, *targets):
    during = (each for each in history.faults if each["t"] < call["end"] and call["begin"] < each["healed"])
    return [each for each in during if each["target"] in targets]


def _lasted_s(fault, call):
    return min(fault["healed"], call["end"]) - fault["t"]


def _outages(history, call, *targets):
    lasting = (each for each in _met(history, call, *targets) if _lasted_s(each, call) > SURVIVED_S)
    return {each["host"] for each in lasting if each["kind"] in ("freeze", "silence", "one-way")}


def _explains(fault, save):
    """Whether it came between the controller and the host that the save's error names, during that save."""
    if fault["target"].startswith("controller"):
        is_enough = _lasted_s(fault, save) > (DROPPED_S if fault["target"] == "controller" else SURVIVED_S)
    else:
        is_enough = any(f"{host}:" in save["error"]["text"] for host in _struck_hosts([fault]))
    return save["begin"] < fault["t"] and is_enough


def _earlier(history, call, *names):
    return [
        c for c in _calls(history, *names) if c["version"] == call["version"] and c["begin"] < call["begin"]
    ]


def _is_unavailable(call):
    return call["error"]["type"] == "Unavailable" if call["error"] else call.get("was_whole") is False


def _parts(history, call):
    return [part_name(call["version"], rank) for rank in range(history.plan["workers"])]


def _censuses(history):
    return sorted(
        history.conductor.events("census") + history.conductor.events("whole"), key=lambda e: e["t"]
    )


def _is_live(history, save, from_s, until_s):
    """Whether it was confirmed before that time, and must last for all of it."""
    calls = [
        each for each in _calls(history) if each["version"] == save["version"] and each["begin"] < from_s
    ]
    used_s = max((each["begin"] for each in calls if each["ok"] and each["call"] != "keep"), default=0)
    if ended := [each for each in calls if each["call"] in ("keep", "release")]:
        return ended[0]["call"] == "keep" and until_s < ended[0]["end"]
    return save["ok"] and save["end"] < from_s and until_s < used_s + save["ttl_s"]


def _kills(history, part, until_s):
    return [each for each in history.faults if part in each.get("parts", ()) and each["t"] < until_s]


def _may_be_destroyed(history, part, until_s):
    """Whether as many of its holders were killed as it has copies, each before a repair was due."""
    times_s, copies = [each["t"] for each in _kills(history, part, until_s)], history.plan["copies"]
    gaps_s = (later - earlier for earlier, later in itertools.pairwise(times_s[-copies:]))
    return len(times_s) >= copies and all(each < REPAIR_DUE_S for each in gaps_s)


def _may_be_out_of_reach(history, save, part, call):
    """A copy that was made since the fleet was whole may not be confirmed yet, so those are only counted."""
    is_read, since_s = call["call"] == "restore", _whole_at(history, call)
    readers_cuts = _outages(history, call, "peer-links", "host-links").intersection(call["hosts"])
    if _outages(history, call, "controller-links") or (is_read and readers_cuts):
        return True
    targets = "agent", "host", "host-links", "command-links", *["peer-links", "inbound-links"] * is_read
    out = _outages(history, call, *targets)
    now, earlier = (
        {
            *next((each for each in _censuses(history) if each["t"] >= at_s), dict(holders={}))[
                "holders"
            ].get(part, ())
        }
        for at_s in (call["end" if is_read else "begin"], since_s)
    )
    settled = now & (earlier if save["end"] < since_s else {*save["holders"]})
    killed = {each["host"] for each in _kills(history, part, call["end"]) if each["t"] > since_s}
    return settled <= out | killed and len(now & out | killed) >= history.plan["copies"]


def exactness(history):
    """Every rank gets the bytes that it had when `save` was called."""
    for call in _calls(history, "restore"):
        if call["ok"] and call["digests"] != _earlier(history, call, "save")[0]["digests"]:
            yield f"version {call['version']} was restored with other bytes"


def durability(history):
    """Some agent has each part of a live value, unless all its holders were killed before a repair was due.

    Whenever the fleet is whole, each part has all its copies.
    """
    for save in _calls(history, "save"):
        censuses = [each for each in _censuses(history) if _is_live(history, save, each["begin"], each["t"])]
        for part, census in itertools.product(_parts(history, save), censuses):
            count = len(census["holders"].get(part, ()))
            is_short = count < (history.plan["copies"] if census["e"] == "whole" else 1)
            if is_short and (count or not _may_be_destroyed(history, part, census["t"])):
                yield f"part {part} had {count} copies at {census['t']:.2f}"
                break


def availability(history):
    """A restore or a release finds a live value, unless a part has been destroyed or is out of its reach."""
    for call in filter(_is_unavailable, _calls(history, "restore", "release")):
        save = _earlier(history, call, "save")[0]
        if _is_live(history, save, call["begin"], call["end"]) and not any(
            _is_gone(history, part, call) or _may_be_out_of_reach(history, save, part, call)
            for part in _parts(history, call)
        ):
            yield f"a {call['call']} missed a copy of version {call['version']}: {call['error']}"


def _is_gone(history, part, call):
    """Before the call's round. `durability` judges that."""
    wholes = (each for each in history.conductor.events("whole") if each["t"] < call["begin"])
    return any(part not in each["holders"] and _kills(history, part, each["t"]) for each in wholes)


def bound(history):
    """All of a restore's time counts, except while its own process was stopped.

    One that gets its value, or its session's ending, has that long after the last fault that struck in it.
    """
    for call in (each for each in _calls(history, "restore") if each["end"] < math.inf):
        strikes_s = [each["t"] for each in history.faults if each["t"] < call["end"]]
        from_s = call["begin"] if _is_unavailable(call) else max([call["begin"], *strikes_s])
        stops = (each for each in _met(history, call, "controller") if each["kind"] != "kill")
        stopped_s = sum(max(0, min(each["healed"], call["end"]) - max(each["t"], from_s)) for each in stops)
        if (took_s := call["end"] - from_s - stopped_s) > BOUND_S:
            yield f"a restore of version {call['version']} ended only after {took_s:.1f} s: {call['error']}"


def revival(history):
    """Once the fleet is whole again, a value is gone if one of its holders can have heard of its release."""
    for call in (each for each in _calls(history, "restore") if each["ok"]):
        save = _earlier(history, call, "save")[0]
        for release in _earlier(history, call, "release"):
            is_unheard = all(
                _may_be_out_of_reach(history, save, part, release) for part in _parts(history, call)
            )
            if release["end"] < _whole_at(history, call) and (release.get("was_whole") or not is_unheard):
                yield f"version {call['version']} was restored after its release"


def _names_a_full_host(history, save):
    """One that had no room for all of this save's parts, just before it or just after."""
    plan, censuses = history.plan, _censuses(history)
    room = (plan.get("save_mib", math.inf) * (1 << 20) - 1) / plan["size_bytes"] - plan["workers"]
    at = sum(each["t"] < save["begin"] for each in censuses)
    loads = (
        Counter(itertools.chain(*each["holders"].values())) for each in censuses[max(0, at - 1) : at + 1]
    )
    return any(
        count > room and f"{host}:" in save["error"]["text"] for load in loads for host, count in load.items()
    )


def alarms(history):
    """A session ends, or a save fails, only of a fault in that session. There are always hosts to spare."""
    for call in (each for each in _calls(history, "save", "restore", "release") if each["error"]):
        error, faults = call["error"], _fatal_faults(history, call)
        is_hit = any(
            each["target"].startswith("controller")
            or each["host"] in call["hosts"]
            or {*each["pids"]} & {*call["pids"]}
            for each in faults
        )
        if error["type"] == "Unavailable":  # A save also fails if a host that has taken a copy is lost.
            is_excused = call["call"] == "restore" or any(_explains(each, call) for each in faults)
        elif error["type"] == "Refused":
            is_excused = call["call"] == "save" and _names_a_full_host(history, call)
        else:
            is_excused = error["ending"] and is_hit
        if not is_excused:
            yield f"{call['call']} of version {call['version']} raised {error}"


def repair(history):
    yield from (f"the fleet was not whole again: {e['what']}" for e in history.conductor.events("unrepaired"))
    for each in history.conductor.events("drained"):
        others = (f for f in history.faults if f["round"] == each["round"] and f["kind"] in ("kill", "stop"))
        if each["status"] and each["host"] not in (fault["host"] for fault in others):
            yield f"the drain of {each['host']} failed: see output.txt"


def leaks(history):
    for each in history.conductor.events("leaked"):
        yield f"agents kept {each['size_bytes']} bytes past every release and time to live"


def verdict(history):
    checks = (
        exactness,
        durability,
        availability,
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
