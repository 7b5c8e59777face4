"""Notices the work of threads, pools and exit handlers that the session's close has broken off."""

from __future__ import annotations

import logging
import sys
import threading
import traceback
from types import TracebackType

from oarlock._compat.program import run_exit_functions
from oarlock._health.stream_health import StreamHealth
from oarlock.errors import SessionClosed, SessionEnded

broken_off = threading.Event()
"""Set if the close has made a thread or a job fail, although the exit waits for it."""


def _comes_of_the_close(health: StreamHealth, error: BaseException) -> bool:
    """Libraries wrap the ending in errors, and native ones keep only its text."""
    if not (cause := health.cause) or cause.kind != SessionClosed.__name__:
        return False
    ending, chain = str(SessionEnded(health.spec.generation, "")), [error]
    while (earlier := chain[-1].__context__) is not None and earlier not in chain:  # Even after `from None`.
        chain.append(earlier)
    return any(ending in "".join(traceback.format_exception(each)) for each in chain)


def note_failure(health: StreamHealth, error: BaseException) -> None:
    """Of such a thread or job."""
    if _comes_of_the_close(health, error):
        broken_off.set()


def run_exit_handlers(health: StreamHealth) -> bool:
    """Returns whether the close made none fail. `weakref.finalize` shows its errors by `sys.excepthook`."""
    is_whole, unraisable, uncaught = True, sys.unraisablehook, sys.excepthook

    def note(error: BaseException | None) -> None:
        nonlocal is_whole
        is_whole = is_whole and not (error is not None and _comes_of_the_close(health, error))

    def note_unraisable(report: sys.UnraisableHookArgs) -> None:
        note(report.exc_value)
        unraisable(report)

    def note_uncaught(kind: type[BaseException], error: BaseException, frames: TracebackType | None) -> None:
        note(error)
        uncaught(kind, error, frames)

    sys.unraisablehook, sys.excepthook = note_unraisable, note_uncaught
    run_exit_functions()
    sys.unraisablehook, sys.excepthook = unraisable, uncaught
    return is_whole


def watch_pools_log(health: StreamHealth) -> None:
    """A pool only logs the error of its initializer, or of a future's callback."""

    def note(record: logging.LogRecord) -> bool:
        if record.exc_info and record.exc_info[1] is not None and not threading.current_thread().daemon:
            note_failure(health, record.exc_info[1])
        return True

    logging.getLogger("concurrent.futures").addFilter(note)
