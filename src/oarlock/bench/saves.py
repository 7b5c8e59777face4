"""`oarlock bench save`: large saves and restores, beside the link and the disk. Each restore is checked."""

from __future__ import annotations

import os
import secrets
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Annotated, TypeVar

import numpy as np
import typer
from xxhash import xxh3_64_intdigest

import oarlock

from .bare_tcp import between_hosts_gb_per_s
from .options import Hosts, Json, Transport, Workers, measuring, parse_layout, parse_size
from .workload import Array, require

_T = TypeVar("_T")
_LIMIT_S = 600
_SETTLE_S = 1.2
"""Before each measure, so that the last one's memory and files have been freed."""


def _make(seed: int, size_bytes: int) -> Array:
    return np.random.default_rng([seed, oarlock.rank()]).integers(0, 1 << 62, max(size_bytes // 8, 1))


def _digest(array: Array) -> int:
    return xxh3_64_intdigest(array.data)


def _write_s(folder: str, array: Array) -> float:
    with tempfile.TemporaryFile(dir=folder) as file:
        began_s = time.perf_counter()
        file.write(array.data)
        file.flush()
        os.fsync(file.fileno())
        return time.perf_counter() - began_s


class _Saves:
    """The first host's workers save, and as many of the last host's restore."""

    def __init__(self, session: oarlock.Session, size_bytes: int, folder: str) -> None:
        first, last = (
            [m.rank for m in session.members if m.host == session.members[at].host] for at in (0, -1)
        )
        self._session, self._folder, count = session, folder, min(len(first), len(last))
        self._savers, self._readers, self._part_bytes = first[:count], last[:count], size_bytes // count
        self.times_s = defaultdict[str, list[float]](list)

    def _new_value(self, ranks: list[int]) -> tuple[oarlock.Ref, list[int]]:
        workers = self._session.on(ranks)
        value = workers.call(_make, secrets.randbits(32), self._part_bytes)
        return value, workers.call(_digest, value).gather()

    def _timed(self, name: str, action: Callable[[], _T]) -> _T:
        time.sleep(_SETTLE_S)
        began_s, result = time.perf_counter(), action()
        self._session.sync()
        self.times_s[name].append(time.perf_counter() - began_s)
        return result

    def write(self, copies: int) -> None:
        """Two hosts write at once, since simulated ones share a disk."""
        value, _ = self._new_value(ranks := self._savers + self._readers * (copies - 1))
        time.sleep(_SETTLE_S)
        writes = self._session.on(ranks).call(_write_s, self._folder, value)
        self.times_s[f"write_{copies}_s"].append(max(writes.gather()))

    def save(self, copies: int, is_durable: bool) -> None:
        (value, digests), savers = self._new_value(self._savers), self._session.on(self._savers)
        name, readers = f"{'durable' if is_durable else 'memory'}_{copies}_s", self._session.on(self._readers)
        saved = self._timed(name, lambda: savers.save(value, copies, durable=is_durable).result())
        try:
            restored = self._timed(f"restore_{copies}_s", lambda: readers.restore(saved))
            require(readers.call(_digest, restored).gather() == digests, "a restore gave other bytes")
        finally:
            saved.release().result()


def save(
    workers: Workers = 8,
    hosts: Hosts = "2",
    size: Annotated[str, typer.Option(help="Of the value, which one host's workers share.")] = "1GiB",
    disk: Annotated[str, typer.Option(help="A folder on the disk that has the agents' state.")] = "/var/tmp",
    rounds: Annotated[int, typer.Option(min=1, help="Each figure is the median of so many.")] = 3,
    as_json: Json = False,
) -> None:
    """Times saves with one copy and two, and their restores, beside bare TCP and a bare write with fsync."""
    layout, size_bytes = parse_layout(workers, hosts, Transport.auto), parse_size(size, "--size")
    with measuring(layout, as_json, size=size) as (system, figures):
        figures["link_s"] = link_s = size_bytes / 1e9 / between_hosts_gb_per_s(system.session)
        saves = _Saves(system.session, size_bytes, disk)
        with system.session.busy(_LIMIT_S):
            for copies in (1, 2) * rounds:
                saves.write(copies)
                saves.save(copies, is_durable=True)
                saves.save(copies, is_durable=False)
        figures |= (medians := {name: statistics.median(each) for name, each in saves.times_s.items()})
        figures["durable_1_times_limit"] = medians["durable_1_s"] / medians["write_1_s"]
        figures["durable_2_times_limit"] = medians["durable_2_s"] / max(medians["write_2_s"], link_s)
