"""Starts the runtime's threads."""

from __future__ import annotations

import threading
from collections.abc import Callable

from oarlock._compat.threads import CheckedThread
from oarlock._os.limits import tasks
from oarlock.errors import ResourceExhausted


def start_thread(
    name: str, target: Callable[..., object], *args: object, daemon: bool = True
) -> threading.Thread:
    """Returns once the thread runs. Raises `ResourceExhausted` if it never will."""
    try:
        thread = CheckedThread(target=target, args=args, name=name, daemon=daemon)
        thread.start()
    except MemoryError as error:
        raise ResourceExhausted(f"cannot start the thread {name}: out of {tasks()}") from error
    return thread
