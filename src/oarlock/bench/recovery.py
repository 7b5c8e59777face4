"""`oarlock bench recovery`: how soon a service with no standby is back, under the serving load.

Its set-up loads a checkpoint that only the controller can read, and warms up. Every worker's
share is checked.
"""

from __future__ import annotations

import json
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path

import oarlock

from . import oarlock_tasks
from .failover import Fault, Service, failover
from .layout import Layout
from .meters import Figures
from .open_loop import Load
from .workload import require, sample, shard

_SHOWN = (
    *("next_step_after_s", "lost_steps", "quiet_p99_ms", "p99_ms"),
    *("started_after_s", "loaded_after_s", "set_up_after_s"),
)
_ROW_BYTES = 16 << 20
"""At most, of one rank's part of a layer."""


class Case(StrEnum):
    shadow = "shadow"
    kill = "kill"
    silence = "silence"


def _write_checkpoint(folder: Path, workers: int, shard_bytes: int, seed: int) -> list[list[bytes]]:
    """A file for each layer, all at once, since new memory is slow. Returns each rank's samples."""
    layers = -(-shard_bytes // _ROW_BYTES)
    row_bytes, files = shard_bytes // layers, {f"layer{n:05}": f"{n}.safetensors" for n in range(layers)}

    def write(layer: int, name: str) -> list[bytes]:
        tensor = {"dtype": "U8", "shape": [workers, row_bytes], "data_offsets": [0, workers * row_bytes]}
        header, samples = json.dumps({name: tensor}).encode().ljust(248), []
        with open(folder / files[name], "wb") as file:
            file.write(len(header).to_bytes(8, "little") + header)
            for rank in range(workers):
                file.write((row := shard(row_bytes, seed + layer * workers + rank)).data)
                samples.append(sample(row))
        return samples

    (folder / "model.safetensors.index.json").write_text(json.dumps({"weight_map": files}))
    with ThreadPoolExecutor(16) as pool:
        return list(map(list, zip(*pool.map(write, range(layers), files), strict=True)))


def recovery(
    layout: Layout, load: Load, cases: Iterable[Case], shard_bytes: int, warm_up_s: float, computes: bool
) -> Figures:
    """The fault comes half way through each case."""

    def load_model(session: oarlock.Session) -> oarlock.Ref:
        with session.busy(600 + warm_up_s):
            session.call(oarlock_tasks.hide_files).get()
            weights = session.load_checkpoint(folder, lambda _: 0, keep=True)
            session.sync()
            loaded_at.append(time.perf_counter())
            got = session.call(oarlock_tasks.warm_up, weights, warm_up_s, computes).gather()
        require(got == samples, "a worker got other bytes")
        return weights

    figures: Figures = {}
    loaded_at: list[float] = []
    with tempfile.TemporaryDirectory(prefix="oarlock-bench-") as folder:
        samples = _write_checkpoint(Path(folder), layout.workers, shard_bytes, load.seed)
        for case in cases:
            fault = Fault.silence if case is Case.silence else Fault.kill
            service = Service(load_model, shadow=case is Case.shadow, loaded_at=loaded_at)
            found = failover(layout, load, fault, load.duration_s / 2, service)
            figures |= {f"{case}_{name}": found[name] for name in _SHOWN}
    return figures
