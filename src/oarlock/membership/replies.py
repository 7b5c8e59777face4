"""Gathers a host's replies, together with how far each worker has come.

A worker writes its replies, then counts their bytes on the board, then marks its command done. Reading in
the opposite order means that no acknowledgement overtakes an error. A ring counts its own bytes.
"""

from __future__ import annotations

import operator
from itertools import compress
from typing import cast

from oarlock._native import Ring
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
        self._rings: tuple[Ring, ...] = ()

    def collect(self) -> tuple[list[Frame], list[int]]:
        """Returns new replies and each worker's last finished command. Raises `ChannelError`."""
        done = self.done.values()
        if len(self._rings) < len(self._channels) and isinstance(self._channels[0].stream, RingStream):
            self._rings = tuple(cast(RingStream, channel.stream).ring for channel in self._channels)
        if rings := self._rings:
            return rings[0].gather(rings), done
        counted = self._replied_bytes.tolist()
        frames: list[Frame] = []
        changed, self._counted = map(operator.ne, counted, self._counted), counted
        for channel, due_bytes in compress(zip(self._channels, counted, strict=True), changed):
            while (before := channel.received_bytes) < due_bytes:
                frames += channel.receive()
                if channel.received_bytes == before:
                    channel.stream.wait_readable(deadline(SILENCE_S, "a reply within one host"))
        return frames, done
