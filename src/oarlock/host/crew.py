"""A relay's workers: forks them, wires them up, and passes on what they print.

A fork takes milliseconds, so the relay forks a few nurseries, which fork the workers side by side and then
exit, so that the relay adopts them. A nursery beats for the workers that it has yet to fork. Its last worker
starts only once adopted, and the rest at once. So when all have joined, all are the relay's children.
"""

from __future__ import annotations

import contextlib
import math
import os
import select
import signal
import sys
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import TextIO

from oarlock._native import stretch_slice
from oarlock.collectives.arena import create_arena
from oarlock.errors import ChannelError
from oarlock.host.forks import Forwarder, adopt_orphans, describe_exit, die_with, fork
from oarlock.machine import usable_cores
from oarlock.membership.board import BEAT_NS, CORES, IDLE, JOINED, PID, PYTHON_BEAT_NS, Board, Row
from oarlock.membership.commands import OUTPUT
from oarlock.membership.messages import Spec, WorkerReport
from oarlock.membership.timing import now_ns
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame, encode, pack
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import Stream, pipe_pair, tcp_pair
from oarlock.worker.main import STACK_SIGNAL, Berth, run_worker

_MAX_OUTPUT_BYTES = 1 << 20
_STACK_S = 0.2
_WORKERS_A_CORE = 32
"""With more than this, waits look around less often."""
_NAPS = 20
"""Between commands, where each worker has a core to itself."""


def _text_file(fd: int) -> TextIO:
    return open(fd, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)


class Crew:
    def __init__(
        self, loop: Loop, spec: Spec, board: Board, secret: bytes, doorbell: int, shelf: Mailbox
    ) -> None:
        self._loop, self._spec, self._board = loop, spec, board
        self._secret, self._doorbell, self._shelf = secret, doorbell, shelf
        self._cores = board.head[CORES] = usable_cores()
        self._arena = create_arena(board.part.count)
        self.notes, self._notes_in = Mailbox.pair()
        pairs = {rank: Mailbox.pair() for rank in board.part.ranks}
        self._inboxes = {rank: pair[0] for rank, pair in pairs.items()}
        self.mail = {rank: Forwarder(loop, pair[1]) for rank, pair in pairs.items()}
        self._neighbours = {rank: pair[1] for rank, pair in pairs.items()}
        self._ranks: dict[int, int] = {}
        """Of the living workers, by pid."""
        self._nurseries: dict[int, list[Row]] = {}
        adopt_orphans()
        self.notice = -1
        """The monitor's connection to the workers. Set before any starts."""
        self.channels: list[Channel] = []
        self.printer = Printer(loop)
        readable, self._stacks_in = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._stacks, self._askers = Stream([readable]), deque[tuple[int, Stream]]()

    def _streams(self, index: int) -> tuple[Stream, Stream, Stream]:
        """The relay's end, and a worker's ends for commands and for replies."""
        if self._spec.transport == "auto":
            commands = self._board.command_ring()
            commands.naps = _NAPS if self._board.part.count < self._cores else 0
            return self._board.reply_ring(index), commands, self._board.reply_ring(index)
        ours, theirs = (tcp_pair if self._spec.transport == "tcp" else pipe_pair)()
        return ours, theirs, theirs

    def start_some(self) -> None:
        """Forks the next nursery. Each has one worker fewer than the last, so that all finish together."""
        rows = self._board.rows[len(self.channels) :]
        rows, relay = rows[: round(math.sqrt(2 * len(rows)))], os.getpid()

        def show_life(start: int = 0) -> None:
            for row in rows[start:]:
                row.words[BEAT_NS] = row.words[PYTHON_BEAT_NS] = now_ns()

        def nurse() -> None:
            for index, (row, (fds, main)) in enumerate(zip(rows, births, strict=True)):
                show_life(index)
                guardian = relay if row is rows[-1] else 0
                try:
                    row.words[PID] = fork(f"oarlock-rank{row.rank}", fds, main, guardian=guardian)
                except OSError as error:
                    os._exit(error.errno or 1)

        with contextlib.ExitStack() as theirs:
            show_life()
            births = [self._prepare(row, theirs) for row in rows]
            kept = {fd for fds, _ in births for fd in fds}
            self._nurseries[fork("oarlock-nursery", kept, nurse, guardian=relay)] = rows

    def _prepare(self, row: Row, theirs: contextlib.ExitStack) -> tuple[list[int], Callable[[], None]]:
        """A worker's descriptors, and what it runs. `theirs` gets the ends that the relay must close."""
        ours, commands, replies = self._streams(len(self.channels))
        inbox = self._inboxes.pop(row.rank)
        berth = Berth(
            self._spec,
            row.rank,
            self._secret,
            self._board,
            commands,
            replies,
            self._arena,
            self._doorbell,
            self._stacks_in,
            self.notice,
            inbox,
            self._notes_in,
            self._shelf,
            self._neighbours,
            partial(die_with, os.getpid()),
        )
        (out, out_end), (err, err_end) = os.pipe(), os.pipe()

        def main() -> None:
            for fd, end in enumerate((os.open(os.devnull, os.O_RDONLY), out_end, err_end)):
                os.dup2(end, fd)
                os.close(end)
            sys.stdout, sys.stderr = _text_file(1), _text_file(2)
            stretch_slice(-(-self._board.part.count // (_WORKERS_A_CORE * self._cores)))
            run_worker(berth)

        row.words[IDLE] = 1
        self.channels.append(Channel(ours))
        theirs.callback(commands.close)
        theirs.callback(inbox.close)
        for fd, source, end in ((1, out, out_end), (2, err, err_end)):
            theirs.callback(os.close, end)
            self.printer.add(row.rank, fd, Stream([source]))
        return [*berth.fds(), out_end, err_end], main

    @property
    def is_empty(self) -> bool:
        return not self._ranks and not self._nurseries

    def reaped(self, pid: int, code: int) -> int | None:
        """The rank of the child, if it was a worker. Raises `OSError` if it was a nursery that failed.

        A nursery is reaped before its workers, which become the relay's children only as it exits.
        """
        rows = self._nurseries.pop(pid, [])
        self._ranks.update((row.words[PID], row.rank) for row in rows if row.words[PID])
        if rows and code:
            raise OSError(os.strerror(code) if code > 1 else f"its nursery {describe_exit(code)}")
        return self._ranks.pop(pid, None)

    def send_stack(self, rank: int, asker: Stream) -> None:
        """Answers with a worker's Python stacks. A signal handler writes them, so no GIL is needed."""
        self._askers.append((rank, asker))
        if len(self._askers) == 1:
            self._ask_for_stack()

    def _ask_for_stack(self) -> None:
        self._stacks.read()
        for pid, rank in self._ranks.items():
            # Before it has a handler, the signal would kill the worker.
            if rank == self._askers[0][0] and self._board.rows[rank - self._board.part.first].words[JOINED]:
                os.kill(pid, STACK_SIGNAL)
        self._loop.after(_STACK_S, self._answer_with_stack)

    def _answer_with_stack(self) -> None:
        text = (self._stacks.read() or b"The worker is frozen, or has not started.").decode(errors="replace")
        with contextlib.closing(self._askers.popleft()[1]) as asker, contextlib.suppress(ChannelError):
            asker.write([pack(text)])
        if self._askers:
            self._ask_for_stack()

    def kill(self) -> None:
        for pid in (*self._nurseries, *self._ranks):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


class Printer:
    """Sends workers' output to the controller. While that is behind, workers that print are slowed."""

    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._sources: dict[Stream, Callable[[], bool]] = {}
        self._link: Connection | None = None
        self._ranks: dict[Stream, int] = {}
        self._held_back = Counter[int]()

    @property
    def backlog_bytes(self) -> int:
        return len(self._link.channel.unsent) if self._link and self._link.open else 0

    def excuse(self, reports: list[WorkerReport]) -> None:
        """A worker whose output is held back may be waiting on the runtime, so that counts as progress."""
        if self.backlog_bytes:
            poller, ranks = select.poll(), {source.read_fd: self._ranks[source] for source in self._sources}
            for fd in ranks:
                poller.register(fd, select.POLLIN)
            self._held_back.update(ranks[fd] for fd, _ in poller.poll(0))
        for report in reports:
            report.progress += self._held_back[report.rank]

    def add(self, rank: int, fd: int, source: Stream) -> None:
        self._ranks[source] = rank
        self._sources[source] = partial(self._read, rank, fd, source)
        if self._link:
            self._loop.on_readable(source.read_fd, self._sources[source])

    def attach(self, stream: Stream, hear: Callable[[list[Frame]], None]) -> None:
        """`hear` gets what the controller sends the other way."""
        if self._link:
            return stream.close()
        self._link = Connection(self._loop, Channel(stream), hear, lambda _: self._listen(True))
        self._link.on_drained = lambda: self._listen(True)
        self._listen(True)

    def _listen(self, listening: bool) -> None:
        for source, read in self._sources.items():
            self._loop.on_readable(source.read_fd, read if listening else None)

    def _read(self, rank: int, fd: int, source: Stream) -> bool:
        data = source.read()
        if data and self._link:
            self._link.post(encode(OUTPUT, rank, fd, data))
            if self.backlog_bytes > _MAX_OUTPUT_BYTES:
                self._listen(False)
        elif data == b"":
            self._loop.on_readable(source.read_fd, None)
            del self._sources[source]
            source.close()
        return bool(data)

    def drain(self) -> None:
        for read in list(self._sources.values()):
            read()
