"""What Oarlock's workers run in the benchmarks. Workers import this, so it stays light."""

from __future__ import annotations

import ml_dtypes

import oarlock

from . import meters
from .workload import Array, Chain, Ledger

_ledger = Ledger()


def note(number: int, key: int) -> None:
    _ledger.note(number, key)


def take_ledger() -> tuple[int, int]:
    state = _ledger.state()
    _ledger.reset()
    return state


def make_chain() -> Chain:
    return Chain(oarlock.rank(), oarlock.size(), ml_dtypes.bfloat16)


def _add_up(x: Array, out: Array) -> None:
    oarlock.allreduce(x, "sum", out=out)


def step(chain: Chain, x: Array) -> Array:
    return chain.step(x, _add_up)


def host_cpu_seconds() -> meters.CpuSeconds:
    return meters.cpu_seconds(meters.eldest_python())
