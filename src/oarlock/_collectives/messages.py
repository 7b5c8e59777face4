"""Writes and reads messages between two workers. Each direction has a connection, which the sender dials.

A message is a header, which says what follows, and then its bytes in chunks. The sender shows the message's
number in the status table before it writes, so that the monitor can tell a message that was never sent from
one that a link has lost. Any failure ends the generation, since the connection is then out of step.

A dtype with fields or metadata cannot be in a header, which is cached and must fit a ring: it may be of any
size, its fields can be renamed, and equality overlooks its metadata. Then the header is only the size of a
long header, which goes ahead of the bytes.
"""

from __future__ import annotations

import functools
import pickle
import struct
from collections.abc import Callable
from typing import Any, Literal, NamedTuple, NoReturn, TypeAlias

import numpy as np
from msgspec.structs import replace

from oarlock._codec.tensors import to_array
from oarlock._codec.values import allocate
from oarlock._collectives.buffers import new_array, new_tensor
from oarlock._collectives.communicator import break_off
from oarlock._collectives.links import Links
from oarlock._collectives.revocation import Stamp
from oarlock._collectives.ring_transport import RingTransport
from oarlock._collectives.socket_transport import CHUNK_BYTES, SocketTransport
from oarlock._health.pair_ledger import News
from oarlock._health.rounds import Round
from oarlock._health.status_table import HAS_ASIDE, HAS_SENT
from oarlock._health.stream_health import StreamHealth
from oarlock._health.thread_waits import on_helper_thread
from oarlock._protocol.health import Wait
from oarlock._protocol.timing import now_ns

Kind: TypeAlias = Literal["array", "tensor", "pickle"]
_BYTE = np.dtype(np.uint8)
_OPENING = struct.Struct("<5qB")
"""A stamp, and the size of the standing that follows."""
_SHORT_STANDING_BYTES = 255
_LONG = b"\xff"
"""In place of the number of dimensions."""


class Header(NamedTuple):
    scope: str
    kind: Kind
    dtype: np.dtype
    shape: tuple[int, ...]
    news: News = None
    standing: bytes = b""
    """The sender's (_health/misses.py)."""


Form: TypeAlias = tuple[str, Kind, np.dtype, bytes]
"""A header's first three fields, and their bytes, which follow the shape. native/routes.c has it too."""


@functools.lru_cache(512)
def pack_form(scope: str, kind: Kind, dtype: np.dtype) -> bytes:
    return pickle.dumps((scope, kind, dtype))


@functools.lru_cache(512)
def unpack_form(packed: bytes) -> Form:
    scope, kind, dtype = pickle.loads(packed)
    return scope, kind, dtype, packed


@functools.lru_cache(512)
def _pack(scope: str, kind: Kind, dtype: np.dtype, shape: tuple[int, ...]) -> bytes:
    return struct.pack(f"<B{len(shape)}q", len(shape), *shape) + pack_form(scope, kind, dtype)


@functools.lru_cache(512)
def _unpack(packed: bytes) -> Any:
    """A header, or the size of a long one."""
    if packed[:1] == _LONG:
        return pickle.loads(packed[1:])
    scope, kind, dtype, _ = unpack_form(packed[1 + 8 * packed[0] :])
    return Header(scope, kind, dtype, struct.unpack_from(f"<{packed[0]}q", packed, 1))


class _Direction:
    """One thread at a time may use it. Its methods block."""

    verb: str
    reads: bool

    def __init__(self, health: StreamHealth, links: Links, peer: int) -> None:
        self.health, self._links, self._peer = health, links, peer
        self.stream: SocketTransport | RingTransport | None = None
        self._is_linked = False
        """Until then, `stream` is for one message at most (detour.py)."""
        self.on_linked: Callable[[], object] = bool
        self.count = memoryview(bytearray(8)).cast("q") if self.reads else health.row.sent[peer : peer + 1]
        """Of the messages that have been read, or that the writer has begun."""
        self._moved_ns = self._looked_ns = self._polled_ns = 0
        self._index = 2 * peer + self.reads
        self.round: Round | None = None
        """Of the last thread that started or awaited a message, if it was aside. The helper works for it."""

    def note_caller(self) -> list[int]:
        """The directions that the calling thread serves, if what it does here is aside (stream_health.py)."""
        health = self.health
        round_ = health.round() if health.is_aside() else None
        if round_ is not self.round and not on_helper_thread():
            self.round, health.row.aside[self._index] = round_, bool(round_)
            health.words[HAS_ASIDE] = 1
        return [self._index, *self.round.directions] if self.round else []

    def _begin_message(self) -> None:
        if self.note_caller() and self.round:
            self.round.take_turn(self._index)

    def moved(self) -> None:
        self._moved_ns = self._looked_ns = now_ns()
        self.health.message_moved(self.note_caller())

    def show_wait(self) -> None:
        health, what, serves = self.health, f"{self.verb} rank {self._peer}", self.note_caller()
        awaited = self.count[0] + 1 if self.reads else 0
        wait = Wait(health.command, what, [self._peer], message=awaited, aside=bool(serves), serves=serves)
        health.stall(replace(wait, moved_ns=self._moved_ns, polled_ns=self._polled_ns))

    def _on_progress(self, moved: bool = False) -> None:
        if moved:
            self.moved()
        else:
            self._polled_ns, self._looked_ns = self._looked_ns, now_ns()
            if not self.reads:
                self.health.row.unwritten_ns[self._peer] = self._polled_ns or 1
            if not on_helper_thread():  # A blocked helper holds nobody up until a thread waits for it.
                self.show_wait()
        self.health.check()

    def break_off(self, error: BaseException) -> NoReturn:
        break_off(self.health, f"a {self.verb} {self.health.spec.name(self._peer)}", error)


class Writer(_Direction):
    verb, reads = "send to", False

    def write(
        self,
        scope: str,
        tag: int,
        kind: Kind,
        body: Any,
        stamp: Stamp,
        news: News,
        read: Callable[[int, int], Any] | None = None,
    ) -> None:
        """`body` is a C-contiguous array or, for a pickle, a `Serialized`.

        `read` copies each chunk of a value that may change, which would otherwise fail its checksum.
        """
        health, on_progress = self.health, self._on_progress
        standing = health.misses.pack_standing()
        is_short = len(standing) <= _SHORT_STANDING_BYTES
        opening = _OPENING.pack(*stamp, len(standing) * is_short) + standing * is_short
        try:
            self._begin_message()
            size_bytes = body.size_bytes if kind == "pickle" else body.nbytes
            if (stream := self.stream) is None or not self._is_linked:
                stream, self._is_linked = self._links.outbound(self._peer, size_bytes, self.moved)
                self.stream = stream
                self.on_linked()
            health.row.unwritten_ns[self._peer] = 1
            self.count[0] = number = self.count[0] + 1
            health.words[HAS_SENT] = 1
            dtype, shape = (_BYTE, (body.size_bytes,)) if kind == "pickle" else (body.dtype, body.shape)
            if is_short and not news and dtype.names is None and dtype.metadata is None:
                header = opening + _pack(scope, kind, dtype, shape)
            else:
                header, long = b"", pickle.dumps(Header(scope, kind, dtype, shape, news, standing))
                stream.send_message(
                    opening + _LONG + pickle.dumps(len(long)),
                    tag,
                    number,
                    np.frombuffer(long, np.uint8),
                    on_progress,
                )
            read = (read or body.read) if kind == "pickle" else read
            if read and size_bytes:
                for start in range(0, size_bytes, CHUNK_BYTES):
                    chunk = np.asarray(read(start, min(start + CHUNK_BYTES, size_bytes)))
                    stream.send_message(b"" if start else header, tag, number, chunk, on_progress)
                    on_progress(True)
            else:
                stream.send_message(header, tag, number, body, on_progress)
            health.row.unwritten_ns[self._peer] = 0
        except BaseException as error:
            self.break_off(error)


class Reader(_Direction):
    verb, reads = "recv from", True

    def __init__(self, health: StreamHealth, links: Links, peer: int) -> None:
        super().__init__(health, links, peer)
        self.is_only_draining: Callable[[], bool] = bool
        self.made_an_object = False
        """Whether the last value was a pickle. Trying a route would slow down the next."""

    def moved(self) -> None:
        """What no receive wants is no progress, or a peer could hide this worker's hang."""
        if self.is_only_draining():
            self._moved_ns = self._looked_ns = now_ns()
        else:
            super().moved()

    def has_bytes(self) -> bool:
        """For any thread, once the link has arrived."""
        if self._is_linked and self.stream:
            return self.stream.has_bytes()
        return bool(self._links.arrived_from(self._peer))

    def read_header(self) -> tuple[int, Header, Stamp]:
        """The next message's tag, header and stamp. `read_body` must follow."""
        try:
            self._begin_message()
            if (stream := self.stream) is None or not self._is_linked:
                self.stream, self._is_linked = self._links.inbound(self._peer, self._on_progress)
                stream = self.stream
                self.on_linked()
            tag, packed = stream.receive_header(self._on_progress)
            standing_bytes = (opening := _OPENING.unpack_from(packed))[-1]
            end = _OPENING.size + standing_bytes
            if type(header := _unpack(packed[end:])) is int:
                stream.receive_chunks(
                    self.count[0] + 1, long_header := np.empty(header, np.uint8), self._on_progress
                )
                header = pickle.loads(long_header.data)
            elif standing_bytes:
                header = Header._make((*header[:-1], packed[_OPENING.size : end]))
            return tag, header, opening[:-1]
        except BaseException as error:
            self.break_off(error)

    def read_body(self, header: Header, into: np.ndarray | None) -> Any:
        """The array, the tensor or a pickle's bytes. That is `into`, if it can be filled directly."""
        assert self.stream is not None
        self.made_an_object = into is None and header.kind == "pickle"
        try:
            if header.kind == "pickle":
                value = array = np.asarray(allocate(header.shape[0]))
            elif into is not None and into.flags.c_contiguous:
                value = array = into
            elif header.kind == "tensor":
                array = to_array(value := new_tensor(header.shape, header.dtype))
            else:
                value = array = new_array(header.shape, header.dtype)
            self.stream.receive_chunks(self.count[0] + 1, array, self._on_progress)
            self.count[0] += 1
            return value
        except BaseException as error:
            self.break_off(error)
