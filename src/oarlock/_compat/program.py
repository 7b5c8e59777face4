"""What the interpreter does to run a program, and to end it."""

from __future__ import annotations

import atexit
import sys
import threading
from typing import Any


def run_as_main(module: str, *, sets_argv: bool) -> None:
    """What `python -m` calls. Unlike `runpy.run_module`, it uses the real `__main__`, and leaves it there."""
    import runpy

    runpy._run_module_as_main(module, sets_argv)  # type: ignore[attr-defined]


def join_threads() -> None:
    """Waits for non-daemon threads, as the interpreter does first when it exits. It then does not again."""
    join, threading._shutdown = threading._shutdown, lambda: None  # type: ignore[attr-defined]
    join()


def is_handling_an_error(thread: int) -> bool:
    """Whether `sys.exception` would return one on that thread. Before Python 3.12 the table holds tuples."""
    found: Any = sys._current_exceptions().get(thread)
    return (found[1] if isinstance(found, tuple) else found) is not None


run_exit_functions = atexit._run_exitfuncs
