"""The link of a session on this machine: the controller shares the rings, and the relay is off the path."""

from __future__ import annotations

import contextlib
import errno
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable

from oarlock._controller.commands.links import CommandLinks, Owner, store_port_in
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.exhaustion import ending_for
from oarlock._health.status_table import StatusTable
from oarlock._io.byte_stream import ByteStream, Watch
from oarlock._io.frames import Frame, first_frame
from oarlock._os.threads import start_thread
from oarlock._queues.memory import QueueMemory
from oarlock._queues.replies import RingReplies
from oarlock.errors import ChannelError, LinkFailed, PeerClosed, ResourceExhausted

_WATCH_NS = 1_000_000
"""How long a caller watches for its own answer before it leaves that to the loop's thread and sleeps."""
_GLANCE_NS = 15_000
"""Some ranks that are still looking for work answer within this, and then the rest need not be woken."""
_TURN_S, _HANDOVER_S = 300e-6, 10e-6
"""The loop's thread pauses so often in a large value, or it would retake the lock before a caller woke."""


class _SharedStream:
    def __init__(self, index: int, table: StatusTable, queue_file: int) -> None:
        memory = QueueMemory(queue_file, table.node.count, index)
        self.warming: threading.Thread | None = None
        # This takes about 18 ms, which neither a start nor a first command need wait for. It only saves time.
        with contextlib.suppress(ResourceExhausted):
            self.warming = start_thread("oarlock-warm", memory.warm_command_ring)
        self.index, self.commands, self.watched = index, memory.command_ring().ring, memory.watched
        self.done = table.done(0, index)
        self.replies = RingReplies(memory)
        self.unheard: deque[Frame] = deque()
        self.watching = threading.Lock()


class LocalLink(CommandLinks):
    def __init__(self, owner: Owner) -> None:
        super().__init__(owner)
        self.batching = True  # Workers that have had a command lately look for more by themselves.
        self._doorbell = self._queue_file = -1
        self._table: StatusTable | None = None
        self._streams: dict[int, _SharedStream] = {}
        """Replaced, and never changed. Empty once replies can no longer be read."""
        self._was_interrupted, self._turn_ends_s = False, 0.0

    def greet(self, stream: ByteStream, watch: Watch) -> int:
        stream.wait_readable(watch)
        with socket.socket(fileno=os.dup(stream.read_fd)) as sock:
            data, fds, flags, _ = socket.recv_fds(sock, 1 << 16, 3)
        if flags & socket.MSG_CTRUNC:
            for fd in fds:
                os.close(fd)
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        store_port = store_port_in(first_frame(data)[3]) if data else 0
        if len(fds) != 3:
            raise PeerClosed("its relay exited")
        (table_file, self._queue_file, self._doorbell), spec = fds, self._owner.spec
        for fd in fds:
            os.set_inheritable(fd, False)
        try:
            self._table = StatusTable(table_file, spec.nodes[0], spec.size)
        finally:
            os.close(table_file)
        self._listen(self._doorbell, self._answer_doorbell)
        return store_port

    def open_stream(self, index: int) -> Callable[[bytes], object]:
        with self._owner.results.lock:
            if self._table is None:
                return len
            stream = _SharedStream(index, self._table, self._queue_file)
            self._streams = {**self._streams, index: stream}
        self._announce(index)  # Last, so that a stream that cannot be mapped has not begun to open.
        return stream.commands.write

    def flush(self) -> None:
        for stream in self._streams.values():
            stream.commands.wake()

    def hurry(self, command: int, ranks: Ranks) -> None:
        """Watches for a moment, since waking the loop's thread and then this one takes far longer."""
        if (stream := self._streams.get(ranks.stream)) is None or not stream.watching.acquire(False):
            return self.flush()
        try:
            stream.watched[0] = 1
            if not ranks.mask:
                self.flush()
                stream.done.reached(command, _WATCH_NS)
            elif not all(stream.done.reached_by(rank, command, _GLANCE_NS) for rank in ranks.order):
                self.flush()
                all(stream.done.reached_by(rank, command, _WATCH_NS) for rank in ranks.order)
        finally:
            stream.watched[0] = 0
            stream.watching.release()
        # Covers every doorbell that workers left out meanwhile, whoever it was for.
        self._collect(stream)

    def _answer_doorbell(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._doorbell)
        self._collect()
        if self._owner.results.arriving and len(self._streams) > 1 and time.monotonic() > self._turn_ends_s:
            time.sleep(_HANDOVER_S)
            self._turn_ends_s = time.monotonic() + _TURN_S

    def _collect(self, only: _SharedStream | None = None) -> None:
        """Ctrl-C may land anywhere in here. The next call then hears the reply that was in hand again."""
        results = self._owner.results
        with results.lock:
            try:
                streams = self._streams.values()
                done = {}
                for stream in streams:
                    if not only or stream is only or self._was_interrupted:
                        done[stream.index] = stream.done.values()
                for stream in streams:
                    if stream is only or stream.replies.take_news() or stream.index in done:
                        unheard = stream.unheard
                        unheard += stream.replies.collect()
                        while unheard:
                            results.hear(unheard[0])
                            del unheard[0]
                for index, last in done.items():
                    results.acknowledge(index, 0, last)
                if self._was_interrupted:
                    results.advance_all()
                    self._was_interrupted = False
            except (ChannelError, MemoryError) as error:
                self._streams, self._table = {}, None
                self._owner.fault(ending_for(error, "the controller could not read replies", LinkFailed))
            except BaseException:
                self._was_interrupted = True
                self._owner.soon(self._collect)
                raise

    def tick(self) -> None:
        self._go_on()
        self.flush()
        self._collect()

    def close(self) -> None:
        super().close()
        for stream in self._streams.values():
            if stream.warming:
                stream.warming.join()
        # A closed session may be kept for a long time, and must not keep the shared memory with it.
        with self._owner.results.lock:
            self._streams, self._table = {}, None
        for fd in (self._doorbell, self._queue_file):
            if fd >= 0:
                os.close(fd)
