"""Non-blocking byte streams over pipes and sockets, and single frames in flight on them.

A read has three outcomes that are never mixed up: bytes, None for no data yet, and zero for a hangup.
No wait here blocks for longer than a slice without asking its `Watch` whether to go on.
"""

from __future__ import annotations

import itertools
import os
import select
import socket
import time
from collections.abc import Callable, Sequence
from typing import Self, TypeAlias

from oarlock._native import SLICE_NS, slice_ns
from oarlock.errors import ChannelError, ChannelTimeout, CorruptFrame
from oarlock.wire.frames import HEADER_BYTES, decode_header, encode_header, hangup, verify

SLICE_S = SLICE_NS / 1e9
_SMALL_READ_BYTES, _LARGE_READ_BYTES = 1 << 15, 1 << 19

Watch: TypeAlias = Callable[[], None]
"""Called after each slice of a wait in which nothing moved. It raises to give up."""
Beat: TypeAlias = Callable[[bool], None]
"""Called after each slice of work or waiting, with whether any bytes moved. It raises to give up."""


def deadline(timeout_s: float, what: str, first: Watch | None = None) -> Watch:
    """A watch that calls `first`, and raises `ChannelTimeout` once `timeout_s` has passed from now."""
    expiry = time.monotonic() + timeout_s

    def watch() -> None:
        if first:
            first()
        if time.monotonic() >= expiry:
            raise ChannelTimeout(f"{what} took more than {timeout_s:g} s")

    return watch


def wait_ready(fd: int, events: int, watch: Watch) -> None:
    poller = select.poll()
    poller.register(fd, events)
    while not poller.poll(slice_ns() / 1e6):
        watch()


class Stream:
    """Owns one socket, or a pipe each way."""

    def __init__(self, fds: Sequence[int]) -> None:
        self.fds = list(fds)
        self.read_fd, self.write_fd = (fds[0], fds[-1]) if fds else (-1, -1)
        self._read_bytes = _SMALL_READ_BYTES
        for fd in fds:
            os.set_blocking(fd, False)

    @classmethod
    def of(cls, sock: socket.socket) -> Self:
        if sock.family != socket.AF_UNIX:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return cls([sock.detach()])

    def read(self) -> bytes | None:
        try:
            data = os.read(self.read_fd, self._read_bytes)
        except BlockingIOError:
            return None
        except OSError as error:
            raise broken(error) from None
        # Asking for a lot costs an mmap, so only a stream that is delivering a lot does it.
        self._read_bytes = _SMALL_READ_BYTES if len(data) < _SMALL_READ_BYTES else _LARGE_READ_BYTES
        return data

    def read_into(self, buffers: Sequence[memoryview]) -> int | None:
        """`buffers` must have room for at least one byte, or zero would not mean a hangup."""
        try:
            return os.readv(self.read_fd, buffers)
        except BlockingIOError:
            return None
        except OSError as error:
            raise broken(error) from None

    def write(self, buffers: Sequence[bytes | bytearray | memoryview]) -> int:
        """Returns how many bytes were taken, which may be none."""
        try:
            return os.writev(self.write_fd, buffers)
        except BlockingIOError:
            return 0
        except OSError as error:
            raise broken(error) from None

    def wait_readable(self, watch: Watch, eager: bool = False) -> None:
        """`eager` says that more is likely within microseconds, which a ring can make use of."""
        wait_ready(self.read_fd, select.POLLIN, watch)

    def rest(self, timeout_s: float) -> bool:
        """One sleep of less than a second, with no watch. Returns whether the stream is readable."""
        poller = select.poll()
        poller.register(self.read_fd, select.POLLIN)
        return bool(poller.poll(timeout_s * 1000))

    def wait_writable(self, watch: Watch) -> None:
        wait_ready(self.write_fd, select.POLLOUT, watch)

    def close(self) -> None:
        self.read_fd = self.write_fd = -1
        while self.fds:
            os.close(self.fds.pop())


def broken(error: OSError) -> ChannelError:
    return ChannelError(f"the connection broke: {error.strerror}")


def pipe_pair() -> tuple[Stream, Stream]:
    """Two ends joined by a real pipe each way."""
    (read_a, write_b), (read_b, write_a) = os.pipe(), os.pipe()
    return Stream([read_a, write_a]), Stream([read_b, write_b])


def socket_pair() -> tuple[Stream, Stream]:
    near, far = socket.socketpair()
    for sock in (near, far):
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    return Stream.of(near), Stream.of(far)


def tcp_pair() -> tuple[Stream, Stream]:
    """Two ends of one loopback TCP connection, both in this process."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(5)
        near = socket.create_connection(listener.getsockname(), timeout=5)
        while (accepted := listener.accept())[1] != near.getsockname():
            accepted[0].close()
    # Left to itself the kernel grows these to many megabytes, all of which a relay would then read at once.
    for sock, option in itertools.product((near, accepted[0]), (socket.SO_SNDBUF, socket.SO_RCVBUF)):
        sock.setsockopt(socket.SOL_SOCKET, option, 1 << 18)
    return Stream.of(near), Stream.of(accepted[0])


class Outbound:
    """One frame being written straight from the caller's bytes, which must not change meanwhile.

    Whole frames that go before it may be put in front of `header`.
    """

    __slots__ = ("header", "moved", "payload", "stream")

    def __init__(self, stream: Stream, header: bytes, payload: memoryview) -> None:
        self.stream, self.header, self.payload, self.moved = stream, header, payload, 0

    def advance(self) -> bool:
        """Writes what fits. Returns whether the whole frame has gone."""
        at, header_bytes = self.moved, len(self.header)
        if at < header_bytes:
            self.moved += self.stream.write((self.header[at:], self.payload))
        else:
            self.moved += self.stream.write((self.payload[at - header_bytes :],))
        return self.moved == header_bytes + len(self.payload)


class Inbound:
    """One frame being read straight into its destination, and not a byte past its end.

    With `into`, the frame must have exactly that length and `number`. Otherwise a buffer of at most
    `limit_bytes` is allocated. The payload may be used only after `advance` returns True.
    """

    __slots__ = ("_fields", "_limit_bytes", "_number", "header", "moved", "payload", "stream")

    def __init__(
        self, stream: Stream, into: memoryview | None = None, number: int | None = None, limit_bytes: int = 0
    ) -> None:
        self.stream, self.moved, self._number, self._limit_bytes = stream, 0, number, limit_bytes
        self.header = memoryview(bytearray(HEADER_BYTES))
        self.payload = memoryview(b"") if into is None else into
        self._fields: tuple[int, int, int, int, int] | None = None

    @property
    def detail(self) -> int:
        assert self._fields
        return self._fields[1]

    def advance(self) -> bool:
        """Reads what has come. Returns whether the frame is whole and verified."""
        at = self.moved
        if at >= HEADER_BYTES:
            count = self.stream.read_into((self.payload[at - HEADER_BYTES :],))
        elif self.payload:
            count = self.stream.read_into((self.header[at:], self.payload))
        else:
            count = self.stream.read_into((self.header[at:],))
        if count is None:
            return False
        if count == 0:
            raise hangup(at)
        self.moved = at = at + count
        if at < HEADER_BYTES:
            return False
        fields = self._fields or self._accept_header()
        if at < HEADER_BYTES + fields[3]:
            return False
        verify(self.payload, fields[4])
        return True

    def _accept_header(self) -> tuple[int, int, int, int, int]:
        self._fields = fields = decode_header(self.header, self._limit_bytes or 1 << 62)
        if self._limit_bytes:
            self.payload = memoryview(bytearray(fields[3]))
        elif fields[3] != len(self.payload) or fields[2] != self._number:
            raise CorruptFrame(f"frame {fields[2]} of {fields[3]} bytes is not the one that was due")
        return fields


def write_frame(stream: Stream, kind: int, number: int, payload: bytes | memoryview, watch: Watch) -> None:
    frame = Outbound(stream, encode_header(kind, 0, number, payload), memoryview(payload))
    while not frame.advance():
        stream.wait_writable(watch)


def read_frame(frame: Inbound, watch: Watch) -> memoryview:
    while not frame.advance():
        frame.stream.wait_readable(watch)
    return frame.payload
