"""A small single-threaded event loop that is safe to fork from, and channels driven by it."""

from __future__ import annotations

import heapq
import itertools
import select
import time
from collections.abc import Callable

from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame
from oarlock._native import change_epoll
from oarlock.errors import ChannelError

_Action = Callable[[], object]
_LATE_S = 0.02


class Loop:
    """Runs callbacks for ready descriptors, then for due timers.

    Input comes first, so that a process that was itself paused reads what arrived meanwhile before it
    judges anyone else silent. A callback may be called when nothing is ready after all.
    """

    timers_s = 0.0
    """If it is set, timers that are due together make way for input so often.

    Those that are late do not, since each poll may then mean a long wait for the GIL."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._readers: dict[int, _Action] = {}
        self._writers: dict[int, _Action] = {}
        self._timers: list[tuple[float, int, _Action]] = []
        self._order = itertools.count()
        self._next_at: dict[float, float] = {}
        self.running = True

    def on_readable(self, fd: int, action: _Action | None) -> None:
        """Sets or, with None, clears the callback. Clear it before closing the descriptor."""
        self._change(self._readers, fd, action)

    def on_writable(self, fd: int, action: _Action | None) -> None:
        self._change(self._writers, fd, action)

    def _events(self, fd: int) -> int:
        return select.EPOLLIN * (fd in self._readers) | select.EPOLLOUT * (fd in self._writers)

    def _change(self, table: dict[int, _Action], fd: int, action: _Action | None) -> None:
        before = self._events(fd)
        if action:
            table[fd] = action
        else:
            table.pop(fd, None)
        after = self._events(fd)
        if after != before:
            change_epoll(self._epoll.fileno(), fd, before, after)

    def after(self, delay_s: float, action: _Action) -> None:
        self._at(time.monotonic() + delay_s, action)

    def _at(self, time_s: float, action: _Action) -> None:
        heapq.heappush(self._timers, (time_s, next(self._order), action))

    def every(self, period_s: float, action: _Action) -> None:
        """Actions with one period share a wake-up, so the first run may come sooner."""

        def schedule() -> None:
            if self._next_at.get(period_s, 0) <= (now := time.monotonic()):
                self._next_at[period_s] = now + period_s
            self._at(self._next_at[period_s], repeat)

        def repeat() -> None:
            schedule()
            action()

        schedule()

    def run(self) -> None:
        timers, readers, writers = self._timers, self._readers, self._writers
        while self.running:
            now = time.monotonic()
            for fd, events in self._epoll.poll(max(0, timers[0][0] - now) if timers else 1):
                if events != select.EPOLLOUT and (action := readers.get(fd)):
                    action()
                if events != select.EPOLLIN and (action := writers.get(fd)):
                    action()
            # Only timers that were due before the poll run, so none overtakes input that preceded it.
            until_s = 0.0
            while timers and timers[0][0] <= now:
                heapq.heappop(timers)[2]()
                if self.timers_s and timers:
                    if until_s and until_s < time.monotonic() < timers[0][0] + _LATE_S:
                        break
                    until_s = until_s or time.monotonic() + self.timers_s

    def stop(self) -> None:
        self.running = False

    def close(self) -> None:
        self._epoll.close()


class Connection:
    """A channel on a loop. `on_frames` may raise `ChannelError` to drop it; `on_lost` runs at most once."""

    def __init__(
        self,
        loop: Loop,
        channel: Channel,
        on_frames: Callable[[list[Frame]], None],
        on_lost: Callable[[ChannelError], None],
    ) -> None:
        self._loop, self.channel, self._on_frames, self._on_lost = loop, channel, on_frames, on_lost
        self.open = True
        self.on_drained: _Action | None = None
        self.set_reading(True)

    def set_reading(self, reading: bool) -> None:
        if self.open:
            self._loop.on_readable(self.channel.stream.read_fd, self.read if reading else None)

    def read(self) -> None:
        try:
            if self.open and (frames := self.channel.receive()):
                self._on_frames(frames)
        except ChannelError as error:
            self._lose(error)

    def post(self, frames: bytes | list[bytes]) -> None:
        """Never blocks or raises. The caller bounds `channel.unsent`."""
        try:
            if not self.open or self.channel.post(frames):
                return
        except ChannelError:
            # The loop reports this, after it has read whatever the peer said before hanging up.
            self.channel.unsent += b"\0"
        self._loop.on_writable(self.channel.stream.write_fd, self._flush)

    def _flush(self) -> None:
        try:
            if self.channel.flush():
                self._loop.on_writable(self.channel.stream.write_fd, None)
                if self.on_drained:
                    self.on_drained()
        except ChannelError as error:
            self._lose(error)

    def _lose(self, error: ChannelError) -> None:
        if self.open:
            self.close()
            self._on_lost(error)

    def close(self) -> None:
        if self.open:
            self.set_reading(False)
            self._loop.on_writable(self.channel.stream.write_fd, None)
            self.open = False
            self.channel.close()
            self.channel.unsent = bytearray()


def send_and_close(loop: Loop, stream: ByteStream, frame: bytes) -> None:
    """Never blocks or raises. It gives up only if the far end does."""
    connection = Connection(loop, Channel(stream), lambda _: None, lambda _: None)
    connection.on_drained = connection.close
    connection.post(frame)
    if not connection.channel.unsent:
        connection.close()
