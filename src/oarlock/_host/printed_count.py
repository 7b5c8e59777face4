"""An agent's count of what a generation's workers have printed, which outlasts their relay.

Whoever takes bytes from a worker's pipe adds them to one counter in the kernel: the relay, and after its loss
the agent or a script itself. The controller subtracts what it has had.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import sys
import termios
from functools import partial

from oarlock._io.byte_stream import ByteStream
from oarlock._io.loop import Loop


class PrintedCount:
    def __init__(self, loop: Loop, workers: int) -> None:
        self._loop, self._workers, self._total_bytes, self.is_final = loop, workers, 0, False
        self.counters: list[int] = []
        self.pipes: list[ByteStream] = []

    @property
    def total_bytes(self) -> int:
        for counter in self.counters:
            with contextlib.suppress(BlockingIOError):
                self._total_bytes += os.eventfd_read(counter)
        return self._total_bytes

    def take_over(self) -> None:
        for pipe in self.pipes:
            self._loop.on_readable(pipe.read_fd, partial(self._read, pipe))

    def _read(self, pipe: ByteStream) -> None:
        if (data := pipe.read()) == b"":
            self._loop.on_readable(pipe.read_fd, None)
        self._total_bytes += len(data or b"")

    def close(self) -> None:
        """Once the generation's processes have gone. An agent at its limit may lack some pipes."""
        self.is_final |= bool(self.counters) and len(self.pipes) == 2 * self._workers
        self._total_bytes = self.total_bytes
        while self.counters:
            os.close(self.counters.pop())
        while self.pipes:
            self._loop.on_readable(fd := (pipe := self.pipes.pop()).read_fd, None)
            self._total_bytes += int.from_bytes(fcntl.ioctl(fd, termios.FIONREAD, bytes(4)), sys.byteorder)
            pipe.close()
