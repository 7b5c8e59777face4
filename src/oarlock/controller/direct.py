"""The port of a session on this machine: the controller shares the rings, and the relay is off the path."""

from __future__ import annotations

import contextlib
import marshal
import os
import socket
import threading

from msgspec import Struct

from oarlock._native import Counters, Ring, unpin
from oarlock.controller.ports import Owner, Ports, store_port_in
from oarlock.controller.ranks import Ranks
from oarlock.errors import Cause, ChannelError, LinkFailed, PeerClosed
from oarlock.membership.board import WATCHED, Board
from oarlock.membership.commands import OFFERED
from oarlock.wire.frames import Decoder, Frame
from oarlock.wire.streams import Stream, Watch

_WATCH_NS = 1_000_000
"""How long a caller watches for its own answer before it leaves that to the loop's thread and sleeps."""
_GLANCE_NS = 15_000
"""Some ranks that are still looking for work answer within this, and then the rest need not be woken."""


class _Shared(Struct):
    """Workers write their replies and then mark a command done, so these are read in the opposite order."""

    commands: Ring
    done: Counters
    replies: tuple[Ring, ...]
    head: memoryview
    offer: memoryview


class DirectPort(Ports):
    def __init__(self, owner: Owner) -> None:
        super().__init__(owner)
        self.batching = True  # Workers that have had a command lately look for more by themselves.
        self._doorbell = -1
        self._shared: _Shared | None = None
        self._watching = threading.Lock()
        self._unheard = False
        """Whether a thread may have taken replies from the rings that the results do not show yet."""

    def greet(self, stream: Stream, watch: Watch) -> int:
        stream.wait_readable(watch)
        with socket.socket(fileno=os.dup(stream.read_fd)) as sock:
            data, fds, _, _ = socket.recv_fds(sock, 1 << 16, 2)
        store_port = store_port_in(Decoder().feed(data)[0][3]) if data else 0
        if len(fds) != 2:
            raise PeerClosed("its relay exited, or this process has run out of file descriptors")
        (memory, self._doorbell), spec = fds, self._owner.spec
        os.set_inheritable(self._doorbell, False)
        try:
            board = Board(memory, spec.parts[0], spec.size)
        finally:
            os.close(memory)
        board.warm_command_ring()
        ring = board.command_ring().ring
        replies = tuple(board.reply_ring(index).ring for index in range(spec.size))
        self.write, self.expect = ring.write, ring.expect
        self._shared = _Shared(ring, board.done(), replies, board.head, board.rows[0].offer)
        self.ear.add(self._doorbell, self._answer_doorbell)
        return store_port

    def flush(self) -> None:
        if (shared := self._shared) is not None:
            shared.commands.wake()

    def hurry(self, command: int, ranks: Ranks) -> bool:
        """Watches for a moment, since waking the loop's thread and then this one takes far longer."""
        if (shared := self._shared) is None or not self._watching.acquire(False):
            self.flush()
            return False
        try:
            shared.head[WATCHED] = 1
            if not ranks.mask:
                shared.commands.wake()
                shared.done.reached(command, _WATCH_NS)
            elif not all(shared.done.reached_by(rank, command, _GLANCE_NS) for rank in ranks.order):
                shared.commands.wake()
                all(shared.done.reached_by(rank, command, _WATCH_NS) for rank in ranks.order)
        finally:
            shared.head[WATCHED] = 0
            self._watching.release()
        # Covers every ring that workers left out meanwhile, whoever it was for.
        return self._collect()

    def watch(self, command: int) -> Frame | None:
        if (shared := self._shared) is None or not shared.done.reached(command, _WATCH_NS):
            return None
        results = self._owner.results
        if shared.commands.drained(shared.replies) and not self._unheard:
            results.watched = command
        elif not self._collect():
            return None
        if frame := unpin(shared.offer, command):
            return frame
        offered, payload = results.offer
        return (OFFERED, 0, command, marshal.loads(payload)) if offered == command else None

    def _answer_doorbell(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._doorbell)
        self._collect()

    def _collect(self) -> bool:
        """Returns whether replies could be read."""
        results = self._owner.results
        with results.lock:
            if (shared := self._shared) is None:
                return False
            try:
                self._unheard, done = True, shared.done.values()
                for frame in shared.commands.gather(shared.replies):
                    results.hear(frame)
                results.acknowledge(0, done)
                self._unheard = False
            except BaseException as error:
                # Even Ctrl-C: an error that was read and dropped here would let a failed command pass.
                self._shared = None
                self._owner.fault(Cause.of(LinkFailed, f"the controller could not read replies: {error!r}"))
                if not isinstance(error, ChannelError):
                    raise
                return False
            return True

    def tick(self, elapsed_s: float) -> None:
        self._collect()

    def close(self) -> None:
        super().close()
        # A closed session may be kept for a long time, and must not keep the shared memory with it.
        with self._owner.results.lock:
            self._shared = None
        self.write, self.expect = len, bool
        if self._doorbell >= 0:
            os.close(self._doorbell)
