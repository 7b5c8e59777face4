"""Keeps workers from sharing what a preload opened, where each would take what was meant for another."""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import os
import platform
import re
import select
import socket
import stat
import struct
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeAlias

from oarlock._worker.preload_locks import plan_lock
from oarlock._worker.preload_scratch import temporary_paths
from oarlock.errors import Refused

Renewal: TypeAlias = Callable[[], object]
_EPOLL = "anon_inode:[eventpoll]"
_HOLD_NOTHING = "anon_inode:[pidfd]", "anon_inode:[signalfd]"
_EPOLL_EVENT = struct.Struct("=IQ" if platform.machine() == "x86_64" else "IQ")
_EPOLL_CTL_ADD = 1
_ONLY_A_LOCK = re.compile(r"(?i)[/._-](lock|lck|lockfile)$")


def open_fds() -> set[int]:
    listed = os.listdir("/proc/self/fd")
    return {int(fd) for fd in listed if os.path.lexists(f"/proc/self/fd/{fd}")}


def plan_renewals(fds: Iterable[int]) -> list[Renewal]:
    """What each worker must do, in this order, to have its own. Raises `Refused` where nothing would do."""
    pipes: dict[int, list[int]] = defaultdict(list)
    sockets, renewals, polls = [], list[Renewal](), list[Renewal]()
    for fd in sorted(open_fds().intersection(fds)):
        status, name = os.fstat(fd), os.readlink(f"/proc/self/fd/{fd}")
        if stat.S_ISFIFO(status.st_mode):
            pipes[status.st_ino].append(fd)
        elif stat.S_ISSOCK(status.st_mode):
            sockets.append(fd)
        elif name == _EPOLL:
            polls.append(partial(_renew_epoll, fd, _watched_by(fd)))
        elif name.startswith("anon_inode:"):
            if name not in _HOLD_NOTHING:
                _refuse(f"a descriptor ({name})")
        elif stat.S_IFMT(status.st_mode) in (stat.S_IFREG, stat.S_IFDIR) and _access(fd) != os.O_WRONLY:
            if _access(fd) == os.O_RDWR and _is_scratch(name, status):
                _refuse("a temporary file")
            renewals.append(partial(_reopen, fd))
        elif stat.S_ISREG(status.st_mode) and "FLOCK" not in Path(f"/proc/self/fdinfo/{fd}").read_text():
            needs_no_position = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND or _ONLY_A_LOCK.search(name)
            renewals.append(partial(_reopen, fd) if needs_no_position else plan_lock(fd))
    renewals += [partial(_renew_pipe, ends) for ends in pipes.values() if _leads_back(ends)]
    return [*renewals, *_plan_sockets(sockets), *polls]


def copies_of_output(fds: Iterable[int], outputs: dict[int, os.stat_result]) -> dict[int, int]:
    """Those that write where a standard stream did, each with that stream's descriptor."""
    found, nowhere = {}, os.stat(os.devnull)
    for fd in fds:
        if stat.S_ISREG((own := os.fstat(fd)).st_mode) and own.st_nlink and not _is_unnamed_output(fd):
            continue  # The module may have opened it by its name, and need it to be a file.
        same = [each for each, status in outputs.items() if os.path.samestat(status, own)]
        if same and _access(fd) != os.O_RDONLY and not os.path.samestat(outputs[same[0]], nowhere):
            found[fd] = max(same)  # Where both go to one place, only `sys.stdout` shows which was meant.
            with contextlib.suppress(OSError, ValueError, AttributeError):
                found[fd] = min(same) if sys.stdout.fileno() == fd else max(same)
    return found


def _is_unnamed_output(fd: int) -> bool:
    """Whether `sys.stdout` or `sys.stderr` has it, by its number or through /dev."""
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError, ValueError, AttributeError):
            if stream.fileno() == fd and str(stream.name) in (str(fd), "/dev/stdout", "/dev/stderr"):
                return True
    return False


def _refuse(what: str) -> NoReturn:
    raise Refused(
        f"preloading left {what} open, from which a host's workers would take each other's answers. "
        "Open it in a command, or take its module out of preload"
    )


def _is_scratch(path: str, status: os.stat_result) -> bool:
    """A named one with content is more likely there to be read."""
    return not status.st_nlink or (path in temporary_paths and not status.st_size)


def _access(fd: int) -> int:
    return fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE


def _events(fds: Iterable[int]) -> set[int]:
    poller = select.poll()
    for fd in fds:
        poller.register(fd, select.POLLIN)
    return {event for _, event in poller.poll(0)}


def _has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def _leads_back(ends: list[int]) -> bool:
    """Whether a pipe is this process's alone. Refuses one that holds or may get another's data."""
    events = _events(reading := [fd for fd in ends if _access(fd) != os.O_WRONLY])
    if not reading or events == {select.POLLHUP}:  # One that has been read to its end holds nothing.
        return False
    if events or reading == ends or _has_children():
        _refuse("a pipe, such as a subprocess's output,")
    return True


@contextlib.contextmanager
def _as_socket(fd: int) -> Iterator[socket.socket]:
    is_blocking = os.get_blocking(fd)  # A default timeout would change it.
    with socket.socket(fileno=os.dup(fd)) as sock:
        os.set_blocking(fd, is_blocking)
        yield sock


def _plan_sockets(fds: list[int]) -> Iterator[Renewal]:
    paired: dict[int, list[int]] = defaultdict(list)
    for fd in fds:
        with _as_socket(fd) as sock, contextlib.suppress(OSError):  # It is not connected.
            if not sock.getpeername() and not sock.getsockname():
                paired[os.fstat(fd).st_ino].append(fd)
            elif sock.type != socket.SOCK_DGRAM:
                yield partial(_hang_up, fd)
    ends = list(paired.values())
    while ends:
        with _as_socket((near := ends.pop())[0]) as sock:
            sock.bind("")  # The kernel chooses a name, by which the other end is then found.
            name, kind = sock.getsockname(), sock.type
        far = next((each for each in ends if _peer_of(each[0]) == name), None)
        if not far or _events(near + far) or _has_children():
            _refuse("a socket pair, such as a multiprocessing Pipe to another process,")
        ends.remove(far)
        yield partial(_renew_pair, kind, near, far)


def _peer_of(fd: int) -> object:
    with _as_socket(fd) as sock:
        return sock.getpeername()


def _watched_by(epoll: int) -> list[tuple[int, bytes]]:
    with open(f"/proc/self/fdinfo/{epoll}", "rb") as info:
        rows = re.findall(rb"tfd: *(\d+) events: *(\w+) data: *(\w+)", info.read())
    return [(int(fd), _EPOLL_EVENT.pack(int(events, 16), int(data, 16))) for fd, events, data in rows]


# In a worker


def _replace(fds: Iterable[int], new: int) -> None:
    for fd in fds:
        os.set_blocking(new, os.get_blocking(fd))
        os.dup2(new, fd, inheritable=os.get_inheritable(fd))
    os.close(new)


def _renew_pipe(ends: list[int]) -> None:
    reading, writing = os.pipe()
    readers = [fd for fd in ends if _access(fd) == os.O_RDONLY]
    _replace([fd for fd in ends if fd not in readers], writing)
    _replace(readers, reading)


def _renew_pair(kind: int, *ends: list[int]) -> None:
    for fds, new in zip(ends, socket.socketpair(type=kind), strict=True):
        _replace(fds, new.detach())


def _hang_up(fd: int) -> None:
    """Most clients connect again."""
    near, far = socket.socketpair()
    far.close()
    _replace([fd], near.detach())


def _reopen(fd: int) -> None:
    """For a position and a lock of its own. Those that only write must not overwrite each other."""
    with contextlib.suppress(OSError):
        copy = os.open(f"/proc/self/fd/{fd}", fcntl.fcntl(fd, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND))
        os.lseek(copy, os.lseek(fd, 0, os.SEEK_CUR), os.SEEK_SET)
        _replace([fd], copy)


def _renew_epoll(epoll: int, watched: list[tuple[int, bytes]]) -> None:
    with select.epoll() as new:
        _replace([epoll], os.dup(new.fileno()))
    for fd, event in watched:
        ctypes.CDLL(None).epoll_ctl(epoll, _EPOLL_CTL_ADD, fd, event)
