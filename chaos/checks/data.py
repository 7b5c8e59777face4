"""Checks of what was delivered: arrays, order and reductions. None of them compares two clocks."""

import json
from collections import defaultdict

from chaos import chains, work

REFERENCES = {"reduce": work.reference, "chain": chains.reference}


def _issued(generation, method):
    return {call["number"]: call for call in generation.controller.calls("issue") if call["method"] == method}


def whole_arrays(history, generation):
    pushes = _issued(generation, "receive")
    seen = [
        (call["rank"], call, "the controller") for call in generation.controller.calls("fetch") if call["ok"]
    ]
    for rank, log in generation.workers.items():
        seen += [(rank, event, log.name) for event in log.events("received")]
    for rank, event, who in seen:
        digests = pushes[event["number"]]["digests"]
        sent = digests[rank % len(digests)]
        if event["digest"] != sent:
            yield f"{who} got {event['digest']} from command {event['number']}, but {sent} was sent"
    for log in generation.logs:
        for event in log.events("held"):
            if event["before"] != event["after"]:
                yield f"an old {event['what']} changed while {log.name} held it: {event['before']}"


def order(history, generation):
    asides = {call["serial"]: call for call in generation.controller.calls("aside")}
    confirmed = max(
        (call["number"] for call in generation.controller.calls("result") if call["ok"]), default=0
    )
    for rank, log in generation.workers.items():
        last = 0
        for event in log.events("ran"):
            last += event["consecutive_before"]
            if event["number"] != last + 1:
                yield f"{log.name} ran command {event['number']} after {last}"
            last = event["number"]
        ran = [(event["serial"], event["after"]) for event in log.events("aside")]
        meant = [(serial, call["after"]) for serial, call in sorted(asides.items()) if rank in call["ranks"]]
        due = sum(after < confirmed for _, after in meant)
        if ran != meant[: max(len(ran), due)]:
            yield f"{log.name} ran {ran[-3:]} of the commands for some ranks, not {meant[:due][-3:]}"


def _islands(generation):
    shared = generation.start["transport"] == "auto"
    islands = {}
    for rank, host in enumerate(generation.start.get("layout", [])):
        islands.setdefault(host if shared else rank, []).append(rank)
    return list(islands.values())


def _expected(generation):
    """For each reducing command: a worker's trail after each number of turns, the last result, the job."""
    islands, references, expected = _islands(generation), {}, {}
    for call in generation.controller.calls("issue"):
        if call["method"] in REFERENCES:
            if (key := json.dumps(call["job"])) not in references:
                references[key] = REFERENCES[call["method"]](call["job"], islands)
            expected[call["number"]] = (*references[key], call["job"])
    return expected


def reductions(history, generation):
    expected = _expected(generation)
    claimed, entered_by_all, finished_by_all = set(), set(expected), set(expected)
    for log in generation.workers.values():
        entered, finished = set(), set()
        for call in log.calls(*REFERENCES):
            number, turns = call["number"], call.get("turns", 0)
            entered.add(number)
            if call["ok"]:
                finished.add(number)
            if turns:
                claimed.add(number)
            trails, _, job = expected[number]
            if "trail" in call and call["trail"] != trails[turns]:
                if call["call"] == "chain":
                    job = next(job[at] for at in range(turns) if call["trail"][at] != trails[turns][at])
                yield f"{log.name} holds a wrong result from command {number}, after {turns} turns: {job}"
        entered_by_all &= entered
        finished_by_all &= finished
    for number in claimed - entered_by_all:
        yield f"a reduction of command {number} succeeded, though a member never entered it"
    for call in generation.controller.calls("result"):
        if call["ok"] and call["digest"] != expected[call["number"]][1]:
            yield f"the controller got a wrong result from command {call['number']}"
        if call["ok"] and call["number"] not in finished_by_all:
            yield f"command {call['number']} succeeded at the controller, but not on every worker"


def collectives(history, generation):
    islands, references = _islands(generation), {}
    jobs = {number: call["job"] for number, call in _issued(generation, "exchange").items()}
    entered, finished = defaultdict(set), defaultdict(set)
    for rank, log in generation.workers.items():
        for call in log.calls("exchange"):
            job = jobs[call["number"]]
            entered[call["number"]].add(rank)
            if call["ok"]:
                finished[call["number"]].add(rank)
                if (key := json.dumps(job)) not in references:
                    references[key] = work.exchanged(job, islands)
                if call["digest"] != references[key][rank]:
                    yield f"{log.name} holds a wrong result from {job}"
    confirmed = {call["number"] for call in generation.controller.calls("exchanged") if call["ok"]}
    for number, job in jobs.items():
        members = generation.workers.keys() & job["ranks"]
        if finished[number] and job["verb"] != "pipeline" and members - entered[number]:
            yield f"{job} succeeded, though a member never entered it"
        if number in confirmed and members - finished[number]:
            yield f"{job} succeeded at the controller, but not on every member"
