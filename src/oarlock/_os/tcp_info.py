"""The kernel's counters for a TCP connection."""

from __future__ import annotations

import ctypes
import socket
import struct
from typing import NamedTuple

_LAYOUT = struct.Struct("=24x2I36xI48xQ20xI4xI3Q8xI")
"""The fields below, in Linux's `struct tcp_info`."""
_getsockopt = ctypes.PyDLL(None).getsockopt
"""It keeps the GIL, which costs less than to hand that over, and needs no object that owns the socket."""


class TcpInfo(NamedTuple):
    unacknowledged_segments: int
    early_segments: int
    """Those of them that have arrived, behind a gap."""
    round_trip_us: int
    acknowledged_bytes: int
    least_round_trip_us: int
    segments: int
    delivery_bytes_per_s: int
    busy_us: int
    reader_limited_us: int
    delivered_segments: int

    @property
    def lost_segments(self) -> int:
        """Not retransmissions: healthy links have needless ones, and a drop at the sender has none."""
        return self.segments - self.delivered_segments - self.unacknowledged_segments + self.early_segments


def tcp_info(fd: int) -> TcpInfo | None:
    """None if it is closed or not TCP, and before Linux 4.18."""
    buffer, size = ctypes.create_string_buffer(_LAYOUT.size), ctypes.c_uint32(_LAYOUT.size)
    if _getsockopt(fd, socket.IPPROTO_TCP, socket.TCP_INFO, buffer, ctypes.byref(size)):
        return None
    return TcpInfo._make(_LAYOUT.unpack(buffer)) if size.value == _LAYOUT.size else None
