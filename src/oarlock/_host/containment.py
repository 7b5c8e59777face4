"""Finds and kills every process of a generation, wherever it has gone, without privileges.

A child can leave its process group, outlive its parent and clear its environment. But it inherits resource
limits through all of that, and so its relay's mark.

A living relay adopts orphans, so they are its descendants too. A process escapes only if it becomes
another user, or if its relay is killed after it has both left the process group and changed its mark.
"""

from __future__ import annotations

import contextlib
import os
import resource
import secrets
import signal
import zlib
from collections.abc import Callable

from oarlock._host.programs import chosen, has_own_handler
from oarlock._io.loop import Loop
from oarlock._os.marks import RLIMIT_LOCKS, all_pids, limit_of
from oarlock._os.reserves import spare_descriptors
from oarlock._protocol.timing import DEAD_RELAY_S, PING_S, SCRIPT_EXIT_S, now_s


def new_mark(session: str) -> int:
    """Too large to be anybody's real limit."""
    return 1 << 61 | zlib.crc32(session.encode()) >> 3 << 32 | secrets.randbits(32)


def session_of(mark: int) -> int:
    """The same for all of a generation's relays, of which simulated hosts put several on one machine."""
    return mark >> 32


def take_mark(mark: int) -> None:
    """Marks this process and all that it starts. Under a hard limit, only the process group is left."""
    os.setpgid(0, 0)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(RLIMIT_LOCKS, (mark, resource.RLIM_INFINITY))


def has_mark(pid: int, mark: int) -> bool:
    return limit_of(pid) == mark


@spare_descriptors()
def marked(mark: int) -> list[int]:
    with contextlib.suppress(OSError):
        return [pid for pid in all_pids() if has_mark(pid, mark)]
    return []


def after_orphans(loop: Loop, mark: int, script_pids: list[int], action: Callable[[], object]) -> None:
    """Calls it once the workers of a relay that has just gone, and scripts' programs, have had their time."""
    due_s = now_s() + SCRIPT_EXIT_S

    def may_be_saving(pid: int) -> bool:
        return pid in script_pids or has_own_handler(pid, signal.SIGTERM)

    def look() -> None:
        if script_pids and now_s() < due_s and chosen(marked(mark), may_be_saving):
            loop.after(PING_S, look)
        else:
            action()

    loop.after(DEAD_RELAY_S, look)


def signal_group(group: int, number: int) -> bool:
    """Returns whether the process group has any member."""
    try:
        os.killpg(group, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


def _children(pid: int) -> list[int]:
    found: list[int] = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{thread}/children", "rb") as file:
                found += map(int, file.read().split())
    return found


def descendants(pid: int) -> list[int]:
    family = _children(pid)
    for each in family:
        family += _children(each)
    return family


@spare_descriptors()
def kill_strays(relay: int) -> None:
    """Kills the descendants of a living relay that have left its process group, whatever their mark."""
    killed: set[int] = set()
    while True:
        family, count = _children(relay), len(killed)
        for pid in family:
            family += _children(pid)
            with contextlib.suppress(ProcessLookupError, PermissionError):
                if pid not in killed and os.getpgid(pid) != relay:
                    os.kill(pid, signal.SIGKILL)
                    killed.add(pid)
        if len(killed) == count:
            return


@spare_descriptors()
def kill_marked(mark: int) -> set[int]:
    """Kills every other process that has the mark, and returns their ids. Raises `OSError`.

    A killed process forks no more, so the search is over when it finds nothing new.
    """
    killed = {os.getpid()}
    while found := [pid for pid in all_pids() if pid not in killed and has_mark(pid, mark)]:
        killed.update(found)
        for pid in found:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.kill(pid, signal.SIGKILL)
    return killed - {os.getpid()}
