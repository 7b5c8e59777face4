"""Starting and reaping child processes from a single-threaded parent that has everything imported."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import os
import signal
import sys
import traceback
from collections import deque
from collections.abc import Callable, Iterable

from oarlock.errors import ChannelError
from oarlock.wire.handshake import Hello
from oarlock.wire.loop import Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import Stream

libc = ctypes.CDLL(None)
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36


def _outlive(parent: int) -> None:
    """Sleeps until adopted. If hundreds of children polled for that, they would starve the store."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    libc.prctl(_PR_SET_PDEATHSIG, signal.SIGCHLD)
    while os.getppid() == parent:
        signal.sigtimedwait([signal.SIGCHLD], 1)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def die_with(parent: int) -> None:
    """Exits at once if `parent` is not this process's parent any more."""
    libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _close_all_but(keep: Iterable[int]) -> None:
    start = 3
    for fd in sorted(keep):
        os.closerange(start, fd)
        start = max(start, fd + 1)
    # A generous bound will not do: on conda's Pythons, and before Linux 5.9, `closerange` tries each number.
    os.closerange(start, max(map(int, os.listdir("/proc/self/fd"))) + 1)


def fork(name: str, keep: Iterable[int], main: Callable[[], object], *, guardian: int = 0) -> int:
    """Runs `main` in a child that holds no descriptor but `keep` and the standard three.

    The child dies with `guardian`, a pid. If that is not the caller's, it must be of the ancestor that
    adopts orphans, and `main` starts only when the caller has exited.
    """
    parent = os.getpid()
    if pid := os.fork():
        return pid
    status = 1
    try:
        # Inherited objects must never be finalized: the descriptors that they would close get reused.
        gc.freeze()
        libc.prctl(_PR_SET_NAME, name.encode())
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        _close_all_but(keep)
        if guardian:
            if guardian != parent:
                _outlive(parent)
            die_with(guardian)
        main()
        status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        for file in (sys.stdout, sys.stderr):
            with contextlib.suppress(Exception):
                file.flush()
        os._exit(status)


def fork_group(name: str, keep: Iterable[int], main: Callable[[Mailbox], object]) -> tuple[int, Mailbox]:
    """Like `fork`, but the child leads a new process group, and the two are joined by a mailbox."""
    ours, theirs = Mailbox.pair()

    def lead() -> None:
        os.setpgid(0, 0)
        main(theirs)

    with contextlib.closing(theirs):
        try:
            group = fork(name, [*keep, theirs.fd], lead)
        except OSError:
            ours.close()
            raise
    with contextlib.suppress(OSError):  # Both ends do it, so that neither has to wait for the other.
        os.setpgid(group, group)
    return group, ours


def adopt_orphans() -> None:
    libc.prctl(_PR_SET_CHILD_SUBREAPER, 1)


def on_child_exit(loop: Loop, action: Callable[[int, int], None]) -> None:
    """Calls `action` on the loop with the pid and exit code, negative for a signal, of each reaped child."""
    readable, writable = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def reap() -> None:
        with contextlib.suppress(BlockingIOError):
            os.read(readable, 4096)
        with contextlib.suppress(ChildProcessError):
            while (exited := os.waitpid(-1, os.WNOHANG))[0]:
                action(exited[0], os.waitstatus_to_exitcode(exited[1]))

    signal.pthread_sigmask(signal.SIG_SETMASK, ())  # Whatever started this process may have blocked some.
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(writable, warn_on_full_buffer=False)
    loop.on_readable(readable, reap)


def describe_exit(code: int) -> str:
    if code >= 0:
        return f"exited with status {code}"
    name = signal.Signals(-code).name if -code in list(signal.Signals) else f"signal {-code}"
    return f"was killed by {name}" + (", perhaps for lack of memory" if -code == signal.SIGKILL else "")


class Forwarder:
    """Passes streams to a child's mailbox in order, without ever blocking the loop."""

    def __init__(self, loop: Loop, mailbox: Mailbox) -> None:
        self._loop, self.mailbox = loop, mailbox
        self._queue: deque[tuple[Hello, Stream]] = deque()

    def forward(self, hello: Hello, stream: Stream) -> None:
        self._queue.append((hello, stream))
        if len(self._queue) == 1:
            self._drain()

    def _drain(self) -> None:
        while self._queue:
            hello, stream = self._queue[0]
            with contextlib.suppress(ChannelError):  # The child has gone, and the dialler sees a hangup.
                if not self.mailbox.offer(hello, stream.fds):
                    return self._loop.after(0.005, self._drain)
            self._queue.popleft()
            stream.close()
