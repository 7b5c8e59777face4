"""One generation on one host: fans commands out, merges acknowledgements, and watches the workers.

The relay runs no user code and never blocks, so its reports go out whatever the workers are doing. It
renews the workers' lease only from pings that the monitor has answered.
"""

from __future__ import annotations

import contextlib
import os
import signal
import socket

from oarlock.errors import Cause, ChannelError, HostLost, LinkFailed, Refused, SessionEnded, WorkerLost
from oarlock.host.crew import Crew
from oarlock.host.forks import describe_exit, fork, on_child_exit
from oarlock.membership.board import Board
from oarlock.membership.commands import WINDOW_BYTES, Ack, Launched
from oarlock.membership.deputy import Deputy
from oarlock.membership.messages import (
    FORECASTS,
    FROM_MONITOR,
    TO_RELAY,
    Ended,
    Failure,
    Fault,
    Knock,
    Part,
    Report,
    Signs,
    Spec,
)
from oarlock.membership.replies import Replies
from oarlock.membership.service import Service
from oarlock.membership.timing import KILL_AFTER_S, PING_S, SILENCE_S, STORE_SILENCE_S, now_ns, now_s
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame, encode, pack, unpack
from oarlock.wire.handshake import Hello, dial, join_address, listen, split_address
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.memory_files import memory_file
from oarlock.wire.streams import SLICE_S, Stream, deadline

_MAX_FAILURES = 256
"""In one report. Only a skipped collective's cause needs them; the controller gets them all."""
_ALERT_S = 0.5
"""After a failure, reports are frequent for this long, since it may have skipped a collective."""


def run_relay(
    spec: Spec, part: Part, secret: bytes, interface: str, link: Stream, agent: Mailbox, shelf: Mailbox
) -> None:
    try:
        relay = Relay(spec, part, secret, interface, link, agent, shelf)
    except OSError as error:
        link.write([pack(Launched(refusal=str(error)))])
    else:
        relay.run()


class Relay:
    def __init__(
        self,
        spec: Spec,
        part: Part,
        secret: bytes,
        interface: str,
        link: Stream,
        agent: Mailbox,
        shelf: Mailbox,
    ) -> None:
        self._spec, self._part, self._secret, self._agent = spec, part, secret, agent
        self._loop = loop = Loop()
        on_child_exit(loop, self._reaped)
        memory = memory_file("oarlock-board")
        self._board = Board(memory, part, spec.size)
        self._doorbell = os.eventfd(0, os.EFD_NONBLOCK)
        self._crew = Crew(loop, spec, self._board, secret, self._doorbell, shelf)
        if not spec.store:
            self._start_store(interface)
        launched = pack(Launched(split_address(spec.store)[1]))
        if spec.direct:
            with socket.socket(fileno=os.dup(link.write_fd)) as sock:
                socket.send_fds(sock, [launched], [memory, self._doorbell])
        else:
            link.write([launched])
        os.close(memory)
        self._ring = self._board.command_ring().ring
        self._replies = Replies(self._board, self._crew.channels)
        self._controller = Connection(loop, Channel(link), lambda _: None, self._lose_controller)
        self._controller.on_drained = self._gather
        self._controller.set_reading(False)
        self._monitor: Connection | None = None
        self._workers: list[Connection] = []
        self._failures: list[Failure] = []
        self._deputy = Deputy()
        self._received_bytes = 0
        self._answered_at = self._agent_heard_at = now_s()
        self._alert_until = 0.0
        self._started = self._gathering = self._ended = False

    def _start_store(self, interface: str) -> None:
        with listen(interface, 0) as listener:
            fork(
                "oarlock-store",
                [listener.fileno()],
                lambda: Service(self._spec, listener, self._secret).run(),
            )
            self._spec.store = join_address(split_address(self._part.address)[0], listener.getsockname()[1])

    def run(self) -> None:
        loop, spec = self._loop, self._spec
        loop.on_readable(self._agent.fd, self._hear_agent)
        loop.on_readable(self._crew.notes.fd, self._hear_workers)
        try:
            watch = deadline(STORE_SILENCE_S, "connecting")
            notice, stream = (
                dial(spec.store, self._secret, Hello(route, spec.generation, self._part.first), watch)[0]
                for route in ("notice", "relay")
            )
        except (ChannelError, Refused, SessionEnded) as error:
            self._end(spec.store_lost(f"cannot be reached: {error}"))
        else:
            self._crew.notice = notice.read_fd
            lost = spec.store_lost("has died or been disconnected")
            self._monitor = Connection(loop, Channel(stream), self._hear_monitor, lambda _: self._end(lost))
            self._report()
        self._agent_lives()
        loop.every(PING_S, self._tick)
        self._deputy.serve(loop, self._end)
        loop.run()

    def _start_workers(self) -> None:
        """Forks one nursery a turn, so that reports keep going out on a crowded host."""
        if self._ended:
            return
        if len(self._crew.channels) < self._part.count:
            try:
                self._crew.start_some()
            except OSError as error:
                return self._fault(HostLost, f"could not start a worker: {error}")
            return self._loop.after(0, self._start_workers)
        if self._spec.transport != "auto":
            for channel in self._crew.channels:
                self._workers.append(Connection(self._loop, channel, lambda _: None, lambda _: None))
                self._workers[-1].set_reading(False)
        self._loop.on_readable(self._controller.channel.stream.read_fd, self._fan_out)
        if not self._spec.direct:
            self._gathering = True
            if not self._workers:
                self._board.warm_command_ring()
            self._loop.on_readable(self._doorbell, self._answer_doorbell)

    def _fan_out(self) -> None:
        """Copies bytes without decoding them: each worker checks the controller's own checksums."""
        try:
            if (data := self._controller.channel.stream.read()) == b"":
                raise ChannelError("the controller closed it")
        except ChannelError as error:
            self._controller.close()
            return self._lose_controller(error)
        if data and not self._ended:
            self._received_bytes += len(data)
            for worker in self._workers:
                worker.post(data)
            if not self._workers:
                self._ring.write(data)
                self._ring.wake()

    def _lose_controller(self, error: ChannelError) -> None:
        self._fault(LinkFailed, f"lost its link with the controller: {error}")

    def _answer_doorbell(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._doorbell)
        self._gather()

    def _gather(self) -> None:
        if self._ended or self._spec.direct or len(self._controller.channel.unsent) > WINDOW_BYTES:
            return
        try:
            frames, done = self._replies.collect() if self._gathering else ([], [0] * self._part.count)
        except ChannelError as error:
            return self._fault(LinkFailed, f"could not read a worker's reply: {error}")
        self._controller.post(
            b"".join([*(encode(*frame) for frame in frames), pack(Ack(done, self._received_bytes))])
        )

    def _tick(self) -> None:
        self._agent_lives()
        if now_s() - self._answered_at > STORE_SILENCE_S:
            self._end(self._spec.store_lost("is frozen or cut off"))
        self._report()
        self._gather()

    def _report(self) -> None:
        if self._monitor and not self._ended:
            sent_ns, workers = now_ns(), self._board.reports()[: len(self._crew.channels)]
            self._crew.printer.excuse(workers)
            # After the board, so that a command reported as done has its failure in the same report.
            self._hear_workers()
            self._monitor.post(pack(Report(sent_ns, workers, self._failures, now_s() - self._agent_heard_at)))
            self._failures = []
            self._deputy.hear_signs(signs := Signs.of(workers))
            if len(self._controller.channel.unsent) <= WINDOW_BYTES:
                self._controller.post(pack(signs))

    def _report_while_alert(self) -> None:
        self._report()
        if now_s() < self._alert_until:
            self._loop.after(SLICE_S, self._report_while_alert)
        else:
            self._alert_until = 0

    def _hear_workers(self) -> None:
        for _ in range(_MAX_FAILURES * 2):
            if not (letter := self._crew.notes.receive()):
                return
            if not isinstance(note := unpack(letter[0].body, TO_RELAY), Failure):
                self._tell_monitor(note)
            elif len(self._failures) < _MAX_FAILURES:
                self._failures.append(note)
                if not self._alert_until:
                    self._loop.after(SLICE_S, self._report_while_alert)
                self._alert_until = now_s() + _ALERT_S

    def _hear_monitor(self, frames: list[Frame]) -> None:
        for frame in frames:
            if isinstance(message := unpack(frame[3], FROM_MONITOR), Ended):
                return self._end(message.cause)
            self._deputy.hear_monitor(message.forecasts)
            self._answered_at = max(self._answered_at, message.sent_ns / 1e9)
            self._board.renew(message.sent_ns + int((SILENCE_S - message.controller_silent_s) * 1e9))
        if not self._started:
            self._started = True
            self._start_workers()

    def _hear_forecasts(self, frames: list[Frame]) -> None:
        self._deputy.forecasts = unpack(frames[-1][3], FORECASTS)
        for certain in (each for each in self._deputy.forecasts if not each.unless):
            self._tell_monitor(Fault(certain.cause))

    def _hear_agent(self) -> None:
        try:
            letter = self._agent.receive()
        except ChannelError:
            self._loop.on_readable(self._agent.fd, None)
            return self._fault(HostLost, "lost its agent, which has died")
        if letter and letter[0].route == "alive":
            self._agent_heard_at = float(letter[0].body)
        elif letter and letter[1]:
            hello, stream = letter[0], Stream(letter[1])
            if hello.route == "output":
                self._crew.printer.attach(stream, self._hear_forecasts)
            elif hello.route == "stack":
                self._crew.send_stack(hello.rank, stream)
            else:
                self._crew.mail[hello.rank].forward(hello, stream)

    def _reaped(self, pid: int, code: int) -> None:
        rank = None
        try:
            rank = self._crew.reaped(pid, code)
        except OSError as error:
            self._fault(HostLost, f"could not start a worker: {error}")
        if self._ended:
            self._leave_when_empty()
        elif rank is not None:
            report = self._board.reports()[rank - self._part.first]
            when = f"{'after' if report.idle else 'during'} command {report.command}"
            text = f"{self._spec.name(rank)} {describe_exit(code)} {when}"
            self._tell_monitor(
                Fault(Cause.of(WorkerLost, text, rank=rank, host=self._part.host, command=report.command))
            )

    def _tell_monitor(self, message: Knock | Fault) -> None:
        if self._monitor and not self._ended:
            self._monitor.post(pack(message))

    def _fault(self, kind: type[SessionEnded], text: str) -> None:
        host = self._part.host
        self._tell_monitor(Fault(Cause.of(kind, f"host {host} {text}", rank=self._part.first, host=host)))

    def _end(self, cause: Cause) -> None:
        if self._ended:
            return
        self._tell_monitor(Fault(cause))
        self._ended = True
        self._board.end(cause)
        self._controller.post(pack(Ended(cause)))
        self._loop.after(KILL_AFTER_S, self._crew.kill)
        self._loop.after(2 * KILL_AFTER_S, self._exit)
        self._loop.after(0, self._leave_when_empty)

    def _leave_when_empty(self) -> None:
        if not self._crew.is_empty:
            return
        self._crew.printer.drain()
        if self._crew.printer.backlog_bytes:
            self._loop.after(SLICE_S, self._leave_when_empty)
        else:
            self._exit()

    def _exit(self) -> None:
        if not self._agent_lives():
            # Nobody else is left to kill what user code started.
            self._loop.after(PING_S, lambda: os.killpg(0, signal.SIGKILL))
        else:
            self._loop.stop()

    def _agent_lives(self) -> bool:
        try:
            self._agent.offer(Hello("alive", body=self._spec.store.encode()))
        except ChannelError:
            return False
        return True
