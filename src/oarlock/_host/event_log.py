"""What happened on this host: the agent's log, and the recent endings that `status` and `logs` show.

No line blocks the agent. A file or a terminal cannot say whether a write would wait, so a child writes there.
"""

from __future__ import annotations

import contextlib
import os
import select
import signal
import socket
import stat
import time
from collections import deque
from collections.abc import Callable

from oarlock._host.processes import fork
from oarlock._protocol.agent import Ending
from oarlock._protocol.spec import Node, Spec
from oarlock.errors import Cause

MAX_ENDINGS = 50
_MAX_CAUSE_CHARS = 500
_STDERR = 2
_LAST_LINES_S = 2.0
"""How long an agent that exits waits for its log."""


class EventLog:
    def __init__(self, *, quiet: bool) -> None:
        """A `quiet` agent shares its standard error with a controller, and logs only its own faults."""
        self._quiet, self._skipped = quiet, 0
        self.endings: deque[Ending] = deque(maxlen=MAX_ENDINGS)
        self.outputs: dict[str, dict[int, bytes]] = {}
        """By generation and rank, the last that workers printed."""
        self.on_ending: Callable[[], object] = bool
        self._writer: socket.socket | None = None
        mode = os.fstat(_STDERR).st_mode
        self._needs_writer = stat.S_ISREG(mode) or os.isatty(_STDERR)
        if self._needs_writer and not quiet:  # Later, there may be no room for it.
            with contextlib.suppress(OSError):
                self._start_writer()

    def started(self, spec: Spec, node: Node, controller: str) -> None:
        ranks = f"ranks {node.first} to {node.ranks[-1]} of {spec.size}"
        self.note(f"{_title(spec)} started: {ranks}, for controller {controller}")

    def ended(self, spec: Spec, controller: str, cause: Cause, output: dict[int, bytes]) -> None:
        text = cause.text[:_MAX_CAUSE_CHARS]
        self.endings.append(
            Ending(spec.generation, spec.session_name, controller, cause.kind, text, time.time())
        )
        self.keep_outputs({spec.generation: output})
        self.on_ending()
        self.note(f"{_title(spec)} ended: {cause.kind}: {text}")

    def keep_outputs(self, more: dict[str, dict[int, bytes]]) -> None:
        """Each goes with its ending."""
        known = self.outputs | more
        self.outputs = {
            each.generation: known[each.generation] for each in self.endings if known.get(each.generation)
        }

    def note(self, text: str) -> None:
        if not self._quiet:
            self.log(text)

    def log(self, text: str) -> None:
        """Writes one line, with no control characters. If the log has no room for it, it is skipped."""
        printable = "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)
        line = f"{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())} oarlock agent: {printable}"
        data = _encode(line, self._skipped, "the log was not being read")
        self._skipped += 1
        with contextlib.suppress(OSError):
            if self._needs_writer:
                if not self._writer or _is_ready(self._writer.fileno(), select.POLLIN):
                    self._start_writer()
                assert self._writer
                self._writer.send(data, socket.MSG_DONTWAIT)
            elif _is_ready(_STDERR, select.POLLOUT):
                os.write(_STDERR, data)
            else:
                return
            self._skipped = 0

    def finish(self) -> None:
        """Gives the last lines a moment. The writer dies with the agent."""
        if self._skipped:
            self.log("stopping")
        if self._writer:
            self._writer.shutdown(socket.SHUT_WR)
            _is_ready(self._writer.fileno(), select.POLLIN, _LAST_LINES_S)

    def _start_writer(self) -> None:
        """Its socket is the queue, and becomes readable when the writer has gone."""
        if self._writer:
            self._writer.close()
            self._writer = None
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with far, contextlib.ExitStack() as on_error:
            on_error.enter_context(near)
            fork("oarlock-log", [far.fileno()], lambda: _write_lines(far), guardian=os.getpid())
            on_error.pop_all()
        self._writer = near


def _is_ready(fd: int, events: int, timeout_s: float = 0) -> bool:
    poller = select.poll()
    poller.register(fd, events)
    return bool(poller.poll(timeout_s * 1000))


def _encode(line: str, skipped: int, why: str) -> bytes:
    count = f" ({skipped} earlier lines were skipped, because {why})" if skipped else ""
    kept = line.encode()[: select.PIPE_BUF - 1 - len(count)].decode(errors="ignore")
    return f"{kept}{count}\n".encode()


def _write_lines(queue: socket.socket) -> None:
    for number in (signal.SIGTERM, signal.SIGINT):  # One for the agent's whole group is not the end yet.
        signal.signal(number, signal.SIG_IGN)
    skipped = 0
    while line := queue.recv(select.PIPE_BUF):
        data = _encode(line.decode()[:-1], skipped, "they could not be written")
        skipped += 1
        with contextlib.suppress(OSError):
            while data:
                data = data[os.write(_STDERR, data) :]
            skipped = 0


def _title(spec: Spec) -> str:
    name = f"session {spec.session_name!r}, " if spec.session_name else ""
    return f"{name}generation {spec.generation}"
