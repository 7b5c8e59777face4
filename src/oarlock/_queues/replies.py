"""Gathers one stream's replies on one host, together with how far each worker has come.

A worker writes its replies, then counts their bytes, then marks its command done. Reading in the opposite
order means that no acknowledgement overtakes an error. A ring counts its own bytes.
"""

from __future__ import annotations

from collections.abc import Sequence

from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, encode_header
from oarlock._native import Counters
from oarlock._protocol.timing import now_ns
from oarlock._queues.memory import QueueMemory


class RingReplies:
    def __init__(self, memory: QueueMemory, done: Counters) -> None:
        self._done = done
        self._rings = tuple(memory.reply_ring(index).ring for index in range(len(memory.replied_bytes)))
        self.late: dict[Channel, int] = {}
        self._due = self._delivered = [0] * len(self._rings)
        self.is_cut = False
        """Whether `peek` has left replies behind. They go before any newer ones, so no worker is starved."""

    def collect(self) -> tuple[list[Frame], list[int]]:
        """Returns new replies and each worker's last finished command. Raises `ChannelError`."""
        done = self._done.values()
        # Ctrl-C can land just after a call, which would lose the replies, but not after unpacking.
        (frames,) = map(self._rings[0].gather, [self._rings])
        return frames, done

    def peek(self, room_bytes: int) -> tuple[Sequence[bytes | memoryview], list[int]]:
        """Like `collect`, for about so many bytes. They are still encoded, and last only until `release`."""
        if not self.is_cut:
            self._due = self._done.values()
        replies, self.is_cut = self._rings[0].peek(self._rings, room_bytes, self.is_cut)
        if not self.is_cut:
            self._delivered = self._due
        return replies, self._delivered

    def release(self) -> None:
        self._rings[0].release(self._rings)


class ChannelReplies:
    """For a relay whose workers each have a pipe or a socket. TCP may deliver written bytes late."""

    def __init__(self, memory: QueueMemory, done: Counters, channels: list[Channel]) -> None:
        self._done, self._replied_bytes, self._channels = done, memory.replied_bytes, channels
        self._delivered = [0] * len(memory.replied_bytes)
        """Each worker's last finished command whose replies have all been read."""
        self.late: dict[Channel, int] = {}
        """Those that lack bytes which their workers have written, and when they last brought any."""
        self.is_cut = False

    def peek(self, room_bytes: int) -> tuple[Sequence[bytes | memoryview], list[int]]:
        """Gives all that has come, if there is any room."""
        self.is_cut = not room_bytes
        if self.is_cut:
            self.late = {}
            return [], self._delivered
        done, counted = self._done.values(), self._replied_bytes.tolist()
        frames: list[Frame] = []
        was_late, self.late = self.late, {}
        for index, (channel, due_bytes) in enumerate(zip(self._channels, counted, strict=False)):
            while (before := channel.received_bytes) < due_bytes:
                frames += channel.receive()
                if channel.received_bytes == before:
                    done[index], self.late[channel] = self._delivered[index], was_late.get(channel, now_ns())
                    break
                was_late.pop(channel, None)
        self._delivered = done
        return [part for frame in frames for part in (encode_header(*frame), frame[3])], done

    def release(self) -> None:
        """What `peek` returns are copies."""
