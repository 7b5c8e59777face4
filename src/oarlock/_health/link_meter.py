"""Samples the links that one process owns. The kernel does the counting, so sending costs nothing more."""

from __future__ import annotations

import contextlib
import socket
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from oarlock._io.addresses import is_loopback
from oarlock._io.byte_stream import ByteStream
from oarlock._os.tcp_info import TcpInfo, tcp_info
from oarlock._protocol.pace import SAMPLE_S, Flow

_WRAP = 1 << 32


@dataclass(slots=True)
class _Link:
    peer: int
    stream: ByteStream
    is_local: bool
    info: TcpInfo

    def sample(self, elapsed_s: float) -> Flow | None:
        old, new = self.info, tcp_info(self.stream.read_fd)
        if not new or new.segments == old.segments:
            return None
        self.info = new
        lost = (new.lost_segments - old.lost_segments + _WRAP // 2) % _WRAP - _WRAP // 2
        busy_us = new.busy_us - new.reader_limited_us - old.busy_us + old.reader_limited_us
        return Flow(
            self.peer,
            (new.acknowledged_bytes - old.acknowledged_bytes) / elapsed_s,
            (new.segments - old.segments) % _WRAP / elapsed_s,
            max(lost, 0) / elapsed_s,
            min(busy_us / 1e6 / elapsed_s, 1),
            new.round_trip_us / 1e6,
            max(new.round_trip_us - new.least_round_trip_us, 0) / 1e6,
            new.delivery_bytes_per_s,
            self.is_local,
        )


def _merge(flows: list[Flow]) -> Flow:
    """The connection that carried most speaks for the path."""
    main = max(flows, key=lambda each: each.bytes_per_s)
    return Flow(
        main.peer,
        sum(each.bytes_per_s for each in flows),
        sum(each.segments_per_s for each in flows),
        sum(each.lost_per_s for each in flows),
        max(each.busy for each in flows),
        main.round_trip_s,
        main.queue_s,
        main.delivery_bytes_per_s,
        main.is_local,
    )


def by_peer(flows: Iterable[Flow]) -> list[Flow]:
    groups = defaultdict[int, list[Flow]](list)
    for flow in flows:
        groups[flow.peer].append(flow)
    return [_merge(group) if group[1:] else group[0] for group in groups.values()]


class LinkMeter:
    """Any thread may add a link that it owns. Only one may sample."""

    def __init__(self, now: float) -> None:
        self._links: list[_Link] = []
        self._sampled_at = now
        self.flows: list[Flow] = []
        """One for each peer that was sent anything, as of the last sample."""

    def add(self, peer: int, stream: ByteStream) -> None:
        """A link that is not TCP gives no evidence."""
        if info := tcp_info(stream.read_fd):
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                stack.callback((sock := socket.socket(fileno=stream.read_fd)).detach)
                near, far = sock.getsockname()[0], sock.getpeername()[0]
                self._links.append(_Link(peer, stream, near == far or is_loopback(far), info))

    def sample(self, now: float) -> bool:
        """If that is due. Returns whether there is anything new."""
        if (elapsed_s := now - self._sampled_at) < SAMPLE_S:
            return False
        self._sampled_at = now
        self.flows = by_peer(filter(None, [link.sample(elapsed_s) for link in self._links]))
        return bool(self._links)
