"""Bulk bytes on a stream, unframed, because both ends know their length.

Each end sums a piece while it is in cache, so a checksum can only follow the bytes. They may be used only
after a comparison, of the two checksums or with a digest.
"""

from __future__ import annotations

import contextlib
import errno
import socket
from collections.abc import Sequence
from typing import Any

from oarlock._io.addresses import is_loopback
from oarlock._io.byte_stream import ByteStream, OnProgress, broken
from oarlock._native import move_buffers
from oarlock.errors import ChannelError, TruncatedFrame

_MAX_BUFFERS = 512
_LOOPBACK_BYTES = 256 << 10


def _move(
    stream: ByteStream, sending: bool, buffers: Sequence[Any], on_progress: OnProgress, checksum: int
) -> int:
    fd = stream.write_fd if sending else stream.read_fd
    try:
        for first in range(0, len(buffers), _MAX_BUFFERS):
            checksum = move_buffers(
                fd, stream.tls, sending, tuple(buffers[first : first + _MAX_BUFFERS]), checksum, on_progress
            )
    except ChannelError:
        raise
    except OSError as error:
        if error.errno == errno.ENODATA:
            raise TruncatedFrame("the peer closed in the middle of a chunk") from None
        raise broken(error) from None
    return checksum


def send_chunks(
    stream: ByteStream, buffers: Sequence[Any], on_progress: OnProgress, checksum: int = 0
) -> int:
    """Writes contiguous buffers without joining them. Returns their checksum, as `receive_chunks` does."""
    return _move(stream, True, buffers, on_progress, checksum)


def receive_chunks(
    stream: ByteStream, buffers: Sequence[memoryview], on_progress: OnProgress, checksum: int = 0
) -> int:
    """Fills the buffers, and returns their checksum, which goes on from that of any earlier ones."""
    return _move(stream, False, buffers, on_progress, checksum)


def narrow(stream: ByteStream, buffers: bool = True) -> None:
    """Keeps what is in flight on this machine within the cache. Only a real link needs megabytes of it."""
    with contextlib.suppress(OSError):
        sock = socket.socket(fileno=stream.read_fd)
        try:
            if sock.family == socket.AF_UNIX:
                if buffers:
                    sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _LOOPBACK_BYTES)
            elif is_loopback(sock.getsockname()[0]):
                for option in (socket.SO_SNDBUF, socket.SO_RCVBUF) if buffers else ():
                    sock.setsockopt(socket.SOL_SOCKET, option, _LOOPBACK_BYTES)
                # Where the default is BBR, its pacing costs timers and idle time, and here prevents no loss.
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        finally:
            sock.detach()
