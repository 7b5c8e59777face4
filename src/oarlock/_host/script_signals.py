"""Sends the scripts of `oarlock run` the signals that torchrun would. The relay does, so it takes no GIL.

A program that a script has started may be a trainer that needs the signal, or a compressor that a save needs.
So it gets the signal only when it would otherwise be killed, and then has its own time to exit.
It gets only the time if torchrun would not signal it: if the job succeeded, or stopped before it began.
"""

from __future__ import annotations

import contextlib
import math
import os
import signal
from collections.abc import Callable, Mapping
from pathlib import Path

from oarlock._health.status_table import IS_SIGNALLED, RUNS_ALONE, STOP_REQUESTED, ScriptStage, StatusTable
from oarlock._host.containment import descendants
from oarlock._io.loop import Loop
from oarlock._os.process_stat import began_since, is_plain_fork
from oarlock._protocol.timing import KILL_AFTER_S, SCRIPT_EXIT_S, now_s

_IMPORT_THEIR_PARENT = b"\0from multiprocess", b".popen_loky_posix\0"
_SAME_STOP_S = 2.0
_LAST_CALL_S = SCRIPT_EXIT_S - KILL_AFTER_S
"""The controller must hear of the added time before its own limit."""


class ScriptSignals:
    """`ranks` are those of the living workers, by pid. `on_delay` hears when time has been added."""

    def __init__(
        self, loop: Loop, table: StatusTable, ranks: Mapping[int, int], on_delay: Callable[[], object]
    ) -> None:
        self._loop, self._table, self._ranks = loop, table, ranks
        self._told: set[int] = set()
        """A second signal could interrupt the saving that the first began."""
        self._job_stopped_s = -math.inf
        self._stopped_s = math.inf
        self._number: int = signal.SIGTERM
        self._programs: dict[int, str] = {}
        self._on_delay = on_delay
        self.programs_due_s = -math.inf

    def _stage(self, rank: int) -> int:
        return self._table.row(rank, 0).words[RUNS_ALONE]

    @property
    def are_in_use(self) -> bool:
        return any(map(self._stage, self._table.node.ranks))

    def pass_on(self, number: bytes) -> None:
        """A signal that the command got."""
        if len(number) == 1 and number[0] in signal.valid_signals():
            self._table.head[STOP_REQUESTED] = self._number = number[0]
            self._loop.after(_LAST_CALL_S, self.warn_programs)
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
            self._loop.after(_LAST_CALL_S, self.warn_programs)

    def warn_programs(self) -> None:
        """Once the ranks have gone, or their time is up."""
        is_unfinished = any(0 < self._stage(rank) < ScriptStage.GONE for rank in self._table.node.ranks)
        if self._programs or not self.are_in_use:
            return
        is_stopped = is_unfinished or self._told or self._table.head[STOP_REQUESTED]
        if not self._ranks:
            since_s = self._stopped_s if is_stopped else 0
            self._programs = _find(lambda pid: began_since(pid, since_s) and _name_of(pid) != "oarlock-store")
        if is_stopped:
            catchers = _find(lambda pid: _catches(pid, self._number) and not _is_its_parents_copy(pid))
            for pid in [each for each in catchers if each not in self._programs]:
                self._send(pid, self._number)
            self._programs |= catchers
        if self._programs:
            self.programs_due_s = now_s() + SCRIPT_EXIT_S
            self._on_delay()

    @property
    def running_programs(self) -> str:
        """The names of those that were given time."""
        pids = self._programs.keys() & descendants(os.getpid()) if self._programs else ()
        return ", ".join(sorted({self._programs[pid] for pid in pids}))

    def _send(self, pid: int, number: int) -> None:
        self._told.add(pid)
        is_whole_job = number == signal.SIGTERM and now_s() < self._job_stopped_s + _SAME_STOP_S
        self._stopped_s = min(self._stopped_s, self._job_stopped_s if is_whole_job else now_s())
        if is_whole_job:
            return
        if (rank := self._ranks.get(pid)) is not None:
            if (words := self._table.row(rank, 0).words)[IS_SIGNALLED]:
                return
            words[IS_SIGNALLED] = 1
        with contextlib.suppress(OSError):
            os.kill(pid, number)

    def note_sigterm(self, *_: object) -> None:
        """The relay's handler. Whoever signals it probably signals the scripts too, and each can tell."""
        self._job_stopped_s = now_s()


def _find(is_wanted: Callable[[int], bool]) -> dict[int, str]:
    """The names of such descendants, by pid."""
    found = {}
    for pid in descendants(os.getpid()):
        with contextlib.suppress(OSError):
            if is_wanted(pid):
                found[pid] = _name_of(pid)
    return found


def _name_of(pid: int) -> str:
    return Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()


def _is_its_parents_copy(pid: int) -> bool:
    """It has its parent's handler, which could write the copy's old state over a good save."""
    command = Path(f"/proc/{pid}/cmdline").read_bytes()
    return is_plain_fork(pid) or any(each in command for each in _IMPORT_THEIR_PARENT)


def _catches(pid: int, number: int) -> bool:
    try:
        mask = Path(f"/proc/{pid}/status").read_bytes().partition(b"\nSigCgt:")[2].split()[0]
    except (OSError, IndexError):
        return False
    return bool(int(mask, 16) >> (number - 1) & 1)
