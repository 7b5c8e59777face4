"""Takes connections from a listener through the handshake. Those that have yet to pass it are bounded.

At the limit of descriptors, a connection gets a spare one, so that its dialler can be told of the limit.
"""

from __future__ import annotations

import contextlib
import socket
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from oarlock._io import tls
from oarlock._io.byte_stream import ByteStream
from oarlock._io.handshake import (
    HANDSHAKE_TIMEOUT_S,
    Admission,
    Answer,
    Examination,
    Hello,
    PeerExhausted,
    examine,
    is_another_user,
    start_tls,
)
from oarlock._io.loop import Loop
from oarlock._io.outages import tend_links_on
from oarlock._io.strangers import Strangers
from oarlock._os.clocks import TICK_S
from oarlock._os.reserves import HeldDescriptors, is_spare, out_of_descriptors, spare_descriptors
from oarlock._os.source_filter import filter_sources, remove_filter
from oarlock._os.tcp_info import tcp_info
from oarlock.errors import ChannelError, Refused, ResourceExhausted

if TYPE_CHECKING:
    from oarlock._io.openssl import Context

MAX_UNAUTHENTICATED = 512
"""Connections that may be waiting to authenticate. Past this the greediest address loses its oldest."""
_LONG_QUEUE = 32
"""With more in the listener's queue, a flood's connections get no handshake, or the queue would overflow."""
_OVERFLOWING_QUEUE, _FILTER_S = 1024, 2.0
"""With more, even hanging up is too slow. The kernel then drops the flood's packets for a while."""
_CROWDED_TIMEOUT_S = 2.0
"""How long a handshake may take while others wait for its descriptor."""
_PAUSE_S = 0.02
_SHORTEST_TURN_S, _LONGEST_TURN_S = 0.005, 0.5
"""Handshakes get as much of each turn of the loop as its other work took in the last, within these bounds.
So a crowd delays no heartbeat, and the heartbeats of a wide session keep no newcomer out."""


def _refuse(hello: Hello) -> Admission:
    return Answer(exhausted=out_of_descriptors(f"the store on {socket.gethostname()}")), None


class Acceptor:
    """Accepts and authenticates connections on a loop. A bad one is dropped and affects no other.

    `admit_at_limit` decides on those that have a spare descriptor. While one `must_wait`, it has no answer.
    """

    def __init__(
        self,
        loop: Loop,
        listener: socket.socket,
        secret: bytes,
        admit: Callable[[Hello], Admission],
        *,
        admit_at_limit: Callable[[Hello], Admission] = _refuse,
        must_wait: Callable[[Hello], bool] = lambda _: False,
    ) -> None:
        self._loop, self._listener, self._secret, self._admit = loop, listener, secret, admit
        self._must_wait = must_wait
        self._unauthenticated: dict[ByteStream, tuple[str, float]] = {}
        """Whence and when each came."""
        self._strangers, self._filtered_until = Strangers(), 0.0
        self._tls_folder = "" if listener.family == socket.AF_UNIX else tls.folder()
        self._contexts: list[Context] = []
        """One for each connection that was already in the listener's queue when the folder was read."""
        self._admit_at_limit, self.dropped, self._worked_s = admit_at_limit, 0, 0.0
        self._turn_s = _SHORTEST_TURN_S
        self._held = HeldDescriptors(2 if self._tls_folder else 1)  # The second is to read certificates.
        listener.setblocking(False)
        self._resume()
        loop.every(1, lambda: self._drop_older_than(HANDSHAKE_TIMEOUT_S))
        tend_links_on(loop, TICK_S)

    def _resume(self) -> None:
        self._loop.on_readable(self._listener.fileno(), self._accept)

    def _accept(self) -> None:
        self._held.refill()
        try:
            with spare_descriptors():
                is_short = self._held.make_room()
                sock, address = self._accept_past_a_flood()
                stream = self._open(sock)
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # The connection waits in the listener's queue.
            self._drop_older_than(_CROWDED_TIMEOUT_S)
            self._loop.on_readable(self._listener.fileno(), None)
            return self._loop.after(_PAUSE_S, self._resume)
        if not stream:
            return self._strangers.note_failure(address, time.monotonic())
        if len(self._unauthenticated) >= MAX_UNAUTHENTICATED:
            greediest = self._strangers.greediest()
            self._drop(next(each for each, came in self._unauthenticated.items() if came[0] == greediest))
        decide = self._admit_at_limit if is_short or is_spare(stream.read_fd) else self._admit

        def admit(hello: Hello) -> Admission:
            self._strangers.note_proof(address)
            return decide(hello)

        self._unauthenticated[stream] = address, time.monotonic()
        self._strangers.begin(address)
        steps = examine(stream, self._secret, admit, self._must_wait)
        self._loop.on_readable(stream.read_fd, lambda: self._step(stream, steps))
        self._advance(stream, steps)

    def _accept_past_a_flood(self) -> tuple[socket.socket, str]:
        """Raises as `accept` does, and `BlockingIOError` at the end of its turn."""
        if (queued := self._queued()) > _OVERFLOWING_QUEUE:
            self._filter()
        is_long, overdue = queued > _LONG_QUEUE, time.monotonic() + self._turn_s
        while True:
            sock, peer = self._listener.accept()
            address, now = peer[0] if type(peer) is tuple else "", time.monotonic()
            if not (is_long and self._strangers.is_flooding(address, now)):
                if self._filtered_until:
                    remove_filter(sock)
                return sock, address
            sock.close()
            del self._contexts[-1:]
            self._strangers.note_failure(address, now)
            self.dropped += 1
            if now > overdue:
                raise BlockingIOError

    def _filter(self) -> None:
        def lift() -> None:
            if time.monotonic() >= self._filtered_until:
                remove_filter(self._listener)

        addresses, admits_them = self._strangers.listing()
        if addresses:
            with contextlib.suppress(OSError):  # Hanging up is then all that can be done.
                filter_sources(self._listener, addresses, admits_them=admits_them)
            self._filtered_until = time.monotonic() + _FILTER_S
            self._loop.after(_FILTER_S, lift)

    def _queued(self) -> int:
        info = tcp_info(self._listener.fileno())
        return info.unacknowledged_segments if info else 0  # That is its meaning for a listener.

    def _open(self, sock: socket.socket) -> ByteStream | None:
        if sock.family == socket.AF_UNIX and is_another_user(sock):
            sock.close()  # It would get in with no certificate.
            return None
        stream = ByteStream.of(sock)
        try:
            if self._tls_folder:
                start_tls(stream, self._next_context)
            return stream
        except (ChannelError, Refused, ResourceExhausted):
            self.dropped += 1
            stream.close()
            return None

    def _next_context(self) -> Context:
        """Reading the folder waits for a thread. Doing so for each of a crowd would let the queue grow."""
        if not self._contexts:
            self._contexts = [tls.context(self._tls_folder)] * (1 + self._queued())
        return self._contexts.pop()

    def _step(self, stream: ByteStream, steps: Examination) -> None:
        if self._worked_s > self._turn_s:
            return
        began = time.monotonic()
        if not self._worked_s:
            self._loop.after(0, lambda: self._end_turn(began))
        self._advance(stream, steps)
        self._worked_s += time.monotonic() - began

    def _end_turn(self, began: float) -> None:
        others_s = time.monotonic() - began - self._worked_s
        self._turn_s, self._worked_s = min(max(others_s, _SHORTEST_TURN_S), _LONGEST_TURN_S), 0.0

    def _advance(self, stream: ByteStream, steps: Examination) -> None:
        try:
            if next(steps):
                self._loop.on_readable(stream.read_fd, None)
                self._loop.after(_PAUSE_S, lambda: self._ask_again(stream, steps))
            return
        except StopIteration as finished:
            taker = finished.value
        except (ChannelError, Refused, PeerExhausted):
            taker = None
        if taker:
            self._forget(stream)
            taker(stream)
        else:
            self._drop(stream)

    def _ask_again(self, stream: ByteStream, steps: Examination) -> None:
        if stream in self._unauthenticated:
            self._advance(stream, steps)

    def _forget(self, stream: ByteStream) -> None:
        self._strangers.end(self._unauthenticated.pop(stream)[0])
        self._loop.on_readable(stream.read_fd, None)

    def _drop(self, stream: ByteStream) -> None:
        self.dropped += 1
        self._strangers.note_failure(self._unauthenticated[stream][0], time.monotonic())
        self._forget(stream)
        stream.close()

    def _drop_older_than(self, age_s: float) -> None:
        oldest_allowed = time.monotonic() - age_s
        for stream in [s for s, (_, since) in self._unauthenticated.items() if since < oldest_allowed]:
            self._drop(stream)
