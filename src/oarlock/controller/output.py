"""Prints workers' output on the controller, each line labelled with its rank."""

from __future__ import annotations

import contextlib
import math
import sys
import threading
import time

from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.streams import Stream

_MAX_LINE_BYTES = 1 << 16
_LONGEST_GAP_S = 0.05


class Output:
    """Has a thread of its own, so that a blocked terminal can slow only workers that print."""

    def __init__(self, streams: list[Stream]) -> None:
        self._loop = Loop()
        self._partial: dict[tuple[int, int], bytes] = {}
        self._behind_until = 0.0
        self._links = [Connection(self._loop, Channel(each), self._hear, self._lose) for each in streams]
        self._thread = threading.Thread(target=self._run, name="oarlock-output", daemon=True)
        self._thread.start()

    @property
    def is_behind(self) -> bool:
        """Whether printing takes most of this thread's time, so that more output is probably queued."""
        return time.monotonic() < self._behind_until

    def _run(self) -> None:
        self._loop.run()
        for (rank, fd), rest in self._partial.items():
            _print(rank, fd, [rest] if rest else [])
        for link in self._links:
            link.close()
        self._loop.close()

    def _hear(self, frames: list[Frame]) -> None:
        self._behind_until, start = math.inf, time.monotonic()
        for _, rank, fd, data in frames:
            *lines, rest = (self._partial.get((rank, fd), b"") + data).split(b"\n")
            if len(rest) > _MAX_LINE_BYTES:
                lines, rest = [*lines, rest], b""
            self._partial[rank, fd] = rest
            _print(rank, fd, lines)
        now = time.monotonic()
        self._behind_until = now + min(now - start, _LONGEST_GAP_S)

    def _lose(self, error: Exception) -> None:
        if not any(link.open for link in self._links):
            self._loop.stop()

    def close(self, timeout_s: float) -> None:
        """Waits for the last output, which ends when the relays exit."""
        self._thread.join(timeout_s)
        self._loop.stop()


def _print(rank: int, fd: int, lines: list[bytes]) -> None:
    file = sys.stdout if fd == 1 else sys.stderr
    if lines and file:
        text = "".join(f"[rank {rank}] {line.decode(errors='backslashreplace')}\n" for line in lines)
        # The file may be closed, or any object of the user's. Without this thread, workers that print hang.
        with contextlib.suppress(Exception):
            encoding = getattr(file, "encoding", None) or "utf-8"
            file.write(text.encode(encoding, "backslashreplace").decode(encoding))
            file.flush()
