"""Starting threads, and telling what a thread holds or waits for."""

from __future__ import annotations

import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterable
from typing import Any

all_threads, all_frames = threading.enumerate, sys._current_frames
"""With those that `hide_checked_threads` leaves out."""


class _Started(threading.Event):
    """What `Thread.start` waits for. The wait also ends once the new thread has dropped its `function`."""

    function: Callable[[], object]

    def __init__(self) -> None:
        super().__init__()
        # Bare, because Ctrl-C can leave an event's own lock held, or become a `RuntimeError` in it.
        self._gate, self._flag = threading.Lock(), False
        self._gate.acquire()

    def set(self) -> None:
        self._flag = True
        self._gate.release()

    def wait(self, timeout: float | None = None) -> bool:
        while not (self._flag or self._gate.acquire(True, 0.01)) and self.function():
            pass
        return self._flag


class CheckedThread(threading.Thread):
    """Its `start` raises `MemoryError` whenever the system has no room for it.

    Python's own waits for ever for a thread that was created but cannot allocate its first frame. Such a
    thread runs no Python, but as it exits it drops the function that it was given.
    """

    @property
    def _bootstrap(self) -> Any:
        function = super()._bootstrap  # type: ignore[misc]
        self._started.function = weakref.ref(function)
        return function

    def start(self) -> None:
        self._started, table_lock = _Started(), threading._active_limbo_lock  # type: ignore[attr-defined]
        was_held = table_lock._is_owned()
        try:
            super().start()
        except RuntimeError as error:
            if str(error) not in ("can't start new thread", "can't allocate lock"):
                raise
            raise MemoryError(str(error)) from None
        except KeyError as error:
            # Python takes a signal handler's error for a failed start, and unlists a thread that has begun.
            if error.args != (self,) or error.__context__ is None:
                raise
            raise error.__context__ from error.__context__.__cause__
        finally:
            # In Python 3.14, Ctrl-C can leave it held, and then no thread could start or end.
            if table_lock._is_owned() and not was_held:
                table_lock.release()
        if not self._started.is_set():
            threading._limbo.pop(self, None)  # type: ignore[attr-defined]
            raise MemoryError("the thread exited before it could run Python")


def hide_checked_threads() -> None:
    """A script may wait for every other thread that `threading` lists, and the runtime's never end."""

    def listed() -> list[threading.Thread]:
        me = threading.get_ident()
        return [each for each in all_threads() if each.ident == me or not isinstance(each, CheckedThread)]

    def frames() -> dict[int, types.FrameType]:
        hidden = {each.ident for each in all_threads()} - {each.ident for each in listed()}
        shown = {ident: frame for ident, frame in all_frames().items() if ident not in hidden}
        shown[threading.get_ident()] = sys._getframe(1)
        return shown

    vars(threading).update(enumerate=listed, active_count=lambda: len(listed()))
    vars(sys).update(_current_frames=frames)  # A dump of the stacks looks each up in that list.


def is_foreign_thread() -> bool:
    """Whether the calling thread was started by native code or `_thread`, and not by `threading`."""
    return isinstance(threading.current_thread(), threading._DummyThread)


def is_daemon() -> bool:
    """Whether the calling thread was started as one. Python says so of every foreign thread too."""
    return threading.current_thread().daemon and not is_foreign_thread()


def threads_of(pool: Any) -> list[int]:
    """The ids of a `ThreadPoolExecutor`'s threads."""
    return [thread.ident for thread in list(pool._threads)]


def native_ids(idents: Iterable[int] | None = None) -> list[int]:
    """The kernel's ids of those threads, or of all. It takes no lock."""
    # `start` can return before its thread has moved from the first table to the second.
    new = {each.ident: each for each in threading._limbo.copy()}  # type: ignore[attr-defined]
    active = threading._active  # type: ignore[attr-defined]
    found = (active.get(each) or new.get(each) for each in ([*new, *active] if idents is None else idents))
    return [each.native_id for each in found if each and each.native_id]


def holding(lock: Any) -> Callable[[], bool]:
    """Tells whether the calling thread holds an `RLock`, as it may in a signal handler or a finalizer."""
    is_held: Callable[[], bool] = lock._is_owned
    return is_held


def waits_for_a_thread(innermost: types.FrameType) -> bool:
    """Whether the thread with that frame waits, with no timeout, for a thread, an event or a pool's work."""
    place = innermost.f_globals.get("__name__"), innermost.f_code.co_name
    if place[0] == "threading" and place[1] in ("wait", "join", "_wait_for_tstate_lock", "_shutdown"):
        return innermost.f_locals.get("timeout") in (None, -1)
    return place == ("concurrent.futures.thread", "_worker")
