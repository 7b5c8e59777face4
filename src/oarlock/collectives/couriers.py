"""One direction of a socket or pipe, as a carrier of letters. A `Chute` does the same in shared memory."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from oarlock._native import relax
from oarlock.membership.timing import now_ns
from oarlock.wire.frames import CHUNK, MAX_PAYLOAD_BYTES, MESSAGE, encode, encode_header
from oarlock.wire.streams import Beat, Inbound, Outbound, Stream, Watch
from oarlock.wire.values import bytes_of

CHUNK_BYTES = 256 << 10
_ENCLOSED_BYTES = 32 << 10
"""Up to this much travels in the heading's frame, since copying it costs less than reading another."""
_LENGTH_BYTES = 4
_NOTHING = memoryview(b"")


class Courier:
    def __init__(self, stream: Stream) -> None:
        self._stream, self._enclosed = stream, _NOTHING

    def send_letter(self, heading: bytes, detail: int, number: int, array: np.ndarray, beat: Beat) -> None:
        """Sends any `heading` in one frame, and then `array` in chunks. Like the two below, it blocks.

        An array may go in several calls, if all but the last have a multiple of `CHUNK_BYTES`.
        """
        opening, enclosed = b"", bool(heading) and array.nbytes <= _ENCLOSED_BYTES
        if heading:
            parts = [len(heading).to_bytes(_LENGTH_BYTES), heading, array if enclosed else _NOTHING]
            opening = encode(MESSAGE, detail, number, parts)
        for chunk in [_NOTHING] if enclosed else _chunks(array):
            header = encode_header(CHUNK, 0, number, chunk) if chunk else b""
            frame = Outbound(self._stream, opening + header, chunk)
            _persist(frame.advance, self._stream.wait_writable, beat)
            opening = b""

    def receive_heading(self, beat: Beat) -> tuple[int, bytes]:
        """Returns its detail too."""
        frame = Inbound(self._stream, limit_bytes=MAX_PAYLOAD_BYTES)
        _persist(frame.advance, self._stream.wait_readable, beat)
        end = _LENGTH_BYTES + int.from_bytes(frame.payload[:_LENGTH_BYTES])
        self._enclosed = frame.payload[end:]
        return frame.detail, bytes(frame.payload[_LENGTH_BYTES:end])

    def receive_chunks(self, number: int, array: np.ndarray, beat: Beat) -> None:
        if self._enclosed:
            bytes_of(array)[:], self._enclosed = self._enclosed, _NOTHING
            return
        for chunk in _chunks(array):
            _persist(Inbound(self._stream, chunk, number).advance, self._stream.wait_readable, beat)


def _chunks(array: np.ndarray) -> list[memoryview]:
    data = bytes_of(array)
    return [data[at : at + CHUNK_BYTES] for at in range(0, len(data), CHUNK_BYTES)]


def _persist(advance: Callable[[], bool], wait: Callable[[Watch], None], beat: Beat) -> None:
    """Yields the processor between tries at first, and then sleeps."""
    since_ns = 0
    while not advance():
        if not relax(since_ns := since_ns or now_ns()):
            wait(lambda: beat(False))
            beat(True)
            since_ns = 0
    beat(True)
