"""Hashes shards, chunk by chunk.

Only a pin remembers digests. Nothing in a file's status proves that its bytes are the same as before, and
any other load that used a stale digest would have hosts serve old weights from their caches.
"""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from oarlock._codec.tensor_slices import FileVersion, TensorSlice, lazy_arrays
from oarlock._codec.values import Serialized
from oarlock._controller.transfer.checkpoint_damage import DamageCheck
from oarlock._protocol.shard_cache import CHUNK_BYTES, chunk_bounds, chunk_count, digest_of, name_of
from oarlock._protocol.transfer import ShardRequest

_FEW_PIECES, _LAZY_RUN_CHUNKS = 64, 8
_BATCH_CHUNKS = 4
"""Read and sent together. Each hand-over of the GIL waits for a thread to wake, and those set the pace."""
LARGE_LOAD_BYTES = 64 << 20
"""A smaller checkpoint is checked and hashed before any of it is sent."""

Run = Callable[[list[Callable[[], None]]], object]
"""Runs jobs, on any threads."""
Read = Callable[[Serialized, Callable[[], None]], None]
"""Runs a job that reads that value."""


class CheckpointShare(Serialized):
    """A worker's slices of a checkpoint. A host that has the same files can make the same bytes.

    Once it has a name, any number of pushes may use it at once, and none need read its files.
    """

    def __init__(
        self,
        slices: dict[str, TensorSlice],
        versions: Mapping[str, FileVersion],
        links: Mapping[str, str],
        damage: DamageCheck | None = None,
    ) -> None:
        """`links` has other paths of files, for hosts. It gets no name until `damage` has passed."""
        super().__init__(lazy_arrays(slices, versions), canonical=True)
        self.slices = self.resolved_slices = slices
        self.versions, self.damage = versions, damage
        self.links = {os.fsencode(link): os.fsencode(real) for real, link in links.items() if link != real}
        self.digests, self.name, self._whole = list[bytes](), "", b""
        self.on_named: Callable[[], None] | None = None
        """It may raise."""
        self.is_awaited: Callable[[], bool] = bool
        """Whether other sessions are waiting for its name."""
        if self.links:
            self.slices = {
                name: replace(part, encoded_path=os.fsencode(links.get(part.path, part.path)))
                for name, part in slices.items()
            }

    def take_name(self, digests: list[bytes]) -> None:
        """Raises `ValueError` if it has another, or as `on_named` does."""
        if self.name and digests != self.digests:
            raise ValueError("a checkpoint changed while it was being read")
        self._require_sound()
        self.digests, self.name = digests, name_of(digests)
        on_named, self.on_named, self.is_awaited = self.on_named, None, bool
        if on_named:
            on_named()

    def _require_sound(self) -> None:
        if self.damage:
            self.damage.require()
        self.damage = None  # It refers to a session.

    def hash_here(self, read: Callable[[int, int], memoryview]) -> None:
        """For a share that is not pushed. `read` gives a range of its bytes."""
        bounds = (chunk_bounds(self.size_bytes, index) for index in range(chunk_count(self.size_bytes)))
        self.take_name([digest_of([read(*each)]) for each in bounds])

    def whole(self) -> bytes:
        """For one that travels in its command. No host keeps that, so this does."""
        if not self._whole:
            self._require_sound()
            whole = super().whole()
            if self.name or self.on_named:
                self.hash_here(lambda start, stop: memoryview(whole)[start:stop])
            self._whole = whole
        return self._whole

    def pieces(self, start: int, stop: int) -> list[Any]:
        return [memoryview(self._whole)[start:stop]] if self._whole else super().pieces(start, stop)

    def batches(self, request: ShardRequest, digests: list[bytes]) -> Iterator[list[Any]]:
        """What follows a `FromController` request. It adds to `digests` those that it has to make."""
        for at in range(0, len(request.chunks), _BATCH_CHUNKS):
            known, batch = request.digests[at : at + _BATCH_CHUNKS], list[Any]()
            pieces = self.pieces(*chunk_bounds(self.size_bytes, first := request.chunks[at], len(known)))
            for index, (chunk, digest) in enumerate(zip(_by_chunk(pieces), known, strict=True), first):
                batch += chunk if digest else [*chunk, learn_digest(digests, index, chunk)]
            yield batch


def _by_chunk(pieces: list[Any]) -> Iterator[list[memoryview]]:
    chunk, room_bytes = [], CHUNK_BYTES
    for piece in pieces:
        rest = memoryview(piece)
        while rest:
            chunk.append(rest[:room_bytes])
            rest, room_bytes = rest[room_bytes:], room_bytes - len(chunk[-1])
            if not room_bytes:
                yield chunk
                chunk, room_bytes = [], CHUNK_BYTES
    if chunk:
        yield chunk


def learn_digest(digests: list[bytes], index: int, pieces: list[Any]) -> bytes:
    """Raises `ValueError` if another thread has read other bytes for that chunk."""
    # Hashing each of many small arrays would hand the GIL over for each.
    digest = digest_of(pieces if len(pieces) <= _FEW_PIECES else [b"".join(pieces)])
    digests[index] = digests[index] or digest
    if digests[index] != digest:
        raise ValueError("a checkpoint changed while it was being read")
    return digest


def digests_of(values: Sequence[Serialized], digests: list[list[bytes]], run: Run, read: Read) -> None:
    """Fills in those that are empty, of each chunk of each value. Raises what reading them does."""

    def hash_run(at: int, chunks: Iterable[tuple[int, list[Any]]]) -> None:
        for index, pieces in chunks:
            learn_digest(digests[at], index, pieces)

    runs = [(first, at, chunks) for at, v in enumerate(values) for first, chunks in _runs(v, digests[at])]
    # Across values first: slices of one checkpoint then read the same part of its files at the same time.
    run([partial(read, values[at], partial(hash_run, at, chunks)) for _, at, chunks in sorted(runs)])


def _runs(value: Serialized, known: list[bytes]) -> Iterator[tuple[int, Iterable[tuple[int, list[Any]]]]]:
    """Each run's first chunk, and the index and pieces of each of its chunks.

    They are cut in advance, since threads that run Python between hashes queue for the GIL. But a lazy
    value's pieces are copies, which should stay in the cache.
    """
    wanted = [index for index, digest in enumerate(known) if not digest]
    step = math.isqrt(len(wanted)) or 1
    step = min(step, _LAZY_RUN_CHUNKS) if value.lazy else step
    for run in (wanted[at : at + step] for at in range(0, len(wanted), step)):
        chunks = (
            (index, value.pieces(*chunk_bounds(value.size_bytes, index))) for index in run if not known[index]
        )
        yield run[0], chunks if value.lazy else list(chunks)
