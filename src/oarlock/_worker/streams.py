"""A worker's streams. Stream 0 runs on the main thread, and each further one on a thread of its own."""

from __future__ import annotations

import contextlib
import errno
import functools
import importlib
import sys
import threading
import time
import zlib

from oarlock._collectives.context import bind_stream
from oarlock._collectives.held_signals import note_arrivals, run_or_hold
from oarlock._compat.signals import route_handlers
from oarlock._health.status_table import CORES
from oarlock._health.stream_health import StreamHealth
from oarlock._health.thread_waits import track_waits
from oarlock._io.byte_stream import ByteStream
from oarlock._io.handshake import Hello
from oarlock._native import set_home
from oarlock._os.threads import start_thread
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._queues.memory import QueueMemory
from oarlock._worker import late_work, shutdown
from oarlock._worker.command_source import ChannelSource, RingSource
from oarlock._worker.executor import Executor
from oarlock._worker.receiver import Receiver
from oarlock._worker.replies import Replier
from oarlock._worker.stream_threads import has_jobs, pass_streams_on
from oarlock.errors import ChannelError, SessionClosed, SessionEnded

_SWITCH_INTERVAL_S = 0.0002
"""How long a stream waits for the GIL while another runs Python. It waits so after every collective."""


class Streams:
    """`fds` come from the relay's `CommandRelay.connect_worker`."""

    def __init__(self, health: StreamHealth, fds: list[int], receiver: Receiver) -> None:
        self._health, self._receiver = health, receiver
        self._file, self._doorbell, *channel_fds = fds
        self._first = self._connect(health, ByteStream(channel_fds))
        self._threads: list[threading.Thread] = []

    def _connect(self, health: StreamHealth, channel: ByteStream) -> Executor:
        node = health.table.node
        memory = QueueMemory(self._file, node.count, health.stream)
        if health.spec.transport == "auto":
            source: ChannelSource = RingSource(health, memory)
            channel = memory.reply_ring(health.rank - node.first)
        elif channel.fds:
            source = ChannelSource(health, channel)
        else:
            raise OSError(errno.EMFILE, "its channel did not arrive")
        return Executor(health, source, Replier(health, memory, channel, self._doorbell), self._receiver)

    def run(self) -> None:
        """Runs stream 0 on this thread. Raises `SessionEnded`, or `ChannelError` if its channel fails."""
        _choose_home(self._health)
        track_waits(self._health.note_helpers)
        self._health.worker.has_jobs = has_jobs
        pass_streams_on()
        route_handlers(run_or_hold, note_arrivals)
        self._first.run()

    def open(self, hello: Hello, channel: ByteStream) -> None:
        """Takes the relay's message that opens a further stream."""
        if len(hello.body) != 1 or not 0 < hello.body[0] < MAX_STREAMS:
            raise ValueError(f"there is no stream {hello.body!r}")
        health = self._health.for_stream(hello.body[0])
        if not self._threads:
            # NumPy imports it at the first use, and that can fail when two threads make it together.
            with contextlib.suppress(ImportError, OSError, MemoryError):  # A stream needs less than it does.
                importlib.import_module("numpy.random")
        sys.setswitchinterval(min(sys.getswitchinterval(), _SWITCH_INTERVAL_S))
        executor = self._connect(health, channel)
        # Not a daemon, or the threads that its commands start would be daemons too, and die at the exit.
        name = f"oarlock-stream{health.stream}"
        self._threads.append(start_thread(name, _run_stream, health, executor, daemon=False))

    def join(self, timeout_s: float) -> bool:
        """Once the generation has ended, ends stream 0's tasks and waits for the further streams.

        Returns whether all have stopped.
        """
        expiry_s, has_ended = time.monotonic() + timeout_s, True
        if _has_tasks_to_end(self._health, self._first):
            has_ended = shutdown.end_tasks(functools.partial(_end_tasks, self._health, self._first), expiry_s)
        for thread in self._threads:
            thread.join(max(expiry_s - time.monotonic(), 0))
        return has_ended and not any(thread.is_alive() for thread in self._threads)


def _choose_home(health: StreamHealth) -> None:
    """A session's threads get consecutive cores, and each session starts somewhere else."""
    first = zlib.crc32(health.spec.generation.encode()) + health.stream * health.size
    workers = health.spec.sharing_cores(health.table.node)
    set_home(first, workers.index(health.rank), len(workers), health.table.head[CORES:])


def _run_stream(health: StreamHealth, executor: Executor) -> None:
    with contextlib.suppress(SessionEnded):
        try:
            _choose_home(health)
            bind_stream(health)
            executor.run()
        except SessionEnded:
            raise
        except ChannelError as error:
            health.fail(f"lost its link with the controller: {error}")
        except BaseException as error:  # The worker lives on, so nobody else would notice.
            health.worker.end_if_exhausted(error, f"go on with stream {health.stream}")
            health.fail(f"could not go on with stream {health.stream}: {error!r}")
    if _has_tasks_to_end(health, executor):
        _end_tasks(health, executor)


def _has_tasks_to_end(health: StreamHealth, executor: Executor) -> bool:
    """Only at a close. The second that follows a fault is for exit handlers and finalizers."""
    is_close = (cause := health.cause) is not None and cause.kind == SessionClosed.__name__
    return executor.event_loop.release_unless_busy(has_time=is_close)


def _end_tasks(health: StreamHealth, executor: Executor) -> None:
    threads_s = shutdown.threads_deadline(health.table.exit_left_s(health.cause)) - time.monotonic()
    jobs_deadline = shutdown.threads_deadline(max(threads_s, 0))  # A second earlier still, for the tasks.
    if not executor.event_loop.end(functools.partial(late_work.note_failure, health), jobs_deadline):
        late_work.broken_off.set()
