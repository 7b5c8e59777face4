"""What becomes of user code that is still running when its generation ends."""

from __future__ import annotations

import signal
import threading
import time
import traceback

from oarlock._compat import program
from oarlock._health.stream_health import StreamHealth
from oarlock._worker.shutdown import flush_files, threads_deadline
from oarlock.errors import SessionClosed, SessionEnded

STOP_SIGNAL = signal.SIGRTMIN + 8
_SIGNAL_S = 0.01
broken_off = threading.Event()
"""Set if the session's close has made a thread or a job fail, although the exit waits for it."""


def note_failure(health: StreamHealth, error: BaseException) -> None:
    """Of such a thread or job. Libraries wrap the ending in errors, and native ones keep only its text."""
    if (cause := health.cause) and cause.kind == SessionClosed.__name__:
        ending = str(SessionEnded(health.spec.generation, ""))
        if ending in "".join(traceback.format_exception(error)):
            broken_off.set()


class CommandStopper:
    """Raises the ending in a main thread's command that has not noticed it, in time for an exit.

    If the command still does not leave, exit handlers run beside it. One that has had the ending, or is
    handling any error, is left alone, since it may be saving its work. The main thread makes this.
    """

    def __init__(self, health: StreamHealth) -> None:
        self._health, self._main = health, threading.get_ident()
        self.has_left = False
        self._in_exit_handlers = threading.Lock()
        signal.signal(STOP_SIGNAL, self._raise_ending)

    def take_over_exit(self) -> None:
        """For the main thread, once it runs no more commands."""
        with self._in_exit_handlers:
            self.has_left = True

    def stop_in_time(self) -> None:
        """On another thread, once the generation has ended."""
        left_s = self._health.table.exit_left_s(self._health.cause)
        killed_at, stop_at = time.monotonic() + left_s, threads_deadline(left_s)
        time.sleep(max(stop_at - time.monotonic(), 0))
        if self.has_left:
            return
        flush_files()  # The exit's own flush follows handlers that may never return.
        if may_stop := signal.getsignal(STOP_SIGNAL) == self._raise_ending and not self._may_be_saving():
            signal.pthread_kill(self._main, STOP_SIGNAL)
        # Under a tracer, Python 3.11 would spin at a call of Python code before this.
        time.sleep(max((stop_at + killed_at) / 2 - time.monotonic(), _SIGNAL_S))
        with self._in_exit_handlers:
            if not self.has_left:
                if may_stop:
                    program.run_exit_functions()
                flush_files()

    def _may_be_saving(self) -> bool:
        return self._main in self._health.worker.told or program.is_handling_an_error(self._main)

    def _raise_ending(self, *_: object) -> None:
        if (cause := self._health.cause) and not self.has_left:
            raise cause.error(self._health.spec.generation)
