"""Notices the work of threads and pools that the session's close has broken off."""

from __future__ import annotations

import logging
import threading
import traceback

from oarlock._health.stream_health import StreamHealth
from oarlock.errors import SessionClosed, SessionEnded

broken_off = threading.Event()
"""Set if the close has made a thread or a job fail, although the exit waits for it."""


def note_failure(health: StreamHealth, error: BaseException) -> None:
    """Of such a thread or job. Libraries wrap the ending in errors, and native ones keep only its text."""
    if not (cause := health.cause) or cause.kind != SessionClosed.__name__:
        return
    ending, chain = str(SessionEnded(health.spec.generation, "")), [error]
    while (earlier := chain[-1].__context__) is not None and earlier not in chain:  # Even after `from None`.
        chain.append(earlier)
    if any(ending in "".join(traceback.format_exception(each)) for each in chain):
        broken_off.set()


def watch_pools_log(health: StreamHealth) -> None:
    """A pool only logs the error of its initializer, or of a future's callback."""

    def note(record: logging.LogRecord) -> bool:
        if record.exc_info and record.exc_info[1] is not None and not threading.current_thread().daemon:
            note_failure(health, record.exc_info[1])
        return True

    logging.getLogger("concurrent.futures").addFilter(note)
