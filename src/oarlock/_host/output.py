"""Sends what a host's workers print to the controller. `_controller/output.py` is the other end.

While the controller reads, however slowly, nothing is lost, and workers that print are slowed to its pace.
If it has shown no life for `STALL_S`, as when it is paused, they go on: their output waits here, past
`MAX_WAITING_BYTES` on disk, and what exceeds that spool is dropped and counted.
Nothing here counts as a worker's progress.
"""

from __future__ import annotations

import fcntl
import math
import os
import select
import time
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial

from oarlock._host.last_output import LastOutput
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, encode
from oarlock._io.loop import Connection, Loop
from oarlock._os.linux import F_GETPIPE_SZ
from oarlock._os.memfd import memory_file
from oarlock._os.spool import Spool
from oarlock._protocol.output import (
    ALIVE,
    DELAYED,
    DROPPED,
    EXITED,
    FINISHED,
    MAX_WAITING_BYTES,
    PROGRAMS,
    SPANS,
    SPOOLED,
    STALL_S,
    STOPPED,
    TEXT,
)
from oarlock._protocol.timing import LINK_SILENCE_S, PING_S

_BACKLOG_BYTES = 1 << 20
_CHECK_S = 0.1


class OutputSender:
    def __init__(self, loop: Loop, ranks: range) -> None:
        self.last_fd = memory_file("oarlock-last-output")
        self._last = LastOutput(self.last_fd, ranks)
        self._loop, self.printed_fd = loop, os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        """Its count reaches the controller through the agent, so that no backlog holds it up."""
        self._sources: dict[ByteStream, Callable[..., int]] = {}
        self._link: Connection | None = None
        self._spool = Spool()
        """Frames that follow those on the link."""
        self._paused = False
        self._heard_at = math.inf
        """When the controller last showed that it reads, or else when the present backlog began."""
        self._reassured_at = -math.inf
        """When it last said so. What it is reading may be in the network by now."""
        self._dropping: set[ByteStream] = set()
        self._dropped_bytes = 0
        self._on_finished: Callable[[], object] | None = None
        self._is_leaving = False
        loop.every(PING_S, self._beat)

    def _beat(self) -> None:
        if self._link and not (self._backlog_bytes or self._spool or self._is_leaving):
            self._link.post(encode(ALIVE, 0, 0, b""))

    def add(self, rank: int, fd: int, source: ByteStream) -> None:
        """`source` is the pipe behind a worker's descriptor `fd`."""
        self._sources[source] = partial(self._read, rank, fd, source)
        if self._link and not self._paused:
            self._loop.on_readable(source.read_fd, self._sources[source])

    def attach(self, stream: ByteStream) -> None:
        if self._link:
            return stream.close()
        self._link = Connection(self._loop, Channel(stream), self._hear, lambda _: self._lose())
        self._link.on_drained = self._catch_up
        self._set_paused(False)

    @property
    def _backlog_bytes(self) -> int:
        return len(self._link.channel.unsent) if self._link else 0

    def _hear(self, frames: list[Frame]) -> None:
        self._reassured_at = time.monotonic()
        if self._backlog_bytes or self._paused:
            self._heard_at = time.monotonic()
        if self._paused:
            self._let_through(min(frames[-1][2], _BACKLOG_BYTES))

    def _let_through(self, taken_bytes: int) -> None:
        """Takes about as much from the workers as the reader has taken, a page from each in turn.

        Otherwise one `print` would wait for the whole backlog, and look stuck. Other hosts share that reader,
        so the amount shrinks as the backlog grows.
        """
        room_bytes = MAX_WAITING_BYTES - self._backlog_bytes - len(self._spool)
        left_bytes, turns = taken_bytes * room_bytes // MAX_WAITING_BYTES, deque(self._sources)
        while left_bytes > 0 and turns and not self._spool.overflow_bytes:
            source = turns.popleft()
            if count := self._sources[source](min(left_bytes, select.PIPE_BUF)):
                left_bytes -= count
                self._sources[source] = self._sources.pop(source)
                turns.append(source)

    @property
    def _must_spool(self) -> bool:
        return bool(self._spool) or (self._backlog_bytes > MAX_WAITING_BYTES and self._is_stalled)

    def _post(self, frame: bytes) -> None:
        if self._must_spool:
            self._spool.add(frame)
        elif self._link:
            self._link.post(frame)

    def _catch_up(self) -> None:
        self._heard_at = math.inf
        while self._link and self._spool and not self._backlog_bytes:
            self._link.post(self._spool.take(_BACKLOG_BYTES))
        if self._backlog_bytes:
            self._heard_at = time.monotonic()
        if not self._spool.overflow_bytes:
            self._report_dropped()
            self._set_paused(False)

    def _lose(self) -> None:
        self._set_paused(False)
        if self._on_finished:
            self._on_finished()

    def _set_paused(self, paused: bool) -> None:
        self._paused = paused
        for source, read in self._sources.items():
            self._loop.on_readable(source.read_fd, None if paused else read)

    @property
    def _is_stalled(self) -> bool:
        return time.monotonic() - self._heard_at >= STALL_S

    def _resume_if_stalled(self) -> None:
        if self._is_stalled:
            self._set_paused(False)
        elif self._paused:
            self._loop.after(_CHECK_S, self._resume_if_stalled)

    def _read(self, rank: int, fd: int, source: ByteStream, most_bytes: int = 0) -> int:
        """Returns how many bytes there were."""
        if most_bytes:
            count = source.read_into([into := memoryview(bytearray(most_bytes))])
            data = None if count is None else bytes(into[:count])
        else:
            data = source.read()
        if data == b"":
            self._loop.on_readable(source.read_fd, None)
            del self._sources[source]
            source.close()
        if data:
            self._last.add(rank, data)
        if not data or not self._link:
            return 0
        os.eventfd_write(self.printed_fd, len(data))
        if kept := self._drop_excess(source, data):
            self._post(encode(SPOOLED if self._must_spool else TEXT, rank, fd, kept))
        is_behind = self._spool.overflow_bytes if self._spool else self._backlog_bytes > _BACKLOG_BYTES
        if is_behind and not self._paused:
            self._heard_at = min(self._heard_at, time.monotonic())
            if not self._is_stalled:
                self._set_paused(True)
                self._loop.after(_CHECK_S, self._resume_if_stalled)
        return len(data)

    def _drop_excess(self, source: ByteStream, data: bytes) -> bytes:
        """What is left of `data`. Dropping starts and stops between lines, unless there are none."""
        excess_bytes = self._spool.overflow_bytes if self._is_stalled else 0
        line_end = data.find(b"\n") + 1
        if source in self._dropping:
            kept = b"" if excess_bytes > 0 else data[line_end:]
            if excess_bytes <= 0:
                self._dropping.remove(source)
        elif excess_bytes > (0 if line_end else _BACKLOG_BYTES):
            kept = data[:line_end]
            self._dropping.add(source)
        else:
            return data
        self._dropped_bytes += len(data) - len(kept)
        return kept

    def _report_dropped(self) -> None:
        if self._link and self._dropped_bytes:
            self._post(encode(DROPPED, 0, self._dropped_bytes, b""))
            self._dropped_bytes = 0

    def say(self, rank: int, text: str) -> None:
        """Adds a line to a worker's standard error."""
        self._last.add(rank, line := f"oarlock: {text}\n".encode())
        if self._link:
            os.eventfd_write(self.printed_fd, len(line))
            self._post(encode(TEXT, rank, 2, line))

    def report_exit(self, rank: int, code: int) -> None:
        if self._link:
            self._post(encode(EXITED, rank, 0, b"%d" % code))

    def report_programs(self, names: str) -> None:
        if self._link:
            self._post(encode(PROGRAMS, 0, 0, names.encode()))

    def report_delay(self, delay_s: float) -> None:
        if self._link:
            self._post(encode(DELAYED, 0, int(delay_s * 1000), b""))

    def report_spans(self, pieces: Iterable[tuple[int, int, bytes]]) -> None:
        for rank, stream, piece in pieces:
            self._post(encode(SPANS, rank, stream, piece))

    def report_stopped(self, first_rank: int) -> None:
        """On this link, which is the last that the controller reads, and behind all that was printed."""
        self._empty_pipes()
        if self._link:
            self._post(encode(STOPPED, first_rank, 0, b""))

    def _empty_pipes(self) -> None:
        for source, read in list(self._sources.items()):
            # No more than the pipe holds now, since a process that a worker started may still be writing.
            left_bytes = fcntl.fcntl(source.read_fd, F_GETPIPE_SZ)
            while left_bytes > 0 and (count := read()):
                left_bytes -= count
        self._report_dropped()

    def after_spool(self, action: Callable[[], object]) -> None:
        """Calls it now, or once a controller that is still taking output has had it all."""
        self._is_leaving = True
        if (self._spool and not self._is_stalled) or time.monotonic() - self._reassured_at < LINK_SILENCE_S:
            self._loop.after(STALL_S, lambda: self.after_spool(action))
        else:
            action()

    def finish(self, on_finished: Callable[[], object]) -> None:
        """Once the workers have gone: sends what they left, and calls back when the controller has it all."""
        self._empty_pipes()
        self._on_finished, self._is_leaving = on_finished, True
        if self._link and self._link.open:
            # The controller hangs up. If this end did, with input unread, the reset would discard the rest.
            self._post(encode(FINISHED, 0, 0, b""))
        else:
            on_finished()
