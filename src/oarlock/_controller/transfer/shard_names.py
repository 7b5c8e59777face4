"""Hashes shards, chunk by chunk.

A checkpoint is read at every load. Nothing in a file's status proves that its bytes are the same as before,
and a stale digest would have hosts serve old weights from their caches.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

from oarlock._codec.tensor_slices import FileVersion, TensorSlice, lazy_arrays
from oarlock._codec.values import Serialized
from oarlock._protocol.shard_cache import chunk_bounds, chunk_count, digest_of

_FEW_PIECES = 64

Run = Callable[[list[Callable[[], None]]], object]
"""Runs jobs, on any threads."""
Read = Callable[[Serialized, Callable[[], None]], None]
"""Runs a job that reads that value."""


class CheckpointShare(Serialized):
    """A worker's slices of a checkpoint. A host that has the same files can make the same bytes."""

    def __init__(self, slices: dict[str, TensorSlice], versions: Mapping[str, FileVersion]) -> None:
        super().__init__(lazy_arrays(slices, versions), canonical=True)
        self.slices = slices


def digests_of(values: Sequence[Serialized], run: Run, read: Read) -> list[list[bytes]]:
    """The digest of each chunk of each value. Raises what reading them does."""
    digests = [[b""] * chunk_count(value.size_bytes) for value in values]

    def hash_run(first: int, at: int, chunks: Iterable[list[Any]]) -> None:
        # Hashing each of many small arrays would hand the GIL over for each.
        made = [digest_of(p if len(p) <= _FEW_PIECES else [b"".join(p)]) for p in chunks]
        digests[at][first : first + len(made)] = made

    runs = [(i, at, chunks) for at, v in enumerate(values) for i, chunks in _runs(v)]
    # Across values first: slices of one checkpoint then read the same part of its files at the same time.
    run([partial(read, values[at], partial(hash_run, i, at, chunks)) for i, at, chunks in sorted(runs)])
    return digests


def _runs(value: Serialized) -> Iterator[tuple[int, Iterable[list[Any]]]]:
    """Each run's first chunk, and the pieces of its chunks.

    They are cut in advance, since threads that run Python between hashes queue for the GIL. But a lazy
    value's pieces are copies, which should stay in the cache.
    """
    count = chunk_count(value.size_bytes)
    step = 1 if value.lazy else math.isqrt(count) or 1
    for first in range(0, count, step):
        chunks = (value.pieces(*chunk_bounds(value.size_bytes, i)) for i in range(first, count)[:step])
        yield first, chunks if value.lazy else list(chunks)
