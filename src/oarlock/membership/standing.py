"""A worker's standing in its generation: its lease, and what it shows on the board."""

from __future__ import annotations

import contextlib
import math
import os
import socket
import time
from collections.abc import Iterator
from typing import NoReturn

import msgspec

from oarlock._native import slice_ns
from oarlock.errors import Cause, ChannelError, LinkFailed, SessionEnded
from oarlock.membership.board import BUSY_UNTIL_NS, LEASE_NS, PROGRESS, WAITING, Board
from oarlock.membership.messages import FROM_MONITOR, Failure, Fault, Knock, Spec, Wait
from oarlock.membership.timing import VERDICT_WAIT_S, now_ns
from oarlock.wire.frames import Decoder, unpack
from oarlock.wire.handshake import Hello
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import SLICE_S

_NOTICE_BYTES = 1 << 16


class Standing:
    def __init__(self, spec: Spec, rank: int, board: Board, relay: Mailbox, notice: int) -> None:
        self.spec, self.rank, self.board, self._relay = spec, rank, board, relay
        self.notice, self.size = notice, spec.size
        self.row = board.rows[rank - board.part.first]
        self.words = self.row.words
        self._head = board.head
        self._cause: Cause | None = None
        self.done = board.done(rank - board.part.first)
        self._pid = os.getpid()
        self._busy_until_ns: list[int] = []
        self.command = 0
        self.targets: frozenset[int] | None = None
        """Who got the current command, if not everybody."""

    def check(self) -> None:
        """Returns only while the lease holds. Raises `SessionEnded`."""
        if not self.done.leased() or self._cause:
            self._await_verdict()

    def finish(self, command: int) -> None:
        """Shows a command as done, which is what lets its result count. That too needs the lease."""
        while self._cause or not self.done.finish(command):
            self.end_if_forked(0)
            self._await_verdict()

    def end_if_forked(self, status: int) -> None:
        """A child that user code forked has come back into the runtime. It must not act as the worker."""
        if not self.is_original:
            os._exit(status)

    @property
    def is_original(self) -> bool:
        return os.getpid() == self._pid

    def _await_verdict(self) -> None:
        while not (cause := self._cause or self.board.cause()):
            lease_ns = self._head[LEASE_NS]
            if lease_ns > now_ns():
                return
            self.heed_notice()
            if not self._cause and lease_ns and now_ns() > lease_ns + VERDICT_WAIT_S * 1e9:
                self._cause = self.spec.store_lost("is frozen or cut off")
                # A relay that wakes now must not revive a worker that has already raised this.
                self.tell(Fault(self._cause))
            time.sleep(slice_ns() / 1e9)
        raise cause.error(self.spec.generation)

    def heed_notice(self) -> None:
        """Takes the verdict straight from the monitor, in case the relay is stopped. Any thread may call it.

        A host's workers share the connection, so each only peeks. The bytes stay after the store has gone.
        """
        with contextlib.suppress(OSError, ChannelError), socket.socket(fileno=os.dup(self.notice)) as sock:
            sock.setblocking(False)  # Or Python would wait for any default timeout that user code has set.
            for frame in Decoder().feed(sock.recv(_NOTICE_BYTES, socket.MSG_PEEK)):
                self._cause = self._cause or unpack(frame[3], FROM_MONITOR).cause

    def stall(self, wait: Wait) -> None:
        """Shows what this worker is blocked on, until `moved`, and checks the lease."""
        self.row.show_wait(wait)
        self.check()

    def moved(self) -> None:
        self.words[WAITING] = 0
        self.words[PROGRESS] += 1

    def tell(self, message: Failure | Knock | Fault) -> bool:
        """Tries to pass a message to the monitor, without blocking."""
        with contextlib.suppress(ChannelError):
            return self._relay.offer(Hello("note", body=msgspec.msgpack.encode(message)))
        return False

    def fail(self, text: str, kind: type[SessionEnded] = LinkFailed) -> NoReturn:
        """Ends the generation, and raises the first cause, which may be another."""
        text, host = f"{self.spec.name(self.rank)} {text}", self.board.part.host
        self.end(Cause.of(kind, text, rank=self.rank, host=host, command=self.command))

    def end(self, cause: Cause) -> NoReturn:
        """Offers `cause` to the monitor, and waits for the verdict, or for the lease to run out."""
        fault, told = Fault(cause), False
        while True:
            told = told or self.tell(fault)
            self.check()
            time.sleep(SLICE_S / 4)

    @contextlib.contextmanager
    def busy(self, timeout_s: float) -> Iterator[None]:
        if not 0 < timeout_s < math.inf:
            raise ValueError(f"busy needs a positive, finite number of seconds, not {timeout_s!r}")
        self.check()
        self._busy_until_ns.append(until_ns := min(now_ns() + int(timeout_s * 1e9), 1 << 62))
        try:
            self._show_busy()
            yield
        finally:
            self.words[PROGRESS] += 1
            self._busy_until_ns.remove(until_ns)
            self._show_busy()
        self.check()

    def _show_busy(self) -> None:
        """Threads' blocks overlap without nesting. Whoever may have shown a stale time looks again."""
        while self.words[BUSY_UNTIL_NS] != (until_ns := max(self._busy_until_ns, default=0)):
            self.words[BUSY_UNTIL_NS] = until_ns
