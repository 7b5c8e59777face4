"""Signs of life that need no GIL, for the time after a generation's own heartbeats have ended."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable, Iterator

from oarlock._io.byte_stream import ByteStream
from oarlock._native import repeat
from oarlock._os.threads import start_thread


@contextlib.contextmanager
def repeating(frame: bytes, streams: Iterable[ByteStream], period_s: float) -> Iterator[None]:
    """A thread writes the short `frame` to each of `streams`, which must stay open during the block."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, stop_fd := os.eventfd(0))
        links = tuple(part for stream in streams for part in (stream.write_fd, stream.tls))
        how = links, frame, stop_fd, int(period_s * 1000)
        stack.callback(start_thread("oarlock-heartbeat", repeat, *how).join)
        stack.callback(os.eventfd_write, stop_fd, 1)
        yield
