"""Which of the programs that workers have started can take a signal.

A copy of a script, from a fork or `multiprocessing`, may have the script's handler and an old copy of its
state, which it would write over a good save. So it counts only if it shows a handler of its own.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Callable, Iterable
from pathlib import Path

from oarlock._compat.signals import sign_of_own_handler
from oarlock._os.process_stat import is_plain_fork

_IMPORT_THEIR_PARENT = b"\0from multiprocess", b".popen_loky_posix\0"


def chosen(pids: Iterable[int], is_wanted: Callable[[int], bool]) -> list[int]:
    """Leaves out those that have gone."""
    found = []
    for pid in pids:
        with contextlib.suppress(OSError):
            found += [pid] * is_wanted(pid)
    return found


def trainers(pids: Iterable[int], number: int, group: int, ranks_input: str) -> list[int]:
    """Those in the ranks' process group, which torchrun signals, unless a pipe feeds them, as for a save."""

    def is_trainer(pid: int) -> bool:
        is_fed = (source := input_of([pid])).startswith("pipe:") and source != ranks_input
        return os.getpgid(pid) == group and not is_fed and has_own_handler(pid, number)

    return chosen(pids, is_trainer)


def has_own_handler(pid: int, number: int) -> bool:
    command = Path(f"/proc/{pid}/cmdline").read_bytes()
    is_copy = is_plain_fork(pid) or any(each in command for each in _IMPORT_THEIR_PARENT)
    return catches(pid, number) and (not is_copy or catches(pid, sign_of_own_handler(number)))


def catches(pid: int, number: int) -> bool:
    try:
        mask = Path(f"/proc/{pid}/status").read_bytes().partition(b"\nSigCgt:")[2].split()[0]
    except (OSError, IndexError):
        return False
    return bool(int(mask, 16) >> (number - 1) & 1)


def name_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
    return "one that has just ended"


def input_of(pids: Iterable[int]) -> str:
    """The standard input of the first that is still there."""
    for pid in pids:
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{pid}/fd/0")
    return ""
