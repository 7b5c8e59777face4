"""Median push rates in GB/s, on 8 workers. Unlike `oarlock bench push`, it reads nothing back.

python benchmarks/push_sweep.py TRANSPORT [one] [each] [all] [named] [sizes]
"""

import sys
import time
from functools import partial
from statistics import median

import numpy as np

import oarlock

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
WORKERS, ARRAYS = 8, 37_000


def rate(session, push, size_bytes):
    times_s = []
    for _ in range(6 if size_bytes >= GIB else 12):
        start = time.perf_counter()
        held = push()
        session.sync()
        times_s.append(time.perf_counter() - start)
        del held
        session.sync()
        time.sleep(size_bytes / 50e9)  # Workers free the last value in the background.
    return f"{size_bytes / median(times_s[1:]) / 1e9:.1f}"


def main(transport, *wanted):
    data = np.ones(4 * GIB, "uint8")
    with oarlock.Session(WORKERS, transport=transport) as session:

        def one(size_bytes):
            return rate(session, partial(session.on(0).put, data[:size_bytes]), size_bytes)

        def each(size_bytes):
            shards = np.split(data[: WORKERS * size_bytes], WORKERS)
            return rate(session, partial(session.scatter, shards), WORKERS * size_bytes)

        def everyone(size_bytes):
            return rate(session, partial(session.put, data[:size_bytes]), WORKERS * size_bytes)

        def named(size_bytes):
            arrays = {f"w{at}": part for at, part in enumerate(np.array_split(data[:size_bytes], ARRAYS))}
            return rate(session, partial(session.on(0).put, arrays), size_bytes)

        ways = {"one": (one, 2 * GIB), "each": (each, GIB // 2), "all": (everyone, GIB // 2)}
        ways["named"] = named, 2 * GIB
        print(transport, *(f"{name} {way(size)}" for name, (way, size) in ways.items() if name in wanted))
        if "sizes" in wanted:
            for kib in (64, 256, 1000, 1100, 4096, 16384, 65536, 262144):
                print(f"{kib} KiB:", *(way(kib * KIB) for way in (one, each, everyone)))


if __name__ == "__main__":
    main(*sys.argv[1:])
