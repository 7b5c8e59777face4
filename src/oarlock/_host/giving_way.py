"""A relay's way to keep its workers off the cores of a replica that shares their slots.

While the replica is in a step and the cores would not do for both, whatever is busy below this relay is
*held*: stopped by a signal. A low priority would need privileges to undo, and would still get turns in the
middle of a step. journal/holding-a-shadow.md has the measurements.
"""

from __future__ import annotations

import contextlib
import math
import os
import signal
from collections.abc import Callable
from pathlib import Path

from oarlock._health.status_table import AWAKE_NS, ENDED, IN_COLLECTIVE, STREAMS, StatusTable
from oarlock._host.processes import is_stopped
from oarlock._io.loop import Loop
from oarlock._os.marks import cpu_ns
from oarlock._protocol.timing import KILL_AFTER_S, PING_S, now_s

_LOOK_S = 0.001
_MEASURE_S = 0.02
_IDLE_MEASURE_S = 0.05
_SEARCH_S, _LONGEST_SEARCH_GAP_S = 0.1, 2.0
"""Between searches for new processes, which take far longer than a measurement."""
_BUSY_CORES = 0.05
"""For one process. Heartbeats take far less."""
_STAYS_BUSY_S, _STAYS_CROWDED_S = 0.25, 1.0
_LONGEST_HOLD_S = PING_S
_HELD_PER_FREE = 2
"""So a replica that never rests still leaves a third of the time."""
_REST_S = 0.1
"""Between the holds of such a replica. On a crowded core, a shorter one could end before anything had run."""
_MOST_OF_AN_EXIT_S = KILL_AFTER_S / 2


def _others_runnable() -> float:
    """The whole machine's threads, since other sessions may share these cores."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/loadavg").read_bytes().split()[3].partition(b"/")[0]) - 1
    return math.inf


def _is_stopped_twice(pid: int) -> bool:
    """Then somebody else has stopped it too, and is the one to continue it."""
    status = Path(f"/proc/{pid}/status").read_bytes()
    pending = int(status.split(b"ShdPnd:")[1].split(maxsplit=1)[0], 16)
    return b"State:\tT" in status and bool(pending >> signal.SIGSTOP - 1 & 1)


class GivingWay:
    def __init__(self, loop: Loop, table: StatusTable, processes: Callable[[], list[int]]) -> None:
        """`processes()` gives all that may be held."""
        self._loop, self._table, self._processes = loop, table, processes
        self._replica: StatusTable | None = None
        self._ran_ns: dict[int, int] = {}
        self._busy_until: dict[int, float] = {}
        self._crowded_until, self._is_looking = 0.0, False
        self._held: list[int] = []
        self._awake: list[int] = []
        self._looked_at = now_s()
        self._pids: list[int] = []
        self._searched_at, self._search_gap_s = 0.0, 0.0
        self._free_s = 0.0
        """Since the last measurement."""
        self._credit_s, self._exit_credit_s = _LONGEST_HOLD_S, _MOST_OF_AN_EXIT_S
        self._is_resting = False

    def to(self, replica: StatusTable | None) -> None:
        """`replica` is its table on this host."""
        self._release()
        self._replica = replica
        if replica and not self._is_looking:
            self._is_looking, self._free_s, self._looked_at = True, _MEASURE_S, now_s()
            self._look()

    def _release(self) -> None:
        while self._held:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                pid, is_others = self._held.pop(), False
                with contextlib.suppress(OSError, IndexError):
                    is_others = _is_stopped_twice(pid)
                if not is_others:
                    os.kill(pid, signal.SIGCONT)

    def _hold(self) -> None:
        for pid in self._busy_until:
            with contextlib.suppress(OSError):
                if not is_stopped(pid):
                    os.kill(pid, signal.SIGSTOP)
                    self._held.append(pid)

    def _look(self) -> None:
        if not (replica := self._replica):
            self._is_looking = False
            return
        elapsed_s, self._looked_at = (now := now_s()) - self._looked_at, now
        self._account(elapsed_s)
        try:
            if self._free_s >= _MEASURE_S and not self._held:
                self._measure(replica, now)
        finally:  # The relay's loop goes on after a shortage.
            is_crowded = bool(self._busy_until) and now < self._crowded_until
            self._loop.after(_LOOK_S if is_crowded else _IDLE_MEASURE_S, self._look)
        may_hold = is_crowded and not self._is_resting and self._exit_credit_s > 0
        if not (may_hold and self._is_in_a_step(replica)):
            self._release()
        elif not self._held:
            self._hold()

    def _account(self, elapsed_s: float) -> None:
        if self._held:
            self._credit_s = max(self._credit_s - elapsed_s, 0)
            self._exit_credit_s -= elapsed_s * self._table.head[ENDED]
        else:
            self._free_s += elapsed_s
            self._credit_s = min(self._credit_s + _HELD_PER_FREE * elapsed_s, _LONGEST_HOLD_S)
        self._is_resting = self._credit_s <= (_HELD_PER_FREE * _REST_S if self._is_resting else 0)

    def _measure(self, replica: StatusTable, now: float) -> None:
        if now - self._searched_at >= (_SEARCH_S if self._busy_until else self._search_gap_s):
            self._search_gap_s = min(1.5 * self._search_gap_s + _MEASURE_S, _LONGEST_SEARCH_GAP_S)
            self._pids, self._searched_at = self._processes(), now
        before, self._ran_ns = self._ran_ns, {}
        for pid in self._pids:
            with contextlib.suppress(OSError):
                self._ran_ns[pid] = ran_ns = cpu_ns(pid)
                if ran_ns - before.get(pid, 0) > _BUSY_CORES * self._free_s * 1e9:
                    self._busy_until[pid] = now + _STAYS_BUSY_S
        self._busy_until = {
            pid: at for pid, at in self._busy_until.items() if at > now and pid in self._ran_ns
        }
        self._free_s = 0
        if self._busy_until and _others_runnable() + replica.node.count > replica.node.cores:
            self._crowded_until = now + _STAYS_CROWDED_S

    def _is_in_a_step(self, replica: StatusTable) -> bool:
        """In a collective, or awake since the last look. Small commands come and go in between."""
        rows = [
            replica.row(first.rank, stream)
            for first in replica.rows
            for stream in range((first.words[STREAMS] | 1).bit_length())
        ]
        before, self._awake = self._awake, [row.words[AWAKE_NS] for row in rows]
        stayed = any(now == then < 0 for now, then in zip(self._awake, before, strict=False))
        return not replica.head[ENDED] and (stayed or any(row.words[IN_COLLECTIVE] for row in rows))
