"""A stream of frames, buffered both ways. One thread may read while another writes."""

from __future__ import annotations

from collections import deque

from oarlock._io.byte_stream import ByteStream, Watch
from oarlock._io.frames import MAX_PAYLOAD_BYTES, Frame, FrameDecoder

_MAX_PARTS = 256


class Channel:
    def __init__(self, stream: ByteStream, limit_bytes: int = MAX_PAYLOAD_BYTES) -> None:
        self.stream = stream
        self.unsent = bytearray()
        self.received_bytes = 0
        self._decoder = FrameDecoder(limit_bytes)
        self._ready: deque[Frame] = deque()

    def post(self, frames: bytes | list[bytes]) -> bool:
        """Writes what fits and queues the rest, without blocking. Returns whether all has gone.

        `frames` may be in parts, so that large ones need not be copied to be joined.
        """
        parts = frames if isinstance(frames, list) else [frames]
        if len(parts) > _MAX_PARTS:
            parts = [b"".join(parts)]
        was_clear = not self.unsent
        written = self.stream.write(parts) if was_clear else 0
        for part in parts:
            if max(written, 0) < len(part):
                self.unsent += memoryview(part)[max(written, 0) :]
            written -= len(part)
        return not self.unsent if was_clear else self.flush()

    def flush(self) -> bool:
        if self.unsent:
            del self.unsent[: self.stream.write((self.unsent,))]
        return not self.unsent

    def send(self, frames: bytes, watch: Watch) -> None:
        """Blocks until all has gone, or `watch` raises."""
        done = self.post(frames)
        while not done:
            self.stream.wait_writable(watch)
            done = self.flush()

    def receive(self) -> list[Frame]:
        """The frames that one read completes, perhaps none. Raises `ChannelError` on a hangup."""
        data = self.stream.read()
        if data is None:
            return []
        if not data:
            raise self._decoder.feed_eof()
        self.received_bytes += len(data)
        return self._decoder.feed(data)

    def next(self, watch: Watch) -> Frame:
        """Blocks for one frame. It may hold later ones back, so do not follow it with `receive`."""
        while not self._ready:
            self.stream.wait_readable(watch)
            self._ready += self.receive()
        return self._ready.popleft()

    def close(self) -> None:
        self.stream.close()
