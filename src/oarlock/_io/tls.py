"""Puts TCP connections under TLS, when `OARLOCK_TLS` names a folder of certificates.

TLS ends in a tunnel process (see `tls_tunnel.py`), and what comes back is a plain socket. So it can be
handed to another process or to native code, and needs no thread here and no GIL. A tunnel is started when
one is needed. If it dies, its streams hang up, and the next connection starts another. So does one that finds
it frozen.

A tunnel is a new interpreter, unless its owner has said that it is safe to fork, which costs far less.
"""

from __future__ import annotations

import array
import contextlib
import fcntl
import functools
import importlib
import itertools
import os
import signal
import socket
import sys
import termios
import threading
import time
from collections.abc import Callable, Iterable
from typing import ClassVar, TypeAlias

from oarlock._io.addresses import normal_host
from oarlock._io.byte_stream import ByteStream, socket_pair
from oarlock._os.limits import exhaustion, is_from_system, naming_limits, tasks
from oarlock._os.locks import interruptible
from oarlock.errors import ChannelError, Refused, ResourceExhausted

_PROGRAM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "tls_tunnel.py")
_OWNERS_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT
"""A terminal or a service manager sends these to every process. The tunnel waits for its owner instead."""
_FROZEN_S = 2.5
"""A tunnel that has taken no waiting connection for this long gets no more. It keeps those that it has."""
Fork: TypeAlias = Callable[[str, Iterable[int], Callable[[], object]], int]
"""Takes a child's name, the descriptors that it keeps and what it runs. Returns its pid."""


class Tunnelled(ByteStream):
    """The plain side of a connection. `ends` are the IP addresses of the TCP side."""

    ends: tuple[str, str]


def folder() -> str:
    """The folder of certificates, or "" when TLS is off."""
    return _absolute(os.environ.get("OARLOCK_TLS", ""))


@functools.cache
def _absolute(path: str) -> str:
    """Remembered, so that a later change of directory does not move it."""
    return path and os.path.abspath(path)


@naming_limits()
def check_files() -> None:
    """Raises `Refused` if TLS is on and its files cannot be used."""
    if path := folder():
        from oarlock._io.tls_tunnel import load_context  # Without TLS, nothing imports `ssl`.

        try:
            for listening in (False, True):
                load_context(path, listening)
        except ValueError as error:
            raise exhaustion(error.__context__ or error) or Refused(str(error)) from None


def good_pair(path: str = "") -> bytes:
    """The last good pair and its authority, which a process that starts in mid-renewal cannot know."""
    if not (path := path or folder()):
        return b""
    from oarlock._io.tls_tunnel import refresh, to_pass_on

    refresh(path)
    return to_pass_on(path)


def fault_in_files() -> str:
    """Reads the folder again, and says why the last good files have to stand in. Or else ""."""
    if not (path := folder()):
        return ""
    from oarlock._io.tls_tunnel import faults, refresh

    refresh(path)
    return faults.get(path, "")


def adopt_pair(pair: bytes) -> None:
    """Takes another process's `good_pair`."""
    if pair:
        from oarlock._io.tls_tunnel import good_files

        good_files[folder()] = pair


def fork_tunnels(fork: Fork) -> None:
    """For a process with one thread and no user code. Its children, and their tunnels, inherit the setting.

    It reads no certificate, since a process that has no good pair yet would block if their disk stalled.
    """
    _Tunnel.fork = fork
    if folder():
        importlib.import_module("oarlock._io.tls_tunnel")


def stop_forking(*, will_dial: bool) -> None:
    """Call it before starting threads or user code. With `will_dial`, first forks a tunnel that stays."""
    if will_dial and folder():
        with contextlib.suppress(OSError, ResourceExhausted):  # The first dial tries again, and reports it.
            _tunnels[0].start(stay=True)
    _Tunnel.fork = None


@naming_limits()
def ends(stream: ByteStream) -> tuple[str, str]:
    """This end's IP address and the far end's, with or without TLS."""
    if isinstance(stream, Tunnelled):
        return stream.ends
    with socket.socket(fileno=os.dup(stream.read_fd)) as sock:
        return normal_host(sock.getsockname()[0]), normal_host(sock.getpeername()[0])


def secure(network: ByteStream, folder: str, *, listening: bool, is_bulk: bool = False) -> Tunnelled:
    """Gives `network` to the tunnel and closes it here. Does not block. Raises `ChannelError`.

    A tunnel uses one core, so those that carry bulk data (`is_bulk`) take several tunnels in turn.
    """
    tunnel = next(_turns) if is_bulk else _tunnels[0]
    try:
        with contextlib.closing(network):
            addresses = ends(network)
            near, far = socket_pair()
            with contextlib.closing(near), contextlib.closing(far):
                tunnel.hand_over(_request(folder, listening), [network.read_fd, far.read_fd])
                stream = Tunnelled([near.fds.pop()])
    except OSError as error:
        if not is_from_system(error):
            raise
        problem = ChannelError(f"the TLS tunnel could not take the connection: {error.strerror}")
        raise exhaustion(error) or problem from None
    stream.ends = addresses
    return stream


def _request(folder: str, listening: bool) -> bytes:
    """A new tunnel cannot know the last good certificate and key, so its owner passes them on."""
    return bytes([listening]) + os.fsencode(folder) + b"\0" + good_pair(folder)


class _Tunnel:
    fork: ClassVar[Fork | None] = None

    def __init__(self) -> None:
        self._lock = interruptible(threading.Lock())
        self._control: ByteStream | None = None
        self._children: list[int] = []
        self._unread_bytes, self._moved_at = 0, 0.0
        """As of the last hand-over, and when the tunnel was last found to have taken a connection."""
        os.register_at_fork(after_in_child=self._disown)

    def hand_over(self, request: bytes, fds: list[int]) -> None:
        with self._lock:
            if self._control and not self._is_frozen(self._control):
                with contextlib.suppress(ConnectionError):  # It has retired or died.
                    return self._send(self._control, request, fds)
            self._send(self.start(), request, fds)

    def _is_frozen(self, control: ByteStream) -> bool:
        if _unread_bytes(control) < max(self._unread_bytes, 1):
            self._moved_at = time.monotonic()
        return time.monotonic() - self._moved_at > _FROZEN_S

    def _send(self, control: ByteStream, request: bytes, fds: list[int]) -> None:
        with socket.socket(fileno=os.dup(control.write_fd)) as sock:
            sock.sendmsg(
                [request],
                [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", fds))],
                socket.MSG_NOSIGNAL,
            )
        self._unread_bytes = _unread_bytes(control)

    def start(self, stay: bool = False) -> ByteStream:
        self._close()
        self._children = [pid for pid in self._children if not _reaped(pid)]
        ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with ours, theirs:
            fork, fd = _Tunnel.fork, theirs.fileno()
            try:
                self._children.append(_fork(fork, fd, stay) if fork else _spawn(fd))
            except BlockingIOError:
                raise ResourceExhausted(f"cannot start a TLS tunnel: out of {tasks()}") from None
            self._control, self._moved_at = ByteStream.of(ours), time.monotonic()
        return self._control

    def _close(self) -> None:
        control, self._control = self._control, None
        if control:
            control.close()

    def _disown(self) -> None:
        """A forked child gets a tunnel of its own, and must not keep its parent's alive."""
        self._close()
        self._lock, self._children = interruptible(threading.Lock()), []


def _unread_bytes(control: ByteStream) -> int:
    return int.from_bytes(fcntl.ioctl(control.write_fd, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def _spawn(control_fd: int) -> int:
    return os.posix_spawn(
        sys.executable,
        [sys.executable, "-P", "-S", _PROGRAM, str(os.getpid())],
        os.environ,
        file_actions=[
            (os.POSIX_SPAWN_DUP2, control_fd, 0),
            (os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0),
        ],
        setsigmask=_OWNERS_SIGNALS,
    )


def _fork(fork: Fork, control_fd: int, stay: bool) -> int:
    from oarlock._io import tls_tunnel as tunnel

    def main() -> None:
        os.dup2(control_fd, 0)
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        tunnel.main(owner, stay)

    owner, mask = os.getpid(), signal.pthread_sigmask(signal.SIG_BLOCK, _OWNERS_SIGNALS)
    try:
        return fork("oarlock-tunnel", [control_fd], main)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _reaped(pid: int) -> bool:
    try:
        return os.waitpid(pid, os.WNOHANG)[0] == pid
    except ChildProcessError:
        return True


_tunnels = [_Tunnel() for _ in range(min(4, 1 + len(os.sched_getaffinity(0)) // 4))]
_turns = itertools.cycle(_tunnels)
