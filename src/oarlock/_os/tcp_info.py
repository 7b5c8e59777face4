"""The kernel's counters for a TCP connection."""

from __future__ import annotations

import ctypes
import socket
import struct
from typing import NamedTuple

_LAYOUT = struct.Struct("=24x2I36xI48xQ20xI4xI3Q8xI")
"""The fields below, in Linux's `struct tcp_info`."""
_LAST_DATA_RECEIVED = struct.Struct("=52xI")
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


def _read(fd: int, layout: struct.Struct) -> tuple[int, ...] | None:
    buffer, size = ctypes.create_string_buffer(layout.size), ctypes.c_uint32(layout.size)
    if _getsockopt(fd, socket.IPPROTO_TCP, socket.TCP_INFO, buffer, ctypes.byref(size)):
        return None
    return layout.unpack(buffer) if size.value == layout.size else None


def quiet_ns(fd: int) -> int | None:
    """How long ago bytes last came, whether or not they could be decrypted yet."""
    return fields[0] * 1_000_000 if (fields := _read(fd, _LAST_DATA_RECEIVED)) else None


def tcp_info(fd: int) -> TcpInfo | None:
    """None if it is closed or not TCP, and before Linux 4.18."""
    return TcpInfo._make(fields) if (fields := _read(fd, _LAYOUT)) else None
