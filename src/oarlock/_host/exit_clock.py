"""Times a host's workers' exit. After a close, their waits for a core do not count, nor `work_s` of work.

Python's teardown takes seconds of a core with PyTorch, and a crowded machine is no reason to cut it short.
"""

from __future__ import annotations

import os
import signal
from collections.abc import Callable, Collection

from oarlock._host.processes import is_frozen
from oarlock._io.loop import Loop
from oarlock._os.thread_sleeps import core_times_s
from oarlock._protocol.timing import KILL_AFTER_S, PING_S, SILENCE_S, now_s

_MOST_STRETCH = 20
"""Times the grace, so that an exit which spins for ever on a crowded machine is still ended."""


def time_exit(
    loop: Loop,
    pids: Collection[int],
    beat_ns: Callable[[int], int],
    grace_s: float,
    work_s: float,
    on_delay: Callable[[float], object],
    on_overdue: Callable[[], object],
) -> None:
    """`pids` stays that of the living workers. `on_delay` gets the time that has been added, as it grows.

    A worker that stays frozen is killed, since `grace_s` may have no end. `beat_ns` dates its last heartbeat.
    """
    if grace_s <= KILL_AFTER_S and not work_s:
        return loop.after(grace_s, on_overdue)
    due, before = now_s() + grace_s, {pid: core_times_s(pid, pid) for pid in pids}
    stopped_s: dict[int, float] = {}

    def excused_s(pid: int) -> float:
        ran_s, queued_s = (now - then for now, then in zip(core_times_s(pid, pid), before[pid], strict=True))
        return min(ran_s, work_s) + min(queued_s, _MOST_STRETCH * grace_s)

    def look(delay_s: float) -> None:
        if (longest_s := max((excused_s(pid) for pid in pids if pid in before), default=0)) > delay_s:
            on_delay(delay_s := longest_s)
        for pid in pids:
            stopped_s[pid] = stopped_s.get(pid, 0) + PING_S if is_frozen(pid, beat_ns(pid)) else 0
            if stopped_s[pid] > SILENCE_S:
                os.kill(pid, signal.SIGKILL)
        if (left_s := due + delay_s - now_s()) > 0:
            loop.after(min(left_s, PING_S), lambda: look(delay_s))
        else:
            on_overdue()

    loop.after(PING_S, lambda: look(0))
