"""Sends a host's shards to workers on other hosts, from the agent's loop.

Nothing here blocks: each turn of the loop gives a reader one short write. The number
of readers is bounded, and one that stops reading loses its place.

One core cannot fill a fast link, least of all under TLS. A kept shard's readers serve each other, but a saved
part has only its holders. So each reader of a large one gets a forked process, while there are cores.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Callable
from functools import cached_property, partial

from oarlock._compat.finalizers import Finalizer
from oarlock._host.processes import fork_helper
from oarlock._io import takeover
from oarlock._io.byte_stream import ByteStream, deadline, finish
from oarlock._io.chunks import narrow
from oarlock._io.frames import pack
from oarlock._io.handshake import Admission, Answer
from oarlock._io.loop import Loop, send_and_close
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.memfd import is_sealed
from oarlock._protocol.shard_cache import (
    ABSENT,
    BUSY,
    CHUNK_INDEX,
    FINISHED,
    IDLE_S,
    NEXT_READ,
    OWN_SENDER_BYTES,
    READY,
    Holdings,
    Read,
    chunk_bounds,
    chunk_count,
    sketch_bounds,
    sketch_of,
)
from oarlock.errors import ChannelError

MAX_READERS = 48
"""Connections. More would only share the same link, and finish later than if they had gone elsewhere."""
_MAX_RESTING = 512
_TURN_BYTES = 512 << 10


class Entry:
    """A shard's memory file, which stays open for as long as the cache or a reader refers to this."""

    start = 0
    """Where the shard begins in the file."""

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

    @property
    def fills_its_file(self) -> bool:
        return os.fstat(self.fd).st_size == self.size_bytes and is_sealed(self.fd)

    @cached_property
    def sketch(self) -> str:
        start, stop = sketch_bounds(self.size_bytes)
        return sketch_of(self.size_bytes, os.pread(self.fd, stop - start, self.start + start))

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
    def __init__(self, loop: Loop, find: Callable[[str], Entry | None]) -> None:
        self._loop, self._find, self._senders = loop, find, 0
        self._readers: set[_Reader] = set()
        self._resting: dict[ByteStream, float] = {}
        """Connections that are between two shards, and since when. They take no reader's place."""
        loop.every(IDLE_S / 4, self._drop_idle)

    @property
    def free_readers(self) -> int:
        return MAX_READERS - len(self._readers) - self._senders

    def answer(self, holdings: Holdings, stream: ByteStream) -> None:
        send_and_close(self._loop, stream, pack(holdings))

    def serve(self, request: Read, stream: ByteStream) -> None:
        entry, size_bytes = self._find(request.name), request.size_bytes
        status = (
            ABSENT if not entry or entry.size_bytes != size_bytes else READY if self.free_readers else BUSY
        )
        with contextlib.suppress(ChannelError):
            stream.write([status])
        if entry and status == READY:
            self._readers.add(_Reader(self._loop, stream, entry, self._end_reader))
        else:
            stream.close()

    def admit(self, request: Read, may_fork: bool) -> Admission:
        has_room = self.free_readers > 0 and self._senders < usable_cores()
        if (
            may_fork
            and has_room
            and request.size_bytes >= OWN_SENDER_BYTES
            and (entry := self._find(request.name))
        ):
            return Answer(passed_on=True), partial(self._fork_sender, request, entry)
        return Answer(), partial(self.serve, request)

    def _fork_sender(self, request: Read, entry: Entry, stream: ByteStream) -> None:
        try:
            child = fork_helper(
                "oarlock-sender", [*stream.fds, entry.fd], lambda _: _send_alone(entry, stream)
            )
        except OSError:  # Only speed is lost.
            return takeover.take_over_on(self._loop, stream, partial(self.serve, request))
        stream.close()
        self._senders += 1
        self._loop.on_readable(child.read_fd, partial(self._end_sender, child))

    def _end_sender(self, child: ByteStream) -> None:
        self._senders -= 1
        self._loop.on_readable(child.read_fd, None)
        child.close()

    def _end_reader(self, reader: _Reader, finished: ByteStream | None) -> None:
        self._readers.discard(reader)
        if finished:
            self._resting[finished] = time.monotonic()
            self._loop.on_readable(finished.read_fd, partial(self._hear_next, finished, bytearray()))
            if len(self._resting) > _MAX_RESTING:
                self._wake(next(iter(self._resting))).close()

    def _hear_next(self, stream: ByteStream, request: bytearray) -> None:
        if not _read_up_to(stream, request, NEXT_READ.size):
            self._wake(stream).close()
        elif len(request) == NEXT_READ.size:
            name, size_bytes = NEXT_READ.unpack(request)
            self.serve(Read(name.decode(errors="replace"), size_bytes), self._wake(stream))

    def _wake(self, stream: ByteStream) -> ByteStream:
        del self._resting[stream]
        self._loop.on_readable(stream.read_fd, None)
        return stream

    def _drop_idle(self) -> None:
        oldest_allowed_s = time.monotonic() - IDLE_S
        for reader in [each for each in self._readers if each.moved_at_s < oldest_allowed_s]:
            reader.close()
        for stream in [each for each, since_s in self._resting.items() if since_s < oldest_allowed_s]:
            self._wake(stream).close()


def _send_alone(entry: Entry, passed: ByteStream) -> None:
    loop, stream = Loop(), takeover.inherit(passed.fds, passed.key)
    with contextlib.suppress(ChannelError):
        finish(takeover.take_over(stream), stream, deadline(IDLE_S, "the handshake"))
        stream.write([READY])
        reader = _Reader(loop, stream, entry, lambda *_: loop.stop())
        loop.every(IDLE_S / 4, lambda: loop.stop() if reader.moved_at_s < time.monotonic() - IDLE_S else None)
        loop.run()


def _read_up_to(stream: ByteStream, message: bytearray, size_bytes: int) -> bool:
    """Adds what has come of a message, and not a byte more. Returns whether the connection is still open."""
    try:
        count = stream.read_into([rest := memoryview(bytearray(size_bytes - len(message)))])
    except ChannelError:
        return False
    message += rest[: count or 0]
    return count != 0


class _Reader:
    """One connection. It announces chunks as the host gets them, and sends the one that is asked for."""

    def __init__(
        self,
        loop: Loop,
        stream: ByteStream,
        entry: Entry,
        on_end: Callable[[_Reader, ByteStream | None], None],
    ) -> None:
        self._loop, self._stream, self._entry, self._on_end = loop, stream, entry, on_end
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
        is_open = _read_up_to(self._stream, self._request, CHUNK_INDEX.size)
        if not is_open or (self._request and self._at < self._stop):
            return self.close()
        if self._request == FINISHED and not self._unsent:
            return self._end(self._stream)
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
                self._at += self._stream.write_file(self._entry.fd, self._entry.start + self._at, size_bytes)
            self.moved_at_s = time.monotonic()
        except ChannelError:
            self.close()

    def close(self) -> None:
        self._end(None)
        self._stream.close()

    def _end(self, finished: ByteStream | None) -> None:
        self._entry.watchers.discard(self._resume)
        self._loop.on_readable(self._stream.read_fd, None)
        self._loop.on_writable(self._stream.write_fd, None)
        self._on_end(self, finished)
