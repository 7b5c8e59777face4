"""One direction of a socket or pipe, as a transport for point-to-point messages."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from oarlock._codec.values import bytes_of
from oarlock._io.byte_stream import ByteStream, Inbound, OnProgress, Outbound, Watch
from oarlock._io.frames import CHUNK, MAX_PAYLOAD_BYTES, MESSAGE, encode, encode_header
from oarlock._native import relax
from oarlock._protocol.timing import now_ns

CHUNK_BYTES = 256 << 10
_ENCLOSED_BYTES = 32 << 10
"""Up to this much travels in the header's frame, since copying it costs less than reading another."""
_LENGTH_BYTES = 4
_NOTHING = memoryview(b"")


class SocketTransport:
    def __init__(self, stream: ByteStream) -> None:
        self._stream, self._enclosed = stream, _NOTHING

    def send_message(
        self, header: bytes, detail: int, number: int, array: np.ndarray, on_progress: OnProgress
    ) -> None:
        """Sends any `header` in one frame, and then `array` in chunks. Like the two below, it blocks.

        An array may go in several calls, if all but the last have a multiple of `CHUNK_BYTES`.
        """
        opening, enclosed = b"", bool(header) and array.nbytes <= _ENCLOSED_BYTES
        if header:
            parts = [len(header).to_bytes(_LENGTH_BYTES), header, array if enclosed else _NOTHING]
            opening = encode(MESSAGE, detail, number, parts)
        for chunk in [_NOTHING] if enclosed else _chunks(array):
            chunk_header = encode_header(CHUNK, 0, number, chunk) if chunk else b""
            frame = Outbound(self._stream, opening + chunk_header, chunk)
            _persist(frame.advance, self._stream.wait_writable, on_progress)
            opening = b""

    def has_bytes(self) -> bool:
        return self._stream.rest(0)

    def receive_header(self, on_progress: OnProgress) -> tuple[int, bytes]:
        """Returns its detail too."""
        frame = Inbound(self._stream, limit_bytes=MAX_PAYLOAD_BYTES)
        _persist(frame.advance, self._stream.wait_readable, on_progress)
        end = _LENGTH_BYTES + int.from_bytes(frame.payload[:_LENGTH_BYTES])
        self._enclosed = frame.payload[end:]
        return frame.detail, bytes(frame.payload[_LENGTH_BYTES:end])

    def receive_chunks(self, number: int, array: np.ndarray, on_progress: OnProgress) -> None:
        if self._enclosed:
            bytes_of(array)[:], self._enclosed = self._enclosed, _NOTHING
            return
        for chunk in _chunks(array):
            _persist(Inbound(self._stream, chunk, number).advance, self._stream.wait_readable, on_progress)


def _chunks(array: np.ndarray) -> list[memoryview]:
    data = bytes_of(array)
    return [data[at : at + CHUNK_BYTES] for at in range(0, len(data), CHUNK_BYTES)]


def _persist(advance: Callable[[], bool], wait: Callable[[Watch], None], on_progress: OnProgress) -> None:
    """Yields the processor between tries at first, and then sleeps."""
    since_ns = 0
    while not advance():
        if not relax(since_ns := since_ns or now_ns()):
            wait(lambda: on_progress(False))
            on_progress(True)
            since_ns = 0
    on_progress(True)
