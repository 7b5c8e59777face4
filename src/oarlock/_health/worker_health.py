"""A worker process's place in its generation: its heartbeats, its lease and its ending.

Once any thread has seen the end, every thread raises that same cause. A worker outlives its relay for long
enough to raise it.
"""

from __future__ import annotations

import contextlib
import math
import os
import select
import time
from collections.abc import Callable

import msgspec

from oarlock import _native
from oarlock._health.bulk_work import BulkWork
from oarlock._health.causes import relay_lost
from oarlock._health.lease import LeaseHolder, explain_hangup
from oarlock._health.link_meter import LinkMeter
from oarlock._health.spans import SpanFile
from oarlock._health.status_table import (
    BEAT_NS,
    EXIT_AT_NS,
    IS_ENDING,
    PUSH_IS_STARVED,
    PYTHON_BEAT_NS,
    StatusTable,
)
from oarlock._io.byte_stream import ByteStream
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import FrameDecoder, unpack
from oarlock._io.handshake import Hello
from oarlock._os.limits import exhaustion
from oarlock._os.threads import start_thread
from oarlock._protocol.health import FROM_MONITOR, Failure, Fault
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import GRANT_S, PING_S, now_ns, now_s
from oarlock.errors import Cause, ChannelError, OutOfResources, ResourceExhausted

_PYTHON_BEAT_S = 0.5
_SCARCE_GIL_S = 0.02
"""A beat that is this late has waited for a call that keeps the GIL."""
_VERDICT_BYTES = 1 << 16


class WorkerHealth:
    """`verdicts` is a connection on which the monitor sends its verdict, in case the relay is stopped."""

    __slots__ = ("__dict__", "__weakref__", "cause")  # Native code reads it for every command.

    def __init__(
        self,
        spec: Spec,
        rank: int,
        table: StatusTable,
        relay: FdSocket,
        verdicts: ByteStream,
        spans: SpanFile,
    ) -> None:
        self.spec, self.rank, self.table, self.pid = spec, rank, table, os.getpid()
        self._relay, self._verdicts, self.span_file = relay, verdicts, spans
        self._words = table.row(rank, 0).words
        self._holder = LeaseHolder(spec, now_s(), hears_store=False)
        self.cause: Cause | None = None
        self.link_meter, self.bulk = LinkMeter(now_s()), BulkWork(table, rank)
        self.pushes_in_hand: dict[object, float] = {}
        """For each push that does not wait for its link: since when this worker has not answered it."""
        self.has_jobs: Callable[[], bool] = bool
        """Whether the caller's command has threads or jobs that have not finished."""
        self.on_end: Callable[[], object] = lambda: None
        """Called on a thread of its own, which has nothing else to do by then."""

    def start_heartbeats(self) -> None:
        native = self._words[BEAT_NS:], self.table.head[EXIT_AT_NS:], int(PING_S * 1000)
        try:
            start_thread("oarlock-heartbeat", _native.beat, *native)
            start_thread("oarlock-health", self._beat_in_python)
        except ResourceExhausted as error:
            self.end_if_exhausted(error, "start")

    def end_if_exhausted(self, error: BaseException, action: str) -> None:
        """Returns unless `error` means that a resource has run out. Then it raises the monitor's verdict."""
        if shortage := exhaustion(error, "it"):
            text, host = f"{self.spec.name(self.rank)} could not {action}: {shortage}", self.table.node.host
            fault, told = Fault(Cause.of(OutOfResources, text, rank=self.rank, host=host)), False
            while True:
                told = told or self.tell(fault)
                self.await_lease()
                time.sleep(_native.slice_ns() / 1e9)

    def _beat_in_python(self) -> None:
        poller = select.poll()
        poller.register(self._verdicts.read_fd, select.POLLIN)
        poller.register(self._relay.fd, select.POLLHUP)
        while not (self.cause or self.table.cause()):
            late_s = (now_ns() - self._words[PYTHON_BEAT_NS]) / 1e9 - _PYTHON_BEAT_S
            self._words[PUSH_IS_STARVED] = late_s > _SCARCE_GIL_S and self._owes_a_push_an_answer()
            self._words[PYTHON_BEAT_NS] = now_ns()
            with contextlib.suppress(MemoryError):
                if self.link_meter.sample(now_s()):
                    self.table.show_flows(self.rank, self.link_meter.flows)
            for fd, _ in poller.poll(_PYTHON_BEAT_S * 1000):
                poller.unregister(fd)
                self._peek_at_verdict()
                if fd == self._relay.fd:
                    self._give_up(explain_hangup(self.table.lease(), relay_lost(self.table.node), now_s()))
        self.on_end()

    def _owes_a_push_an_answer(self) -> bool:
        with contextlib.suppress(MemoryError):
            return (
                min(self.pushes_in_hand.copy().values(), default=math.inf) < time.monotonic() - _PYTHON_BEAT_S
            )
        return False

    def _peek_at_verdict(self) -> None:
        """A host's workers share the connection, so each only peeks. The bytes outlast the store."""
        with contextlib.suppress(ChannelError, MemoryError):
            for frame in FrameDecoder().feed(self._verdicts.peek(_VERDICT_BYTES)):
                self._end(unpack(frame[3], FROM_MONITOR).cause)

    def _give_up(self, cause: Cause) -> None:
        """For an ending that the store may not know of. Its lease must lapse first."""
        if not (self.cause or self.table.cause()):
            self.table.head[IS_ENDING] = 1
            time.sleep(GRANT_S)
            self._peek_at_verdict()
        self._end(cause)

    def _end(self, cause: Cause) -> None:
        if not self.cause:
            self.cause = self.table.cause() or cause
            self.table.revoke(self.cause)

    def await_lease(self) -> None:
        """Blocks until commands may run, or raises `SessionEnded`."""
        while not (cause := self.cause or self.table.cause()):
            now = now_s()  # Before reading, so that a pause of this thread is not held against the lease.
            if (lease := self.table.lease()).run_until_ns > now * 1e9:
                return
            self._peek_at_verdict()
            self._holder.renew(lease, now)
            if not self.cause and (expiry := self._holder.tick(now)):
                self._give_up(expiry)
                self.tell(Fault(expiry))
            elif not self.cause:
                time.sleep(_native.slice_ns() / 1e9)
        raise cause.error(self.spec.generation)

    def tell(self, message: Failure | Fault) -> bool:
        """Tries to pass a message to the monitor, without blocking."""
        with contextlib.suppress(ChannelError):
            return self._relay.try_send(Hello("note", body=msgspec.msgpack.encode(message)))
        return False
