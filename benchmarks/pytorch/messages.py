"""A round trip through each interface, and experts' exchange.

Run it with: oarlock run --workers 8 messages.py
"""

import statistics
import time

import numpy as np
import torch
import torch.distributed as dist

import oarlock

dist.init_process_group("oarlock")
RANK, SIZE = dist.get_rank(), dist.get_world_size()
PEER = RANK ^ 1
WAYS = {
    "oarlock.send, array": (oarlock.send, lambda out, peer: oarlock.recv(peer, out=out)),
    "oarlock.send, tensor": (oarlock.send, lambda out, peer: oarlock.recv(peer, out=out)),
    "dist.send": (dist.send, dist.recv),
    "dist.isend": (lambda x, peer: dist.isend(x, peer).wait(), lambda x, peer: dist.irecv(x, peer).wait()),
}


def timed_us(operation, calls):
    """For each call, on the slowest rank."""
    dist.barrier()
    start = time.perf_counter()
    for arguments in calls:
        operation(*arguments)
    return float(oarlock.allreduce(time.perf_counter() - start, "max")) / len(calls) * 1e6


def round_trip_us(name, kib, block):
    (send, recv), count = WAYS[name], max(1, 512 // kib)

    def round_trip(x, out):
        if RANK % 2:
            recv(out, PEER), send(x, PEER)
        else:
            send(x, PEER), recv(out, PEER)

    pairs = [[torch.full((kib * 256,), block + i + RANK / 8) for _ in "xy"] for i in range(count)]
    took_us = timed_us(round_trip, [[x.numpy() if "array" in name else x for x in pair] for pair in pairs])
    assert all((out == block + i + PEER / 8).all() for i, (_, out) in enumerate(pairs))
    return took_us


def exchange_us(name, block):
    random = np.random.default_rng(block)
    counts = random.multinomial(128, random.dirichlet(np.full(SIZE, 2.0), (32, 1)), (32, SIZE))
    labels = random.random(counts.shape, "f4")

    def rows(*where):
        return torch.tensor(np.repeat(labels[where], 128 * counts[where])).reshape(-1, 128)

    due = [rows(i, slice(None), RANK) for i in range(32)]
    calls = [(-due[i], rows(i, RANK), c[:, RANK].tolist(), c[RANK].tolist()) for i, c in enumerate(counts)]
    if name == "alltoallv":
        got, arrays = [], [(x.numpy(), sent) for _, x, _, sent in calls]
        took_us = timed_us(lambda x, sent: got.append(oarlock.alltoallv(x, sent)), arrays)
    else:
        got, took_us = calls, timed_us(dist.all_to_all_single, calls)
    assert all(np.array_equal(result[0], each) for result, each in zip(got, due, strict=True))
    return took_us


figures = {
    f"{name}, {kib} KiB": [round_trip_us(name, kib, block) for block in range(blocks)]
    for kib, blocks in ((16, 101), (64 << 10, 5))
    for name in WAYS
}
for name in ("alltoallv", "all_to_all_single"):
    figures[f"{name}, 64 KiB"] = [exchange_us(name, block) for block in range(41)]
if RANK == 0:
    for name, times_us in figures.items():
        print(f"{name:32}{statistics.median(times_us):9.1f} µs")
