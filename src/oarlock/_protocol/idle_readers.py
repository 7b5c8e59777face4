"""Connections to shard servers that wait for their next shard. A handshake costs more than a small one."""

from __future__ import annotations

from oarlock._io.byte_stream import ByteStream
from oarlock._protocol.shard_cache import FINISHED, IDLE_S, NEXT_READ, OWN_SENDER_BYTES, Read
from oarlock.errors import ChannelError

_MOST = 32


class IdleReaders:
    """Any thread may use it: whoever pops a connection owns it."""

    def __init__(self) -> None:
        self._idle: dict[ByteStream, tuple[str, float]] = {}

    def keep(self, address: str, stream: ByteStream, read_bytes: int, now_s: float) -> None:
        """After a shard of that size. The server must owe it nothing."""
        if read_bytes >= OWN_SENDER_BYTES:
            stream.close()
        elif _send_or_close(stream, FINISHED):
            self._idle[stream] = address, now_s

    def resume(self, address: str, request: Read, now_s: float) -> ByteStream | None:
        """A connection that has just made the request, if there is one."""
        self.close_old(now_s)
        if request.size_bytes >= OWN_SENDER_BYTES:
            return None
        message = NEXT_READ.pack(request.name.encode(), request.size_bytes)
        for stream, (host, _) in self._idle.copy().items():
            if host == address and self._take(stream) and _send_or_close(stream, message):
                return stream
        return None

    def _take(self, stream: ByteStream) -> bool:
        return self._idle.pop(stream, None) is not None

    def close_old(self, now_s: float) -> None:
        for stream, (_, since_s) in self._idle.copy().items():
            if (now_s - since_s > IDLE_S / 2 or len(self._idle) > _MOST) and self._take(stream):
                stream.close()


def _send_or_close(stream: ByteStream, message: bytes) -> bool:
    try:
        is_sent = not stream.rest(0) and stream.write([message]) == len(message)
    except ChannelError:
        is_sent = False
    if not is_sent:
        stream.close()
    return is_sent
