"""The trials that every system runs, by name. `bench` is `oarlock.bench`, loaded on its own."""

import json
import sys
from types import SimpleNamespace

from bench import collectives, measures
from bench.open_loop import Load, Serving

GRACE_S = 2


def read_spec():
    """What `systems.run` asked for: the trial's name, the layout, `duration_s`, `seed` and sizes."""
    return SimpleNamespace(**json.loads(sys.argv[1]))


def load(spec):
    return Load(spec.duration_s, spec.seed, grace_s=GRACE_S, streams=spec.streams, rewrite=spec.rewrite)


def allreduce(system, spec):
    measure = measures.rewritten_allreduce_s if spec.rewrite else measures.allreduce_s
    return {
        name: measure(system, size_bytes, "float32", "sum", spec.duration_s, spec.seed) * 1e6
        for name, size_bytes in spec.sizes.items()
    }


def push(system, spec):
    return {
        name: measures.push_gb_per_s(system, targets, spec.sizes[name], spec.duration_s, spec.seed)
        for name, targets in [("one", 1), ("each", spec.workers)]
    }


def bulk(system, spec):
    sizes, rates = spec.sizes, push(system, spec)
    return {
        "sum_s": measures.allreduce_s(system, sizes["sum"], "float32", "sum", spec.duration_s, spec.seed),
        "push_one_s": sizes["one"] / 1e9 / rates["one"],
        "push_each_s": sizes["each"] * spec.workers / 1e9 / rates["each"],
    }


TRIALS = {
    "serve": lambda system, spec: Serving(system, load(spec)).run(),
    "commands": lambda system, spec: measures.commands(system, spec.duration_s, spec.seed),
    "allreduce": allreduce,
    "collectives": lambda system, spec: dict(
        collectives.measure_us(system, spec.sizes, spec.duration_s, spec.seed)
    ),
    "push": push,
    "bulk": bulk,
    "store": lambda system, spec: measures.store(system, spec.duration_s, spec.seed),
    "idle": lambda system, spec: measures.idle(system, spec.duration_s),
}
