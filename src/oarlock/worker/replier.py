"""Writes a worker's replies. A value has left before the next command runs, so none can alter it."""

from __future__ import annotations

import marshal
import os
from typing import Any

import msgspec

from oarlock.membership import commands
from oarlock.membership.messages import Failure, Wait
from oarlock.membership.standing import Standing
from oarlock.wire.flat import MARSHAL_VERSION, NUMBERS, flatten, is_short_text
from oarlock.wire.frames import HEADER_BYTES, encode_header
from oarlock.wire.streams import Outbound, Stream
from oarlock.wire.values import Parcel


class Replier:
    def __init__(self, standing: Standing, stream: Stream, doorbell: int) -> None:
        self._standing, self._stream, self._doorbell = standing, stream, doorbell
        self._replied_bytes = standing.board.replied_bytes
        self._index = standing.rank - standing.board.part.first

    def ring(self) -> None:
        """Asks whoever gathers this host's replies to look now."""
        os.eventfd_write(self._doorbell, 1)

    def failure(self, kind: int, number: int, failure: Failure) -> None:
        self._write(kind, number, msgspec.msgpack.encode(failure))
        self.ring()

    def release(self, command: int) -> None:
        """Says that no ref names a failed command, or none does any longer."""
        self._write(commands.RELEASED, command, b"")

    @staticmethod
    def prepare(value: Any) -> bytes | Parcel:
        """The step that runs user code, and so may raise."""
        limit_bytes = commands.REPLY_CHUNK_BYTES
        plain = type(value) in NUMBERS or is_short_text(value)
        flat = value if plain else flatten(value, limit_bytes)
        if (plain or flat) and len(marshalled := marshal.dumps(flat, MARSHAL_VERSION)) <= limit_bytes:
            return marshalled
        return Parcel(value)

    def value(self, fetch: int, prepared: bytes | Parcel) -> None:
        step = commands.REPLY_CHUNK_BYTES
        if isinstance(prepared, bytes):
            self._write(commands.PLAIN_VALUE, fetch, prepared)
        elif (size_bytes := prepared.size_bytes) <= step:
            self._write(commands.VALUE, fetch, prepared.whole())
        else:
            self._write(commands.VALUE_START, fetch, size_bytes.to_bytes(8, "little"))
            for start in range(0, size_bytes, step):
                self._write(commands.VALUE_CHUNK, fetch, prepared.read(start, min(start + step, size_bytes)))
                self.ring()

    def _write(self, kind: int, number: int, payload: bytes | memoryview) -> None:
        standing, before = self._standing, self._replied_bytes[self._index]
        standing.check()
        header = encode_header(kind, standing.rank, number, payload)
        if (written := self._stream.write((header, payload))) < HEADER_BYTES + len(payload):
            self._finish(Outbound(self._stream, header, memoryview(payload)), written, before)
        self._replied_bytes[self._index] = before + HEADER_BYTES + len(payload)

    def _finish(self, frame: Outbound, written: int, before: int) -> None:
        standing, frame.moved = self._standing, written
        while not frame.advance():
            self._replied_bytes[self._index] = before + frame.moved
            self.ring()
            self._stream.wait_writable(lambda: standing.stall(Wait(standing.command, "a reply")))
            standing.moved()
