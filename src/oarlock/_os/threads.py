"""Starts the runtime's threads."""

from __future__ import annotations

import contextvars
import threading
import time
from collections.abc import Callable

from oarlock._compat.threads import CheckedThread, all_threads
from oarlock._os.limits import tasks
from oarlock.errors import OarlockError, ResourceExhausted

_STOP_S, _LOOK_S = 2.0, 0.002
_Stops = dict[object, Callable[[], object]]
_stops: contextvars.ContextVar[_Stops] = contextvars.ContextVar("oarlock_stops")


def start_thread(
    name: str,
    target: Callable[..., object],
    *args: object,
    daemon: bool = True,
    stop: Callable[[], object] | None = None,
) -> threading.Thread:
    """Returns once the thread runs. Raises `ResourceExhausted` if it never will.

    `stop` is for `stop_threads_if_interrupted`. It must not block, and may find the thread gone.
    """
    try:
        thread = CheckedThread(target=target, args=args, name=name, daemon=daemon)
        if stop:
            _stops.get({})[thread] = stop
        thread.start()
    except MemoryError as error:
        raise ResourceExhausted(f"cannot start the thread {name}: out of {tasks()}") from error
    return thread


def stop_if_interrupted(stop: Callable[[], object]) -> None:
    """Like the `stop` of `start_thread`, for work on a thread that is shared."""
    _stops.get({})[stop] = stop


def stop_threads_if_interrupted(action: Callable[[], object]) -> None:
    """Ctrl-C can come after a thread has started, and before anything that would stop it knows of it."""
    context, stops = contextvars.copy_context(), _Stops()
    context.run(_stops.set, stops)
    try:
        context.run(action)
    except OarlockError:
        raise
    except BaseException:
        for stop in stops.values():
            stop()
        overdue = time.monotonic() + _STOP_S
        while not stops.keys().isdisjoint(all_threads()) and time.monotonic() < overdue:
            time.sleep(_LOOK_S)
        raise
