from collections.abc import Callable
from typing import NoReturn

def prepare_to_stay() -> None:
    """Chooses where C's `exit` may stay: after the handlers and destructors registered from now on."""

def on_native_exit(callback: Callable[[], NoReturn], /) -> None:
    """Has C's `exit(0)` call it, unless this is a forked child or after `stay_after_exit`. Needs glibc."""

def await_successor(pid: int, /) -> int:
    """Passes signals on to that child, and keeps the GIL until it ends. Returns a shell's status for it."""

def stay_after_exit(
    done: memoryview,
    moved_ns: memoryview,
    idle: memoryview,
    stage: memoryview,
    ended: memoryview,
    command: int,
    last_stage: int,
    at_once: bool,
    /,
) -> None:
    """Has `exit` show `last_stage` and the command as done, ignore signals, and wait until `ended` is set.

    `at_once` does that now, keeping the GIL, and then calls `_exit(0)`.
    """
