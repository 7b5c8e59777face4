"""Sends a host's shards to workers on other hosts, from the agent's loop.

Nothing here blocks: each turn of the loop gives a reader one short write. The number
of readers is bounded, and one that stops reading loses its place.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Callable

from oarlock._compat.finalizers import Finalizer
from oarlock._io.byte_stream import ByteStream
from oarlock._io.chunks import narrow
from oarlock._io.frames import pack
from oarlock._io.loop import Loop, send_and_close
from oarlock._os.memfd import is_sealed
from oarlock._protocol.shard_cache import (
    ABSENT,
    BUSY,
    CHUNK_INDEX,
    READY,
    Holdings,
    chunk_bounds,
    chunk_count,
)
from oarlock.errors import ChannelError

MAX_READERS = 48
"""Connections. More would only share the same link, and finish later than if they had gone elsewhere."""
IDLE_S = 10.0
_TURN_BYTES = 512 << 10


class Entry:
    """A shard's memory file, which stays open for as long as the cache or a reader refers to this."""

    def __init__(self, name: str, fd: int) -> None:
        self.name, self.size_bytes, self.fd = name, os.fstat(fd).st_size, os.dup(fd)
        Finalizer(self, os.close, self.fd)
        self.chunks = bytearray()
        """The indexes that its worker has reported, packed, in that order."""
        self.grew_at_s, self.is_released = 0.0, False
        self.watchers: set[Callable[[], None]] = set()

    @property
    def is_whole(self) -> bool:
        return is_sealed(self.fd)

    def add(self, indexes: bytes) -> None:
        self.chunks += indexes
        self.grew_at_s = time.monotonic()
        self._wake()

    def release(self) -> None:
        """Its worker will add no more."""
        self.is_released = True
        self._wake()

    def _wake(self) -> None:
        for watcher in list(self.watchers):
            watcher()


class ShardServer:
    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._readers: set[_Reader] = set()
        loop.every(IDLE_S / 4, self._drop_idle)

    @property
    def free_readers(self) -> int:
        return MAX_READERS - len(self._readers)

    def answer(self, holdings: Holdings, stream: ByteStream) -> None:
        send_and_close(self._loop, stream, pack(holdings))

    def serve(self, entry: Entry | None, size_bytes: int, stream: ByteStream) -> None:
        status = (
            ABSENT if not entry or entry.size_bytes != size_bytes else READY if self.free_readers else BUSY
        )
        with contextlib.suppress(ChannelError):
            stream.write([status])
        if entry and status == READY:
            self._readers.add(_Reader(self._loop, stream, entry, self._readers.discard))
        else:
            stream.close()

    def _drop_idle(self) -> None:
        oldest_allowed_s = time.monotonic() - IDLE_S
        for reader in [each for each in self._readers if each.moved_at_s < oldest_allowed_s]:
            reader.close()


class _Reader:
    """One connection. It announces chunks as the host gets them, and sends the one that is asked for."""

    def __init__(
        self, loop: Loop, stream: ByteStream, entry: Entry, on_close: Callable[[_Reader], None]
    ) -> None:
        self._loop, self._stream, self._entry, self._on_close = loop, stream, entry, on_close
        self._chunks = entry.chunks
        if entry.is_whole:
            self._chunks = bytearray().join(map(CHUNK_INDEX.pack, range(chunk_count(entry.size_bytes))))
        self._announced_bytes = 0
        self._request, self._unsent = bytearray(), bytearray()
        self._at = self._stop = 0
        """What is left of the chunk that is being sent. It goes after `_unsent`."""
        self.moved_at_s = time.monotonic()
        narrow(stream, buffers=False)
        entry.watchers.add(self._resume)
        loop.on_readable(stream.read_fd, self._read)
        self._resume()

    def _resume(self) -> None:
        self._loop.on_writable(self._stream.write_fd, self._write)

    def _read(self) -> None:
        try:
            if (data := self._stream.read()) is None:
                return
        except ChannelError:
            data = b""
        self._request += data
        if not data or self._at < self._stop or len(self._request) > CHUNK_INDEX.size:
            return self.close()
        if len(self._request) == CHUNK_INDEX.size:
            self._at, self._stop = chunk_bounds(self._entry.size_bytes, *CHUNK_INDEX.unpack(self._request))
            if self._at >= self._stop:
                return self.close()
            self._request.clear()
            self._unsent += CHUNK_INDEX.pack(0)
            self._resume()

    def _write(self) -> None:
        if not self._unsent and self._at == self._stop:
            if not (news := self._chunks[self._announced_bytes :]):
                if self._entry.is_released and not self._entry.is_whole:
                    return self.close()
                return self._loop.on_writable(self._stream.write_fd, None)
            self._announced_bytes += len(news)
            self._unsent += CHUNK_INDEX.pack(len(news) // CHUNK_INDEX.size) + news
        try:
            if self._unsent:
                del self._unsent[: self._stream.write([self._unsent])]
            if not self._unsent and (size_bytes := min(self._stop - self._at, _TURN_BYTES)):
                self._at += self._stream.write_file(self._entry.fd, self._at, size_bytes)
            self.moved_at_s = time.monotonic()
        except ChannelError:
            self.close()

    def close(self) -> None:
        self._entry.watchers.discard(self._resume)
        self._loop.on_readable(self._stream.read_fd, None)
        self._loop.on_writable(self._stream.write_fd, None)
        self._stream.close()
        self._on_close(self)
