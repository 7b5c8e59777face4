"""Faults inside sums in shared memory, by each of the routes that those take, which seeds draw too seldom.

A host with fewer cores than workers sums in another way, and so does a piece of 16 KiB or more for each
worker, which every large sum here has. Consecutive seeds go through every case.
"""

import itertools
import random

from chaos.late import PAUSE_S, dawdle
from chaos.plan import CONFINED_CORES, fault, plan
from chaos.traps import STRAGGLE_S

# Layouts, and the cores that they are confined to.
ROUTES = [([(0, 3), (0, 4), (0, 8), (1, 3)], CONFINED_CORES), ([(0, 2), (0, 4), (1, 3)], 0), ([(2, 2)], 0)]
_PASSING = dict(length_s=PAUSE_S, expect="survives")
_HALFWAY = [
    fault("scribble", "worker", "halfway", place="large", expect="either"),
    dawdle("large", STRAGGLE_S) | {"index": 1},
]
FAULTS = [
    *([fault("kill", "worker", point, place="large")] for point in ("torn-input", "torn-output")),
    [fault("kill", "worker", "torn-output", place="small")],
    [fault("stuck", "worker", "torn-input", place="large")],
    [fault("stuck", "worker", "phase", place="large")],
    [fault("kill", "worker", "timer", place="small")],
    *(
        [fault(kind, "worker", point, place="large", **(_PASSING if kind == "pause" else {}))]
        for kind, point in itertools.product(["kill", "freeze", "pause"], ["timer", "phase"])
    ),
    [fault("scribble", "worker", "user", place="before-sum", expect="either")],
    *[_HALFWAY] * 3,  # Its one flip often misses.
]
CASES = list(itertools.product(FAULTS, ROUTES))


def draw(seed):
    rng = random.Random(f"islands/{seed}")
    faults, (layouts, cores) = CASES[seed % len(CASES)]
    drawn = plan(seed, *rng.choice(layouts), "auto", [dict(f) for f in faults], cores=cores)
    for aimed, rank in zip(drawn["faults"], rng.sample(range(drawn["workers"]), len(faults)), strict=True):
        aimed.update(rank=rank, fraction=rng.random(), count=rng.getrandbits(16))
    return drawn
