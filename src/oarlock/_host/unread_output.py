"""Counts what the scripts of `oarlock run` print once their relay is lost. Their agent does that."""

from __future__ import annotations

from functools import partial

from oarlock._io.byte_stream import ByteStream
from oarlock._io.loop import Loop


class UnreadOutput:
    def __init__(self, loop: Loop) -> None:
        self._loop, self.total_bytes = loop, 0
        self._pipes: list[ByteStream] = []
        self._is_counting = False

    def keep(self, fds: list[int]) -> None:
        self._pipes += [ByteStream([fd]) for fd in fds]

    def start_counting(self) -> None:
        self._is_counting = True
        for pipe in self._pipes:
            self._loop.on_readable(pipe.read_fd, partial(self._read, pipe))

    def _read(self, pipe: ByteStream) -> None:
        if (data := pipe.read()) == b"":
            self._loop.on_readable(pipe.read_fd, None)
        self.total_bytes += len(data or b"")

    def close(self) -> None:
        while self._pipes:
            pipe = self._pipes.pop()
            if self._is_counting:
                self._read(pipe)
                self._loop.on_readable(pipe.read_fd, None)
            pipe.close()
