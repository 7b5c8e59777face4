"""Hashes shards, chunk by chunk, and remembers the digests of checkpoints that have not changed.

A remembered digest could make hosts serve old weights from their caches, so one is stored only if every later
change to its files must show in their status:

- The key has each file's inode, size, and times of modification and change. Programs cannot set the last.
- The files were last changed a while before they were read, so a further write gets a later time.
- They were flushed before they were read, so a write through an old mapping faults, and sets the times.
- They are not on tmpfs, where such a write does not.
"""

from __future__ import annotations

import contextlib
import math
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from oarlock._codec.tensor_slices import FileVersion, TensorSlice, lazy_arrays
from oarlock._codec.values import Serialized
from oarlock._os.memfd import is_in_memory
from oarlock._protocol.shard_cache import chunk_bounds, chunk_count
from oarlock._protocol.transfer import digest_of
from oarlock._version import VERSION

SETTLED_S = 60.0
"""Longer than any file system's clock tick, and than Linux keeps written pages unflushed."""
_MAX_REMEMBERED = 4096
_DIGEST_BYTES, _FEW_PIECES = 16, 64

Run = Callable[[list[Callable[[], None]]], object]
"""Runs jobs, on any threads."""


class CheckpointShare(Serialized):
    """A worker's slices of a checkpoint. A host that has the same files can make the same bytes."""

    def __init__(self, slices: dict[str, TensorSlice], versions: Mapping[str, FileVersion]) -> None:
        super().__init__(lazy_arrays(slices, versions), canonical=True)
        self.slices = slices
        self.versions = {part.path: versions[part.path] for part in slices.values()}


def digests_of(values: Sequence[Serialized], run: Run) -> list[list[bytes]]:
    """The digest of each chunk of each value. Raises what reading them does."""
    paths = [_record_path(value) for value in values]
    remembered = [_recall(path, value) if path else None for path, value in zip(paths, values, strict=True)]
    digests = [old or [b""] * chunk_count(v.size_bytes) for old, v in zip(remembered, values, strict=True)]

    def hash_run(first: int, at: int, chunks: Iterable[list[Any]]) -> None:
        # Hashing each of many small arrays would hand the GIL over for each.
        made = [digest_of(p if len(p) <= _FEW_PIECES else [b"".join(p)]) for p in chunks]
        digests[at][first : first + len(made)] = made

    runs = [(i, at, chunks) for at, v in enumerate(values) if not remembered[at] for i, chunks in _runs(v)]
    # Across values first: slices of one checkpoint then read the same part of its files at the same time.
    run([partial(hash_run, *each) for each in sorted(runs)])
    for value, path, old, new in zip(values, paths, remembered, digests, strict=True):
        if path and not old and path == _record_path(value):
            _remember(path, new)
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


def forget(value: Serialized) -> None:
    if path := _record_path(value):
        with contextlib.suppress(OSError):
            path.unlink()


def _record_path(value: Serialized) -> Path | None:
    """Where the value's digests are remembered, or None if that would not be safe."""
    if not isinstance(value, CheckpointShare):
        return None
    try:
        statuses = [_settled_status(path, version) for path, version in value.versions.items()]
        folder = _cache_home() / "oarlock" / "digests"
    except (OSError, RuntimeError):
        return None
    if None in statuses:
        return None
    # The first chunk has the pickle, which depends on the versions of Python and NumPy.
    first = digest_of(value.pieces(*chunk_bounds(value.size_bytes, 0)))
    return folder / digest_of([msgspec.msgpack.encode((VERSION, first, value.slices, statuses))]).hex()


def _cache_home() -> Path:
    """Raises `RuntimeError` or `OSError` if there is none, as in many containers."""
    if (chosen := Path(os.environ.get("XDG_CACHE_HOME", ""))).is_absolute():
        return chosen
    if not (home := Path.home()).is_absolute() or not home.is_dir():
        raise FileNotFoundError(home)
    return home / ".cache"


def _settled_status(path: str, version: FileVersion) -> tuple[object, ...] | None:
    fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # On NFS, only opening a file refreshes its status.
    try:
        status = os.fstat(fd)
        if FileVersion.of(status) != version or status.st_ctime > time.time() - SETTLED_S or is_in_memory(fd):
            return None
        os.fdatasync(fd)
        return status.st_dev, version, status.st_ctime_ns
    finally:
        os.close(fd)


def _recall(path: Path, value: Serialized) -> list[bytes] | None:
    """A record is the digests, and then a digest of those and of its own name."""
    try:
        record = path.read_bytes()
        os.utime(path)  # This also passes over a read-only record, which `forget` could not remove.
    except OSError:
        return None
    body = record[: _DIGEST_BYTES * chunk_count(value.size_bytes)]
    if record != body + digest_of([body, path.name.encode()]):
        return None
    return [body[at : at + _DIGEST_BYTES] for at in range(0, len(body), _DIGEST_BYTES)]


def _remember(path: Path, digests: list[bytes]) -> None:
    body = b"".join(digests)
    with contextlib.suppress(OSError):  # Without a place to write, the files are hashed each time.
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        path.write_bytes(body + digest_of([body, path.name.encode()]))  # `_recall` ignores half a record.
        if len(records := list(path.parent.iterdir())) > _MAX_REMEMBERED:
            for oldest in sorted(records, key=os.path.getmtime)[: _MAX_REMEMBERED // 4]:
                oldest.unlink()
