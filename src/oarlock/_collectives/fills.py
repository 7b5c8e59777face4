"""Keeps a signal's handler and the filling of an `out` apart.

While a worker has a handler, a call puts its result in new memory, and only the whole result is copied to
`out`. That costs a copy, so a worker with no handler writes straight to `out`.

A handler that waits for another thread lets the copy go ahead, since it may be waiting for that very step.
"""

from __future__ import annotations

import contextlib
import math
import os
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

import numpy as np

from oarlock._collectives.buffers import deliver
from oarlock._compat.signals import for_main_thread, saving_signals
from oarlock._compat.threads import CheckedThread, all_frames, all_threads, holding
from oarlock._health.stream_health import StreamHealth
from oarlock._os.thread_sleeps import is_parked

Fills: TypeAlias = list[tuple[np.ndarray, Any]]
"""Results, each with the `out` that is to get it."""
_LOOK_S, _SHORTEST_WAIT_S = 0.005, 0.05
"""A shorter wait is only for a lock that all threads use, such as a logger's."""
_WHILE_ONE_RUNS = 0
"""Stands in `saving_signals`, since a handler may begin by removing itself."""
_WAITS = {("threading", name) for name in ("wait", "join", "_wait_for_tstate_lock")}
_WAITS.add(("oarlock._collectives.nonblocking", "sleep"))

_filling = threading.RLock()
_older_threads: list[set[threading.Thread]] = []
"""For each handler that is running, the threads that it has not started."""
_waiting_since = math.inf


def fill(fills: Fills, health: StreamHealth) -> None:
    with between_handlers(health) if saving_signals else contextlib.nullcontext():
        for result, out in fills:
            deliver(result, out, health.moved)


def filled(out: Any, result: np.ndarray, health: StreamHealth) -> Any:
    fill([(result, out)], health)
    return out


@contextlib.contextmanager
def between_handlers(health: StreamHealth) -> Iterator[None]:
    """Waits for a handler that is running, which is progress only if that is `busy`. Keeps others out."""
    while True:
        with _filling:
            if not _older_threads or is_main_thread() or _does_handler_wait():
                yield
                return
        health.check()
        if health.table.row(health.rank, 0).report(0).busy:
            health.moved()
        time.sleep(_LOOK_S)


def run_between_fills(handler: Callable[[], object]) -> None:
    global _waiting_since
    depth, _waiting_since = len(_older_threads), math.inf
    try:
        saving_signals.add(_WHILE_ONE_RUNS)
        _older_threads.append(set(all_threads()))
        _await_fill()
        handler()
    finally:
        del _older_threads[depth:]
        if not depth:
            saving_signals.discard(_WHILE_ONE_RUNS)


def is_main_thread() -> bool:
    return threading.get_ident() == threading.main_thread().ident


def is_in_handler() -> bool:
    return bool(_older_threads) and is_main_thread()


def is_filling() -> bool:
    return holding(_filling)()


def _await_fill() -> None:
    with _filling:
        pass


_stop_main_thread = for_main_thread(_await_fill)


def _does_handler_wait() -> bool:
    """If so, it does not go on before the caller has let go of `_filling`."""
    global _waiting_since
    _waiting_since = min(_waiting_since, time.monotonic()) if _do_its_threads_wait() else math.inf
    if time.monotonic() < _waiting_since + _SHORTEST_WAIT_S:
        return False
    _stop_main_thread()
    return _do_its_threads_wait()


def _do_its_threads_wait() -> bool:
    """The main thread, and any that the handler has started, as to write a file."""
    main, frames = threading.main_thread(), all_frames()
    older = {threading.current_thread()}.union(*_older_threads[:1])

    def waits(thread: threading.Thread) -> bool:
        frame = frames.get(thread.ident or 0)
        place = frame and (frame.f_globals.get("__name__"), frame.f_code.co_name)
        is_in_line = frame and frame.f_code.co_name == between_handlers.__name__
        native_id = os.getpid() if thread is main else thread.native_id  # Python's is from before the fork.
        return bool(place in _WAITS or is_in_line) or is_parked(native_id or 0, by_python=True)

    its_own = (each for each in all_threads() if each not in older and not isinstance(each, CheckedThread))
    return all(map(waits, [main, *its_own]))


os.register_at_fork(after_in_child=lambda: globals().update(_filling=threading.RLock()))
