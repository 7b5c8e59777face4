"""Does a lost relay's part for a script of `oarlock run`: reads its output, and sends it SIGTERM."""

from __future__ import annotations

import contextlib
import os
import select
import signal
import stat
import time

from oarlock._health.status_table import ENDED, RUNS_ALONE, STOP_REQUESTED, ScriptStage
from oarlock._health.stream_health import StreamHealth
from oarlock._os.threads import start_thread
from oarlock._protocol.timing import KILL_AFTER_S, PING_S


class RelayStandIn:
    def __init__(self, health: StreamHealth) -> None:
        """From now on the output's pipes have a second reader, so that no `print` breaks off a save."""
        self._health, self._relay = health, os.getppid()
        self._pipes: list[int] = []
        for fd in 1, 2:
            with contextlib.suppress(OSError):
                if stat.S_ISFIFO(os.fstat(fd).st_mode):
                    self._pipes.append(os.open(f"/proc/self/fd/{fd}", os.O_RDONLY))

    def await_loss(self) -> None:
        while os.getppid() == self._relay:
            time.sleep(PING_S)
        for fd in self._pipes:
            start_thread("oarlock-discard", _discard, fd)
        head = self._health.table.head
        if not callable(signal.getsignal(signal.SIGTERM)):
            time.sleep(KILL_AFTER_S)  # It can raise its error first.
        if self._health.words[RUNS_ALONE] == ScriptStage.RUNNING and not (
            head[ENDED] or head[STOP_REQUESTED]
        ):
            os.kill(os.getpid(), signal.SIGTERM)


def _discard(fd: int) -> None:
    with contextlib.suppress(OSError):
        while os.read(fd, select.PIPE_BUF):
            pass
