"""Non-blocking byte streams over pipes and sockets, and single frames in flight on them.

A read has three outcomes that are never mixed up: bytes, None for no data yet, and zero for a hangup.
No wait here blocks for longer than a slice without asking its `Watch` whether to go on.
A write to a broken stream raises an error and never SIGPIPE, whatever the program has done with that signal.
"""

from __future__ import annotations

import errno
import fcntl
import functools
import itertools
import os
import select
import socket
import time
from collections.abc import Callable, Generator, Sequence
from typing import NoReturn, Self, TypeAlias, TypeVar

from oarlock._io.addresses import listen_on_loopback, normal_host
from oarlock._io.frames import encode_header, hangup
from oarlock._native import (
    SLICE_NS,
    FrameReader,
    Tls,
    add_link,
    read_buffers,
    read_bytes,
    slice_ns,
    write_buffers,
)
from oarlock._os.clocks import RunningClock
from oarlock._os.limits import is_from_system, naming_limits
from oarlock._os.linux import F_GETPIPE_SZ
from oarlock.errors import ChannelError, ChannelTimeout, CorruptFrame, TruncatedFrame

SLICE_S = SLICE_NS / 1e9
_SMALL_READ_BYTES, _LARGE_READ_BYTES = 1 << 15, 1 << 19
_PIPE_BYTES, _FILE_PIECE_BYTES = 1 << 16, 1 << 17
_KEEPALIVE = {socket.TCP_KEEPIDLE: 5, socket.TCP_KEEPINTVL: 5, socket.TCP_KEEPCNT: 24}
"""A firewall forgets a connection that is idle. Probes give up long after failure detection would."""
_T = TypeVar("_T")

Watch: TypeAlias = Callable[[], None]
"""Called after each slice of a wait in which nothing moved. It raises to give up."""
OnProgress: TypeAlias = Callable[[bool], None]
"""Called after each slice of work or waiting, with whether any bytes moved. It raises to give up."""


def deadline(timeout_s: float, what: str, first: Watch | None = None) -> Watch:
    """A watch that calls `first`, and raises `ChannelTimeout` once its thread has waited for `timeout_s`.

    Time in which the thread could not run, as behind the GIL, is not the far end's fault and does not count.
    """
    clock = RunningClock(began := time.monotonic())

    def watch() -> None:
        if first:
            first()
        clock.tick(time.monotonic())
        if clock.elapsed_s(began) >= timeout_s:
            raise ChannelTimeout(f"{what} took more than {timeout_s:g} s")

    return watch


def wait_ready(fd: int, events: int, watch: Watch, least_slice_s: float = 0) -> None:
    poller = select.poll()
    poller.register(fd, events)
    while not poller.poll(max(slice_ns() / 1e6, least_slice_s * 1e3)):
        watch()


class ByteStream:
    """Owns one socket, or a pipe each way.

    Under TLS too, `poll` on its descriptors tells when it is ready. But never read or write them directly.
    """

    def __init__(self, fds: Sequence[int], tls: Tls | None = None) -> None:
        self.fds, self.tls = list(fds), tls
        self.key = b""
        """Set while it is between owners under TLS, and so carries nothing: see `_io/takeover.py`."""
        self.read_fd, self.write_fd = (fds[0], fds[-1]) if fds else (-1, -1)
        self._read_bytes = _SMALL_READ_BYTES
        for fd in fds:
            os.set_blocking(fd, False)
            add_link(fd)

    @classmethod
    def of(cls, sock: socket.socket) -> Self:
        if sock.family != socket.AF_UNIX:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in _KEEPALIVE.items():
                sock.setsockopt(socket.IPPROTO_TCP, option, value)
        return cls([sock.detach()])

    def read(self) -> bytes | None:
        try:
            data = read_bytes(self.read_fd, self.tls, self._read_bytes, False)
        except OSError as error:
            raise broken(error) from None
        if data is None:
            return None
        # Asking for a lot costs an mmap, so only a stream that is delivering a lot does it.
        self._read_bytes = _SMALL_READ_BYTES if len(data) < _SMALL_READ_BYTES else _LARGE_READ_BYTES
        return data

    def read_into(self, buffers: Sequence[memoryview]) -> int | None:
        """`buffers` must have room for at least one byte, or zero would not mean a hangup."""
        try:
            return read_buffers(self.read_fd, self.tls, tuple(buffers))
        except OSError as error:
            raise broken(error) from None

    def peek(self, most_bytes: int) -> bytes:
        """All that has come, on a socket that nobody reads or writes. Forked children may share one."""
        try:
            return read_bytes(self.read_fd, self.tls, most_bytes, True) or b""
        except OSError as error:
            raise broken(error) from None

    def write(self, buffers: Sequence[bytes | bytearray | memoryview]) -> int:
        """Returns how many bytes were taken, perhaps none. The rest must come first in the next write."""
        try:
            # Ctrl-C can land just after a call, which would lose the count, but not after unpacking.
            (count,) = map(write_buffers, [self.write_fd], [self.tls], [tuple(buffers)])
            return count
        except OSError as error:
            raise broken(error) from None

    def write_file(self, fd: int, start: int, size_bytes: int) -> int:
        """Like `write`, for a part of a file."""
        try:
            if not self.tls:
                count = os.sendfile(self.write_fd, fd, start, size_bytes)
            elif count := len(piece := os.pread(fd, min(size_bytes, _FILE_PIECE_BYTES), start)):
                return self.write([piece])
        except BlockingIOError:
            return 0
        except OSError as error:
            raise broken(error) from None
        if not count:
            raise ChannelError("the file that was being sent is too short")
        return count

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

    @naming_limits()
    def ends(self) -> tuple[str, str]:
        """This end's IP address and the far end's."""
        with socket.socket(fileno=os.dup(self.read_fd)) as sock:
            return normal_host(sock.getsockname()[0]), normal_host(sock.getpeername()[0])

    def close(self) -> None:
        self.read_fd = self.write_fd = -1
        while self.fds:
            os.close(self.fds.pop())

    def native_close(self) -> Callable[[], object]:
        """`close` for a finalizer, to be called once. It starts no Python frame, which could lose Ctrl-C."""
        forgetting = map(setattr, [self, self], ["read_fd", "write_fd"], [-1, -1])
        closing = map(os.close, map(list.pop, itertools.takewhile(bool, itertools.repeat(self.fds))))
        return functools.partial(list, itertools.chain(forgetting, closing))

    def __reduce__(self) -> NoReturn:
        raise TypeError("a connection cannot be pickled or copied: its descriptors mean nothing elsewhere")


def broken(error: OSError) -> Exception:
    """What to raise for an error from a read or a write."""
    if error.errno == errno.EBADMSG:
        return CorruptFrame("a TLS record was damaged on its way")
    if error.errno == errno.EKEYEXPIRED:
        return ChannelError("its TLS key is used up, and cannot be changed: install cryptography from PyPI")
    if error.errno == errno.ENODATA:
        return TruncatedFrame("the peer closed in the middle of a TLS record")
    return ChannelError(f"the connection broke: {error.strerror}") if is_from_system(error) else error


def pipe_pair() -> tuple[ByteStream, ByteStream]:
    """Two ends joined by a real pipe each way, or by sockets once this user's new pipes are cut to 8 KiB."""
    read_a, write_b = os.pipe()
    try:
        read_b, write_a = os.pipe()
    except OSError:
        ByteStream([read_a, write_b]).close()
        raise
    if fcntl.fcntl(write_a, F_GETPIPE_SZ) < _PIPE_BYTES:  # Past fs.pipe-user-pages-soft.
        ByteStream([read_a, write_a, read_b, write_b]).close()
        return socket_pair()
    return ByteStream([read_a, write_a]), ByteStream([read_b, write_b])


def socket_pair() -> tuple[ByteStream, ByteStream]:
    near, far = socket.socketpair()
    for sock in (near, far):
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    return ByteStream.of(near), ByteStream.of(far)


def tcp_pair() -> tuple[ByteStream, ByteStream]:
    """Two ends of one loopback TCP connection, both in this process."""
    with listen_on_loopback() as listener, socket.socket(listener.family) as near:
        listener.settimeout(5)
        near.settimeout(5)
        near.connect(listener.getsockname())
        while (accepted := listener.accept())[1] != near.getsockname():
            accepted[0].close()
        # Left to itself the kernel grows these to many megabytes, all of which a relay would read at once.
        for sock, option in itertools.product((near, accepted[0]), (socket.SO_SNDBUF, socket.SO_RCVBUF)):
            sock.setsockopt(socket.SOL_SOCKET, option, 1 << 18)
        return ByteStream.of(near), ByteStream.of(accepted[0])


class Outbound:
    """One frame being written straight from the caller's bytes, which must not change meanwhile.

    Whole frames that go before it may be put in front of `header`.
    """

    __slots__ = ("header", "moved", "payload", "stream")

    def __init__(self, stream: ByteStream, header: bytes, payload: memoryview) -> None:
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

    __slots__ = ("_reader", "stream")

    def __init__(
        self, stream: ByteStream, into: memoryview | None = None, number: int = 0, limit_bytes: int = 0
    ) -> None:
        self.stream = stream
        self._reader = FrameReader(limit_bytes) if into is None else FrameReader(0, into, number)

    @property
    def detail(self) -> int:
        return self._reader.detail

    @property
    def payload(self) -> memoryview:
        return memoryview(self._reader.payload or b"")

    def advance(self) -> bool:
        """Reads what has come. Returns whether the frame is whole and verified."""
        try:
            is_whole = self._reader.read(self.stream.read_fd, self.stream.tls)
        except OSError as error:
            raise broken(error) from None
        if is_whole is None:
            raise hangup(self._reader.moved)
        return is_whole


def finish(
    steps: Generator[None, None, _T], stream: ByteStream, watch: Watch, on_input: Callable[[], object] = bool
) -> _T:
    """Blocks until `steps` is over. It yields whenever it needs more input from `stream`."""
    try:
        while True:
            next(steps)
            stream.wait_readable(watch)
            on_input()
    except StopIteration as finished:
        result: _T = finished.value
        return result


def write_frame(
    stream: ByteStream, kind: int, number: int, payload: bytes | memoryview, watch: Watch
) -> None:
    frame = Outbound(stream, encode_header(kind, 0, number, payload), memoryview(payload))
    while not frame.advance():
        stream.wait_writable(watch)


def read_frame(frame: Inbound, watch: Watch) -> memoryview:
    while not frame.advance():
        frame.stream.wait_readable(watch)
    return frame.payload
