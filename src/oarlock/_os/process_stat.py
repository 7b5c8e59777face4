"""What the kernel says of a process."""

from __future__ import annotations

import os
import time

from oarlock._os.clocks import now_s

_FORKED_WITHOUT_EXEC = 0x40


def stat_of(pid: int | str) -> list[bytes]:
    """The fields of its `stat` file, from its state on."""
    with open(f"/proc/{pid}/stat", "rb") as file:
        return file.read().rpartition(b")")[2].split()


def is_plain_fork(pid: int) -> bool:
    """Whether it still runs its parent's program. Raises `OSError` if it has gone."""
    return bool(int(stat_of(pid)[6]) & _FORKED_WITHOUT_EXEC)


def began_since(pid: int, moment_s: float) -> bool:
    """By `now_s`, to the kernel's tick. Raises `OSError` if it has gone."""
    return (int(stat_of(pid)[19]) + 1) / os.sysconf("SC_CLK_TCK") > moment_s


def program_began_s() -> float:
    """A wall-clock time before which this process imported nothing. A fork has its parent's modules."""
    try:
        fields = stat_of("self")
    except OSError:
        return 0
    if int(fields[6]) & _FORKED_WITHOUT_EXEC:
        return 0
    return time.time() - now_s() + int(fields[19]) / os.sysconf("SC_CLK_TCK")
