"""Writes a worker's replies. A value has left before the next command runs, so none can alter it."""

from __future__ import annotations

import marshal
import os
from typing import Any

import msgspec

from oarlock._native import MARSHAL_VERSION, marshal_value, pin
from oarlock.membership import commands
from oarlock.membership.messages import Failure, Wait
from oarlock.membership.standing import Standing
from oarlock.wire.flat import flatten, with_tail
from oarlock.wire.frames import encode, encode_header
from oarlock.wire.streams import Stream
from oarlock.wire.values import Parcel


class Replier:
    def __init__(self, standing: Standing, stream: Stream, doorbell: int) -> None:
        self._standing, self._stream, self._doorbell = standing, stream, doorbell
        self._replied_bytes = standing.board.replied_bytes
        self._index = standing.rank - standing.board.part.first
        self._space: memoryview | None = standing.row.offer
        # That sends a child which user code forks to `_put`, to be stopped.
        os.register_at_fork(after_in_child=lambda: setattr(self, "_space", None))

    def ring(self) -> None:
        """Asks whoever gathers this host's replies to look now."""
        os.eventfd_write(self._doorbell, 1)

    def failure(self, kind: int, number: int, failure: Failure) -> None:
        self._write(kind, number, msgspec.msgpack.encode(failure))
        self.ring()

    def release(self, command: int) -> None:
        """Says that no ref names a failed command, or none does any longer."""
        self._write(commands.RELEASED, command, b"")

    def offer(self, command: int, value: Any) -> None:
        """Rank 0 sends a tiny value. Any rank says that its own is not tiny, so that it is freed in time."""
        # No check of the lease: a pinned value counts only once its command is finished, which has one.
        if self._space is not None and pin(self._space, commands.OFFERED, command, value):
            return
        if not (payload := marshal_value(value, commands.OFFERED_BYTES)):
            self._write(commands.OFFERED, command, b"")
        elif not self._standing.rank:
            self._write(commands.OFFERED, command, payload)

    @staticmethod
    def prepare(value: Any) -> bytes | list[Any] | Parcel:
        """The step that runs user code, and so may raise."""
        tail: list[Any] = []
        if flat := flatten(value, tail, 0, commands.REPLY_CHUNK_BYTES):
            return with_tail(marshal.dumps(flat, MARSHAL_VERSION), tail)
        return marshal_value(value, commands.REPLY_CHUNK_BYTES) or Parcel(value)

    def value(self, fetch: int, prepared: bytes | list[Any] | Parcel) -> None:
        step = commands.REPLY_CHUNK_BYTES
        if not isinstance(prepared, Parcel):
            self._write(commands.PLAIN_VALUE, fetch, prepared)
        elif (size_bytes := prepared.size_bytes) <= step:
            self._write(commands.VALUE, fetch, prepared.whole())
        else:
            self._write(commands.VALUE_START, fetch, size_bytes.to_bytes(8, "little"))
            for start in range(0, size_bytes, step):
                chunk = prepared.read(start, min(start + step, size_bytes))
                self._put(encode_header(commands.VALUE_CHUNK, self._standing.rank, fetch, chunk))
                self._put(chunk)
                self.ring()

    def _write(self, kind: int, number: int, payload: bytes | list[Any]) -> None:
        self._put(encode(kind, self._standing.rank, number, payload))

    def _put(self, data: bytes | memoryview) -> None:
        self._standing.end_if_forked(0)
        self._standing.check()
        written = self._stream.write((data,))
        self._replied_bytes[self._index] += written
        if written < len(data):
            self._put_rest(memoryview(data)[written:])

    def _put_rest(self, rest: memoryview) -> None:
        standing = self._standing
        while rest:
            self.ring()
            self._stream.wait_writable(lambda: standing.stall(Wait(standing.command, "a reply")))
            standing.moved()
            written = self._stream.write((rest,))
            self._replied_bytes[self._index] += written
            rest = rest[written:]
