"""Copies saved parts to this host from other hosts' shard servers, on the agent's loop.

So a host needs no workers to hold a copy. Every chunk is checked against its digest before it is stored.
"""

from __future__ import annotations

import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Generator
from functools import partial
from typing import NamedTuple

import msgspec

from oarlock._host.part_files import PartFiles
from oarlock._host.shard_server import Entry
from oarlock._io.byte_stream import ByteStream
from oarlock._io.callers import Steps, dial_from
from oarlock._io.chunks import narrow
from oarlock._io.frames import hangup
from oarlock._io.handshake import Answer, Hello
from oarlock._io.loop import Loop
from oarlock._protocol.holds import OWN_FILE_BYTES, Part
from oarlock._protocol.idle_readers import IdleReaders
from oarlock._protocol.shard_cache import (
    BUSY,
    CHUNK_BYTES,
    CHUNK_INDEX,
    READY,
    ROUTE,
    Read,
    SourceBusy,
    chunk_bounds,
    chunk_count,
    digest_of,
)
from oarlock.errors import (
    ChannelError,
    ChannelTimeout,
    CorruptFrame,
    OarlockError,
    PeerClosed,
    TruncatedFrame,
)

_CONNECTIONS = 2
"""To one host for small parts, and as many for large ones, so that those delay no small one."""
_BUSY_PAUSE_S = 0.1


class Copy(NamedTuple):
    part: Part
    source: str
    is_wanted: Callable[[], bool]
    """Is asked before each chunk."""
    on_done: Callable[[Entry | OarlockError], object]
    retries: int = 2
    """After a connection broke, or brought wrong bytes."""

    @property
    def line(self) -> tuple[str, bool]:
        return self.source, self.part.size_bytes > OWN_FILE_BYTES


class Copier:
    def __init__(self, loop: Loop, secret: bytes, files: PartFiles) -> None:
        self._loop, self._secret, self._files, self._idle = loop, secret, files, IdleReaders()
        self._waiting: dict[tuple[str, bool], deque[Copy]] = defaultdict(deque)
        self._running = Counter[tuple[str, bool]]()
        loop.every(1, lambda: self._idle.close_old(time.monotonic()))

    def add(self, copy: Copy) -> None:
        """`on_done` comes later. A busy source is waited for, and a silent one fails all that wait for it."""
        if self._running[copy.line] >= _CONNECTIONS:
            return self._waiting[copy.line].append(copy)
        self._running[copy.line] += 1
        request = Read(copy.part.name, copy.part.size_bytes)
        if stream := self._idle.resume(copy.source, request, time.monotonic()):
            self._begin(copy, (stream, Answer()))
        else:
            hello = Hello(ROUTE, body=msgspec.msgpack.encode(request))
            dial_from(self._loop, copy.source, self._secret, hello, partial(self._begin, copy))

    def _begin(self, copy: Copy, dialled: tuple[ByteStream, Answer] | OarlockError) -> None:
        if isinstance(dialled, OarlockError):
            return self._end(copy, dialled)
        narrow(stream := dialled[0], buffers=False)

        def end(outcome: Entry | OarlockError) -> None:
            if isinstance(outcome, Entry):
                self._idle.keep(copy.source, stream, copy.part.size_bytes, time.monotonic())
            self._end(copy, outcome)

        Steps(self._loop, stream, self._read(stream, copy), end)

    def _read(self, stream: ByteStream, copy: Copy) -> Generator[None, None, Entry]:
        part, count = copy.part, chunk_count(copy.part.size_bytes)
        if (status := (yield from _fill(stream, memoryview(bytearray(1))))) != READY:
            raise SourceBusy if status == BUSY else ChannelError("it does not have the part")
        # A whole shard is announced at once, and the count of zero comes before each chunk.
        yield from _fill(stream, memoryview(bytearray(CHUNK_INDEX.size * (1 + count))))
        draft = self._files.draft(part.name, part.size_bytes)
        buffer = memoryview(bytearray(CHUNK_INDEX.size + min(part.size_bytes, CHUNK_BYTES)))
        stream.write([CHUNK_INDEX.pack(0)])
        for index in range(count):
            yield  # The agent's other work gets a turn, even if the chunk has come already.
            if not copy.is_wanted():
                raise ChannelError("the copy was given up")
            start, stop = chunk_bounds(part.size_bytes, index)
            chunk = (yield from _fill(stream, buffer[: CHUNK_INDEX.size + stop - start]))[CHUNK_INDEX.size :]
            if index + 1 < count:  # It then travels while this one is checked and stored.
                stream.write([CHUNK_INDEX.pack(index + 1)])
            if digest_of([chunk]) != part.digest(index):
                raise CorruptFrame("a chunk does not match its digest")
            draft.write(start, chunk)
        return draft.finish()

    def _end(self, copy: Copy, outcome: Entry | OarlockError) -> None:
        if isinstance(outcome, SourceBusy):
            return self._loop.after(_BUSY_PAUSE_S, partial(self._try_again, copy))
        if isinstance(outcome, CorruptFrame | TruncatedFrame | PeerClosed) and copy.retries:
            return self._try_again(copy._replace(retries=copy.retries - 1))
        self._running[copy.line] -= 1
        waiting, ended = self._waiting[copy.line], [copy]
        if isinstance(outcome, ChannelTimeout):
            ended += self._waiting.pop(copy.line)
        elif waiting:
            self.add(waiting.popleft())
        for each in ended:
            each.on_done(outcome)

    def _try_again(self, copy: Copy) -> None:
        self._running[copy.line] -= 1
        self.add(copy)


def _fill(stream: ByteStream, buffer: memoryview) -> Generator[None, None, memoryview]:
    at = 0
    while at < len(buffer):
        if (count := stream.read_into([buffer[at:]])) is None:
            yield
        elif count == 0:
            raise hangup(at)
        else:
            at += count
    return buffer
