"""Gathers a host's replies, together with how far each worker has come.

A worker writes its replies, then counts their bytes on the board, then marks its command done. Reading in
the opposite order means that no acknowledgement overtakes an error.
"""

from __future__ import annotations

import operator
from itertools import compress

from oarlock.membership.board import Board
from oarlock.membership.timing import SILENCE_S
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame
from oarlock.wire.rings import RingStream
from oarlock.wire.streams import deadline


class Replies:
    def __init__(self, board: Board, channels: list[Channel]) -> None:
        self._replied_bytes, self._channels = board.replied_bytes, channels
        self.done = board.done()
        self._counted = board.replied_bytes.tolist()

    def collect(self) -> tuple[list[Frame], list[int]]:
        """Returns new replies and each worker's last finished command. Raises `ChannelError`."""
        done = self.done.values()
        counted = self._replied_bytes.tolist()
        frames: list[Frame] = []
        if counted != self._counted:
            for index in compress(range(len(counted)), map(operator.ne, counted, self._counted)):
                frames += _read(self._channels[index], counted[index])
            self._counted = counted
        return frames, done


def _read(channel: Channel, due_bytes: int) -> list[Frame]:
    if isinstance(channel.stream, RingStream):
        return channel.stream.ring.frames(due_bytes)
    frames: list[Frame] = []
    while (before := channel.received_bytes) < due_bytes:
        frames += channel.receive()
        if channel.received_bytes == before:
            channel.stream.wait_readable(deadline(SILENCE_S, "a reply within one host"))
    return frames
