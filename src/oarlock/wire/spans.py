"""One span of a push on its lane: its bytes, and then a frame with their checksum.

The checksum comes last so that each end can sum a piece while that is in its cache, without the GIL. Both
ends know the span's length already. It may be used only once the two checksums have been found equal.

A span that is *lent* stays in the sender's memory, where the receiver reads it. The two keep in step with a
byte each way for each piece, so that the piece is still in cache for the copy. Those bytes say nothing else.
"""

from __future__ import annotations

import contextlib
import ipaddress
import os
import socket
import struct
from array import array

from oarlock._native import carry
from oarlock.errors import TruncatedFrame
from oarlock.wire.frames import CHUNK
from oarlock.wire.streams import Beat, Inbound, Stream, Watch, broken, read_frame, write_frame

_NUMBER = struct.Struct("<Q")
_LOOPBACK_BYTES = 256 << 10
_UNREAD = 1 << 32
"""No checksum is this large."""


def _carry(lane: Stream, span: memoryview, sending: bool, beat: Beat, lender: int, address: int) -> int:
    state, fd = array("Q", [0] * 4), lane.write_fd if sending else lane.read_fd
    while state[0] < len(span):
        before = state[0]
        if (error := carry(state, span, fd, sending, lender, address)) < 0:
            raise TruncatedFrame(f"the peer closed {state[0]} bytes into a span of {len(span)}")
        if error:
            raise broken(OSError(error, os.strerror(error)))
        beat(state[0] > before)
    return _UNREAD if state[3] else state[2]


def send_span(lane: Stream, span: memoryview, beat: Beat, lender: int = 0) -> int:
    """Returns the checksum of what has gone. The span is then the caller's again. Lending needs a socket."""
    return _carry(lane, span, True, beat, lender, 0)


def receive_span(lane: Stream, into: memoryview, beat: Beat, lender: int = 0, address: int = 0) -> int:
    """Returns the checksum of what has come, or something that is no checksum if it could not be read."""
    return _carry(lane, into, False, beat, lender, address)


def tell(lane: Stream, start: int, number: int, watch: Watch) -> None:
    """Sends the checksum or the address of the span at `start`."""
    write_frame(lane, CHUNK, start, _NUMBER.pack(number), watch)


def hear(lane: Stream, start: int, watch: Watch) -> int:
    frame = Inbound(lane, memoryview(bytearray(_NUMBER.size)), start)
    return int(_NUMBER.unpack(read_frame(frame, watch))[0])


def narrow(lane: Stream, buffers: bool = True) -> None:
    """Keeps what is in flight on loopback TCP within the cache. Only a real link needs megabytes of it."""
    with contextlib.suppress(OSError):
        sock = socket.socket(fileno=lane.read_fd)
        try:
            if sock.family != socket.AF_UNIX and ipaddress.ip_address(sock.getsockname()[0]).is_loopback:
                for option in (socket.SO_SNDBUF, socket.SO_RCVBUF) if buffers else ():
                    sock.setsockopt(socket.SOL_SOCKET, option, _LOOPBACK_BYTES)
                # Where the default is BBR, its pacing costs timers and idle time, and here prevents no loss.
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        finally:
            sock.detach()
