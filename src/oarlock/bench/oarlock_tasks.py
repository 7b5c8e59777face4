"""What only Oarlock's workers run in the benchmarks. Workers import this, so it stays light."""

from __future__ import annotations

import time
from array import array
from collections.abc import Callable
from typing import NoReturn

import ml_dtypes
import numpy as np

import oarlock

from . import meters
from .workload import Array, Chain, Reduction, Sum, sample

STEP_DTYPE = ml_dtypes.bfloat16


class Member:
    """An Oarlock worker as a `tasks.World`."""

    def __init__(self) -> None:
        self.rank = oarlock.rank()
        self.workers = oarlock.size()

    def reducer(self, op: str) -> Sum:
        return lambda x, out: oarlock.allreduce(x, op, out=out)

    def collective(self, name: str) -> Callable[[Array, Array], object]:
        if name == "ping_pong":
            return self._ping_pong
        call = getattr(oarlock, name)
        return (lambda x, out: call()) if name == "barrier" else (lambda x, out: call(x, out=out))

    def _ping_pong(self, x: Array, out: Array) -> None:
        if self.rank % 2:
            oarlock.recv(self.rank - 1, out=out)
            oarlock.send(x, self.rank - 1)
        elif self.rank + 1 < self.workers:
            oarlock.send(x, self.rank + 1)
            oarlock.recv(self.rank + 1, out=out)

    def exchange(self, rows: Array, counts: list[int], due: list[int] | None) -> tuple[Array, list[int]]:
        return oarlock.alltoallv(rows, counts)

    def store(self) -> oarlock.Store:
        return oarlock.store()


class TimedChain(Chain):
    """Remembers each step's size, and how long this worker was in it."""

    def __init__(self, rewrite: bool) -> None:
        super().__init__(oarlock.rank(), oarlock.size(), STEP_DTYPE, rewrite)
        self.sizes_bytes, self.times_s = array("l"), array("d")


def chain(rewrite: bool) -> TimedChain:
    return TimedChain(rewrite)


def _add_up(x: Array, out: Array) -> None:
    oarlock.allreduce(x, "sum", out=out)


def step(chain: TimedChain, x: Array) -> Array:
    start_s = time.perf_counter()
    result = chain.step(x, _add_up)
    chain.sizes_bytes.append(x.nbytes)
    chain.times_s.append(time.perf_counter() - start_s)
    return result


def step_times(chain: TimedChain) -> tuple[list[int], list[float]]:
    return chain.sizes_bytes.tolist(), chain.times_s.tolist()


def reduction(dtype: str, op: str, seed: int) -> Reduction:
    return Reduction(oarlock.rank(), oarlock.size(), dtype, op, seed)


def term(reduction: Reduction, size_bytes: int, dtype: str) -> Array:
    return reduction.fill(np.empty(size_bytes // np.dtype(dtype).itemsize, dtype))


def host_cpu_seconds() -> meters.CpuSeconds:
    return meters.cpu_seconds(meters.eldest_python())


def hide_files() -> None:
    """Simulated hosts would find the controller's."""
    from oarlock._codec.tensor_slices import SliceReader
    from oarlock._worker.survey import Survey

    def absent(*_: object) -> NoReturn:
        raise FileNotFoundError

    Survey._look = SliceReader.read = absent  # type: ignore[method-assign, assignment]


def warm_up(weights: dict[str, Array], seconds: float, computes: bool) -> list[bytes]:
    """Returns samples of the weights. Work counts only the time for which it has had a core."""
    clock = time.thread_time if computes else time.monotonic
    until = clock() + seconds
    while (left_s := until - clock()) > 0:
        np.sort(np.arange(1 << 12)) if computes else time.sleep(left_s)
    return [sample(weights[name][0]) for name in sorted(weights)]
