"""An agent's count of what a generation's workers have printed, and the last of it. Both outlast their relay.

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

from oarlock._host.last_output import LastOutput
from oarlock._io.byte_stream import ByteStream
from oarlock._io.loop import Loop


class PrintedCount:
    def __init__(self, loop: Loop, ranks: range) -> None:
        self._loop, self._ranks, self._total_bytes, self.is_final = loop, ranks, 0, False
        self.counters: list[int] = []
        self.pipes: list[ByteStream] = []
        """Each worker's two, in the order of their ranks."""
        self.last_files: list[int] = []
        self.last_output: dict[int, bytes] = {}
        """By rank, once it is closed."""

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
        self._note(pipe, data or b"")

    def _note(self, pipe: ByteStream, data: bytes) -> None:
        self._total_bytes += len(data)
        for fd in self.last_files if data and self._has_all_pipes else ():
            LastOutput(fd, self._ranks).add(self._ranks[self.pipes.index(pipe) // 2], data)

    @property
    def _has_all_pipes(self) -> bool:
        """An agent at its limit may lack some."""
        return len(self.pipes) == 2 * len(self._ranks)

    def close(self) -> None:
        """Once the generation's processes have gone."""
        self.is_final |= bool(self.counters) and self._has_all_pipes
        for pipe in self.pipes:
            left_bytes = int.from_bytes(fcntl.ioctl(pipe.read_fd, termios.FIONREAD, bytes(4)), sys.byteorder)
            self._note(pipe, os.read(pipe.read_fd, left_bytes) if left_bytes else b"")
        while self.last_files:
            self.last_output = LastOutput(fd := self.last_files.pop(), self._ranks).read()
            os.close(fd)
        self._total_bytes = self.total_bytes
        while self.counters:
            os.close(self.counters.pop())
        while self.pipes:
            self._loop.on_readable((pipe := self.pipes.pop()).read_fd, None)
            pipe.close()
