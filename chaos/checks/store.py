"""Linearizability of the store's history, key by key.

A request with no answer may have taken effect at any time after it was sent, or never. Where clocks differ,
the history is checked once on each: on the controller's, a worker's request lies between the issue of its
command and the result; on a host's, other hosts' requests may lie anywhere. Widening never accuses wrongly.
"""

import bisect
import itertools
import math
from collections import defaultdict

from chaos import work


def _requests(generation):
    """Each has its own `begin` and `end` on its `clock`, and a `bracket` on the controller's."""
    controller = generation.controller
    requests = [{**call, "clock": None} for call in controller.calls("store")]
    recorded = {call["value"]: call for log in generation.workers.values() for call in log.calls("store")}
    answered = {call["number"]: call["end"] for call in controller.calls("asked") if call["ok"]}
    for command in controller.calls("issue"):
        bracket = dict(begin=command["begin"], end=answered.get(command["number"], math.inf))
        for rank in command.get("ranks", []):
            for verb, key, value in work.store_script(f"{command['number']}/{rank}"):
                if value in recorded:
                    requests.append({**recorded[value], "clock": generation.hosts[rank], "bracket": bracket})
                elif rank not in generation.workers:
                    requests.append(dict(verb=verb, key=key, value=value, ok=False, clock=None, **bracket))
    return requests


def _views(history, generation):
    requests = _requests(generation)
    if history.one_clock:
        yield requests
        return
    yield [{**request, **request.get("bracket", {})} for request in requests]
    anywhere = dict(begin=-math.inf, end=math.inf)
    for host in set(generation.hosts):
        yield [request if request["clock"] == host else {**request, **anywhere} for request in requests]


def counter(requests):
    """Every add is of 1, so the total that it returns is its place in the order."""
    sent = sorted(request["begin"] for request in requests if request["verb"] == "add")
    answers = sorted(({**r, "got": int(r["got"] or 0)} for r in requests if r["ok"]), key=lambda r: r["end"])
    totals = sorted(answer["got"] for answer in answers if answer["verb"] == "add")
    for first, second in itertools.pairwise(totals):
        if first == second:
            yield f"two adds both returned {first}"
    ends = [answer["end"] for answer in answers]
    highest = [0, *itertools.accumulate((answer["got"] for answer in answers), max)]
    for answer in answers:
        least = highest[bisect.bisect_left(ends, answer["begin"])] + (answer["verb"] == "add")
        most = bisect.bisect_right(sent, answer["end"])
        if not least <= answer["got"] <= most:
            yield f"{answer['verb']} {answer['value']} returned {answer['got']}, outside {least} to {most}"


def register(requests):
    """Gibbons and Korach's test for distinct values.

    A value must be current from the first answer that involves it to the last request that does. No two such
    spans may overlap, and no other value's whole window may fall inside one.
    """
    written = {None: -math.inf}
    windows = {None: [-math.inf, -math.inf]}  # The earliest end, and the latest begin.
    for write in (request for request in requests if request["verb"] == "set"):
        written[write["value"]] = write["begin"]
        windows[write["value"]] = [write["end"] if write["ok"] else math.inf, write["begin"]]
    for read in (request for request in requests if request["verb"] == "get" and request["ok"]):
        if read["got"] not in written or read["end"] < written[read["got"]]:
            yield f"a get returned {read['got']!r}, which nobody had written"
        else:
            window = windows[read["got"]]
            window[:] = min(window[0], read["end"]), max(window[1], read["begin"])
    spans = sorted((end, begin, str(value)) for value, (end, begin) in windows.items() if end < begin)
    for (_, until, earlier), (since, _, later) in itertools.pairwise(spans):
        if since < until:
            yield f"{earlier} and {later} would both have to be current at once"
    for value, (end, begin) in windows.items():
        index = bisect.bisect_left(spans, (begin,)) - 1
        if begin <= end and index >= 0 and end < spans[index][1]:
            yield f"{spans[index][2]} was read after {value} had replaced it"


def linearizable(history, generation):
    for view in _views(history, generation):
        by_key = defaultdict(list)
        for request in view:
            by_key[request["key"]].append(request)
        for key, requests in by_key.items():
            yield from (f"{key}: {wrong}" for wrong in (counter if "counter" in key else register)(requests))
    if any(call.get("woke") for call in generation.controller.calls("wait")):
        yield "a wait returned for a key that nobody set"
