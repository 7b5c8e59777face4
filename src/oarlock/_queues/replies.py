"""Gathers one stream's replies on one host, together with how far each worker has come.

A worker writes its replies, then counts their bytes and their news, then marks its command done. Reading in
the opposite order means that no acknowledgement overtakes an error. A ring counts its own bytes.

A command may follow one that failed on another stream. So a reader first notes what is done on every stream
that it will acknowledge, and only then takes the news of all streams.
"""

from __future__ import annotations

import sys
from collections.abc import Sequence

from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, encode_header
from oarlock._protocol.timing import now_ns
from oarlock._queues.memory import QueueMemory


class RingReplies:
    owes_news: Sequence[int] = ()

    def __init__(self, memory: QueueMemory) -> None:
        self.rings = tuple(memory.reply_ring(index).ring for index in range(len(memory.replied_bytes)))
        self._news, self._taken_news = memory.news, [0] * len(self.rings)
        self.late: dict[Channel, int] = {}
        self._due = self._delivered = [0] * len(self.rings)
        self.is_cut = False
        """Whether `peek` has left replies behind. They go before any newer ones, so no worker is starved."""

    def take_news(self) -> bool:
        """Whether there has been any since the last call. The caller must then read all the replies."""
        before, self._taken_news = self._taken_news, self._news.tolist()
        return before != self._taken_news

    def collect(self) -> list[Frame]:
        """Returns new replies. Raises `ChannelError`."""
        # Ctrl-C can land just after a call, which would lose the replies, but not after unpacking.
        (frames,) = map(self.rings[0].gather, [self.rings])
        return frames

    def peek(self, done: list[int], room_bytes: int) -> tuple[Sequence[bytes | memoryview], list[int]]:
        """Like `collect`, for about so many bytes unless there is news. They last only until `release`.

        `done` is each worker's last finished command. With the replies comes what may be acknowledged.
        """
        if self.take_news():
            self.is_cut, room_bytes = False, sys.maxsize
        if not self.is_cut:
            self._due = done
        replies, self.is_cut = self.rings[0].peek(self.rings, room_bytes, self.is_cut)
        if not self.is_cut:
            self._delivered = self._due
        return replies, self._delivered

    def release(self) -> None:
        self.rings[0].release(self.rings)


class ChannelReplies:
    """For a relay whose workers each have a pipe or a socket. TCP may deliver written bytes late."""

    def __init__(self, memory: QueueMemory, channels: list[Channel]) -> None:
        self._replied_bytes, self._channels = memory.replied_bytes, channels
        self._news, self._taken_news = memory.news, [0] * len(memory.news)
        self.owes_news: list[int] = []
        """The workers whose late bytes may have news. None of their streams may be acknowledged."""
        self._delivered = [0] * len(memory.replied_bytes)
        """Each worker's last finished command whose replies have all been read."""
        self.late: dict[Channel, int] = {}
        """Those that lack bytes which their workers have written, and when they last brought any."""
        self.is_cut = False

    def peek(self, done: list[int], room_bytes: int) -> tuple[Sequence[bytes | memoryview], list[int]]:
        """Gives all that has come, if there is any room or any news."""
        news = self._news.tolist()
        self.is_cut = not room_bytes and news == self._taken_news
        if self.is_cut:
            self.late = {}
            return [], self._delivered
        counted = self._replied_bytes.tolist()
        frames: list[Frame] = []
        was_late, self.late, self.owes_news = self.late, {}, []
        for index, (channel, due_bytes) in enumerate(zip(self._channels, counted, strict=False)):
            while (before := channel.received_bytes) < due_bytes:
                frames += channel.receive()
                if channel.received_bytes == before:
                    done[index], self.late[channel] = self._delivered[index], was_late.get(channel, now_ns())
                    break
                was_late.pop(channel, None)
            if channel not in self.late:
                self._taken_news[index] = news[index]
            elif self._taken_news[index] != news[index]:
                self.owes_news.append(index)
        self._delivered = done
        return [part for frame in frames for part in (encode_header(*frame), frame[3])], done

    def release(self) -> None:
        """What `peek` returns are copies."""
