"""The memory in which a shard waits for its command: the worker's own, or a file in the host's cache."""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Callable, Sequence

from oarlock._health.bulk_work import Piece
from oarlock._io.byte_stream import SLICE_S, Watch
from oarlock._os.pages import Pages
from oarlock._os.threads import start_thread
from oarlock._protocol.shard_cache import chunk_bounds, chunk_count, digest_of
from oarlock._protocol.transfer import Shard
from oarlock._worker.cached_shards import CacheClient, NewEntry
from oarlock._worker.shard_memory import Headroom, Memory
from oarlock.errors import ResourceExhausted

_CHUNKS_A_THREAD = 8
_WATCHED_BYTES = 16 << 20
_headroom = Headroom()


def for_each_chunk(job: Callable[[int], None], chunks: Sequence[int], threads: int, watch: Watch) -> None:
    """On up to so many threads, this one included. Calls `watch` as the work gets on."""
    remaining, errors = iter(chunks), list[Exception]()

    def work(after_each: Watch) -> None:
        for index in remaining:
            try:
                job(index)
            except Exception as error:
                return errors.append(error)
            after_each()

    helpers = []
    with contextlib.suppress(ResourceExhausted):  # Fewer threads only take longer.
        for _ in range(1, min(threads, len(chunks) // _CHUNKS_A_THREAD)):
            helpers.append(start_thread("oarlock-verify", work, lambda: None))
    work(watch)
    for helper in helpers:
        while helper.is_alive():
            helper.join(SLICE_S)
            watch()
    if errors:
        raise errors[0]


class Staged:
    """Several threads may fill it, each with chunks that it has claimed. A verified chunk stays claimed."""

    def __init__(self, block: memoryview, entry: NewEntry | None = None) -> None:
        self.block, self._entry, self._is_sealed = block, entry, False
        self.missing = set(range(chunk_count(len(block))))
        self.gives_way = False
        self._claims: dict[int, object] = {}
        self.complete, self._lock = threading.Event(), threading.Lock()

    @classmethod
    def empty(cls, shard: Shard, memory: Memory, cache: CacheClient) -> Staged:
        if shard.shared:
            with contextlib.suppress(OSError):  # Out of descriptors or file size. Sharing only saves time.
                entry = NewEntry(cache, shard)
                return cls(memory.view(entry.pages), entry)
        return cls(memory.block(shard.size_bytes))

    @classmethod
    def cached(cls, shard: Shard, fd: int, memory: Memory) -> Staged | None:
        """Maps a sealed file, whose bytes are still to be checked. None if it has the wrong size."""
        if os.fstat(fd).st_size != shard.size_bytes:
            return None
        pages = Pages(shard.size_bytes)
        pages.map_privately(fd)
        return cls(memory.view(pages))

    def claim(self, index: int) -> bool:
        """Gives the caller the sole right to write a chunk, unless another has it or it is in already."""
        return self._claims.setdefault(index, token := object()) is token  # One step, so it needs no lock.

    def await_claim(self, index: int, watch: Watch) -> bool:
        """Returns False if another source delivered the chunk meanwhile."""
        while index in self.missing:
            if self.claim(index):
                return True
            self.complete.wait(SLICE_S)
            watch()
        return False

    def scratch(self, index: int) -> memoryview:
        """Somewhere to put a second copy of a chunk."""
        start, stop = chunk_bounds(len(self.block), index)
        return memoryview(bytearray(stop - start))

    def give_up(self, index: int) -> None:
        del self._claims[index]

    def writable(self, first: int, count: int = 1, watch: Watch = lambda: None) -> memoryview:
        """The memory of consecutive chunks that the caller has claimed. Calls `watch` as the work gets on."""
        start, stop = chunk_bounds(len(self.block), first, count)
        if len(self.block) >= _WATCHED_BYTES:
            _headroom.take(stop - start)
        if self._entry:
            for index in range(first, first + count):
                self._entry.prepare(index, self.gives_way)
                watch()
        return self.block[start:stop]

    def matching(
        self,
        chunks: list[int],
        digests: list[bytes],
        threads: int,
        watch: Watch,
        piece: Piece = contextlib.nullcontext,
    ) -> list[int]:
        """Those of `chunks` that match their digests. Calls `watch` as the work gets on."""
        expected, good = dict(zip(chunks, digests, strict=True)), list[int]()

        def check(index: int) -> None:
            with piece():
                if digest_of([self.block[slice(*chunk_bounds(len(self.block), index))]]) == expected[index]:
                    good.append(index)

        for_each_chunk(check, chunks, threads, watch)
        return good

    def take_name(self, shard: Shard) -> None:
        """Offers what has come of a shard that had no name yet. Nothing else may be arriving."""
        if self._entry and shard.name and not self._entry.is_named:
            with self._lock:
                self._entry.take_name(shard)
            self.add([index for index in range(chunk_count(len(self.block))) if index not in self.missing])

    def add(self, chunks: Sequence[int]) -> None:
        """Records that chunks are in place and verified. After the last, the host's entry is sealed."""
        entry = self._entry if self._entry and self._entry.is_named else None
        with self._lock:
            self.missing.difference_update(chunks)
            if not self.missing:
                if entry and not self._is_sealed:
                    entry.seal()
                    self._is_sealed = True
                self.complete.set()
        if entry and chunks:
            entry.report(chunks)
