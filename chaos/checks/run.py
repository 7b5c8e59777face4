"""What must hold of a run as a whole."""

SWITCH_S = 3
"""A supervisor turns to its standby after about a second of silence, and well before the verdict at 5 s."""


def clean_exit(history):
    if history.conductor.events("hung"):
        yield "the controller hung: see output.txt"
    for event in history.conductor.events("crashed"):
        yield f"the controller exited with {event['status']}: see output.txt"


def recovery(history):
    """The program neither hangs nor crashes, and its last generation does real work."""
    yield from clean_exit(history)
    last_fault = max((fault["t"] for fault in history.faults if fault["expect"] == "ends"), default=0)
    steps = (call for generation in history.generations for call in generation.controller.calls("reduce"))
    if not any(call["ok"] and call["begin"] > last_fault for call in steps):
        yield "no step succeeded after the last fault"


def standby(history):
    if not history.supervisor:
        return
    handed_out = history.supervisor.events("handed out")
    for replace in history.supervisor.calls("replace"):
        if not replace["ok"]:
            yield f"replace() failed: {replace['error']}"
        elif any(each["asked"] > replace["end"] and each["model"] < replace["model"] for each in handed_out):
            yield "old weights were handed out after replace() had returned"
    plan = history.plan
    if (
        plan["standby"]
        and plan["replace_after_s"] is None
        and len(plan["faults"]) == len(history.faults) == 1
    ):
        fault = history.faults[0]
        switched = min((each["t"] for each in handed_out if each["epoch"]), default=float("inf"))
        if fault["expect"] == "ends" and switched - fault["t"] > SWITCH_S:
            yield f"the standby was handed out only after {switched - fault['t']:.1f} s"


def leftovers(history):
    return (f"{event['what']} outlived its generation" for event in history.conductor.events("leftover"))


def secrecy(history):
    return (f"with TLS, a {event['link']} link was readable" for event in history.conductor.events("plain"))


def commands_per_s(history):
    """The rate of small commands that the first generation reached before any fault."""
    until = min((fault["t"] for fault in history.faults), default=float("inf"))
    first = history.generations[0].controller.calls("send") if history.generations else []
    sends = [call for call in first if call["ok"] and call["end"] < until]
    return sends[-1]["number"] / (sends[-1]["end"] - sends[0]["begin"]) if len(sends) > 1 else None
