"""A second fault that comes seconds after the first, when the verdict on that is nearly due.

After a lasting fault it must not delay the error. After a worker that is only slow, it must not cause one.
Consecutive seeds go through every case. The rest of a seed chooses the moment, the layout and the victims.
"""

import itertools
import random

from chaos.plan import LINK_KINDS, USER_PLACES, fault, plan

PAUSE_S = 3.9
WATCHED_S = 8.5  # A slow worker's session runs until well after it would have been called stuck.
FIRST_NEAR_SEED = 1008  # From here on, the second fault strikes the host that the first one did.
LAYOUTS = [(3, 1), (3, 1), (2, 2), (3, 2)]
LOCAL_LAYOUTS = [(0, 3), (0, 4)]
PROCESSES = ["store", "relay", "controller", "worker", "host"]
LINKS = ["store-links", "controller-links", "host-links", "report-links", "command-links"]


def passing(target, after_s=0):
    kind = "stall" if target.endswith("links") else "pause"
    return fault(kind, target, "late", index=1, after_s=after_s, length_s=PAUSE_S, expect="survives")


def dawdle(place, slow_s=0, busy_s=0):
    times = dict(slow_s=slow_s, length_s=slow_s + busy_s)
    return fault("dawdle", "worker", "user", place=place, expect="survives", **times)


LASTING = [
    *(fault("stuck", "worker", "user", place=place) for place in USER_PLACES),
    fault("stuck", "worker", "phase", place="large"),
    fault("freeze", "worker", "phase", place="small"),
    *(fault("freeze", target) for target in ("relay", "store", "controller")),
    *(fault(kind, "link", "bytes", link="peer") for kind in ("blackhole", "oneway")),
    fault("blackhole", "link", "bytes", link="command", count=1 << 12),
    *(fault(kind, "command-links") for kind in ("blackhole", "oneway")),
]
PASSING = [passing(target) for target in PROCESSES + LINKS]
FREEZES = [fault("freeze", target, "late", index=1) for target in PROCESSES]
SECOND = [*PASSING, *FREEZES, *(fault("blackhole", target, "late", index=1) for target in LINKS)]
# Beside a stuck worker and a stopped store: a watcher that stops with it, or another suspect that then moves.
THIRD = [*PASSING[1:3], *FREEZES[1:3], dawdle("before-sum")]


def _cases(firsts, seconds):
    """Each pair on several hosts, and also in a local session if that has what they strike."""
    cases = [
        (layouts, first, second)
        for layouts, first, second in itertools.product([LAYOUTS, LOCAL_LAYOUTS], firsts, seconds)
        if layouts is LAYOUTS
        or not any(f["kind"] in LINK_KINDS or f["target"] == "host" for f in (first, second))
        if first["target"] != second["target"] or first["target"] not in ("store", "controller")
    ]
    random.Random(0).shuffle(cases)  # So that any few seeds are a fair sample.
    return cases


CASES = _cases(LASTING, SECOND) + [
    (layouts, fault("stuck", "worker", "user", place="before-sum"), second, third | {"index": 2})
    for layouts, second, third in itertools.product([LAYOUTS, LOCAL_LAYOUTS], [PASSING[0], FREEZES[0]], THIRD)
]
SLOW_CASES = _cases([dawdle(place) for place in USER_PLACES], [*PASSING, passing("peer-links")])


def _aimed(seed, cases, rng):
    """A worker that stops in a small command is waited for only through its full queue."""
    layouts, *faults = cases[seed % len(cases)]
    hosts, each = rng.choice(layouts)
    drawn = plan(seed, hosts, each, rng.choice(["auto", "auto", "pipe", "tcp"]), [dict(f) for f in faults])
    for aimed in drawn["faults"]:
        aimed.update(rank=rng.randrange(drawn["workers"]), host=rng.randrange(max(hosts, 1)))
        aimed.update(fraction=rng.random(), upstream=aimed["count"] > 0 or rng.random() < 0.5)
    return drawn | {"flood": faults[0]["place"] == "command"}


def draw(seed):
    rng = random.Random(f"late/{seed}")
    drawn = _aimed(seed, CASES, rng)
    first, second, *others = drawn["faults"]
    second["after_s"] = rng.uniform(2, 5.8 if first["kind"] == "freeze" else 7.2)  # A freeze shows sooner.
    if seed >= FIRST_NEAR_SEED:
        second["host"] = first["rank"] // drawn["each"] if first["target"] == "worker" else first["host"]
    for third in others:
        second["after_s"] = rng.uniform(4.5, 6.3)
        if third["kind"] == "dawdle":
            slow_s = second["after_s"] + 0.2
            first["rank"], third["rank"] = rng.sample(range(drawn["workers"]), 2)
            third.update(slow_s=slow_s, length_s=slow_s)
        else:
            third["after_s"] = second["after_s"]
    return drawn


def draw_slow(seed):
    rng = random.Random(f"slow/{seed}")
    drawn = _aimed(seed, SLOW_CASES, rng)
    first, second = drawn["faults"]
    slow_s = rng.uniform(4, 6.5)
    first.update(slow_s=slow_s, length_s=slow_s + rng.choice([0, 4]))
    second["after_s"] = rng.uniform(2, slow_s)
    drawn["duration_s"] = max(WATCHED_S - max(first["length_s"], second["after_s"] + PAUSE_S), 0.5)
    return drawn
