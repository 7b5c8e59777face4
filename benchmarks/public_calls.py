"""Times each public call on small and large inputs, and prints the medians in microseconds, as JSON.

    python benchmarks/public_calls.py WORKERS HOSTS [PATTERN]

It uses only what 0.8.0 has, so that two versions can take turns. HOSTS is `local`, or addresses with commas.
"""

import asyncio
import importlib.util
import itertools
import json
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import oarlock

EACH_S, MANY = 0.12, 200
VALUES = {
    "int": 7,
    "dict": {"prompt": "é" * 300, "tokens": list(range(700)), "top_p": 0.9},
    "3KB": np.arange(750, dtype="f4"),
    "150KB": np.arange(37_500, dtype="f4"),
    "5MB": np.arange(1_250_000, dtype="f4"),
}
ELEMENTS = {"3KB": 768, "600KB": 153_600}


def same(value=None, **_):
    return value


def nothing(*_, **__):
    return None


def median_us(action, count=1):
    action()
    times_s, until_s = [], time.perf_counter() + EACH_S
    while (start_s := time.perf_counter()) < until_s or len(times_s) < 5:
        action()
        times_s.append(time.perf_counter() - start_s)
    return statistics.median(times_s) * 1e6 / count


async def median_us_of_task(action, count=1):
    await action()
    times_s, until_s = [], time.perf_counter() + EACH_S
    while (start_s := time.perf_counter()) < until_s or len(times_s) < 5:
        await action()
        times_s.append(time.perf_counter() - start_s)
    return statistics.median(times_s) * 1e6 / count


def from_threads(session, pool, value, many):
    ref, last, parts = (
        session.put(value),
        session.on(len(session.members) - 1),
        [value] * len(session.members),
    )

    def sends(**keywords):
        for _ in range(many):
            session.send(nothing, value, **keywords)
        session.sync()

    def step():
        with session.step():
            result = session.call(same, value)
        result.get()

    return {
        "call+get": (lambda: session.call(same, value).get(), 1),
        "on.call+get": (lambda: last.call(same, value).get(), 1),
        "step+get": (step, 1),
        "send": (sends, many),
        "send keyword": (lambda: sends(key=1), many),
        "get": (ref.get, 1),
        "get timeout": (lambda: ref.get(timeout_s=60), 1),
        "gather": (ref.gather, 1),
        "fetch": (lambda: ref.fetch().result(), 1),
        "fetches": (lambda: [each.result() for each in [ref.fetch() for _ in range(many)]], many),
        "4 threads": (lambda: list(pool.map(lambda _: session.call(same, value).get(), range(8))), 8),
        "put": (lambda: (session.put(value), session.sync()), 1),
        "scatter": (lambda: (session.scatter(parts), session.sync()), 1),
    }


def from_tasks(session, value, many):
    ref, aio, parts = session.put(value), session.aio, [value] * len(session.members)

    async def round_trip():
        await (await aio.call(same, value)).aio.get()

    async def sends():
        for _ in range(many):
            await aio.send(nothing, value)
        await aio.sync()

    async def then_sync(first):
        await first
        await aio.sync()

    async def fetch():
        await ref.fetch()

    return {
        "aio call+get": (round_trip, 1),
        "aio 8 tasks": (lambda: asyncio.gather(*[round_trip() for _ in range(8)]), 8),
        "aio send": (sends, many),
        "aio gather": (ref.aio.gather, 1),
        "aio fetch": (fetch, 1),
        "aio put": (lambda: then_sync(aio.put(value)), 1),
        "aio scatter": (lambda: then_sync(aio.scatter(parts)), 1),
    }


def swap(send, receive):
    other = oarlock.rank() ^ 1
    for action in (send, receive) if other % 2 else (receive, send):
        action(other)


def own_collectives(elements):
    size = oarlock.size()
    x, value = np.ones((size, elements // size), "f4"), list(range(elements // 64))
    return {
        "allreduce": lambda: oarlock.allreduce(x),
        "allreduce max": lambda: oarlock.allreduce(x, "max", out=x),
        "reduce": lambda: oarlock.reduce(x),
        "reduce_scatter": lambda: oarlock.reduce_scatter(x),
        "broadcast": lambda: oarlock.broadcast(x),
        "scatter on workers": lambda: oarlock.scatter(x),
        "gather on workers": lambda: oarlock.gather(x),
        "allgather": lambda: oarlock.allgather(x),
        "allgatherv": lambda: oarlock.allgatherv(x),
        "alltoall": lambda: oarlock.alltoall(x),
        "alltoallv": lambda: oarlock.alltoallv(x, [1] * size),
        "broadcast_object": lambda: oarlock.broadcast_object(value),
        "allgather_object": lambda: oarlock.allgather_object(value),
        "barrier": oarlock.barrier,
        "send+recv": lambda: swap(lambda other: oarlock.send(x, other), oarlock.recv),
    }


def torch_collectives(elements):
    import torch
    import torch.distributed as dist

    if not dist.is_initialized():
        dist.init_process_group("oarlock")
    size = oarlock.size()
    x, y, part = torch.zeros(elements), torch.zeros(elements), torch.zeros(elements // size)
    return {
        "torch all_reduce": lambda: dist.all_reduce(x),
        "torch async": lambda: dist.all_reduce(x, async_op=True).wait(),
        "torch broadcast": lambda: dist.broadcast(x, 0),
        "torch all_gather": lambda: dist.all_gather_single(x, part),
        "torch reduce_scatter": lambda: dist.reduce_scatter_single(part, x),
        "torch all_to_all": lambda: dist.all_to_all_single(y, x),
        "torch barrier": dist.barrier,
        "torch send+recv": lambda: swap(lambda other: dist.send(x, other), lambda other: dist.recv(y, other)),
    }


def on_workers(make, size, pattern):
    """Every rank makes as many calls, so they are counted and not timed out."""
    figures, count = {}, 100 if ELEMENTS[size] < 10_000 else 10
    for name, action in make(ELEMENTS[size]).items():
        if re.search(pattern, label := f"{name}, {size}"):
            times_s = []
            for _ in range(7):
                oarlock.barrier()
                start_s = time.perf_counter()
                for _ in range(count):
                    action()
                oarlock.barrier()
                times_s.append(time.perf_counter() - start_s)
            figures[label] = statistics.median(times_s) * 1e6 / count
    return figures


def in_store(store, size_bytes):
    store.set("key", value := bytes(size_bytes))
    return {
        "store set": (lambda: store.set("key", value), 1),
        "store get": (lambda: store.get("key"), 1),
        "store add": (lambda: store.add("count", 1), 1),
    }


def measure(session, pattern):
    def wanted(cases, size):
        labelled = {f"{name}, {size}": case for name, case in cases.items()}
        return [each for each in labelled.items() if re.search(pattern, each[0])]

    figures = {}
    with ThreadPoolExecutor(4) as pool:
        for size, value in VALUES.items():
            many = MANY if np.ndim(value) == 0 or value.nbytes < 10_000 else 4
            for label, case in wanted(from_threads(session, pool, value, many), size):
                figures[label] = median_us(*case)
            for label, case in wanted(from_tasks(session, value, many), size):
                figures[label] = asyncio.run(median_us_of_task(*case))
    for size, size_bytes in ("30B", 30), ("200KB", 200_000):
        figures |= {
            label: median_us(*case) for label, case in wanted(in_store(session.store, size_bytes), size)
        }
    makers = [own_collectives, *[torch_collectives] * bool(importlib.util.find_spec("torch"))]
    with session.busy(300):
        for make, size in itertools.product(makers, ELEMENTS):
            figures |= session.call(on_workers, make, size, pattern).get()
    return figures


if __name__ == "__main__":
    workers, hosts, pattern = [*sys.argv[1:], ""][:3]
    with oarlock.Session(int(workers), hosts=None if hosts == "local" else hosts.split(",")) as session:
        print(json.dumps({name: round(us, 2) for name, us in measure(session, pattern).items()}))
