"""The shared memory through which one stream's commands and replies pass on one host.

One file has room for every stream, and each process maps only the streams that it uses. Unused pages cost
nothing. Every word has one writer.
"""

from __future__ import annotations

import enum

from oarlock._io.ring import RingStream
from oarlock._os.memfd import reach, sparse_file
from oarlock._os.pages import map_file, populate
from oarlock._protocol.commands import MAX_STREAMS, WINDOW_BYTES

_PAGE_BYTES = 1 << 16
"""The largest page of any supported machine. Each stream's memory starts at a multiple of it."""
_COMMAND_RING_BYTES, _REPLY_RING_BYTES = WINDOW_BYTES + _PAGE_BYTES, 1 << 20
_LINE_BYTES = 128


class Load(enum.IntEnum):
    """The state of a host's cores, which `_host/cpu_load.py` judges."""

    LIGHT = 0
    CROWDED = 1
    """Most of their time is in use."""
    STOLEN = 2
    """Many are idle, but a hypervisor is slow to give back those that have slept."""


def _stream_bytes(workers: int) -> int:
    return _PAGE_BYTES + _COMMAND_RING_BYTES + workers * _REPLY_RING_BYTES


def create_queue_file(workers: int) -> int:
    """Returns a descriptor, which the caller owns."""
    return sparse_file("oarlock-queues", MAX_STREAMS * _stream_bytes(workers))


class QueueMemory:
    """Maps one stream's part of the file `fd`, which stays the caller's."""

    def __init__(self, fd: int, workers: int, stream: int = 0) -> None:
        size_bytes = _stream_bytes(workers)
        reach(fd, (stream + 1) * size_bytes)
        memory = map_file(fd, size_bytes, stream * size_bytes)
        self.watched = memory[:8].cast("q")
        """One word, set while the controller itself watches workers finish, so they need not notify."""
        self.load = memory[_LINE_BYTES:][:8].cast("q")
        """One word, in which the relay shows the host's `Load`."""
        self.replied_bytes = memory[2 * _LINE_BYTES :].cast("q")[:workers]
        """How much each worker has written to its pipe or socket for replies."""
        self.news = memory[_PAGE_BYTES // 2 :].cast("q")[:workers]
        """How many replies about failures each worker has written."""
        self._commands = memory[_PAGE_BYTES:][:_COMMAND_RING_BYTES]
        self._replies = memory[_PAGE_BYTES + _COMMAND_RING_BYTES :]

    def command_ring(self) -> RingStream:
        """Read by every worker. The controller's window, which is no larger, keeps it from overflowing."""
        return RingStream(self._commands, bounded=False)

    def warm_command_ring(self) -> None:
        populate(self._commands)

    def reply_ring(self, index: int) -> RingStream:
        return RingStream(self._replies[index * _REPLY_RING_BYTES :][:_REPLY_RING_BYTES], bounded=True)
