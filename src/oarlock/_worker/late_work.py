"""What becomes of user code that is still running when its generation ends."""

from __future__ import annotations

import gc
import signal
import threading
import time
import traceback

from oarlock._compat import program
from oarlock._health.stream_health import StreamHealth
from oarlock._worker.shutdown import flush_files, threads_deadline
from oarlock.errors import SessionClosed, SessionEnded

STOP_SIGNAL = signal.SIGRTMIN + 8
_ANSWER_S = 0.1
"""A main thread that takes longer to handle a signal is in a native call."""
broken_off = threading.Event()
"""Set if the session's close has made a thread or a job fail, although the exit waits for it."""


def note_failure(health: StreamHealth, error: BaseException) -> None:
    """Of such a thread or job."""
    if (cause := health.cause) and cause.kind == SessionClosed.__name__ and _follows_the_end(health, error):
        broken_off.set()


def _follows_the_end(health: StreamHealth, error: BaseException) -> bool:
    """Libraries wrap the ending in their own errors, and native ones keep only its text."""
    return str(SessionEnded(health.spec.generation, "")) in "".join(traceback.format_exception(error))


class CommandStopper:
    """Raises the ending in a main thread's command that has not noticed it, in time for an exit.

    A command that has had the error is left alone, since it may be saving its work. The main thread makes
    this, and sets `has_left` once it runs no more commands.
    """

    def __init__(self, health: StreamHealth) -> None:
        self._health, self._main = health, threading.get_ident()
        self.has_left = self._has_answered = False
        self._in_exit_handlers = threading.Lock()
        signal.signal(STOP_SIGNAL, self._raise_ending)

    def stop_in_time(self) -> None:
        """On another thread, once the generation has ended."""
        deadline = threads_deadline(self._health.table.exit_left_s(self._health.cause))
        time.sleep(max(deadline - time.monotonic(), 0))
        if self.has_left:
            return
        if signal.getsignal(STOP_SIGNAL) == self._raise_ending and not self._has_had_the_error():
            signal.pthread_kill(self._main, STOP_SIGNAL)
            time.sleep(_ANSWER_S)  # Under a tracer, Python 3.11 would spin at a call of Python code here.
            with self._in_exit_handlers:
                if not (self._has_answered or self.has_left):
                    flush_files()
                    program.run_exit_functions()
        if not self.has_left:
            flush_files()
        if not (self._has_answered or self.has_left):
            gc.unfreeze()  # User code may have frozen its files. Last, because the search is then slow.
            flush_files()

    def _has_had_the_error(self) -> bool:
        error = program.error_being_handled(self._main)
        return self._main in self._health.worker.told or (
            error is not None and _follows_the_end(self._health, error)
        )

    def _raise_ending(self, *_: object) -> None:
        with self._in_exit_handlers:
            self._has_answered = True
        if (cause := self._health.cause) and not self.has_left:
            raise cause.error(self._health.spec.generation)
