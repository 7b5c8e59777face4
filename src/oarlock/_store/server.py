"""The store's sockets, on one loop and with no threads.

- Only whole requests reach the state, and no write to a client blocks.
- A client has one connection. When it reconnects the old one is closed, with whatever was still on it.
- A connection holds one request or one reply. Large ones share a budget, and past it their clients are
  told to ask again. Only a transfer that has stopped is dropped for its room, so the others always finish.
"""

from __future__ import annotations

import secrets
import socket
import time
from collections.abc import Callable, Mapping

from oarlock._io import tls
from oarlock._io.acceptor import Acceptor
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.frames import HEADER_BYTES, MAX_PAYLOAD_BYTES, Frame, encode, unpack
from oarlock._io.handshake import Admission, Answer, Hello, listen_nearby
from oarlock._io.loop import Connection, Loop
from oarlock._os.clocks import now_s
from oarlock._store import protocol as p
from oarlock._store.state import Limits, Reply, State
from oarlock.errors import Cause, CorruptFrame, StoreLost

_DETAIL_MASK = (1 << 32) - 1
_STOPPED_S = 3.0
_REASSURE_S = 1.0
"""Well before a client dials again. Each receipt wakes it, and the core is probably crowded already."""


class _Client(Connection):
    def __init__(self, server: StoreServer, stream: ByteStream, client: int) -> None:
        super().__init__(server.loop, Channel(stream), self._serve, lambda _: server._drop(self))
        self.id, self._server, self._parsed_bytes = client, server, 0
        self.replies_then = server._replies
        """How many replies the store had sent, when it last sent this client one."""
        self.moved_at, self._receipt_at, self._receipt = time.monotonic(), 0.0, 0
        self._record_parts = 0
        """Reads of this request that completed no TLS record. Each is reported as a byte."""
        self.on_drained = lambda: server._room.pop(self, None)

    def read(self) -> None:
        before_bytes = self.channel.received_bytes
        super().read()
        is_first = before_bytes <= self._parsed_bytes and not self._record_parts
        if self.channel.received_bytes > max(before_bytes, self._parsed_bytes):
            self._note_part(is_first)
        elif self.open and self.channel.stream.tls and self.channel.received_bytes == before_bytes:
            self._record_parts += 1
            self._note_part(is_first)

    def _note_part(self, is_first: bool) -> None:
        part_bytes = self.channel.received_bytes - self._parsed_bytes
        self.moved_at = now = time.monotonic()
        if part_bytes > self._server._room.get(self, p.SMALL_BYTES):
            self._server._drop(self)
        elif is_first:
            self._receipt_at = now + p.RECEIPT_S
        elif now >= self._receipt_at and not self.channel.unsent:
            self._receipt_at = now + p.RECEIPT_S
            self.post(encode(p.RECEIVING, part_bytes + self._record_parts, 0, b""))

    def _flush(self) -> None:
        self.moved_at = time.monotonic()
        super()._flush()

    def close(self) -> None:
        super().close()
        # Callbacks keep this object alive until the next collection, which is too long for its buffers.
        self.channel = Channel(self.channel.stream)

    def _serve(self, frames: list[Frame]) -> None:
        self.moved_at, self._record_parts = time.monotonic(), 0
        while frames[0][0] == p.RECEIVING:
            self._parsed_bytes += HEADER_BYTES + len(frames.pop(0)[3])
            if not frames:
                return None
        server = self._server
        if len(frames) > 1 or self.channel.unsent or self in server._held:
            raise CorruptFrame("a request came before the last reply was taken")
        kind, detail, number, payload = frames[0]
        self._parsed_bytes += HEADER_BYTES + len(payload)
        if kind == p.RESERVE:
            server._room.pop(self, None)
            if has_room := server._has_room(size_bytes := min(detail, HEADER_BYTES + MAX_PAYLOAD_BYTES)):
                server._room[self] = size_bytes
            self.post(encode(p.OK if has_room else p.AGAIN, 0, number, b""))
        elif detail == p.UNLEASED or server._covers(now := now_s(), now) or server._state.ended:
            self.answer(number, payload, self.moved_at)
        else:
            server._held[self] = now, number, payload
            self._receipt_at, self._receipt = self.moved_at + _REASSURE_S, HEADER_BYTES + len(payload)

    def reassure(self, now: float) -> None:
        """Each receipt counts a byte more, since only that is progress."""
        if now >= self._receipt_at and not self.channel.unsent:
            self._receipt_at, self._receipt = now + _REASSURE_S, self._receipt + 1
            self.post(encode(p.HELD, self._receipt, 0, b""))

    def answer(self, number: int, payload: bytes, now: float) -> None:
        self._server._room.pop(self, None)
        state = self._server._state
        if expiry := state.handle(self.id, number, payload, now):
            self._loop.after(expiry - now, lambda: state.expire(self.id, expiry))


class StoreServer:
    """Serves one generation on `loop`.

    A request is held until a lease `covers` the time of its arrival. That also gets the present time.
    """

    def __init__(
        self,
        loop: Loop,
        generation: str,
        limits: Limits = Limits(),  # noqa: B008 (immutable)
        covers: Callable[[float, float], bool] = lambda *_: True,
    ) -> None:
        self.loop, self.generation, self._limits, self._covers = loop, generation, limits, covers
        self._state = State(self._send, limits, self._has_room)
        self._clients: dict[int, _Client] = {}
        self._room: dict[_Client, int] = {}
        """The bytes that each client with a large request or reply in transit has of the budget."""
        self._held: dict[_Client, tuple[float, int, bytes]] = {}
        self._replies = 0

    def listen(
        self,
        listener: socket.socket,
        secret: bytes,
        others: Mapping[str, Callable[[Hello], Admission]] = {},
        lasting: StoreServer | None = None,
    ) -> None:
        """Connections for a route in `others` go to that callback. `lasting` may outlast this store."""

        def admit(hello: Hello) -> Admission:
            if hello.generation and hello.generation != self.generation:
                text = "its store is gone, and another generation's has taken the address"
                return Answer(hello.generation, ended=Cause.of(StoreLost, text)), None
            server = lasting if lasting and hello.route == p.LASTING_ROUTE else self
            if server._state.ended:
                return Answer(self.generation, ended=server._state.ended), None
            if hello.route == p.ROUTE or server is lasting:
                return server._admit(hello)
            if decide := others.get(hello.route):
                return decide(hello)
            return Answer(refusal=f"it is a store, and does not serve {hello.route[:64]!r}"), None

        for each in listener, listen_nearby(p.nearby_name(self.generation)):
            Acceptor(self.loop, each, secret, admit)

    def answer_held(self) -> None:
        """For whenever the lease has grown."""
        for client, (arrived_at, number, payload) in list(self._held.items()):
            if not (self._state.ended or self._covers(arrived_at, now_s())):
                return
            if self._held.pop(client, None):
                client.answer(number, payload, time.monotonic())

    def reassure_held(self) -> None:
        """Their clients would blame the link, and dial again. Whoever owes the lease has a deadline too."""
        now = time.monotonic()
        for client in list(self._held):
            client.reassure(now)

    def end(self, cause: Cause) -> None:
        """From now on every waiter, request and handshake gets the first cause that was given."""
        self._state.end(cause)
        self.answer_held()

    def _admit(self, hello: Hello) -> Admission:
        previous = unpack(hello.body, p.RESUME) if hello.body else 0
        if previous not in self._clients and not self._has_room_to_connect():
            return Answer(
                refusal=f"the store is at its limit of {self._limits.connections} connections"
            ), None
        return Answer(self.generation), lambda stream: self._welcome(stream, previous)

    def _has_room_to_connect(self) -> bool:
        if len(self._clients) < self._limits.connections:
            return True
        stillest = min(self._clients.values(), key=lambda client: client.moved_at)
        if is_idle := time.monotonic() - stillest.moved_at > p.IDLE_S:
            self._drop(stillest)
        return is_idle

    def _welcome(self, stream: ByteStream, previous: int) -> None:
        if superseded := self._clients.get(previous):
            self._drop(superseded)
        client = _Client(self, stream, self._state.attach(previous))
        self._clients[client.id] = client
        client.post(encode(p.WELCOME, 0, client.id, b""))

    def _send(self, client: int, number: int, reply: Reply) -> None:
        asker = self._clients[client]
        others = (self._replies - asker.replies_then) & _DETAIL_MASK
        asker.replies_then = self._replies = self._replies + 1
        asker.post(encode(reply[0], others, number, reply[1]))
        if len(asker.channel.unsent) > p.SMALL_BYTES:
            self._room[asker], asker.moved_at = len(asker.channel.unsent), time.monotonic()

    def _has_room(self, size_bytes: int) -> bool:
        while self._room and sum(self._room.values()) + size_bytes > self._limits.buffered_bytes:
            stillest = min(self._room, key=lambda client: client.moved_at)
            if time.monotonic() - stillest.moved_at < _STOPPED_S:
                return False
            self._drop(stillest)
        return True

    def _drop(self, client: _Client) -> None:
        client.close()
        self._room.pop(client, None)
        self._held.pop(client, None)
        del self._clients[client.id]
        self._state.detach(client.id)


def serve(listener: socket.socket, secret: bytes) -> None:
    """Runs a store of a fresh generation until the process is interrupted."""
    loop = Loop()
    try:
        StoreServer(loop, secrets.token_hex(16)).listen(listener, secret)
        tls.follow_on(loop)
        loop.run()
    finally:
        loop.close()
