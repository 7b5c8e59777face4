"""Connections between workers, made on first use. One end dials, without waiting for the other.

Each stream has its own: one both ways for collectives with a peer, and one in each direction for messages.
"""

from __future__ import annotations

import contextlib
import copy
import ipaddress
import math
import os
import socket
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from oarlock._collectives import detour
from oarlock._collectives.ring_transport import RingTransport, ring_pair
from oarlock._collectives.socket_transport import SocketTransport
from oarlock._health.status_table import HAS_LINKS, RUNS_ALONE
from oarlock._health.stream_health import StreamHealth
from oarlock._health.thread_waits import on_helper_thread
from oarlock._io.byte_stream import ByteStream, Watch, pipe_pair, socket_pair
from oarlock._io.chunks import narrow
from oarlock._io.fd_passing import FdSocket
from oarlock._io.handshake import Hello, OwnerIsAway, dial, split_address
from oarlock._native import Outbox, outboxes_pay, slice_ns
from oarlock._os.memfd import reach, sparse_file
from oarlock._os.pages import map_file
from oarlock._os.tcp_info import quiet_ns, tcp_info
from oarlock._protocol.health import Wait
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import now_ns
from oarlock.errors import ChannelError, Refused

_COLLECTIVES, _MESSAGES, _LISTENS, _ALERT = "collectives", "messages", "listens", "alert"
_DETOUR = "detour"
_BUFFER_BYTES = 1 << 20
"""A larger message may have to wait for its receiver on any link."""
_NEAR_US, _KERNEL_TICKS_NS = 64, 50_000_000
_OUTBOX_BYTES, _MOST_OUTBOXES = 512 << 10, 8
"""For each stream. An outbox takes memory only as far as it is used: see native/outbox.c."""
ENDED_KEY = "oarlock.run/ended/{}"
"""In the store, once that rank's script has ended."""
_Transport = SocketTransport | RingTransport
_MakePair = Callable[[], tuple[ByteStream, ByteStream]]


def is_far(spec: Spec, rank: int) -> bool:
    """Whether a real network leads to `rank`."""
    return not ipaddress.ip_address(split_address(spec.node_of(rank).address)[0]).is_loopback


def delay_us(distance: int) -> int:
    """The least that a hop takes on the wire. A distance is coarse, so that it fits beside every frame."""
    return distance and _NEAR_US << distance - 1


def _stop_pacing_if_near(connection: ByteStream) -> None:
    """BBR spreads a frame of over 64 KiB out with timers, which on a short link outlast its bytes."""
    if (info := tcp_info(connection.read_fd)) and info.least_round_trip_us < 2 * _NEAR_US:
        with contextlib.suppress(OSError), socket.socket(fileno=os.dup(connection.read_fd)) as sock:
            if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


class _ScriptHasEnded(Exception):
    """The worker that is being dialled may have no interpreter left to shake hands."""


@dataclass
class Partners:
    """The peers with which one stream has messages to do."""

    listeners: set[int] = field(default_factory=set)
    """Those that it has sent to, or that have waited for it to."""
    senders: set[int] = field(default_factory=set)
    """Those whose links to it have arrived."""
    awaited: set[int] = field(default_factory=set)
    """Those that it has told that it listens."""
    alerts: dict[int, int] = field(default_factory=dict)
    """By peer, a command that has failed there."""
    unanswered: dict[int, ByteStream] = field(default_factory=dict)
    """By peer, the connection of an `OwnerIsAway`."""
    detours: dict[int, detour.DetourIn] = field(default_factory=dict)
    on_change: Callable[[], object] = bool


class Links:
    def __init__(self, health: StreamHealth, secret: bytes, neighbours: dict[int, FdSocket]) -> None:
        self._health, self._secret, self._neighbours = health, secret, neighbours
        self._accepted: dict[tuple[int, int, str], ByteStream] = {}
        """By peer, stream and purpose. Like the condition below, all streams share it."""
        self._arrived = threading.Condition()
        self._partners: dict[int, Partners] = {}
        self._dialled: list[ByteStream] = []
        self._unread: list[ByteStream] = []
        self.has_ended: Callable[[int], bool] = lambda _: False
        """Whether that rank's script has. It must be set before any further stream opens."""

    def for_stream(self, health: StreamHealth) -> Links:
        """The links of another stream, which also arrive through this object's `accept`."""
        links = copy.copy(self)
        links._health = health
        return links

    def partners(self) -> Partners:
        return self._partners.setdefault(self._health.stream, Partners())

    def accept(self, hello: Hello, connection: ByteStream) -> None:
        words, _, piece = hello.body.partition(b"\n")
        rank, stream, purpose, *command = words.decode().split()
        peer, partners = int(rank), self._partners.setdefault(int(stream), Partners())
        if purpose == _LISTENS:
            connection.close()
            partners.listeners.add(peer)
        elif purpose == _ALERT:
            connection.close()
            partners.alerts[peer] = max(partners.alerts.get(peer, 0), int(command[0]))
        elif purpose == _DETOUR:
            connection.close()
            with self._arrived:
                partners.detours[peer] = partners.detours.get(peer) or detour.DetourIn()
                partners.detours[peer].pieces.append(piece)
                self._arrived.notify_all()
            partners.senders.add(peer)
        else:
            self._measure(peer, connection)
            with self._arrived:
                self._accepted[peer, int(stream), purpose] = connection
                self._arrived.notify_all()
            if purpose == _MESSAGES:
                partners.senders.add(peer)
        partners.on_change()

    def _measure(self, peer: int, connection: ByteStream) -> None:
        if peer not in self._health.table.node.ranks:
            self._health.worker.link_meter.add(self._health.spec.node_of(peer).first, connection)

    def listen_to(self, peer: int) -> None:
        """Tells a peer that has never sent to this worker that it is awaited, in case it has failed."""
        if peer not in (partners := self.partners()).awaited:
            partners.awaited.add(peer)
            self._tell(peer, _LISTENS)
            partners.on_change()

    def alert(self, peer: int, failed_command: int) -> None:
        self._tell(peer, f"{_ALERT} {failed_command}")

    def _tell(self, peer: int, words: str, piece: bytes = b"") -> None:
        self._dial(peer, words, socket_pair, piece=piece).close()
        self._health.stop_waiting()

    def for_collectives(self, peer: int, watch: Watch) -> ByteStream:
        """The lower rank dials, and the other calls `watch` while it waits. Call it once for a peer."""
        if self._health.rank < peer:
            self._dialled.append(connection := self._dial(peer, _COLLECTIVES, socket_pair, blocks=True))
            self._measure(peer, connection)
        else:
            key = peer, self._health.stream, _COLLECTIVES
            connection = self._await(partial(self._accepted.get, key), watch)
        narrow(connection, buffers=False)
        _stop_pacing_if_near(connection)
        self._health.moved()
        return connection

    def outbound(self, peer: int, size_bytes: int, moved: Callable[[], None]) -> tuple[_Transport, bool]:
        """For a message of that size to `peer`. Also says whether it is for all later ones."""

        def carry(piece: bytes) -> None:
            self._tell(peer, _DETOUR, piece)
            moved()

        may_detour = size_bytes <= detour.PIECE_BYTES and self._health.row.sent[peer] < detour.MOST_MESSAGES
        patience_s = detour.PATIENCE_S if may_detour else math.inf
        # A helper's send holds nobody up until a thread waits for it, and that one shows its own wait.
        blocks = size_bytes > _BUFFER_BYTES and not on_helper_thread()
        if earlier := (unanswered := self.partners().unanswered).get(peer):
            if may_detour and not earlier.rest(0):
                return SocketTransport(detour.DetourOut(carry)), False
            unanswered.pop(peer).close()
        try:
            connection = self._dial(peer, _MESSAGES, ring_pair, patience_s=patience_s, blocks=blocks)
            self._measure(peer, connection)
        except OwnerIsAway as away:
            (unanswered[peer],) = away.args
            self._health.stop_waiting()
            return SocketTransport(detour.DetourOut(carry)), False
        except _ScriptHasEnded:  # A small message needs no receiver, so it gets a link that nobody reads.
            connection, unread = socket_pair()
            self._unread.append(unread)
        self._health.moved()
        return connection if isinstance(connection, RingTransport) else SocketTransport(connection), True

    def arrived_from(self, peer: int) -> ByteStream | None:
        """Where its next message is. The link is looked up first, since it arrives after any detour."""
        link = self._accepted.get((peer, self._health.stream, _MESSAGES))
        return way if (way := self.partners().detours.get(peer)) and way.rest(0) else link

    def inbound(self, peer: int, watch: Watch) -> tuple[_Transport, bool]:
        """The other end of `peer`'s `outbound`."""

        def listen_and_watch() -> None:
            self.listen_to(peer)
            watch()

        is_script = self._health.words[RUNS_ALONE]  # Its failure ends the generation.
        connection = self._await(partial(self.arrived_from, peer), watch if is_script else listen_and_watch)
        if self._health.spec.transport != "auto" or peer not in self._neighbours:
            return SocketTransport(connection), not isinstance(connection, detour.DetourIn)
        with contextlib.closing(connection):
            return RingTransport(connection.read_fd), True

    def _dial(
        self,
        peer: int,
        purpose: str,
        make_pair: _MakePair,
        *,
        piece: bytes | None = None,
        patience_s: float = math.inf,
        blocks: bool = False,
    ) -> ByteStream:
        """`make_pair` is for a peer that shares memory. Nothing follows a `piece`."""
        health, spec = self._health, self._health.spec
        body = f"{health.rank} {health.stream} {purpose}\n".encode() + (piece or b"")
        hello = Hello("link", spec.generation, peer, body, closes=piece is not None)
        # The monitor times this wait. If it were not shown, peers would blame this worker for it.
        wait = partial(Wait, health.command, "a connection", dialing=peer)
        watch = partial(health.stall, wait())

        def owners_watch() -> None:
            if purpose == _MESSAGES and self.has_ended(peer):
                raise _ScriptHasEnded
            health.stall(wait(is_admitted=True, needs_owner=blocks and not health.is_aside()))

        try:
            if spec.transport != "tcp" and (neighbour := self._neighbours.get(peer)):
                return neighbour.dial(hello, pipe_pair if spec.transport == "pipe" else make_pair, watch)
            return dial(spec.node_of(peer).address, self._secret, hello, watch, owners_watch, patience_s)[0]
        except (ChannelError, Refused, OSError) as error:
            health.worker.end_if_exhausted(error, f"connect to {spec.name(peer)}")
            health.fail(f"could not reach {spec.name(peer)}: {error}")

    def _await(self, find: Callable[[], ByteStream | None], watch: Watch) -> ByteStream:
        while not (connection := find()):
            with self._arrived:
                arrived = self._arrived.wait_for(find, slice_ns() / 1e9)
            if not arrived:
                watch()
        return connection


class LinkTable:
    """One stream's links for collectives, in the form that native steps use (native/socket_exchange.c)."""

    def __init__(self, health: StreamHealth, links: Links) -> None:
        self._health, self._links = health, links
        self.rows = np.zeros((health.size, 6), np.int64)
        self._fds, self._awaited, self._read_ns = self.rows[:, :2], self.rows[:, 2], self.rows[:, 3]
        self._fds[:] = -1
        self.totals = health.row.link_bytes
        self._connections: list[ByteStream] = []
        self._outboxes: list[Outbox] = []
        """These two keep alive the TLS sessions and the outboxes to which `rows` points."""
        self._outbox_file = -1

    def connect(self, peer: int, watch: Watch) -> None:
        if self._fds[peer, 0] < 0:
            connection = self._links.for_collectives(peer, watch)
            self._fds[peer] = connection.read_fd, connection.write_fd
            if connection.tls:
                self.rows[peer, 4], connection.tls.takes_input = id(connection.tls), True
            self._connections.append(connection)
            if connection.tls and outboxes_pay() and len(self._outboxes) < _MOST_OUTBOXES:
                with contextlib.suppress(OSError, MemoryError):  # Without one, its frames are copied.
                    self.rows[peer, 5] = id(self._new_outbox())
            self._health.words[HAS_LINKS] = 1

    def _new_outbox(self) -> Outbox:
        if self._outbox_file < 0:
            self._outbox_file = sparse_file("oarlock-outboxes", _MOST_OUTBOXES * _OUTBOX_BYTES)
        offset = len(self._outboxes) * _OUTBOX_BYTES
        reach(self._outbox_file, offset + _OUTBOX_BYTES)
        memory = map_file(self._outbox_file, _OUTBOX_BYTES, offset)
        self._outboxes.append(outbox := Outbox(memory, self._outbox_file, offset))
        return outbox

    def distance(self) -> int:
        """Of the longest link, by its quickest round trip. One with no sample yet counts as near."""
        infos = filter(None, (tcp_info(connection.read_fd) for connection in self._connections))
        longest_us = max((min(info.least_round_trip_us, info.round_trip_us) for info in infos), default=0)
        return (longest_us // (2 * _NEAR_US)).bit_length()

    def awaited(self) -> tuple[list[int], dict[int, int]]:
        """Whom the last step waited for in vain, and when bytes last came from those that it reads."""
        peers = np.flatnonzero(self._awaited).tolist()
        read_ns = {peer: self._last_bytes_ns(peer) for peer in peers if self._awaited[peer] & 1}
        self._awaited[:] = 0
        return peers, read_ns

    def _last_bytes_ns(self, peer: int) -> int:
        """A step cannot read part of a TLS record, but its arrival is progress too."""
        looked_ns = now_ns()  # First, so that a pause of this thread makes no bytes look newer.
        ago_ns = quiet_ns(int(self._fds[peer, 0])) if self.rows[peer, 4] else None
        if ago_ns is not None and (came_ns := looked_ns - ago_ns) > self._read_ns[peer] + _KERNEL_TICKS_NS:
            self._read_ns[peer] = came_ns
            self._health.moved()
        return int(self._read_ns[peer])
