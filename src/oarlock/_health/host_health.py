"""A relay's part in failure detection: it reports the status table, and writes the host's lease into it.

Until the end it never blocks once connected, so reports go out whatever the workers are doing.
"""

from __future__ import annotations

import time
from collections.abc import Callable

from msgspec.structs import replace

from oarlock._health import causes
from oarlock._health.lease import LeaseHolder
from oarlock._health.status_table import FED_NS, IS_ENDING, REPLIES_OWED_NS, StatusTable
from oarlock._io.byte_stream import SLICE_S, ByteStream, deadline
from oarlock._io.channel import Channel
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.handshake import Hello, dial
from oarlock._io.loop import Connection, Loop
from oarlock._io.outages import tend_links_on
from oarlock._protocol.health import FROM_MONITOR, TO_RELAY, Ended, Failure, Fault, Grant, HostReport, Stack
from oarlock._protocol.pace import HostPace
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import GRANT_S, PING_S, STORE_SILENCE_S, now_ns, now_s
from oarlock.errors import Cause, ChannelError, LinkFailed, Refused, SessionEnded, WorkerLost, clip

_MAX_FAILURES = 256
"""In one report. Only a skipped collective's cause needs them; the controller gets them all."""
_ALERT_S = 0.5
"""After a failure, reports are frequent for this long, since it may have skipped a collective."""


class HostHealth:
    """`notes` brings workers' messages. `read_stack` gets a rank, a stream, and a callback for its stack.

    `on_start` is called when the first lease has come, and `on_end` once, when the generation is over here.
    """

    def __init__(
        self,
        loop: Loop,
        spec: Spec,
        table: StatusTable,
        notes: FdSocket,
        secret: bytes,
        on_start: Callable[[], object],
        on_end: Callable[[Cause], object],
        read_stack: Callable[[int, int, Callable[[str], None]], object],
    ) -> None:
        self._loop, self._spec, self._table, self._notes, self._secret = loop, spec, table, notes, secret
        self._on_start, self._on_end, self._read_stack = on_start, on_end, read_stack
        self._holder = LeaseHolder(spec, now_s())
        self._monitor: Connection | None = None
        self._failures: list[Failure] = []
        self._agent_beat_ns, self._alert_until = now_ns(), 0.0
        self._started, self._granted_until = False, 0.0
        self.cause: Cause | None = None
        self.pace = HostPace()
        """The relay's latest sample."""
        self.verdicts = ByteStream([])
        """For workers to inherit, once `connect` has returned."""

    def connect(self) -> None:
        """Blocks while it dials the store. If that fails, the generation ends.

        It reports between its two dials, since far away they would together outlast the limit on silence.
        """
        try:
            stream = self._dial("relay")
            self._holder = holder = LeaseHolder(self._spec, now_s())
            self._monitor = Connection(
                self._loop,
                Channel(stream),
                self._hear_monitor,
                lambda _: self.end(holder.lose_store(now_s())),
            )
            self._report()
            self.verdicts = self._dial("verdict")
        except (ChannelError, Refused, SessionEnded) as error:
            return self.end(self._spec.store_lost(f"cannot be reached: {error}"))
        self._loop.on_readable(self._notes.fd, self._hear_workers)
        self._loop.every(PING_S, self._tick)
        tend_links_on(self._loop, PING_S / 2)
        self._report()

    def _dial(self, route: str) -> ByteStream:
        hello = Hello(route, self._spec.generation, self._table.node.first)
        return dial(self._spec.store, self._secret, hello, deadline(STORE_SILENCE_S, "connecting"))[0]

    def hear_agent(self, agent_time_s: float) -> None:
        """The time at which the agent sent a heartbeat, on this host's clock."""
        self._agent_beat_ns = int(agent_time_s * 1e9)

    def fault(self, kind: type[SessionEnded], text: str) -> None:
        """Offers the monitor a cause. `text` is the rest of a sentence about this host."""
        self._tell(Fault(causes.of_host(self._table.node, kind, text)))

    def hear_death(self, cause: Cause) -> None:
        """Of the agent or the controller. The workers are told even if the store is lost as well."""
        self._tell(Fault(cause))
        self._holder.hear_death(cause, now_s())

    def lose_worker(self, rank: int, how: str, returncode: int) -> None:
        streams = next((each.streams for each in self._table.reports() if each.rank == rank), [])
        when, command = "as it started", 0
        if streams:
            report = min(streams, key=lambda each: each.idle)
            when, command = f"{'after' if report.idle else 'during'} command {report.command}", report.command
            when += f" of stream {report.stream}" if report.stream else ""
        text, host = f"{self._spec.name(rank)} {how} {when}", self._table.node.host
        self._tell(
            Fault(Cause.of(WorkerLost, text, rank=rank, host=host, command=command, returncode=returncode))
        )

    def end(self, cause: Cause) -> None:
        if not self.cause:
            self._tell(Ended(cause))
            time.sleep(max(self._granted_until - now_s(), 0))
            self.cause = cause
            self._table.end(cause)
            self._on_end(cause)

    def _tell(self, message: HostReport | Fault | Ended | Stack | Grant) -> None:
        if self._monitor and not self.cause:
            self._monitor.post(pack(message))

    def _tick(self) -> None:
        if cause := self._holder.tick(now_s()):
            self.end(cause)
        self._report()

    def _report(self) -> None:
        if not self.cause:
            workers, sent_ns = self._table.reports(), now_ns()
            # After the table, so that a command reported as done has its failure in the same report.
            self._hear_workers()
            renewed_ns = int(self._holder.renewed_at * 1e9)
            link = self._silent_link(sent_ns)
            fed_ns = self._table.head[FED_NS:].tolist()
            self._tell(
                HostReport(
                    sent_ns, workers, self._failures, self._agent_beat_ns, renewed_ns, link, fed_ns, self.pace
                )
            )
            self._failures = []

    def _silent_link(self, now: int) -> tuple[Cause, int] | None:
        table = self._table
        store_ns, rank = min((row.store_owes_since_ns(now), row.rank) for row in table.rows)
        if 0 < (replies_ns := table.head[REPLIES_OWED_NS]) < store_ns:
            return causes.of_host(table.node, LinkFailed, "is missing a worker's reply"), replies_ns
        return (causes.unanswered(self._spec, self._spec.name(rank)), store_ns) if store_ns < now else None

    def _report_while_alert(self) -> None:
        self._report()
        if now_s() < self._alert_until:
            self._loop.after(SLICE_S, self._report_while_alert)
        else:
            self._alert_until = 0

    def _hear_workers(self) -> None:
        for _ in range(_MAX_FAILURES * 2):
            if not (received := self._notes.receive()):
                return
            if not isinstance(note := unpack(received[0].body, TO_RELAY), Failure):
                self._tell(note)
            elif len(self._failures) < _MAX_FAILURES:
                self._failures.append(note)
                if not self._alert_until:
                    self._loop.after(SLICE_S, self._report_while_alert)
                self._alert_until = now_s() + _ALERT_S

    def _hear_monitor(self, frames: list[Frame]) -> None:
        for frame in frames:
            if isinstance(message := unpack(frame[3], FROM_MONITOR), Ended):
                self._granted_until = 0
                return self.end(message.cause)
            if isinstance(message, Stack):
                self._send_stack(message)
            elif isinstance(message, Grant):
                self._granted_until = now_s() + GRANT_S
                if not self._table.head[IS_ENDING]:
                    self._tell(message)
            else:
                self._holder.renew(message, now_s())
        self._table.renew(self._holder.lease)
        if not self._started and not self.cause:
            self._started = True
            self._on_start()

    def _send_stack(self, request: Stack) -> None:
        self._read_stack(
            request.rank, request.stream, lambda text: self._tell(replace(request, text=clip(text)))
        )
