"""Turns a seed into a plan: a layout, a load and faults.

What a fault is expected to do comes from the promises alone. It `ends` the generation, `passes` with no
error, or may do `either`, because it hits a connection that the runtime may or may not need.

A run has 2 to 64 workers, local or on 1 to 8 agents, with any transport, sometimes TLS or only two cores, and
1 to 4 streams. The controller's threads send 20,000 small commands a second, steps of four chained sums on
every stream, sums of up to 16 MiB, other collectives, pushes, weight swaps under `exclusive`, and store
requests. Some runs add bursts on a stream with a depth, of which some expire or are cancelled.
Some send only steps, so that nothing else can expose the fault. One generation meets the
faults, and another follows by `restart()`, a new session or a supervisor. What was frozen or cut off comes
back while its successor runs.

The scenarios:

- `hang`: One of 21 kinds, such as a lock, a held GIL, a blocked `print`, store polling, another thread in
  `busy`, or a command that never starts
- `crash`: A worker, relay, store, agent, controller or whole host is killed or frozen.
- `in_collective`: A worker dies, freezes, hangs or raises in or just before a sum, or flips bits in shared
  memory.
- `partition`, `bad_link`: Links go silent, one way or both. One link is cut or damaged after an exact number
  of bytes.
- `many_faults`: A fatal fault and up to four more, most just before its verdict
- `pauses`, `slowness`: Overlapping pauses of up to 3.8 s; slow or `busy` workers; a controller that holds its
  GIL; slow links
- `start_or_close`, `restart_under_load`: A fault during those calls; a restart with work queued and a host
  out of reach
- `bad_source`: A damaged cache; a stale, truncated, absent or blocking checkpoint file; a source host that
  dies, freezes or lies halfway
- `switch`: A supervisor's session fails, and so does its standby or the next one, perhaps during `replace()`.
"""

import random

from chaos.hangs import HANGS

PROCESSES = ["worker", "worker", "relay", "store", "agent", "controller"]
LINK_GROUPS = ["host-links", "command-links", "peer-links", "controller-links", "store-links"]
MAX_PAUSE_S = 3.8
"""A pause of 4 s is survived. The rest is for the conductor's own lateness."""
LAST_WAKE_S = 9.0
"""Further pauses are over by this long after a fatal fault, so that nobody needs more than 10 s."""


def blank(seed=0, **settings):
    plan = dict(
        seed=seed, scenario="calm", workers=4, hosts=0, spare_hosts=0, transport="auto", tls=False,
        streams=2, commands_per_s=20_000, steps_per_s=25, duration_s=0.5, recovery="restart", eager=False,
        standby=0, replace_after_s=None, listen=True, children=False, donor=False, files=[], bug="",
        sparse=False, cores=0, depth=0, faults=[],
    )  # fmt: skip
    return plan | settings


def add_fault(plan, kind, target, expect, **details):
    """`point` says when it strikes. At "follow", `after_s` counts from the plan's first fault."""
    rng = random.Random(f"{plan['seed']}/{len(plan['faults'])}")
    fault = dict(
        index=len(plan["faults"]), kind=kind, target=target, expect=expect, point="time", how="",
        after_s=rng.uniform(0.3, 1.2), length_s=0, rank=rng.randrange(plan["workers"]),
        stream=rng.randrange(plan["streams"]), fraction=rng.random(), count=int(2 ** rng.uniform(0, 17)),
        link="", upstream=rng.random() < 0.5, role="serving",
    )  # fmt: skip
    if (kind, target) == ("freeze", "agent"):  # It is no member, and owes nothing until somebody dials it.
        fault["expect"], plan["duration_s"] = "either", 8
    plan["faults"].append(fault | details)
    return plan


def _spread(plan, rng, least=2):
    """Puts the workers on at least that many hosts."""
    if plan["hosts"] < least:
        plan.update(hosts=least, workers=max(plan["workers"] // least, rng.choice([1, 2])) * least)


def _process(plan, rng):
    return rng.choice(PROCESSES + ["host"] * bool(plan["hosts"]))


def _pause_s(rng):
    return rng.choice([rng.uniform(0.2, 3), rng.uniform(3, MAX_PAUSE_S), MAX_PAUSE_S])


def hang(plan, rng, how=None):
    add_fault(plan, "hang", "worker", "ends", point="command", how=how or rng.choice(sorted(HANGS)))


def crash(plan, rng):
    kind, target = rng.choice(["kill", "freeze"]), _process(plan, rng)
    add_fault(plan, kind, target, "ends")


def in_collective(plan, rng):
    kind, point = rng.choice([
        ("kill", "timer"), ("freeze", "timer"), ("kill", "bad-page"), ("hang", "bad-page"),
        ("kill", "command"), ("freeze", "command"), ("raise", "command"), ("flip-memory", "command"),
    ])  # fmt: skip
    add_fault(plan, kind, "worker", "either" if kind == "flip-memory" else "ends", point=point)


def partition(plan, rng):
    _spread(plan, rng)
    add_fault(plan, rng.choice(["silence", "one-way"]), rng.choice(LINK_GROUPS), "ends")


def bad_link(plan, rng):
    _spread(plan, rng)
    kind = rng.choice(["cut", "flip", "flip", "silence", "one-way"])
    add_fault(plan, kind, "link", "either", point="bytes", link=rng.choice(["command", "peer", "store"]))


def many_faults(plan, rng):
    """A fatal fault, and then up to four more, most of them just before its verdict is due."""
    _spread(plan, rng, rng.choice([2, 3]))
    rng.choice([hang, hang, partition, crash])(plan, rng)
    for _ in range(rng.randint(1, 4)):
        after_s = rng.choice([rng.uniform(0, 7), rng.uniform(4.2, 5.2), rng.uniform(6, 7.2)])
        kind = rng.choice(["pause", "pause", "pause", "stall", "kill", "freeze", "silence"])
        target = rng.choice(LINK_GROUPS) if kind in ("stall", "silence") else _process(plan, rng)
        length_s = min(_pause_s(rng), LAST_WAKE_S - after_s) if kind in ("pause", "stall") else 0
        expect = "passes" if length_s else "ends"
        add_fault(plan, kind, target, expect, point="follow", after_s=after_s, length_s=length_s)


def pauses(plan, rng):
    """Up to three different processes pause, each starting before or just after the one before wakes."""
    targets = rng.sample(sorted(set(PROCESSES)), rng.randint(1, 3))
    if plan["hosts"] and rng.random() < 0.3:
        targets = ["host", "controller"][: rng.randint(1, 2)]
    add_fault(plan, "pause", targets[0], "passes", length_s=_pause_s(rng))
    for target in targets[1:]:
        when = dict(point="follow", after_s=rng.uniform(0, 3.4), length_s=_pause_s(rng))
        add_fault(plan, "pause", target, "passes", **when)


def slowness(plan, rng):
    how = rng.choice(
        ["sleep", "late", "busy", "busy-gil", "session-busy", "gil", "stall", "throttle", "flaky"]
    )
    if how in ("stall", "throttle", "flaky"):
        _spread(plan, rng)
        target = "store-client-links" if how == "flaky" else rng.choice(LINK_GROUPS)
        add_fault(plan, how, target, "passes", length_s=rng.uniform(1, MAX_PAUSE_S))
    elif how == "gil":
        add_fault(plan, "delay", "controller", "passes", point="command", how=how, length_s=11)
    elif how == "late":  # Delays add up, but these stay a second under the outer bound.
        add_fault(plan, "delay", "worker", "passes", point="command", how="sleep", length_s=4)
        when = dict(point="follow", after_s=rng.uniform(2, 4), length_s=_pause_s(rng))
        add_fault(plan, "pause", _process(plan, rng), "passes", **when)
    else:
        length_s = rng.uniform(4, 6) if how == "sleep" else 11
        add_fault(plan, "delay", "worker", "passes", point="command", how=how, length_s=length_s)


def start_or_close(plan, rng):
    point = rng.choice(["start", "start", "close"])
    target = rng.choice(["worker", "relay", "store", "agent"])
    add_fault(plan, rng.choice(["kill", "freeze"]), target, "either", point=point, count=rng.randint(1, 12))


def restart_under_load(plan, rng):
    """`restart()` is called on a generation that has work queued, perhaps with a host out of reach."""
    plan.update(recovery="restart", eager=True, sparse=rng.random() < 0.7)
    if rng.random() < 0.7:
        _spread(plan, rng)
        plan["spare_hosts"] = 1
        kind, target = rng.choice([("silence", "host-links"), ("freeze", "host"), ("freeze", "relay"),
                                   ("freeze", "agent"), ("silence", "command-links")])  # fmt: skip
        add_fault(plan, kind, target, "ends")
    when = dict(point="follow", after_s=rng.uniform(0, 0.5)) if plan["faults"] else {}
    add_fault(plan, "restart", "session", "ends", **when)


def bad_source(plan, rng):
    """The donor is a host outside the session whose cache has the kept shards."""
    _spread(plan, rng, rng.choice([2, 3]))
    copies = ["same", "stale", "truncated", "absent", "blocking"]
    plan.update(donor=True, files=[rng.choice(copies) for _ in range(plan["hosts"] + 1)])
    halfway = dict(point="bytes", link="shard", upstream=False, after_s=0, count=int(2 ** rng.uniform(8, 23)))
    for kind, target in rng.sample(
        [("damage-cache", "agent"), ("damage-cache", "donor"), ("kill", "donor"), ("freeze", "donor"),
         ("flip", "link"), ("cut", "link"), ("silence", "link")], rng.randint(1, 2),
    ):  # fmt: skip
        when = halfway if kind != "damage-cache" else dict(after_s=0) if target == "donor" else {}
        add_fault(plan, kind, target, "passes", **when)
    if rng.random() < 0.2:
        add_fault(plan, rng.choice(["flip", "cut"]), "link", "either", **halfway | dict(link="push"))
    plan["duration_s"] = 1.5


def switch(plan, rng):
    """A supervisor's serving session fails, and more goes wrong while it turns to the standby."""
    hosts = rng.choice([1, 2])
    plan.update(hosts=hosts, workers=hosts * rng.choice([2, 3]), spare_hosts=2 * hosts + 1)
    plan.update(recovery="supervisor", standby=1, replace_after_s=rng.choice([None, rng.uniform(0, 1.5)]))
    fatal = [("kill", "worker"), ("freeze", "worker"), ("kill", "host"), ("freeze", "host"),
             ("silence", "host-links"), ("kill", "store"), ("freeze", "store")]  # fmt: skip
    if rng.random() < 0.25:
        add_fault(plan, "pause", rng.choice(["host", "worker", "store"]), "passes", length_s=_pause_s(rng))
    else:
        add_fault(plan, *rng.choice(fatal), "ends")
    if (chance := rng.random()) < 0.5:
        add_fault(plan, *rng.choice(fatal), "ends", point="follow", after_s=2 * chance, role="standby")
    elif chance < 0.7:
        add_fault(plan, "kill", rng.choice(["worker", "relay"]), "either", point="start", count=3)


SCENARIOS = {
    hang: 5, crash: 3, in_collective: 2, partition: 2, bad_link: 2, many_faults: 5, pauses: 3, slowness: 2,
    start_or_close: 1, restart_under_load: 1, bad_source: 3, switch: 3,
}  # fmt: skip


def draw(seed, max_workers=64):
    rng = random.Random(seed)
    hosts, each = rng.choices(
        [(0, 2), (0, 4), (0, 8), (1, 3), (2, 1), (2, 2), (2, 4), (3, 2), (4, 2), (4, 4), (0, 64), (8, 8)],
        [3, 6, 8, 3, 3, 8, 8, 5, 4, 2, 0.5, 0.5],
    )[0]
    if max(hosts, 1) * each > max_workers:
        hosts, each = min(hosts, 2), 2
    scenario = rng.choices(list(SCENARIOS), list(SCENARIOS.values()))[0]
    plan = blank(
        seed,
        scenario=scenario.__name__,
        workers=max(hosts, 1) * each,
        hosts=hosts,
        spare_hosts=int(bool(hosts) and rng.random() < 0.3),
        transport=rng.choice(["auto", "auto", "auto", "pipe", "tcp"]),
        tls=bool(hosts) and rng.random() < 0.5,
        streams=rng.choice([1, 2, 4, 4]),
        recovery=rng.choice(["restart", "restart", "new", "supervisor"]),
        eager=rng.random() < 0.25,
        listen=rng.random() < 0.75,
        children=rng.random() < 0.3,
    )
    if scenario in (start_or_close, bad_source, many_faults) and plan["recovery"] == "supervisor":
        plan["recovery"] = "restart"
    plan["sparse"] = scenario in (hang, crash, partition, many_faults, pauses) and rng.random() < 0.25
    scenario(plan, rng)
    if plan["hosts"] <= 1 and plan["workers"] <= 8 and rng.random() < 0.3:
        plan["cores"] = 2  # Workers that outnumber the cores share their memory in other ways.
    plan["depth"] = rng.choice([0, 0, 0, 1, 3])
    return plan


def is_unwaited(plan, fault):
    """Whether only the controller waits for this hang, which `command_timeout_s` then bounds."""
    return fault["how"] == "unwaited" or (fault["how"] == "pickling" and plan["sparse"])


def label(fault):
    return " ".join(filter(None, [fault["kind"], fault["how"] or fault["link"], fault["target"]]))


def summary(plan):
    where = f"{plan['hosts']} hosts" if plan["hosts"] else "this machine"
    faults = "; ".join(f"{label(fault)} at {fault['point']}" for fault in plan["faults"])
    where += f" and {plan['cores']} cores" if plan["cores"] else ""
    where += f", bursts at depth {plan['depth']}" if plan["depth"] else ""
    return (
        f"{plan['scenario']}: {faults}. {plan['workers']} workers on {where}, {plan['streams']} streams, "
        f"{plan['transport']}{', TLS' * plan['tls']}{', sparse' * plan['sparse']}, then {plan['recovery']}"
    )
