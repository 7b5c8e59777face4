"""`oarlock bench swap-tail`: small steps beside a push to each worker at once, into memory that is new."""

from __future__ import annotations

import mmap
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Annotated

import numpy as np
import typer

import oarlock

from .meters import Figures, percentile
from .options import Hosts, Json, Seed, Transport, Workers, choose_seed, parse_layout, parse_size, report
from .workload import Array, require, sample, shard

_MAPPED_BYTES = 1 << 20
_QUIET_S, _GAP_S, _SUMS, _ELEMENTS = 2.0, 0.005, 4, 8192


def _step(number: int, maps: bool) -> float:
    if maps:
        with mmap.mmap(-1, _MAPPED_BYTES, mmap.MAP_PRIVATE) as memory:
            memory[0] = 1
    term = np.full(_ELEMENTS, number % 1000, "float32")
    return float(sum(oarlock.allreduce(term)[-1] for _ in range(_SUMS)))


def _waits_s(
    session: oarlock.Session, running: list[Future[oarlock.Ref]] | list[Future[None]], maps: bool
) -> list[float]:
    waits_s: list[float] = []
    while not (waits_s and all(job.done() for job in running)):
        began_s, number = time.perf_counter(), len(waits_s)
        total = session.call(_step, number, maps).get()
        waits_s.append(time.perf_counter() - began_s)
        require(total == number % 1000 * _SUMS * len(session.members), "a step gave a wrong sum")
        time.sleep(_GAP_S)
    return waits_s


def _measure(session: oarlock.Session, data: Array, rounds: int, keep: bool, maps: bool) -> Figures:
    """Workers hold every shard until the end, so no memory is used twice."""
    workers, held, swap_s, pushing_s = len(session.members), list[oarlock.Ref](), list[float](), 0.0
    with ThreadPoolExecutor(workers) as pool:
        _waits_s(session, [pool.submit(time.sleep, _QUIET_S / 4)], maps)
        quiet_s = _waits_s(session, [pool.submit(time.sleep, _QUIET_S)], maps)
        for _ in range(rounds):
            parts = [data[len(held) + rank :] for rank in range(workers)]
            began_s = time.perf_counter()
            puts = [pool.submit(session.on(rank).put, part, keep=keep) for rank, part in enumerate(parts)]
            swap_s += _waits_s(session, puts, maps)
            pushing_s += time.perf_counter() - began_s
            held += [each.result() for each in puts]
            for rank, part in enumerate(parts):
                got = session.on(rank).call(sample, puts[rank].result()).get()
                require(got == sample(part), "a shard was altered")
    figures: Figures = {"pushed_gb_per_s": len(held) * data.nbytes / 1e9 / pushing_s}
    for when, waits_s in ("quiet", quiet_s), ("swap", swap_s):
        figures[f"{when}_steps"], figures[f"{when}_mean_ms"] = len(waits_s), float(np.mean(waits_s)) * 1000
        figures[f"{when}_p99_ms"], figures[f"{when}_max_ms"] = (
            percentile(waits_s, 99) * 1000,
            max(waits_s) * 1000,
        )
    return figures


def swap_tail(
    workers: Workers = 8,
    hosts: Hosts = "2",
    size: Annotated[str, typer.Option(help="Of each worker's shard.")] = "512MiB",
    rounds: Annotated[int, typer.Option(min=1, help="Each worker ends up with so many shards.")] = 3,
    keep: Annotated[bool, typer.Option("--keep", help="Push into the hosts' caches.")] = False,
    maps: Annotated[
        bool, typer.Option("--maps", help="Each step maps and frees memory, as large arrays do.")
    ] = False,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Times small steps, first quietly and then while one thread for each worker pushes it a shard."""
    layout, size_bytes = parse_layout(workers, hosts, Transport.auto), parse_size(size, "--size")
    with report(as_json, size=size, seed=(seed := choose_seed(seed))) as figures, layout.system() as system:
        figures |= layout.labels(system.session)
        figures |= _measure(system.session, shard(size_bytes, seed), rounds, keep, maps)
