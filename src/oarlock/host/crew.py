"""A relay's workers: forks them, wires them up, and passes on what they print."""

from __future__ import annotations

import contextlib
import os
import signal
import sys
from collections.abc import Callable
from functools import partial
from typing import TextIO

from oarlock.host.forks import Forwarder, fork
from oarlock.membership.board import BEAT_NS, IDLE, PYTHON_BEAT_NS, Board
from oarlock.membership.commands import OUTPUT
from oarlock.membership.messages import Spec
from oarlock.membership.timing import now_ns
from oarlock.wire.channel import Channel
from oarlock.wire.frames import encode
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import Stream, pipe_pair, tcp_pair
from oarlock.worker.main import Berth, run_worker

_MAX_OUTPUT_BYTES = 1 << 20


def _text_file(fd: int) -> TextIO:
    return open(fd, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)


class Crew:
    def __init__(
        self, loop: Loop, spec: Spec, board: Board, secret: bytes, doorbell: int, shelf: Mailbox
    ) -> None:
        self._loop, self._spec, self._board, self._secret, self._doorbell = (
            loop,
            spec,
            board,
            secret,
            doorbell,
        )
        self._shelf = shelf
        self.notes, self._notes_in = Mailbox.pair()
        pairs = {rank: Mailbox.pair() for rank in board.part.ranks}
        self._inboxes = {rank: pair[0] for rank, pair in pairs.items()}
        self.mail = {rank: Forwarder(loop, pair[1]) for rank, pair in pairs.items()}
        self.ranks: dict[int, int] = {}
        """Of the living workers, by pid."""
        self.channels: list[Channel] = []
        self.printer = Printer(loop)

    def start_next(self) -> None:
        row = self._board.rows[len(self.channels)]
        ours, theirs = (tcp_pair if self._spec.transport == "tcp" else pipe_pair)()
        neighbours = {rank: forwarder.mailbox for rank, forwarder in self.mail.items()}
        inbox = self._inboxes.pop(row.rank)
        berth = Berth(
            self._spec,
            row.rank,
            self._secret,
            self._board,
            theirs,
            theirs,
            self._doorbell,
            inbox,
            self._notes_in,
            self._shelf,
            neighbours,
        )
        (out, out_end), (err, err_end) = os.pipe(), os.pipe()

        def main() -> None:
            for fd, end in enumerate((os.open(os.devnull, os.O_RDONLY), out_end, err_end)):
                os.dup2(end, fd)
                os.close(end)
            sys.stdout, sys.stderr = _text_file(1), _text_file(2)
            run_worker(berth)

        row.words[BEAT_NS] = row.words[PYTHON_BEAT_NS] = now_ns()
        row.words[IDLE] = 1
        pid = fork(f"oarlock-rank{row.rank}", [*berth.fds(), out_end, err_end], main, dies_with_parent=True)
        self.ranks[pid] = row.rank
        self.channels.append(Channel(ours))
        theirs.close()
        inbox.close()
        for fd, source, end in ((1, out, out_end), (2, err, err_end)):
            os.close(end)
            self.printer.add(row.rank, fd, Stream([source]))

    def kill(self) -> None:
        for pid in self.ranks:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


class Printer:
    """Sends workers' output to the controller. While that is behind, workers that print are slowed."""

    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._sources: dict[Stream, Callable[[], bool]] = {}
        self._link: Connection | None = None

    @property
    def backlog_bytes(self) -> int:
        return len(self._link.channel.unsent) if self._link and self._link.open else 0

    def add(self, rank: int, fd: int, source: Stream) -> None:
        self._sources[source] = partial(self._read, rank, fd, source)
        if self._link:
            self._loop.on_readable(source.read_fd, self._sources[source])

    def attach(self, stream: Stream) -> None:
        self._link = Connection(self._loop, Channel(stream), lambda _: None, lambda _: self._listen(True))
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
