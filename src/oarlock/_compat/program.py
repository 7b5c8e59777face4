"""What the interpreter does to run a program, and to end it."""

from __future__ import annotations

import atexit
import sys
import threading
import typing


def run_as_main(module: str, *, sets_argv: bool) -> None:
    """What `python -m` calls. Unlike `runpy.run_module`, it uses the real `__main__`, and leaves it there."""
    import runpy

    runpy._run_module_as_main(module, sets_argv)  # type: ignore[attr-defined]


def join_threads() -> None:
    """Waits for non-daemon threads, as the interpreter does first when it exits. It then does not again."""
    join, threading._shutdown = threading._shutdown, lambda: None  # type: ignore[attr-defined]
    _keep_pools_pipes_open()
    join()


def _keep_pools_pipes_open() -> None:
    """Python 3.11 begins its wait by writing to a pipe of each process pool, with no lock.

    A pool that ends just then closes that pipe. The write would raise, and no thread would be waited for.
    """
    module = sys.modules.get("concurrent.futures.process")
    if kind := getattr(module, "_ThreadWakeup", None):  # For a pool that starts in the next moment.
        kind.close = lambda wakeup: setattr(wakeup, "_closed", True)
    for each in list(getattr(module, "_threads_wakeups", {}).values()):  # One may be in `close` already.
        each._reader.close = each._writer.close = lambda: None


def clear_typing_caches() -> None:
    """They hold each class that was named as in `Optional[Log]`, and each function under `overload`."""
    for clear in typing._cleanups:  # type: ignore[attr-defined]
        clear()
    typing.clear_overloads()


run_exit_functions = atexit._run_exitfuncs
