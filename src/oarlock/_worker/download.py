"""Reads a named shard from several sources at once, any of which may be slow, dead or wrong.

Each thread claims a chunk that its source has and nobody else is reading, so quick sources give the most. A
chunk counts only if it matches its digest, and otherwise is free to be claimed again. A bad source is never a
fault of the session. Once `run` has returned, none of its threads writes to the shard again, even one that is
still stuck in a file system.
"""

from __future__ import annotations

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterable

from oarlock._health.bulk_work import Piece
from oarlock._io.byte_stream import SLICE_S, Watch
from oarlock._os.threads import start_thread
from oarlock._protocol.shard_cache import SourceBusy, digest_of
from oarlock._protocol.transfer import FromHosts, FromSameFiles, ShardRequest
from oarlock._worker.shard_sources import Reader, Source
from oarlock._worker.staging import Staged
from oarlock.errors import ChannelError, ChannelTimeout, OarlockError, ResourceExhausted

SOURCE_TIMEOUT_S = 2.0
"""For a source that owes bytes and sends none."""
STALL_TIMEOUT_S = SOURCE_TIMEOUT_S + 1
"""For the shard to grow, or a handshake to get on. Later, so that another source can first take over."""
_CHUNK_TIMEOUT_S, _PAUSE_S = 20.0, 0.5
_TOLERATED_MISMATCHES = 2
"""For a thread, beyond one for each match. A file may differ from the controller's in only a few places."""


class Silence:
    """Counts only time in which this process ran, so that its own wait for the GIL is held against nobody."""

    def __init__(self) -> None:
        self._seconds, self._looked_at_s = 0.0, time.monotonic()

    def lasted_s(self, broken: bool) -> float:
        before_s, self._looked_at_s = self._looked_at_s, time.monotonic()
        self._seconds = 0 if broken else self._seconds + min(self._looked_at_s - before_s, 5 * SLICE_S)
        return self._seconds


class Download:
    """One `ShardRequest`. Chunks that the controller sends meanwhile count towards it."""

    def __init__(
        self,
        fetch: ShardRequest,
        staged: Staged,
        on_chunk: Callable[[int], None],
        piece: Piece = contextlib.nullcontext,
    ) -> None:
        self._staged, self._on_chunk, self._threads_a_source = staged, on_chunk, fetch.threads
        self._digests, self._piece = dict(zip(fetch.chunks, fetch.digests, strict=True)), piece
        self._learns = isinstance(fetch.source, FromSameFiles)
        self.learned: dict[int, bytes] = {}
        """The digests of chunks that came from the controller's own files."""
        self._claimed: dict[threading.Lock, int] = {}
        """By the lock that a thread holds while it touches the shard."""
        self._stopped = self._moved = self._lacks_memory = False
        self._limit_s = fetch.source.limit_s if isinstance(fetch.source, FromHosts) else math.inf
        self._patience_s = fetch.source.patience_s if isinstance(fetch.source, FromHosts) else 0
        self._hurry_at_s = time.monotonic() + getattr(fetch.source, "hurry_s", math.inf)
        self.failed: set[str] = set()
        self.busy: set[str] = set()

    def run(
        self, sources: Iterable[Source], watch: Watch, more: Callable[[], Iterable[Source]] = tuple
    ) -> None:
        """Returns when the shard is complete, time is up, or its sources have given what they will."""
        locks, threads = list[threading.Lock](), list[threading.Thread]()
        silence, whole, missing = Silence(), Silence(), len(self._staged.missing)

        def start(new: list[Source]) -> None:
            with contextlib.suppress(ResourceExhausted):  # With none at all, the controller sends the shard.
                for source in new * self._threads_a_source:
                    locks.append(threading.Lock())
                    threads.append(start_thread("oarlock-fetch", self._work, source, locks[-1]))

        try:
            start([*sources])
            while not self._staged.complete.wait(SLICE_S) and any(thread.is_alive() for thread in threads):
                watch()
                start([*more()])
                moved, self._moved = self._moved or missing > (missing := len(self._staged.missing)), False
                if silence.lasted_s(moved) > STALL_TIMEOUT_S or whole.lasted_s(False) > self._limit_s:
                    break
        finally:
            self._stopped = True
            for writing in locks:
                with writing:
                    self._give_up(writing)
        if self._lacks_memory and self._staged.missing:
            raise MemoryError

    def _work(self, source: Source, writing: threading.Lock) -> None:
        silence, chunk_time = Silence(), Silence()
        reader: Reader | None = None

        def on_slice(moved: bool) -> None:
            self._check()
            self._moved |= moved and (writing.locked() or not reader)
            if (silent_s := silence.lasted_s(moved)) > SOURCE_TIMEOUT_S:
                raise ChannelTimeout("the source is silent")
            if time.monotonic() > self._hurry_at_s and (silent_s > _PAUSE_S or not writing.locked()):
                raise ChannelTimeout("the source is too late")
            if chunk_time.lasted_s(not writing.locked()) > (self._patience_s or _CHUNK_TIMEOUT_S):
                raise SourceBusy if self._patience_s else ChannelTimeout("the source is too slow")

        try:
            with source.open(on_slice) as reader:
                self._read(source, reader, writing)
        except SourceBusy:
            self.busy.add(source.name)
        except MemoryError:
            self._lacks_memory = True
        except (OarlockError, OSError, ValueError):
            if not self._stopped:
                self.failed.add(source.name)
        finally:
            reader = None  # It has `on_slice`, so the shard would stay until the collector ran.

    def _read(self, source: Source, reader: Reader, writing: threading.Lock) -> None:
        contested: list[int] = []
        mismatches_left = _TOLERATED_MISMATCHES
        while mismatches_left >= 0:
            with writing:
                self._check()
                if (index := self._claim(reader, contested)) is not None:
                    self._claimed[writing] = index
            if index is not None:
                with self._piece():
                    matched = self._read_chunk(reader, index, writing)
                if matched:
                    mismatches_left += 1
                else:
                    mismatches_left -= 1
                    self.failed.add(source.name)
            elif reader.await_more() or (contested and not self._staged.complete.wait(SLICE_S)):
                reader.available += contested
                contested.clear()
            else:
                return

    def _claim(self, reader: Reader, contested: list[int]) -> int | None:
        """Adds to `contested` the chunks that other threads are reading, since those may yet fail."""
        while True:
            try:
                index = reader.available.popleft()
            except IndexError:
                return None
            if index in self._digests and index in self._staged.missing:
                if self._staged.claim(index):
                    return index
                contested.append(index)

    def _read_chunk(self, reader: Reader, index: int, writing: threading.Lock) -> bool:
        """Returns whether it matched its digest. If not, or if this raises, the claim is given up."""
        try:
            write = reader.ask(index)
            with writing:
                self._check()
                write(into := self._staged.writable(index))
                digest = digest_of([into])
                if self._learns:
                    self.learned[index] = digest
                if matched := self._learns or digest == self._digests[index]:
                    del self._claimed[writing]
                    self._hurry_at_s = math.inf
                    self._on_chunk(index)
                    self._staged.add([index])
                return matched
        finally:
            with writing:
                self._give_up(writing)

    def _give_up(self, writing: threading.Lock) -> None:
        if writing in self._claimed:
            self._staged.give_up(self._claimed.pop(writing))

    def _check(self) -> None:
        if self._stopped:
            raise ChannelError("the download is over")
