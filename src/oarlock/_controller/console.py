"""Writes workers' output to the controller's standard output or error, without ever blocking its caller.

Each of the two has one queue for all sessions, and a thread while there is something to write. That thread
writes to the descriptor itself where it can. Python aborts if it exits while a thread holds a file's lock.
While the reader takes nothing, a full queue goes on in a spool.
"""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import io
import math
import os
import select
import stat
import sys
import termios
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

from oarlock._os.linux import F_GETPIPE_SZ
from oarlock._os.spool import Spool
from oarlock._os.threads import start_thread
from oarlock._protocol.output import MAX_WAITING_BYTES, STALL_S
from oarlock.errors import ResourceExhausted

_POLL_S = 0.002
_UNSPOOL_BYTES = 1 << 20
OnLoss = Callable[[bytes], object]
"""Gets lines that could not be written."""
_ATOMIC_CHARS = select.PIPE_BUF // 4 - 1
"""A pipe takes this much whole or not at all, in any encoding and after a byte order mark."""


def _unread_bytes(pipe: int) -> int:
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


def _is_plain_file(file: object) -> bool:
    """Whether writing to its descriptor is the same as writing to it."""
    if type(file) is not io.TextIOWrapper or file.encoding.lower().startswith(("utf-16", "utf-32", "utf-8-")):
        return False
    return type(getattr(file.buffer, "raw", file.buffer)) is io.FileIO


def _loses_long_writes(file: Any) -> bool:
    """A text file drops the rest of a short write if it has no buffer, as under `python -u`, or if its
    descriptor does not block and the rest does not fit the buffer."""
    try:
        return isinstance(file.buffer, io.RawIOBase) or not os.get_blocking(file.fileno())
    except (AttributeError, OSError, ValueError):
        return False


class Console:
    """Thread-safe."""

    def __init__(self, name: str) -> None:
        """`name` is the file's in `sys`. It is looked up for each write, since programs replace it."""
        self._name = name
        self.written_bytes = 0
        """In all, roughly."""
        self._reset()
        os.register_at_fork(after_in_child=self._reset)

    def _reset(self) -> None:
        self._lock = threading.Lock()
        self._queue: deque[tuple[bytes, OnLoss]] = deque()
        self._queued_bytes = 0
        self._spool, self._unspooled = Spool(), b""
        self._on_spooled_loss: OnLoss = len
        self._is_writing = self._is_abandoned = self._has_failed = False
        self._moved_at = 0.0
        self._pipe, self._pipe_bytes = -1, 0
        """The pipe that is being written to, if it is one, and how much it held when last looked at."""
        self.has_dropped = False
        """Set by whoever drops output, and cleared when the reader takes more."""

    @property
    def is_full(self) -> bool:
        """Whether even the spool has no room."""
        return bool(self._spool.overflow_bytes)

    @property
    def waiting_bytes(self) -> int:
        """In memory. A spool that has room counts for nothing, or workers would wait until it was empty."""
        overflow_bytes = self._spool.overflow_bytes
        if not self._spool:
            return self._queued_bytes
        return overflow_bytes and MAX_WAITING_BYTES + overflow_bytes

    @property
    def is_stalled(self) -> bool:
        # A pipe wakes its writer only for a whole page, which a slow reader may take long to make room for.
        with contextlib.suppress(OSError):
            if (pipe := self._pipe) >= 0 and (unread := _unread_bytes(pipe)) != self._pipe_bytes:
                self._pipe_bytes = unread
                self._note_progress()
        return self._is_writing and time.monotonic() - self._moved_at >= STALL_S

    def _note_progress(self, written_bytes: int = 0) -> None:
        self.written_bytes += written_bytes
        self._moved_at, self.has_dropped = time.monotonic(), False

    def post(self, lines: bytes, on_loss: OnLoss = len, *, cannot_wait: bool = False) -> None:
        """Queues whole lines of UTF-8. The caller keeps to `is_full`."""
        with self._lock:
            if self._spool or (self._queued_bytes >= MAX_WAITING_BYTES and (cannot_wait or self.is_stalled)):
                self._spool.add(lines)
                self._on_spooled_loss = on_loss
            else:
                self._queue.append((lines, on_loss))
                self._queued_bytes += len(lines)
            if self._is_writing:
                return
            self._is_writing, self._moved_at = True, time.monotonic()
        try:
            start_thread("oarlock-console", self._run)
        except (RuntimeError, ResourceExhausted):  # The interpreter is exiting, or is out of threads.
            self._run()

    def _run(self) -> None:
        while True:
            with self._lock:
                while self._spool and not self._queue:
                    self._unspool()
                if not self._queue or self._is_abandoned:
                    self._is_writing = False
                    return
                batch = [self._queue.popleft()]
                while self._queue and len(batch) < 64 and len(self._queue[0][0]) < select.PIPE_BUF:
                    batch.append(self._queue.popleft())
            lines = b"".join(each for each, _ in batch)
            try:
                if (file := getattr(sys, self._name)) is not None:
                    self._write(file, lines.decode(errors="backslashreplace"))
                self._has_failed = False
            except Exception as error:  # The file may be full or closed, or any object of the user's.
                self._report_loss(batch, error)
            self._pipe = -1
            self._note_progress()
            with self._lock:
                self._queued_bytes -= len(lines)

    def _unspool(self) -> None:
        lines, end, self._unspooled = (self._unspooled + self._spool.take(_UNSPOOL_BYTES)).rpartition(b"\n")
        if end:
            self._queue.append((lines + end, self._on_spooled_loss))
            self._queued_bytes += len(lines) + 1

    def _report_loss(self, batch: list[tuple[bytes, OnLoss]], error: Exception) -> None:
        for lines, on_loss in batch:
            on_loss(lines)
        if not self._has_failed and self is not CONSOLES[2]:
            text = f"oarlock: workers' output cannot be written to standard output: {error!r}\n"
            CONSOLES[2].post(text.encode(errors="backslashreplace"))
        self._has_failed = True

    def _write(self, file: Any, text: str) -> None:
        encoding = getattr(file, "encoding", None) or "utf-8"
        data = text.encode(encoding, "backslashreplace")
        if _is_plain_file(file):
            self._flush(file)  # What the controller printed earlier comes first.
            return self._write_lines(file.fileno(), data)
        # `file` may be a wrapper around the original.
        is_fragile = _loses_long_writes(file) or _loses_long_writes(getattr(sys, f"__{self._name}__"))
        start, text = 0, data.decode(encoding)
        while start < len(text) and not self._is_abandoned:
            limit = start + _ATOMIC_CHARS
            stop = text.rfind("\n", start, limit) + 1 or (
                limit if is_fragile else text.index("\n", limit) + 1
            )
            if is_fragile:
                self._await_room()
            with self._whole_writes():
                file.write(text[start:stop])
                self._flush(file)
            self._note_progress(stop - start)
            start = stop

    @contextlib.contextmanager
    def _whole_writes(self) -> Iterator[None]:
        """Behind a wrapper, the original's text layer drops the rest of a short write, such as a terminal's.

        It looks up the method of the file beneath it for each write, so that is where the rest is written.
        """
        if type(raw := getattr(getattr(sys, f"__{self._name}__"), "buffer", None)) is not io.FileIO:
            yield
            return
        thread = threading.get_ident()

        def write(data: bytes) -> int | None:
            if threading.get_ident() != thread:
                return io.FileIO.write(raw, data)
            self._write_lines(raw.fileno(), bytes(data))
            return len(data)

        vars(raw).setdefault("write", write)
        try:
            yield
        finally:
            if vars(raw).get("write") is write:
                del vars(raw)["write"]

    def _await_room(self) -> None:
        """For a wrapper that writes by itself to a descriptor that does not block."""
        with contextlib.suppress(AttributeError, OSError, ValueError):
            original = getattr(sys, f"__{self._name}__")
            if isinstance(original.buffer, io.RawIOBase) and not os.get_blocking(fd := original.fileno()):
                poller = select.poll()
                poller.register(fd, select.POLLOUT)
                while not self._is_abandoned and not poller.poll(100):
                    pass

    def _flush(self, file: Any) -> None:
        """Waits even if the descriptor does not block, as another program that shares it may have chosen."""
        while not self._is_abandoned:
            with contextlib.suppress(BlockingIOError):
                file.flush()
                return
            time.sleep(_POLL_S)

    def _write_lines(self, fd: int, data: bytes) -> None:
        """In pieces that will not block for long, and that other writers cannot cut in mid-line."""
        mode, start = os.fstat(fd).st_mode, 0
        self._pipe = fd if stat.S_ISFIFO(mode) else -1
        while start < len(data) and not self._is_abandoned:
            room = len(data) if stat.S_ISREG(mode) else select.PIPE_BUF
            if self._pipe >= 0:
                room = max(room, fcntl.fcntl(fd, F_GETPIPE_SZ) // 2 - _unread_bytes(fd))
            stop = data.rfind(b"\n", start, start + room) + 1 or start + room
            try:
                start += (count := os.write(fd, data[start:stop]))
                self._note_progress(count)
            except BlockingIOError:
                time.sleep(_POLL_S)

    def wait_written(self, until: float) -> None:
        """Until that `time.monotonic()` at the latest. Gives up on a reader whose output was dropped."""
        while self._is_writing and not (self.is_stalled and self.has_dropped) and time.monotonic() < until:
            time.sleep(_POLL_S)

    def finish(self) -> None:
        """At exit, waits for the reader as `print` would."""
        try:
            self.wait_written(math.inf)
        finally:
            self._is_abandoned = self._is_writing
        if self._is_abandoned and self is not CONSOLES[2]:
            text = b"oarlock: exiting with about %d bytes of workers' output unwritten, as nothing reads it\n"
            CONSOLES[2].post(text % (self._queued_bytes + len(self._spool)))
        with contextlib.suppress(Exception):
            getattr(sys, f"__{self._name}__").flush()  # Waits for the thread, if that is in a flush.


CONSOLES = {1: Console("stdout"), 2: Console("stderr")}
for _console in reversed(CONSOLES.values()):  # Standard error finishes last, since the other may write to it.
    atexit.register(_console.finish)  # Before any session registers, and so run after each has closed.
