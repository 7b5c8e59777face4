"""Copies saved parts to this host from other hosts' shard servers, so a host needs no workers to hold a copy.

Every chunk is checked against its digest before it is stored. One core cannot drain a fast link, so a large
part comes as several *ranges* of chunks. Each has a connection, and a forked process while there are cores.
A part is whole only once every range has been reported stored, and the rest of a range is read again
only after its last reader has stopped writing.
"""

from __future__ import annotations

import contextlib
import itertools
import pickle
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Generator
from dataclasses import dataclass
from functools import cached_property, partial
from typing import NamedTuple

import msgspec

from oarlock._host.part_files import Draft, PartFiles
from oarlock._host.processes import fork_helper
from oarlock._host.shard_server import Entry
from oarlock._io import takeover
from oarlock._io.byte_stream import ByteStream, Inbound, write_frame
from oarlock._io.callers import Steps, as_error, dial_from
from oarlock._io.chunks import narrow
from oarlock._io.frames import MESSAGE, hangup
from oarlock._io.handshake import Answer, Hello
from oarlock._io.loop import Loop
from oarlock._os.cpu_limits import usable_cores
from oarlock._protocol.holds import OWN_FILE_BYTES, Part
from oarlock._protocol.idle_readers import IdleReaders
from oarlock._protocol.shard_cache import (
    BUSY,
    CHUNK_BYTES,
    CHUNK_INDEX,
    OWN_SENDER_BYTES,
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

_CONNECTIONS, _MOST_CONNECTIONS = 2, 8
"""To one host. Small, middling and large parts each have their own, and only large ones get more than 2."""
_BUSY_PAUSE_S, _REPORT_S = 0.1, 0.02
_REPORT_BYTES = 1 << 16
_RETRIES = 3
"""Of one chunk, after its connection broke or brought wrong bytes."""


class Copy(NamedTuple):
    part: Part
    source: str
    is_wanted: Callable[[], bool]
    """Is asked as the chunks come."""
    on_done: Callable[[Entry | OarlockError], object]
    on_chunks: Callable[[Entry, range], object]
    """Hears of those that are verified and stored."""


class _Filling:
    """One copy, until all its ranges have ended. The first to fail stops the others."""

    def __init__(self, copy: Copy, ranges: int, files: PartFiles) -> None:
        self.copy, self._ranges, self._files = copy, ranges, files
        self._error: OarlockError | None = None

    @cached_property
    def draft(self) -> Draft:
        return self._files.draft(self.copy.part.name, self.copy.part.size_bytes)

    def check(self) -> None:
        if self._error or not self.copy.is_wanted():
            raise ChannelError("the copy was given up")

    def end_range(self, error: OarlockError | None) -> None:
        self._ranges, self._error = self._ranges - 1, self._error or error
        if not self._ranges:
            try:
                outcome = self._error or self.draft.finish()
            except OSError as failure:
                outcome = as_error(failure)
            vars(self).pop("draft", None)  # An error's traceback would keep its memory.
            self.copy.on_done(outcome)


@dataclass(eq=False)
class _Range:
    filling: _Filling
    chunks: range
    """Those that are not yet known to be stored."""
    retries: int = _RETRIES
    is_in_agent: bool = True

    def advance_to(self, chunk: int) -> None:
        if chunk > self.chunks.start:
            if self.is_in_agent:
                self.filling.copy.on_chunks(self.filling.draft.entry, range(self.chunks.start, chunk))
            self.chunks, self.retries = range(chunk, self.chunks.stop), _RETRIES

    @property
    def line(self) -> tuple[str, int]:
        part, source, *_ = self.filling.copy
        return source, (part.size_bytes > OWN_FILE_BYTES) + (part.size_bytes >= OWN_SENDER_BYTES)


def _connections(part: Part) -> int:
    if part.size_bytes < OWN_SENDER_BYTES:
        return _CONNECTIONS
    return max(_CONNECTIONS, min(usable_cores(), _MOST_CONNECTIONS))


class Copier:
    def __init__(self, loop: Loop, secret: bytes, files: PartFiles) -> None:
        self._loop, self._secret, self._files, self._idle = loop, secret, files, IdleReaders()
        self._waiting: dict[tuple[str, int], deque[_Range]] = defaultdict(deque)
        self._running, self._receivers = Counter[tuple[str, int]](), 0
        loop.every(1, lambda: self._idle.close_old(time.monotonic()))

    def add(self, copies: list[Copy]) -> None:
        """`on_done` comes later. A busy source is waited for, and a silent one fails all that wait for it."""
        total_bytes = sum(each.part.size_bytes for each in copies)
        for copy in copies:
            size_bytes = copy.part.size_bytes
            share = round(_connections(copy.part) * size_bytes / total_bytes)
            count = max(1, min(share, size_bytes // OWN_SENDER_BYTES))
            filling = _Filling(copy, count, self._files)
            edges = (chunk_count(size_bytes) * each // count for each in range(count + 1))
            for first, stop in itertools.pairwise(edges):
                self._dial(_Range(filling, range(first, stop)))

    def _dial(self, job: _Range) -> None:
        part, source, *_ = job.filling.copy
        if self._running[job.line] >= _connections(part):
            return self._waiting[job.line].append(job)
        self._running[job.line] += 1
        request = Read(part.name, part.size_bytes)
        if stream := self._idle.resume(source, request, time.monotonic()):
            self._begin(job, (stream, Answer()))
        else:
            hello = Hello(ROUTE, body=msgspec.msgpack.encode(request))
            dial_from(self._loop, source, self._secret, hello, partial(self._begin, job), meets_owner=False)

    def _begin(self, job: _Range, dialled: tuple[ByteStream, Answer] | OarlockError) -> None:
        if isinstance(dialled, OarlockError):
            return self._end(job, dialled)
        (stream, answer), copy = dialled, job.filling.copy
        narrow(stream, buffers=False)
        # A connection can move to another process only while it is between TLS sessions.
        if answer.passed_on and self._receivers < usable_cores():
            with contextlib.suppress(OSError):  # Only speed is lost.
                return self._fork_receiver(job, stream)

        def end(error: OarlockError | None) -> None:
            if not error:
                self._idle.keep(copy.source, stream, copy.part.size_bytes, time.monotonic())
            self._end(job, error)

        Steps(self._loop, stream, _read(stream, job), end)

    def _fork_receiver(self, job: _Range, stream: ByteStream) -> None:
        def end(error: OarlockError | None) -> None:
            reports.close()
            self._receivers -= 1
            self._end(job, error)

        kept = [*stream.fds, job.filling.draft.fd]
        reports = fork_helper("oarlock-copier", kept, partial(_read_alone, stream, job))
        stream.close()
        self._receivers += 1
        Steps(self._loop, reports, _follow(reports, job), end)

    def _end(self, job: _Range, error: OarlockError | None) -> None:
        error = error if job.chunks else None
        if isinstance(error, SourceBusy):
            return self._loop.after(_BUSY_PAUSE_S, partial(self._try_again, job))
        if isinstance(error, CorruptFrame | TruncatedFrame | PeerClosed) and job.retries:
            job.retries -= 1
            return self._try_again(job)
        self._running[job.line] -= 1
        waiting, ended = self._waiting[job.line], [job]
        if isinstance(error, ChannelTimeout):
            ended += self._waiting.pop(job.line)
        elif waiting:
            self._dial(waiting.popleft())
        for each in ended:
            each.filling.end_range(error)

    def _try_again(self, job: _Range) -> None:
        self._running[job.line] -= 1
        self._dial(job)


def _read(stream: ByteStream, job: _Range) -> Generator[None, None, None]:
    part = job.filling.copy.part
    yield from takeover.meet_owner(stream)
    if (status := (yield from _fill(stream, memoryview(bytearray(1))))) != READY:
        raise SourceBusy if status == BUSY else ChannelError("it does not have the part")
    # A whole shard is announced at once, and the count of zero comes before each chunk.
    yield from _fill(stream, memoryview(bytearray(CHUNK_INDEX.size * (1 + chunk_count(part.size_bytes)))))
    buffer = memoryview(bytearray(CHUNK_INDEX.size + min(part.size_bytes, CHUNK_BYTES)))
    stream.write([CHUNK_INDEX.pack(job.chunks[0])])
    for index in job.chunks:
        yield  # The agent's other work gets a turn, even if the chunk has come already.
        job.filling.check()
        start, stop = chunk_bounds(part.size_bytes, index)
        chunk = (yield from _fill(stream, buffer[: CHUNK_INDEX.size + stop - start]))[CHUNK_INDEX.size :]
        if index + 1 in job.chunks:  # It then travels while this one is checked and stored.
            stream.write([CHUNK_INDEX.pack(index + 1)])
        if digest_of([chunk]) != part.digest(index):
            raise CorruptFrame("a chunk does not match its digest")
        job.filling.draft.write(start, chunk)
        job.advance_to(index + 1)


def _read_alone(passed: ByteStream, job: _Range, agent: ByteStream) -> None:
    """In a child. Reports the first chunk that it has yet to store, and in the end any error with that."""

    def watch() -> None:
        if agent.rest(0):
            raise ChannelError("the agent has hung up")

    def report(error: OarlockError | None = None) -> None:
        write_frame(agent, MESSAGE, 0, pickle.dumps((job.chunks.start, error)), watch)

    job.is_in_agent = False
    try:
        stream, reported_s = takeover.inherit(passed.fds, passed.key, listening=False), time.monotonic()
        for _ in _read(stream, job):
            stream.wait_readable(watch)
            if time.monotonic() > reported_s + _REPORT_S:
                report()
                reported_s = time.monotonic()
        report()
    except (OarlockError, OSError, MemoryError) as error:
        with contextlib.suppress(ChannelError):
            report(as_error(error))


def _follow(reports: ByteStream, job: _Range) -> Generator[None, None, None]:
    while job.chunks:
        job.filling.check()
        frame = Inbound(reports, limit_bytes=_REPORT_BYTES)
        while not frame.advance():
            yield
        chunk, error = pickle.loads(frame.payload)
        job.advance_to(chunk)
        if error:
            raise error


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
