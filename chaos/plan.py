"""What a seed means: a layout, a load and up to two faults, each with the outcome that the docs promise.

`expect` is "ends" (the generation must end), "survives" (it must not) or "either". The seed fixes the
plan, but not the scheduler, so a replay strikes near the same moment and not always at it.
"""

import random

from chaos.traps import BUSY_S

SURVIVABLE_S = 4.0
FIRST_TLS_SEED = 2000  # Lower seeds keep the meaning that they had before runs could use TLS.
FIRST_CONFINED_SEED = 5000  # The same, for runs on fewer cores than a host has workers.
CONFINED_CORES = 2
PROCESSES = ["worker", "worker", "rank0", "relay", "agent", "store", "controller", "host"]
# (hosts, workers on each) and their odds. No hosts is a session that brings its own agent.
LAYOUTS = {
    (0, 2): 4, (0, 4): 8, (0, 8): 8, (1, 3): 10, (1, 8): 5, (2, 1): 8, (2, 2): 24, (2, 4): 10,
    (3, 1): 5, (3, 2): 10, (4, 2): 3, (2, 8): 3, (0, 64): 0.5, (8, 8): 1.5,
}  # fmt: skip
KINDS = {
    "kill": 28, "freeze": 16, "pause": 10, "long-pause": 4, "stuck": 8, "raise": 2, "busy": 1, "restart": 2,
    "cut": 6, "blackhole": 6, "oneway": 5, "corrupt": 7, "slow": 3, "stall": 3, "flaky": 3,
    "scribble": 3, "rot": 2,
}  # fmt: skip
LINK_KINDS = ("cut", "blackhole", "oneway", "corrupt", "slow", "stall", "flaky")
STOPS = ("freeze", "pause", "long-pause")
FROM_OUTSIDE = ("kill", "restart", *STOPS, *LINK_KINDS)  # These need no help from user code.
USER_PLACES = ["command", "before-sum", "after-sum"]
OWN_POINTS = ("timer", "torn-input", "torn-output")  # The worker strikes itself.


def fault(kind, target, point="random", **fields):
    defaults = dict(index=0, rank=0, host=0, after_s=0.3, fraction=0.5, length_s=None, place=None)
    defaults.update(link="command", upstream=True, count=0, expect="ends")
    return {**defaults, "kind": kind, "target": target, "point": point, **fields}


def plan(seed, hosts, each, transport, faults, **fields):
    workers = max(hosts, 1) * each
    load = dict(rounds=4, commands_per_s=1000, large_bytes=(2 << 20) if workers <= 16 else (1 << 20))
    layout = dict(hosts=hosts, each=each, workers=workers, transport=transport)
    rest = dict(load=load, recovery="restart", spare=False, eager=False, duration_s=0.5, hogs=0)
    rest.update(bug="", tls=False, flood=False, cores=0)
    return {"seed": seed, **layout, "faults": faults, **rest, **fields}


def _aim(rng, kind, hosts):
    """The target, and the points at which it can be struck."""
    anywhere = ["random", "phase", "phase", "push", "join", "close", *(["bytes", "push-bytes"] * bool(hosts))]
    if kind in ("kill", *STOPS):
        target = rng.choice([name for name in PROCESSES if hosts or name != "host"])
        if target not in ("worker", "rank0"):
            return target, anywhere
        torn = ["torn-input", "torn-input", "torn-output"] if kind == "kill" else []
        return target, [*anywhere, "timer", "timer", *torn]
    if kind == "stuck":
        return "worker", ["user", "user", "user", "phase", "torn-input"]
    if kind in ("raise", "busy", "scribble", "rot"):
        return "worker", ["user"]
    if kind == "restart":
        return "controller", ["random", "phase", "push"]
    if kind == "flaky":
        return "store-client", ["random"]
    if kind == "corrupt" or (kind != "slow" and rng.random() < 0.6):
        return "link", ["bytes", "bytes", "push-bytes", "join-bytes"]
    return "host-links", anywhere


def _expect(kind, target, point, link):
    if kind in ("pause", "busy", "slow", "stall", "flaky", "rot"):
        return "survives"
    if (target, point, link) == ("link", "bytes", "peer"):
        return "ends"  # Other single links may be ones that are retried, or that nothing needs again.
    optional = (
        kind in ("long-pause", "cut", "scribble") or target == "link" or (kind, target) == ("freeze", "agent")
    )
    return "either" if optional or point in ("join", "close") else "ends"


def _draw_fault(rng, index, hosts, each):
    kinds = {kind: odds for kind, odds in KINDS.items() if hosts or kind not in LINK_KINDS}
    if index:
        del kinds["restart"]
    kind = rng.choices(list(kinds), list(kinds.values()))[0]
    target, points = _aim(rng, kind, hosts)
    point = rng.choice(points)
    if index and point in ("join", "join-bytes", "close"):
        point = "bytes" if target == "link" else "random"
    workers = max(hosts, 1) * each
    drawn = fault(kind, target, point, index=index)
    drawn.update(
        rank=0 if target == "rank0" else rng.randrange(workers),
        host=rng.randrange(max(hosts, 1)),
        fraction=rng.random(),
        upstream=rng.random() < 0.5,
        link=rng.choice(["command", "store", "peer", "peer"] if hosts > 1 else ["command", "store"]),
        count=int(2 ** rng.uniform(0, 13)),
    )
    if point == "push-bytes":
        drawn.update(link="command", upstream=True, count=rng.randrange(1 << 20))
    elif point == "join-bytes":
        drawn["count"] = rng.randrange(600)
    elif point == "join":
        drawn["count"] = rng.randrange(workers + 2 * hosts + 1)
    elif point == "user":
        places = {"raise": ["before-sum"], "scribble": ["before-sum"], "rot": ["kept"]}
        drawn["place"] = rng.choice(places.get(kind, USER_PLACES))
    elif point in ("phase", *OWN_POINTS):
        drawn["place"] = rng.choice(["small", "large", *["exchange"] * (not point.startswith("torn"))])
    drawn["expect"] = _expect(kind, target, point, drawn["link"])
    drawn["length_s"] = {
        "pause": rng.choice([rng.uniform(0.2, 3.9), 3.9]),
        "stall": rng.uniform(0.2, 3.9),
        "long-pause": rng.uniform(4.2, 7.5),
        "slow": rng.uniform(2, 9),
        "flaky": 1.0,
        "rot": 1.0,  # Long enough for the same shards to be pushed again.
        "busy": BUSY_S,
    }.get(kind)
    return drawn


def draw(seed):
    rng = random.Random(seed)
    hosts, each = rng.choices(list(LAYOUTS), list(LAYOUTS.values()))[0]
    transport = rng.choice(["auto", "auto", "pipe", "tcp"])
    faults = [_draw_fault(rng, 0, hosts, each)]
    first = faults[0]
    first["after_s"] = rng.uniform(0, 0.6)
    alone = first["point"] in ("join", "join-bytes", "close") or first["kind"] == "restart"
    if not alone and rng.random() < 0.2:
        second = _draw_fault(rng, 1, hosts, each)
        second["after_s"] = first["after_s"] + rng.choice([0, rng.uniform(0, 0.3)])
        faults.append(second)
    eager = len(faults) == 1 and first["target"] in ("worker", "rank0", "store") and rng.random() < 0.25
    recovery = (
        "anew" if first["kind"] == "restart" else rng.choice(["restart", "restart", "supervisor", "anew"])
    )
    if alone and recovery == "supervisor":
        recovery = "restart"  # A supervisor would hide a failed start by trying again.
    if any(f["kind"] == "scribble" for f in faults):
        transport = "auto"
    drawn = plan(seed, hosts, each, transport, faults, eager=eager, recovery=recovery)
    drawn["spare"] = bool(hosts) and not alone and first["target"] in ("agent", "host") and rng.random() < 0.5
    if drawn["workers"] <= 4 and rng.random() < 0.2:
        drawn["load"]["large_bytes"] = 16 << 20
    if len(faults) == 2 and second["kind"] in FROM_OUTSIDE and rng.random() < 0.6:
        # Otherwise the first fault often ends the generation before the second reaches its point.
        second.update(point="together", place=None)
        second["expect"] = _expect(second["kind"], second["target"], "together", second["link"])
    drawn["tls"] = seed >= FIRST_TLS_SEED and bool(hosts) and rng.random() < 0.25
    if seed >= FIRST_CONFINED_SEED and hosts <= 1 and CONFINED_CORES < each <= 8 and rng.random() < 0.5:
        drawn["cores"] = CONFINED_CORES
    return drawn


def label(fault):
    return f"{fault['kind']} {fault['target']}"


def _when(fault):
    if fault["point"] == "late":
        return f"{fault['after_s']:.1f} s late"
    return f"at {fault['point']}" + (f" ({fault['place']})" if fault["place"] else "")


def summary(plan):
    faults = " + ".join(f"{label(fault)} {_when(fault)}" for fault in plan["faults"])
    where = f"{plan['hosts']} hosts" if plan["hosts"] else "a local session"
    how = plan["transport"] + (" with TLS" if plan["tls"] else "") + (", flooded" if plan["flood"] else "")
    how += f", {plan['cores']} cores" if plan["cores"] else ""
    return f"{plan['workers']} workers on {where}, {how}: {faults or 'no faults'}"
