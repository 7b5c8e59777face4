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


class Courier:
    def __init__(self, stream: Stream) -> None:
        self._stream = stream

    def send_letter(self, heading: bytes, detail: int, number: int, array: np.ndarray, beat: Beat) -> None:
        """Sends any `heading` in one frame, and then `array` in chunks. Like the two below, it blocks.

        An array may go in several calls, if all but the last have a multiple of `CHUNK_BYTES`.
        """
        opening = heading and encode(MESSAGE, detail, number, heading)
        for chunk in _chunks(array) or [memoryview(b"")]:
            header = encode_header(CHUNK, 0, number, chunk) if chunk else b""
            frame = Outbound(self._stream, opening + header, chunk)
            _persist(frame.advance, self._stream.wait_writable, beat)
            opening = b""

    def receive_heading(self, beat: Beat) -> tuple[int, bytes]:
        """Returns its detail too."""
        frame = Inbound(self._stream, limit_bytes=MAX_PAYLOAD_BYTES)
        _persist(frame.advance, self._stream.wait_readable, beat)
        return frame.detail, bytes(frame.payload)

    def receive_chunks(self, number: int, array: np.ndarray, beat: Beat) -> None:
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
