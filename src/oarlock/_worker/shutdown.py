"""Ends a worker as a Python program ends: threads are joined, `atexit` runs, objects are finalized.

Python's last step, tearing the interpreter down, walks and copies all that the worker shares with its
template. It is skipped when no object is left that could notice. journal/worker-exit.md has the costs.

The relay kills a worker that takes longer than its generation's ending allows.
"""

from __future__ import annotations

import atexit
import contextlib
import ctypes
import gc
import inspect
import io
import os
import signal
import socket
import sys
import threading
import time
import weakref
from collections.abc import Callable, Set
from importlib.machinery import ExtensionFileLoader
from typing import Any, NoReturn

from oarlock._codec.decoder import release_classes
from oarlock._compat import program
from oarlock._compat.finalizers import Finalizer
from oarlock._native import await_threads_at_exit
from oarlock._os.process_control import exit_as_c_does
from oarlock._protocol import commands
from oarlock._worker.event_loop import close_abandoned_tasks
from oarlock._worker.open_files import BUFFERED_FILES, flush_beside_threads, flush_files, is_watching
from oarlock._worker.teardown import AfterCollection

_AFTER_THREADS_S = 1.0
"""Kept for `atexit` functions and finalizers."""
_FLUSH_S, _LOOK_S = 0.5, 0.2
_SWITCH_INTERVAL_S = 0.0002
"""How long a flush waits for a command's GIL, after each write."""
_ALARM_AGAIN_S = 0.1
"""In case another thread gets the signal."""
_HOLD_NO_DATA = frozenset({io.BufferedReader, io.FileIO, io.BytesIO, io.StringIO, socket.socket})
"""Their finalizers do no more than the kernel does at an exit."""
_INERT_PACKAGES = sys.stdlib_module_names | {"numpy", "oarlock"}
_TIDYING_MODULES = ("weakref", "_weakrefset", Finalizer.__module__)
_TIDYING_BUILTINS = "_destroy", "_localdummy_destroyed", "clear_locals"
"""Their callbacks only remove an entry from a weak container, an ABC's cache or a `threading.local`."""
_CACHED_CLASS = "pybind11_type"
"""The callback for such a class only removes it from pybind11's cache."""
_DATABASES = ("sqlite3", "dbm")
"""The only parts of `_INERT_PACKAGES` whose native objects write as they are freed."""


class _Survey:
    """Whether a teardown could do anything for the objects that libraries and commands have made."""

    def __init__(self) -> None:
        self._marker: list[None] = []
        self._is_needed = self.spares_template = False

    def begin(self) -> None:
        """Once all older objects are frozen. If user code freezes more, the marker is hidden with them."""
        self._marker = []

    def spare_template(self) -> bool:
        """The teardown will leave out the template's libraries. Returns whether they called for one.

        It is still needed then, since no survey can see the native objects that commands have made with them.
        """
        self.spares_template = self._is_needed
        return self.spares_template

    def needs_teardown(self, harmless: Set[type] = _HOLD_NO_DATA) -> bool:
        """Once true, it stays true, also in the workers of a template that asked."""
        objects = gc.get_objects()
        self._is_needed = (
            self._is_needed
            or not any(each is self._marker for each in objects)
            or any(name in sys.modules for name in _DATABASES)
            or any(_acts_at_teardown(each, harmless) for each in objects)
        )
        return self._is_needed


survey = _Survey()


def _acts_at_teardown(each: Any, harmless: Set[type]) -> bool:
    """Native code may do anything as its objects are freed, so any unknown extension module counts."""
    try:
        if (kind := type(each)) is ExtensionFileLoader:
            return each.name.partition(".")[0] not in _INERT_PACKAGES
        if issubclass(kind, weakref.ref) and (callback := each.__callback__) is not None:
            return getattr(callback, "__module__", None) not in _TIDYING_MODULES and not (
                inspect.isbuiltin(callback)
                and (callback.__name__ in _TIDYING_BUILTINS or type(each()).__name__ == _CACHED_CLASS)
            )
        return kind in weakref.ProxyTypes or (  # A proxy does not show its callback.
            hasattr(kind, "__del__") and kind not in harmless and not kind.__module__.startswith("oarlock.")
        )
    except Exception:  # A metaclass can make any of this raise.
        return True


_has_flushed, _watching = threading.Event(), threading.Lock()


class _AfterExitHandlers:
    """`atexit` drops its handlers' arguments once all have run, those from before the fork included."""

    def __init__(self, status: int) -> None:
        self._status = status

    def __del__(self) -> None:
        # Flushed first, because the collector may close a file in a cycle before the buffer above it.
        flush_files()
        _has_flushed.set()
        _watching.acquire(timeout=_FLUSH_S)  # A file that a daemon thread has locked aborts a teardown.
        commands.held.clear()
        release_classes()
        program.clear_typing_caches()
        gc.collect()
        close_abandoned_tasks()
        await_threads_at_exit()
        if survey.needs_teardown(_HOLD_NO_DATA | {*BUFFERED_FILES}):
            last_steps = AfterCollection(may_close_files=is_watching() and self._status != os.EX_TEMPFAIL)
            # The relay's objects stay referenced from this stack, so none closes a reused descriptor.
            if not survey.spares_template:
                gc.unfreeze()
            flush_files()
            last_steps.spare_files_in_use()
        else:
            flush_files()
            exit_as_c_does(self._status)


def flush_before_the_kill(left_s: Callable[[], float], has_left_commands: Callable[[], bool]) -> None:
    """On another thread, once the generation has ended. The time of the kill can move either way."""
    with _watching:
        while not _has_flushed.wait(min(left_s() - _FLUSH_S, _LOOK_S)):
            if left_s() <= _FLUSH_S:
                sys.setswitchinterval(min(sys.getswitchinterval(), _SWITCH_INTERVAL_S))
                return flush_beside_threads(is_disk_only=has_left_commands())


def threads_deadline(left_s: float) -> float:
    """Until when an exit that has `left_s` waits for threads. One that never ends must lose no data."""
    return time.monotonic() + left_s - min(_AFTER_THREADS_S, left_s / 2)


def end_tasks(end: Callable[[], object], deadline: float) -> bool:
    """Returns whether the main thread's event loop has ended in time."""
    is_late = False

    def stop_waiting(*_: object) -> None:
        nonlocal is_late
        is_late = True  # A task may catch the error. A loop lets only this kind and `SystemExit` through.
        raise KeyboardInterrupt("the worker is exiting without the clean-up of its asyncio tasks")

    return _run_with_alarm(end, deadline, stop_waiting) and not is_late


def join_threads(deadline: float) -> bool:
    """Returns whether all that are not daemons have ended, and otherwise names them."""

    def stop_waiting(*_: object) -> None:
        signal.setitimer(signal.ITIMER_REAL, 0)
        if names := [each.name for each in threading.enumerate() if not each.daemon and each is not main]:
            abandoned.extend(names)  # From Python 3.13 on, the wait prints its exception and returns.
            raise TimeoutError(f"the worker is exiting without these threads: {', '.join(names)}")
        signal.setitimer(signal.ITIMER_REAL, _ALARM_AGAIN_S, _ALARM_AGAIN_S)

    main = threading.main_thread()
    abandoned: list[str] = []
    return _run_with_alarm(program.join_threads, deadline, stop_waiting) and not abandoned


def _run_with_alarm(wait: Callable[[], object], deadline: float, on_alarm: Callable[..., None]) -> bool:
    """Returns whether `wait` has returned, and otherwise prints why not."""
    signal.signal(signal.SIGALRM, on_alarm)
    try:
        signal.setitimer(signal.ITIMER_REAL, max(deadline - time.monotonic(), _ALARM_AGAIN_S), _ALARM_AGAIN_S)
        try:
            wait()
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    except BaseException as error:
        with contextlib.suppress(Exception):
            print(f"oarlock: {str(error) or repr(error)}", file=sys.stderr)
        return False
    return True


def exit_normally(status: int) -> NoReturn:
    """Takes as long as it needs, also for threads if they have not been joined."""
    atexit.register(id, _AfterExitHandlers(status))
    # Raising `SystemExit` would unwind through the frames of the relay, from which this process was forked.
    ctypes.pythonapi.Py_Exit(status)
    raise AssertionError("Py_Exit returned")
