"""The checks of an `update` run. Each update has a higher version than the last, and `set_up` gives 0."""

import itertools

from chaos.checks import MAX_SHOWN, run, summary
from chaos.checks.endings import BOUND_S

_NEWS_S = 1
"""A session's set-up can begin this long after it was struck."""


def _answers(history):
    """Requests that got any step's result, even if a later step failed."""
    return [call for call in history.supervisor.calls("request") if call.get("versions")]


def _between_steps(history):
    return [each for each in history.supervisor.calls("update") if each.get("between") == "steps"]


def whole_weights(history):
    """All steps of a `use` block see one version on every rank, but for updates that go between steps."""
    may_come = {each["version"] for each in _between_steps(history)}
    for each in _answers(history):
        seen = each["versions"]
        if any(new != old and not (new > old and new in may_come) for old, new in itertools.pairwise(seen)):
            yield f"one request to session {each['epoch']} saw versions {sorted(set(seen))}"


def old_weights(history):
    """None serve once an update has returned, or once a request has seen one that goes between requests."""
    answers = _answers(history)
    for update in (each for each in history.supervisor.calls("update") if each["ok"]):
        version, seers = update["version"], () if update.get("between") == "steps" else answers
        since = min([update["end"], *(each["end"] for each in seers if version in each["versions"])])
        for each in answers:
            if each["begin"] > since and (old := min(each["versions"])) < version:
                yield f"session {each['epoch']} served version {old} after version {version}"


def failed_weights(history):
    """None serve once their update has raised."""
    raised_at = {each["version"]: each["end"] for each in history.supervisor.calls("update") if each["error"]}
    for each in _answers(history):
        for version in raised_at.keys() & each["versions"]:
            if each["begin"] > raised_at[version]:
                yield f"session {each['epoch']} served version {version} after its update had raised"


def unreported(history):
    """An update raises if its command does, or if the first session that it tries is killed half way."""
    succeeded = {each["version"] for each in history.supervisor.calls("update") if each["ok"]}
    loaded = history.supervisor.events("loaded")
    for each in history.faults:
        is_hit = each["kind"] in ("raise", "kill") and each["target"] in ("worker", "host")
        if is_hit and each["role"] == "serving" and each.get("version") in succeeded:
            is_proven = any(one["version"] == each["version"] and one["t"] < each["t"] for one in loaded)
            if each["kind"] == "raise" or not is_proven:
                yield f"update {each['version']} returned despite a {each['kind']} half way"


def _waited_for_a_failed_set_up(history, call):
    """A set-up ends with the latest update. Its error goes to those who wait for it while nothing serves."""
    earlier = {each["epoch"] for each in _answers(history) if each["end"] < call["begin"]}
    later = {each["epoch"] for each in _answers(history) if each["begin"] > call["end"]}
    if "epoch" in call or call["error"]["type"] != "CommandError" or earlier & later:
        return False
    in_set_ups = (each for each in history.faults if each["kind"] == "raise" and not each["version"])
    return any(each["t"] < call["end"] and each["epoch"] > max(earlier, default=-1) for each in in_set_ups)


def _hits(history, fault, session):
    """`session` is None if it ended before its set-up, and so may have been anywhere."""
    if not session:
        return True
    pids = history.pids.get(session["epoch"], set())
    is_there = fault["address"] in session["hosts"] or not pids.isdisjoint(fault["pids"])
    return is_there and session["t"] < (fault["healed"] if fault["length_s"] else fault["t"]) + _NEWS_S


def _had_to_end(history, call):
    """Whether a fault had just struck the very generation that the call's error names."""
    sessions = history.supervisor.events("session")
    session = next((each for each in sessions if each["generation"] in call["error"]["text"]), None)
    for loss in history.supervisor.events("all-lost"):
        if session and loss["t"] < call["end"] and session["epoch"] < loss["first_new"]:
            return True
    hits = [each for each in history.faults if each["kind"] != "raise" and _hits(history, each, session)]
    fatal = [each for each in hits if each["expect"] == "ends"]
    # Pauses that overlap may add up to a silence.
    fatal += [later for each, later in itertools.pairwise(hits) if later["t"] < each["healed"]]
    return any(call["begin"] - BOUND_S < each["t"] < call["end"] for each in fatal)


def _met_half_an_update(history, call):
    """One that goes between steps, and then fails, must end the sessions that have half of it."""
    failed = (each for each in _between_steps(history) if each["error"])
    is_beside = any(call["begin"] < each["end"] and each["begin"] < call["end"] for each in failed)
    return is_beside and call["call"] == "request" and call["error"]["type"] == "SessionClosed"


def alarms(history):
    """A call fails only with a session that a fault has struck, or of an error that was meant for it."""
    raised_in = {each["version"] for each in history.faults if each["kind"] == "raise"}
    for call in history.supervisor.failures():
        if call["error"]["ending"]:
            is_excused = _had_to_end(history, call) or _met_half_an_update(history, call)
        elif call["call"] == "request":
            is_excused = _waited_for_a_failed_set_up(history, call)
        else:
            is_excused = call["error"]["type"] == "CommandError" and call["version"] in raised_in
        if not is_excused:
            yield f"{call['call']} raised {call['error']}"


def recovery(history):
    """The program neither hangs nor crashes. After the faults, an update succeeds and serves."""
    yield from run.clean_exit(history)
    updates = history.supervisor.calls("update")
    if not updates or not updates[-1]["ok"]:
        yield f"the last update did not succeed: {updates[-1:]}"
    elif not any(updates[-1]["version"] in each["versions"] for each in _answers(history)):
        yield "no request saw the last update"


def verdict(history, *more_checks):
    checks = (
        whole_weights,
        old_weights,
        failed_weights,
        unreported,
        alarms,
        recovery,
        run.leftovers,
        run.secrecy,
        *more_checks,
    )
    found = {check.__name__: list(itertools.islice(check(history), MAX_SHOWN)) for check in checks}
    updates = history.supervisor.calls("update")
    checked = {
        "requests beside updates": len(_answers(history)),
        "updates": len(updates),
        "failed updates": sum(not each["ok"] for each in updates),
    }
    return summary(history, {name: texts for name, texts in found.items() if texts}, checked)
