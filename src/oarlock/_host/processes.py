"""Starting and reaping child processes from a single-threaded parent that has everything imported."""

from __future__ import annotations

import contextlib
import gc
import os
import signal
import sys
import traceback
from collections import deque
from collections.abc import Callable, Iterable

import msgspec

from oarlock._io.byte_stream import ByteStream, socket_pair
from oarlock._io.fd_passing import FdSocket
from oarlock._io.handshake import Hello
from oarlock._io.loop import Loop
from oarlock._os.clocks import PAUSE_S, now_ns
from oarlock._os.process_control import flush_c_streams, set_name, signal_on_parent_exit
from oarlock._os.process_stat import is_plain_fork, stat_of
from oarlock.errors import ChannelError, Refused


def _outlive(parent: int) -> None:
    """Sleeps until adopted. If hundreds of children polled for that, they would starve the store."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    signal_on_parent_exit(signal.SIGCHLD)
    while os.getppid() == parent:
        signal.sigtimedwait([signal.SIGCHLD], 1)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def die_with(parent: int) -> None:
    """Exits at once if `parent` is not this process's parent any more."""
    signal_on_parent_exit(signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _close_all_but(keep: Iterable[int]) -> None:
    start = 3
    for fd in sorted(keep):
        if start < fd:
            os.closerange(start, fd)
        start = max(start, fd + 1)
    os.closerange(start, start + 1)  # The listing needs a descriptor.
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
        set_name(name)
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
        flush_c_streams()
        os._exit(status)


def fork_helper(name: str, keep: Iterable[int], main: Callable[[ByteStream], object]) -> ByteStream:
    """Returns a stream to a child that dies with this process. It hangs up when the child exits."""
    near, far = socket_pair()
    with contextlib.closing(far):
        try:
            fork(name, [*keep, *far.fds], lambda: main(far), guardian=os.getpid())
        except OSError:
            near.close()
            raise
    return near


def is_stopped(pid: int) -> bool:
    try:
        return stat_of(pid)[0] == b"T"
    except OSError:
        return False


def is_frozen(pid: int, beat_ns: int) -> bool:
    """Of a worker. A frozen cgroup shows no state of its own: heartbeats stop, and nothing wants a core."""
    with contextlib.suppress(OSError):
        if now_ns() - beat_ns > PAUSE_S * 1e9 and is_plain_fork(pid):
            return all(stat_of(f"{pid}/task/{each}")[0] != b"R" for each in os.listdir(f"/proc/{pid}/task"))
    return is_stopped(pid)


def reaped_cpu_ns(pid: int) -> int:
    """The processor time of the children that it has waited for. Raises `OSError` if it is gone."""
    return sum(map(int, stat_of(pid)[13:15])) * 10**9 // os.sysconf("SC_CLK_TCK")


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
    """Passes streams to a child in order, without ever blocking the loop."""

    def __init__(self, loop: Loop, socket: FdSocket) -> None:
        self._loop, self._socket = loop, socket
        self._queue: deque[tuple[Hello, ByteStream]] = deque()

    @property
    def is_behind(self) -> bool:
        """Whether it holds streams for which the child's socket has no room."""
        return bool(self._queue)

    def forward(self, hello: Hello, stream: ByteStream) -> None:
        self._queue.append((hello, stream))
        if len(self._queue) == 1:
            self._drain()

    def _drain(self) -> None:
        while self._queue:
            hello, stream = self._queue[0]
            with contextlib.suppress(ChannelError, Refused):  # The dialler sees a hangup.
                if not self._socket.try_send(msgspec.structs.replace(hello, key=stream.key), stream.fds):
                    return self._loop.after(0.005, self._drain)
            self._queue.popleft()
            stream.close()
