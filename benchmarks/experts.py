"""Times `alltoallv` with counts that change at every call, as a router's do, beside an `alltoall`.

    python benchmarks/experts.py [--workers 8] [--hosts A,B] [--kib 64 1024]

Each worker sends that much, in rows of 512 bytes. Every call has new data, and every result is checked.
"""

import argparse
import statistics
import time

import numpy as np

import oarlock

ROW_ITEMS = 128


def time_block(rows, seed, is_uneven):
    rank, size, random = oarlock.rank(), oarlock.size(), np.random.default_rng(seed)
    calls = max(1, min(32, 8192 // rows))
    popularity = random.dirichlet(np.full(size, 2.0), (calls, 1))
    even = np.full((calls, size, size), rows // size)
    counts = random.multinomial(rows, popularity, (calls, size)) if is_uneven else even
    labels = random.integers(1 << 20, size=counts.shape).astype("f4")

    def parts(*where):
        return np.repeat(labels[where], counts[where])[:, None] + np.arange(ROW_ITEMS, dtype="f4")

    if is_uneven:
        operation = oarlock.alltoallv
        inputs = [(parts(call, rank), counts[call, rank].tolist()) for call in range(calls)]
    else:
        operation = oarlock.alltoall
        inputs = [(parts(call, rank).reshape(size, -1),) for call in range(calls)]
    oarlock.barrier()
    start = time.perf_counter()
    results = [operation(*each) for each in inputs]
    took_s = (time.perf_counter() - start) / calls
    oarlock.barrier()
    for call, result in enumerate(results):
        received = result[0] if is_uneven else result.reshape(-1, ROW_ITEMS)
        if not np.array_equal(received, parts(call, slice(None), rank)):
            raise RuntimeError(f"{operation.__name__} gave a wrong result")
    return took_s


def time_both(rows, blocks):
    return [[time_block(rows, seed, is_uneven) for is_uneven in (False, True)] for seed in range(blocks)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--hosts", type=lambda text: text.split(","))
    parser.add_argument("--kib", type=int, nargs="+", default=[64, 1024])
    parser.add_argument("--blocks", type=int, default=60)
    options = parser.parse_args()
    with oarlock.Session(options.workers, hosts=options.hosts) as session:
        for kib in options.kib:
            slowest_s = np.max(session.call(time_both, 2 * kib, options.blocks).gather(), axis=0)
            even, uneven = (statistics.median(each) * 1e6 for each in slowest_s.T)
            print(f"{kib} KiB: alltoall {even:.1f} us, alltoallv {uneven:.1f} us, {uneven / even:.2f} times")
