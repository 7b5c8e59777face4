"""Puts TCP connections under TLS, when `OARLOCK_TLS` names a folder of certificates.

TLS ends in a tunnel process (see `tunnel.py`), and what comes back is a plain socket. So it can be
handed to another process or to native code, and needs no thread here and no GIL. A tunnel is started when
one is needed. If it dies, its streams hang up, and the next connection starts another.

A tunnel is a new interpreter, unless its owner has said that it is safe to fork, which costs far less.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Iterable
from typing import ClassVar, TypeAlias

from oarlock.errors import ChannelError, Refused
from oarlock.wire.locks import interruptible
from oarlock.wire.streams import Stream, socket_pair

_PROGRAM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "tunnel.py")
_OWNERS_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT
"""A terminal or a service manager sends these to every process. The tunnel waits for its owner instead."""
Fork: TypeAlias = Callable[[str, Iterable[int], Callable[[], object]], int]
"""Takes a child's name, the descriptors that it keeps and what it runs. Returns its pid."""


class Tunnelled(Stream):
    """The plain side of a connection. `ends` are the IP addresses of the TCP side."""

    ends: tuple[str, str]


def folder() -> str:
    """The folder of certificates, or "" when TLS is off."""
    return _absolute(os.environ.get("OARLOCK_TLS", ""))


@functools.cache
def _absolute(path: str) -> str:
    """Remembered, so that a later change of directory does not move it."""
    return path and os.path.abspath(path)


def check_files() -> None:
    """Raises `Refused` if TLS is on and its files cannot be used."""
    if path := folder():
        from oarlock.wire.tunnel import load_context  # Without TLS, nothing imports `ssl`.

        try:
            for listening in (False, True):
                load_context(path, listening)
        except ValueError as error:
            raise Refused(str(error)) from None


def fork_tunnels(fork: Fork) -> None:
    """For a process with one thread and no user code. Its children, and their tunnels, inherit the setting.

    They inherit the loaded certificates too. Files that are at fault are reported to each dialler.
    """
    _Tunnel.fork = fork
    with contextlib.suppress(Refused):
        check_files()


def stop_forking(*, will_dial: bool) -> None:
    """Call it before starting threads or user code. With `will_dial`, first forks a tunnel that stays."""
    if will_dial and folder():
        with contextlib.suppress(OSError):  # The first dial tries again, and reports it.
            _tunnels[0].start(stay=True)
    _Tunnel.fork = None


def ends(stream: Stream) -> tuple[str, str]:
    """This end's IP address and the far end's, with or without TLS."""
    if isinstance(stream, Tunnelled):
        return stream.ends
    with socket.socket(fileno=os.dup(stream.read_fd)) as sock:
        return sock.getsockname()[0], sock.getpeername()[0]


def secure(network: Stream, folder: str, *, listening: bool, spread: bool = False) -> Tunnelled:
    """Gives `network` to the tunnel and closes it here. Does not block. Raises `ChannelError`.

    A tunnel uses one core, so connections that may carry bulk data `spread` over several, in turn.
    """
    tunnel = next(_turns) if spread else _tunnels[0]
    try:
        with contextlib.closing(network):
            addresses = ends(network)
            near, far = socket_pair()
            with contextlib.closing(near), contextlib.closing(far):
                tunnel.mail(bytes([listening]) + os.fsencode(folder), [network.read_fd, far.read_fd])
                stream = Tunnelled([near.fds.pop()])
    except OSError as error:
        raise ChannelError(f"the TLS tunnel could not take the connection: {error.strerror}") from None
    stream.ends = addresses
    return stream


class _Tunnel:
    fork: ClassVar[Fork | None] = None

    def __init__(self) -> None:
        self._lock = interruptible(threading.Lock())
        self._mailbox: Stream | None = None
        self._children: list[int] = []
        os.register_at_fork(after_in_child=self._disown)

    def mail(self, letter: bytes, fds: list[int]) -> None:
        with self._lock:
            if self._mailbox:
                with contextlib.suppress(ConnectionError):  # It has retired or died.
                    return self._send(self._mailbox, letter, fds)
            self._send(self.start(), letter, fds)

    @staticmethod
    def _send(mailbox: Stream, letter: bytes, fds: list[int]) -> None:
        with socket.socket(fileno=os.dup(mailbox.write_fd)) as sock:
            socket.send_fds(sock, [letter], fds)

    def start(self, stay: bool = False) -> Stream:
        self._close()
        self._children = [pid for pid in self._children if not _reaped(pid)]
        ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with ours, theirs:
            fork, fd = _Tunnel.fork, theirs.fileno()
            self._children.append(_fork(fork, fd, stay) if fork else _spawn(fd))
            self._mailbox = Stream.of(ours)
        return self._mailbox

    def _close(self) -> None:
        mailbox, self._mailbox = self._mailbox, None
        if mailbox:
            mailbox.close()

    def _disown(self) -> None:
        """A forked child gets a tunnel of its own, and must not keep its parent's alive."""
        self._close()
        self._lock, self._children = interruptible(threading.Lock()), []


def _spawn(mailbox_fd: int) -> int:
    return os.posix_spawn(
        sys.executable,
        [sys.executable, "-P", "-S", _PROGRAM, str(os.getpid())],
        os.environ,
        file_actions=[
            (os.POSIX_SPAWN_DUP2, mailbox_fd, 0),
            (os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0),
        ],
        setsigmask=_OWNERS_SIGNALS,
    )


def _fork(fork: Fork, mailbox_fd: int, stay: bool) -> int:
    from oarlock.wire import tunnel

    def main() -> None:
        os.dup2(mailbox_fd, 0)
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        tunnel.main(owner, stay)

    owner, mask = os.getpid(), signal.pthread_sigmask(signal.SIG_BLOCK, _OWNERS_SIGNALS)
    try:
        return fork("oarlock-tunnel", [mailbox_fd], main)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _reaped(pid: int) -> bool:
    try:
        return os.waitpid(pid, os.WNOHANG)[0] == pid
    except ChildProcessError:
        return True


_tunnels = [_Tunnel() for _ in range(min(4, 1 + len(os.sched_getaffinity(0)) // 4))]
_turns = itertools.cycle(_tunnels)
