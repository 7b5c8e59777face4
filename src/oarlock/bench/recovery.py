"""`oarlock bench recovery`: how soon a service with no standby is back, under the serving load.

Its set-up loads a checkpoint, has every worker check its share, and warms up.
"""

from __future__ import annotations

import tempfile
import time
from collections.abc import Iterable
from enum import StrEnum
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

import oarlock

from .failover import Fault, Service, failover
from .layout import Layout
from .meters import Figures
from .open_loop import Load
from .workload import Array, require, sample, shard

_SHOWN = "next_step_after_s", "lost_steps", "quiet_p99_ms", "p99_ms", "set_up_after_s"


class Case(StrEnum):
    shadow = "shadow"
    kill = "kill"
    silence = "silence"


def _warm_up(weights: dict[str, Array], seconds: float, computes: bool) -> bytes:
    until = time.monotonic() + seconds
    while (left_s := until - time.monotonic()) > 0:
        np.sort(np.arange(1 << 12)) if computes else time.sleep(left_s)
    return sample(weights["rows"][0])


def recovery(
    layout: Layout, load: Load, cases: Iterable[Case], shard_bytes: int, warm_up_s: float, computes: bool
) -> Figures:
    """The fault comes half way through each case."""

    def load_model(session: oarlock.Session) -> oarlock.Ref:
        with session.busy(600 + warm_up_s):
            weights = session.load_checkpoint(folder, {"rows": 0}, keep=True)
            got = session.call(_warm_up, weights, warm_up_s, computes).gather()
        require(got == samples, "a worker got other bytes")
        return weights

    figures: Figures = {}
    with tempfile.TemporaryDirectory(prefix="oarlock-bench-") as folder:
        rows = np.empty((layout.workers, shard_bytes), np.uint8)
        for rank, row in enumerate(rows):
            row[:] = shard(shard_bytes, load.seed + rank)
        samples = list(map(sample, rows))
        save_file({"rows": rows}, Path(folder, "model.safetensors"))
        del rows, row
        for case in cases:
            fault = Fault.silence if case is Case.silence else Fault.kill
            service = Service(load_model, shadow=case is Case.shadow)
            found = failover(layout, load, fault, load.duration_s / 2, service)
            figures |= {f"{case}_{name}": found[name] for name in _SHOWN}
    return figures
