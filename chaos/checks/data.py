"""What arrived, ran and was computed. These hold whatever the faults, so none of them looks at a fault."""

import itertools
import math

from chaos import work


def _by_tag(records):
    return {tuple(record["tag"]): record for record in records}


def _hosts(generation):
    """The ranks that the promised order of a reduction takes together."""
    ranks = range(len(generation.hosts))
    return [list(group) for _, group in itertools.groupby(ranks, generation.hosts.__getitem__)]


def arrays(history, generation):
    pushes = _by_tag(generation.controller.calls("push", "swap"))

    def sent(push, rank):
        return push["digests"][rank % len(push["digests"])]

    for rank, log in generation.workers.items():
        received = _by_tag(log.events("received"))
        for tag, push in pushes.items():
            if tag in received and received[tag]["digest"] != sent(push, rank):
                yield f"rank {rank} got wrong bytes from {push.get('form', 'swap')} {tag}"
            elif push["ok"] and tag not in received:
                yield f"push {tag} succeeded, but never reached rank {rank}"
    for push in generation.controller.calls("push"):
        if push["ok"] and push["digest"] != sent(push, push["rank"]):
            yield f"the controller fetched {push['digest']}, not {sent(push, push['rank'])}"
    for log in generation.logs:
        yield from (
            f"{log.name}: an old {e['what']} changed" for e in log.events("held") if e["before"] != e["after"]
        )


def order(history, generation):
    controller = generation.controller
    finished = {call["client"]: call["number"] for call in controller.calls("sync") if call["ok"]}
    for rank, log in generation.workers.items():
        for jump in log.events("jump"):
            yield f"rank {rank} ran command {jump['number']} of a client after {jump['after']:.0f}"
        for client, number in finished.items():
            if log.last_numbers[client] != number:
                yield f"after a sync, rank {rank} is at command {log.last_numbers[client]}, not {number}"
        meant = [aside["after"] for aside in controller.events("aside") if rank in aside["ranks"]]
        ran = [aside["issued_after"] for aside in log.events("aside")]
        senders = {call["client"] for call in controller.calls("send")}
        passed = max((log.last_numbers[client] for client in senders), default=0)
        if ran != meant[: len(ran)] or any(after < passed for after in meant[len(ran) :]):
            yield f"rank {rank} ran the commands for a few ranks {ran}, but was sent {meant}"
        if any(aside["issued_after"] != aside["ran_after"] for aside in log.events("aside")):
            yield f"rank {rank} ran a command for a few ranks out of its order"


def withdrawals(history, generation):
    controller = generation.controller
    withdrawn, answered = (
        {e["number"] for e in controller.events(kind)} for kind in ("withdrawn", "answered")
    )
    first_ranks = {request["number"]: request["ranks"] for request in controller.events("request")}
    served = {
        rank: [(e["number"], e["part"]) for e in log.events("served")]
        for rank, log in generation.workers.items()
    }
    begun = {number for parts in served.values() for number, _ in parts}
    yield from (f"step {number} was withdrawn, but ran" for number in begun & withdrawn)
    for rank, ran in served.items():
        due = [
            (n, part) for n in sorted(begun | answered) for part in (0, 1) if part or rank in first_ranks[n]
        ]
        if ran != due[: len(ran)] or any(number in answered for number, _ in due[len(ran) :]):
            yield f"rank {rank} ran the parts {ran}, but those admitted were {due}"


def reductions(history, generation):
    hosts = _hosts(generation)
    calls = {rank: _by_tag(log.calls("reduce")) for rank, log in generation.workers.items()}
    for tag, command in _by_tag(generation.controller.calls("reduce")).items():
        trails, result = work.reference(command["job"], hosts)
        if command["ok"] and command["digest"] != result:
            yield f"the controller got a wrong result from {tag}, {command['job']}"
        mine = {rank: calls[rank].get(tag, {}) for rank in calls}
        for rank, call in mine.items():
            if "trail" in call and call["trail"] != trails[call["turns"]]:
                yield f"rank {rank} got a wrong argument or result in {tag}, {command['job']}"
            if command["ok"] and not call.get("ok"):
                yield f"the controller saw {tag} succeed, but rank {rank} did not"
        if any(call.get("turns") for call in mine.values()) and not all(mine.values()):
            yield f"{tag} succeeded on some rank, although another never entered it"


def collectives(history, generation):
    hosts = _hosts(generation)
    calls = {rank: _by_tag(log.calls("exchange")) for rank, log in generation.workers.items()}
    for tag, command in _by_tag(generation.controller.calls("exchange")).items():
        for rank, expected in work.exchanged(command["job"], hosts).items():
            call = calls.get(rank, {}).get(tag, {})
            if call.get("ok") and call["digest"] != expected:
                yield f"rank {rank} got a wrong result from {command['job']}"
            if command["ok"] and rank in calls and not call.get("ok"):
                yield f"the controller saw {command['job']} succeed, but rank {rank} did not"


def swaps(history, generation):
    """A step sees one version of the weights, throughout and on all ranks: the one current at its issue."""
    controller = generation.controller
    begun, issued = controller.calls("swap"), _by_tag(controller.events("issued"))
    calls = [_by_tag(log.calls("reduce")) for log in generation.workers.values()]
    for tag, command in _by_tag(controller.calls("reduce")).items():
        seen = {version for each in calls for version in each.get(tag, {}).get("versions", [])}
        oldest = sum(swap["t"] < command["begin"] for swap in controller.events("swapped"))
        newest = sum(swap["begin"] < issued.get(tag, {"t": math.inf})["t"] for swap in begun)
        if len(seen) > 1 or not all(oldest <= version <= newest for version in seen):
            yield f"step {tag} saw weights {sorted(seen)}, and was issued between {oldest} and {newest}"
