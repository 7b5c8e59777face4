"""Finds which saved parts an agent has by reading its memory files, and not by asking it.

Each array that a `save` run saves begins with a label, which has its version and rank.
"""

import contextlib
import fcntl
import os
import re
from pathlib import Path

from chaos import processes

_LABEL, _HEAD_BYTES = re.compile(rb"chaos-part:(\d+/\d+);"), 1 << 16


def part_name(version, rank):
    return f"{version}/{rank}"


def label(version, rank):
    return f"chaos-part:{part_name(version, rank)};".encode()


def _files(agent_pid):
    """Each with whether it is one large part's own."""
    with contextlib.suppress(*processes.GONE):
        for path in Path(f"/proc/{agent_pid}/fd").iterdir():
            with contextlib.suppress(*processes.GONE):
                if "oarlock-saved" in (name := os.readlink(path)):
                    yield path, "oarlock-saved-" in name


def stored_bytes(agent_pid):
    total = 0
    for path, _ in _files(agent_pid):
        with contextlib.suppress(*processes.GONE):
            total += path.stat().st_blocks * 512
    return total


def _extents(fd):
    stop = 0
    with contextlib.suppress(OSError):  # There is no more data.
        while True:
            stop = os.lseek(fd, start := os.lseek(fd, stop, os.SEEK_DATA), os.SEEK_HOLE)
            yield os.pread(fd, stop - start, start)


def parts_of(agent_pid):
    """A large part counts once it is whole, and so sealed."""
    found = set()
    for path, is_large in _files(agent_pid):
        with contextlib.suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            if not is_large:
                found.update(*map(_LABEL.findall, _extents(file.fileno())))
            elif fcntl.fcntl(file, fcntl.F_GET_SEALS):
                found.update(_LABEL.findall(file.read(_HEAD_BYTES)))
    return {each.decode() for each in found}


def holders(pids):
    """By part, the hosts that have it. It looks twice, or a copy could move past it."""
    found = {}
    for host, pid in [*pids.items()] * 2:
        for part in parts_of(pid):
            found.setdefault(part, set()).add(host)
    return found
