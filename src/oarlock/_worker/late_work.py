"""Notices the work of threads, pools, exit handlers and finalizers that a close has broken off."""

from __future__ import annotations

import logging
import os
import sys
import threading
import traceback
from collections.abc import Callable
from types import TracebackType

from oarlock._collectives import api
from oarlock._compat.program import run_exit_functions
from oarlock._health.stream_health import StreamHealth
from oarlock._native import fail_at_exit
from oarlock.errors import SessionClosed, SessionEnded

_COLLECTIVES = os.path.dirname(api.__file__)

broken_off = threading.Event()
"""Set if the close has made a thread, a job or a handler fail, although the exit waits for it."""


def note_failure(health: StreamHealth, error: BaseException | None) -> None:
    """Of such a thread or job."""
    if _is_broken_off(health, error):
        broken_off.set()


def _is_broken_off(health: StreamHealth, error: BaseException | None) -> bool:
    """Libraries wrap the ending in errors, and native ones keep only its text."""
    if error is None or not (cause := health.cause) or cause.kind != SessionClosed.__name__:
        return False
    ending, chain = str(SessionEnded(health.spec.generation, "")), [error]
    while (earlier := chain[-1].__context__) is not None and earlier not in chain:  # Even after `from None`.
        chain.append(earlier)
    if any(isinstance(each, SessionEnded) and ending in str(each) for each in chain):
        return True  # Formatting an error imports modules, which the teardown forbids.
    if isinstance(error, ImportError) and sys.is_finalizing():  # The call did not get as far as its refusal.
        frames = traceback.walk_tb(error.__traceback__)
        return any(frame.f_code.co_filename.startswith(_COLLECTIVES) for frame, _ in frames)
    return any(ending in "".join(traceback.format_exception(each)) for each in chain)


def watch_finalizers(health: StreamHealth) -> None:
    """Python only prints their errors. They run to the very last, after the worker has chosen its status."""
    unraisable = sys.unraisablehook

    def note_unraisable(report: sys.UnraisableHookArgs) -> None:
        try:
            if _is_broken_off(health, report.exc_value) and not _is_programs_daemon():
                fail_at_exit(os.EX_UNAVAILABLE)
        except Exception:  # The teardown may have emptied any module, this one included.
            pass
        unraisable(report)

    sys.unraisablehook = note_unraisable


def _is_programs_daemon() -> bool:
    """Its clean-up is no more needed than its work. The collector may also use the runtime's threads."""
    thread = threading.current_thread()
    return thread.daemon and not thread.name.startswith("oarlock-")


def run_exit_handlers(health: StreamHealth) -> None:
    """Notes their failures too. Each of Python's three kinds of handler only prints them, in its own way."""
    uncaught = sys.excepthook

    def note_uncaught(kind: type[BaseException], error: BaseException, frames: TracebackType | None) -> None:
        note_failure(health, error)
        uncaught(kind, error, frames)

    if finalizer_type := getattr(sys.modules.get("multiprocessing.util"), "Finalize", None):
        finalizer_type.__call__ = _noting_failure(health, finalizer_type.__call__)
    watch_finalizers(health)  # Again, since a command may have replaced the hook.
    sys.excepthook = note_uncaught
    run_exit_functions()
    sys.excepthook = uncaught
    package = sys.modules.get("oarlock")
    for name in vars(api).keys() & getattr(package, "__all__", ()):
        getattr(package, name)  # Its first use imports, which a finalizer in the teardown cannot.


def _noting_failure(health: StreamHealth, function: Callable[..., object]) -> Callable[..., object]:
    def call(*args: object, **options: object) -> object:
        try:
            return function(*args, **options)
        except Exception as error:
            note_failure(health, error)
            raise

    return call


def watch_pools_log(health: StreamHealth) -> None:
    """A pool only logs the error of its initializer, or of a future's callback."""

    def note(record: logging.LogRecord) -> bool:
        if record.exc_info and record.exc_info[1] is not None and not threading.current_thread().daemon:
            note_failure(health, record.exc_info[1])
        return True

    logging.getLogger("concurrent.futures").addFilter(note)
