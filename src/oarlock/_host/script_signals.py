"""Sends the scripts of `oarlock run` the signals that torchrun would. The relay does, so it takes no GIL."""

from __future__ import annotations

import contextlib
import math
import os
import signal
from collections.abc import Mapping
from pathlib import Path

from oarlock._health.status_table import RUNS_ALONE, STOP_REQUESTED, ScriptStage, StatusTable
from oarlock._io.loop import Loop
from oarlock._protocol.timing import KILL_AFTER_S, now_s

_SAME_STOP_S = 2.0


class ScriptSignals:
    """`ranks` are those of the living workers, by pid."""

    def __init__(self, loop: Loop, table: StatusTable, ranks: Mapping[int, int]) -> None:
        self._loop, self._table, self._ranks = loop, table, ranks
        self._told: set[int] = set()
        """A second signal could interrupt the saving that the first began."""
        self._job_stopped_s = -math.inf

    def _stage(self, rank: int) -> int:
        return self._table.row(rank, 0).words[RUNS_ALONE]

    @property
    def are_in_use(self) -> bool:
        return any(map(self._stage, self._table.node.ranks))

    def pass_on(self, number: bytes) -> None:
        """A signal that the command got."""
        if len(number) == 1 and number[0] in signal.valid_signals():
            self._table.head[STOP_REQUESTED] = 1
            for pid, rank in self._ranks.items():
                if self._stage(rank) < ScriptStage.FINALIZING:
                    self._send(pid, number[0])

    def stop(self, is_overdue: bool = False) -> None:
        """At the generation's end. One that SIGTERM would kill first has the usual time to see its error."""
        for pid, rank in self._ranks.items():
            is_due = self._stage(rank) == ScriptStage.RUNNING and pid not in self._told
            if is_due and (is_overdue or _catches(pid, signal.SIGTERM)):
                self._send(pid, signal.SIGTERM)
        if not is_overdue:
            self._loop.after(KILL_AFTER_S, lambda: self.stop(is_overdue=True))

    def _send(self, pid: int, number: int) -> None:
        self._told.add(pid)
        if number == signal.SIGTERM and now_s() < self._job_stopped_s + _SAME_STOP_S:
            return
        with contextlib.suppress(OSError):
            os.kill(pid, number)

    def note_sigterm(self, *_: object) -> None:
        """The relay's handler. Whoever signals it is stopping the whole job, and signals the scripts too."""
        self._job_stopped_s = now_s()


def _catches(pid: int, number: int) -> bool:
    try:
        mask = Path(f"/proc/{pid}/status").read_bytes().partition(b"\nSigCgt:")[2].split()[0]
    except (OSError, IndexError):
        return False
    return bool(int(mask, 16) >> (number - 1) & 1)
