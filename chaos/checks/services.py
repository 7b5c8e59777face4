"""The checks of a `service` run, beside those that it shares with an `update` run."""

from chaos.checks import updates


def whole_steps(history):
    """Both stages of a step see one version, whatever the update. So do those of a check."""
    steps = [(call, step) for call in history.supervisor.calls("request") for step in call.get("steps", ())]
    for call, step in [*steps, *((each, each["versions"]) for each in history.supervisor.events("checked"))]:
        if len(seen := set(step)) > 1:
            yield f"one step of session {call['epoch']} saw versions {sorted(seen)}"


def ejections(history):
    """No request gets a session once `eject` has returned, and one whose check fails is left."""
    ejected_at = {each["epoch"]: each["t"] for each in history.supervisor.events("ejected")}
    for call in history.supervisor.calls("request"):
        if call["begin"] > ejected_at.get(call.get("epoch"), call["begin"]):
            yield f"a request got session {call['epoch']} after it was ejected"
    for each in history.supervisor.events("sick"):
        if not each["has_left"]:
            yield f"session {each['epoch']} went on serving, although its check raised"


def slots(history):
    """A calm service holds the slots of its replicas and standbys, and a closed one holds none."""
    for each in history.supervisor.events("slots"):
        if each["leased"] != each["wanted"]:
            yield f"{each['leased']} slots were leased, and not {each['wanted']}"


def verdict(history):
    found, log = updates.verdict(history, whole_steps, ejections, slots), history.supervisor
    found["checked"] |= {
        "updates between steps": sum(each["between"] == "steps" for each in log.calls("update")),
        "ejections": len(log.events("ejected") + log.events("sick")),
        "drains": sum(each["has_left"] for each in log.events("drained")),
    }
    return found
