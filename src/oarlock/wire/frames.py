"""The one frame codec. It does no I/O.

A frame is a 32-byte header and a payload, each under its own checksum. A length is believed only after
the header's checksum passes, and a payload is handed over only after its own does. A decoder that has
failed stays failed.
"""

from __future__ import annotations

import struct
from typing import TYPE_CHECKING, Any, TypeAlias, TypeVar

import msgspec
from xxhash import xxh3_64_intdigest

from oarlock.errors import ChannelError, CorruptFrame, PeerClosed, TruncatedFrame

if TYPE_CHECKING:
    from typing_extensions import Buffer

HEADER_BYTES = 32
MAX_PAYLOAD_BYTES = 16 << 20
MESSAGE = 0
"""The kind of a frame that holds one msgpack message. Each channel defines its other kinds."""

Frame: TypeAlias = tuple[int, int, int, bytes]
"""Kind (8 bits), detail (32 bits), number (64 bits) and payload."""

_T = TypeVar("_T")
_MAGIC = b"OL\x01"
_FIELDS = struct.Struct("<3sBIQQI")


def checksum(data: Buffer) -> int:
    return xxh3_64_intdigest(data) & 0xFFFFFFFF


def encode_header(kind: int, detail: int, number: int, payload: Buffer) -> bytes:
    fields = _FIELDS.pack(_MAGIC, kind, detail, number, memoryview(payload).nbytes, checksum(payload))
    return fields + checksum(fields).to_bytes(4, "little")


def encode(kind: int, detail: int, number: int, payload: Buffer) -> bytes:
    return encode_header(kind, detail, number, payload) + payload


def decode_header(header: Buffer, limit_bytes: int) -> tuple[int, int, int, int, int]:
    """Returns kind, detail, number, payload length and payload checksum."""
    header = bytes(header)
    magic, kind, detail, number, length, expected = _FIELDS.unpack_from(header)
    if magic != _MAGIC or checksum(header[:28]) != int.from_bytes(header[28:], "little"):
        raise CorruptFrame("a frame's header fails its checksum")
    if length > limit_bytes:
        raise CorruptFrame(f"a frame of {length} bytes is over the limit of {limit_bytes}")
    return kind, detail, number, length, expected


def verify(payload: Buffer, expected: int) -> None:
    if checksum(payload) != expected:
        raise CorruptFrame("a frame's payload fails its checksum")


def split(data: Buffer, limit_bytes: int) -> tuple[list[Frame], int]:
    """Returns the whole frames at the start of `data`, and how many bytes they took."""
    frames, at = [], 0
    with memoryview(data) as view:
        while len(view) - at >= HEADER_BYTES:
            start = at + HEADER_BYTES
            kind, detail, number, length, expected = decode_header(bytes(view[at:start]), limit_bytes)
            if start + length > len(view):
                break
            at = start + length
            payload = bytes(view[start:at])
            verify(payload, expected)
            frames.append((kind, detail, number, payload))
    return frames, at


def hangup(received_bytes: int) -> ChannelError:
    """The error for an end of file that follows `received_bytes` of an unfinished frame."""
    if received_bytes:
        return TruncatedFrame(f"the peer closed {received_bytes} bytes into a frame")
    return PeerClosed("the peer closed the connection")


def pack(message: object, number: int = 0) -> bytes:
    """One message as a frame."""
    return encode(MESSAGE, 0, number, msgspec.msgpack.encode(message))


def unpack(payload: Buffer, decoder: msgspec.msgpack.Decoder[_T]) -> _T:
    try:
        return decoder.decode(payload)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise CorruptFrame(f"a message is malformed: {error}") from None


def decoder_for(messages: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(messages)


class Decoder:
    """Turns bytes, in pieces of any size, into verified frames."""

    def __init__(self, limit_bytes: int = MAX_PAYLOAD_BYTES) -> None:
        self._limit_bytes = limit_bytes
        self._partial = bytearray()
        self._failure: ChannelError | None = None

    def feed(self, data: bytes) -> list[Frame]:
        """Returns the frames that `data` completes. Empty input means that nothing has come yet."""
        if self._failure:
            raise self._failure
        try:
            if self._partial:
                self._partial += data
                frames, used = split(self._partial, self._limit_bytes)
                del self._partial[:used]
            else:
                frames, used = split(data, self._limit_bytes)
                if used < len(data):
                    self._partial += memoryview(data)[used:]
        except CorruptFrame as error:
            self._failure = error
            raise
        return frames

    def feed_eof(self) -> ChannelError:
        """Returns `PeerClosed` between frames and `TruncatedFrame` inside one."""
        self._failure = self._failure or hangup(len(self._partial))
        return self._failure
