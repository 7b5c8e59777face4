"""Writes one stream's replies. A value has left before the next command runs, so none can alter it.

A checksum is always of a copy, so a value that another thread changes meanwhile still arrives. If an
array in it is resized, or a tensor shrinks, the fetch fails.
"""

from __future__ import annotations

import os
import threading
from typing import Any

import msgspec

from oarlock._codec.flat import flatten
from oarlock._codec.values import Serialized
from oarlock._health.stream_health import StreamHealth
from oarlock._io.byte_stream import ByteStream
from oarlock._io.frames import encode
from oarlock._io.ring import RingStream
from oarlock._native import marshal_value
from oarlock._protocol import commands
from oarlock._protocol.commands import REPLY_CHUNK_BYTES, TURN_BYTES, Raised
from oarlock._protocol.health import Wait
from oarlock._queues.memory import QueueMemory

_FLAT_BYTES = REPLY_CHUNK_BYTES + 1024
"""So that an array of a whole chunk still fits, with its description."""


class Replier:
    def __init__(self, health: StreamHealth, memory: QueueMemory, stream: ByteStream, doorbell: int) -> None:
        self._health, self._stream, self._doorbell = health, stream, doorbell
        self._replied_bytes, self._news, self.watched = memory.replied_bytes, memory.news, memory.watched
        self._ring = stream.ring if isinstance(stream, RingStream) else None
        self._index = health.rank - health.table.node.first
        self._writing = threading.RLock()
        """Held for a whole frame, since any of a command's threads may `tell`."""

    def notify(self) -> None:
        """Asks whoever gathers this host's replies to look now."""
        os.eventfd_write(self._doorbell, 1)

    def failure(self, kind: int, number: int, raised: Raised) -> None:
        self.tell(kind, number, msgspec.msgpack.encode(raised))

    def tell(self, kind: int, number: int, payload: bytes) -> None:
        """For news of a failure, which no later acknowledgement on any stream may overtake."""
        self._write(kind, number, payload)
        with self._writing:
            self._news[self._index] += 1
        self.notify()

    def release(self, key: int) -> None:
        """Says that no ref names a failed command, or none does any longer."""
        self._write(commands.RELEASED, key, b"")

    def prefetch(self, key: int, value: Any) -> None:
        """Only a value that nothing can alter is sure to equal what a later fetch would bring."""
        if plain := marshal_value(value, commands.PREFETCH_BYTES):
            self._write(commands.PREFETCHED, key, plain)

    def prepare(self, value: Any) -> list[Any] | Serialized:
        """The step that runs user code, and so may raise."""
        return flatten(value, _FLAT_BYTES) or Serialized.of_shared(value, self._health.moved)

    def value(self, fetch: int, prepared: list[Any] | Serialized) -> None:
        if not isinstance(prepared, Serialized):
            self._write(commands.FLAT_VALUE, fetch, prepared)
        elif (size_bytes := prepared.size_bytes) <= REPLY_CHUNK_BYTES:
            self._write(commands.VALUE_CHUNK, fetch, prepared.whole())
        else:
            self._write(commands.VALUE_SIZE, fetch, size_bytes.to_bytes(8, "little"))
            self.notify()
            piece, start = self._health.worker.bulk.piece_for(self._health.stream, size_bytes), 0
            while start < size_bytes:
                with piece():
                    start = self._write_chunk(fetch, prepared, start)

    def _write_chunk(self, fetch: int, value: Serialized, start: int) -> int:
        """Returns where it ends. Beside other streams the ring stays shallow, as its contents cannot wait."""
        health = self._health
        takes_turns = health.worker.bulk.is_beside_others(health.stream)
        stop = min(start + (TURN_BYTES if takes_turns else REPLY_CHUNK_BYTES), value.size_bytes)
        if takes_turns and isinstance(self._stream, RingStream):
            self._stream.wait_drained(2 * TURN_BYTES, self._stall)
        self._write(commands.VALUE_CHUNK, fetch, value.read(start, stop))
        health.moved()
        self.notify()
        return stop

    def _stall(self) -> None:
        self._health.stall(Wait(self._health.command, "a reply", for_controller=True))

    def _write(self, kind: int, number: int, payload: bytes | memoryview | list[Any]) -> None:
        health = self._health
        if health.worker.cause or not health.done.may_answer():
            health.end_if_forked(0)
            health.check()
        with self._writing:
            if self._ring and self._ring.write_frame(kind, health.rank, number, payload):
                return
            frame = encode(kind, health.rank, number, payload)
            written = self._stream.write((frame,))
            self._replied_bytes[self._index] += written
            if written < len(frame):
                self._write_rest(memoryview(frame)[written:])

    def _write_rest(self, rest: memoryview) -> None:
        health = self._health
        while rest:
            self.notify()
            self._stream.wait_writable(self._stall)
            health.moved()
            written = self._stream.write((rest,))
            self._replied_bytes[self._index] += written
            rest = rest[written:]
