"""How asyncio wraps a future, and who waits for one."""

from __future__ import annotations

import contextlib
import functools
import gc
import sys
import threading
import types
from collections.abc import Callable
from typing import Any

_WAKE_NOBODY = "_call_check_cancel", "_discard_awaited_by"
_SETTLES_A_COPY = "_chain_future.<locals>._call_set_state"


def _variable_of(callback: object, qualified_name: str, variable: str) -> Any:
    if type(callback) is types.FunctionType and callback.__qualname__ == qualified_name:
        cells = dict(zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True))
        return cells[variable].cell_contents if variable in cells else None
    return None


def asyncio_copy_made_by(callback: object) -> Any:
    """The future that `asyncio.wrap_future` returns, if this is the callback that settles it. Else None."""
    return _variable_of(callback, _SETTLES_A_COPY, "destination")


def is_awaited_in_vain(future: Any) -> bool:
    """Whether tasks await a finished asyncio future, and each was cancelled before it could wake up."""
    tasks = sys.modules["asyncio"].all_tasks(future.get_loop())
    waiters = [task for task in tasks if getattr(task, "_fut_waiter", None) is future]
    return bool(waiters) and all(task._must_cancel for task in waiters)


def is_wrapped_for(loop: Any, job: Any) -> bool:
    """Whether a pool's job has a future on that loop, whose cancellation would cancel the job."""
    copies = map(asyncio_copy_made_by, list(job._done_callbacks))
    return any(each is not None and each.get_loop() is loop for each in copies)


def process_managers() -> list[Any]:
    """The thread of each `ProcessPoolExecutor` that settles its futures."""
    table = getattr(sys.modules.get("concurrent.futures.process"), "_threads_wakeups", None)
    return list(filter(None, [each() for each in table.keyrefs()])) if table else []


def unfinished_process_jobs() -> list[Any]:
    """The futures of every `ProcessPoolExecutor`."""
    return [item.future for each in process_managers() for item in list(each.pending_work_items.values())]


def may_have_generators(loop: Any) -> bool:
    """Asynchronous ones that are unfinished. One that has been dropped waits among the ready callbacks."""
    return bool(getattr(loop, "_asyncgens", True) or getattr(loop, "_ready", True))


def closes_a_generator(task: Any) -> bool:
    """As does the task that a loop starts for an asynchronous generator which has been dropped."""
    return type(task.get_coro()).__name__ == "async_generator_athrow"


def cancel_once(task: Any) -> None:
    """Before Python 3.12, `wait_for` swallows a cancellation if what it waits for has finished."""
    inner = _awaited_with_timeout(task) if sys.version_info < (3, 12) else None
    task.cancel()
    if inner is not None and not inner.cancel() and not inner.cancelled():
        task.get_loop().call_soon(cancel_once, task)


def _waiting_frames(task: Any) -> list[types.FrameType]:
    """Those of the coroutines in which a task waits, the outermost first."""
    frames, awaited = [], task.get_coro()
    while type(awaited) is types.CoroutineType and awaited.cr_frame:
        frames.append(awaited.cr_frame)
        awaited = awaited.cr_await
        while type(awaited).__name__ == "async_generator_asend":
            awaited = next(
                each for each in gc.get_referents(awaited) if type(each) is types.AsyncGeneratorType
            ).ag_await
    return frames


def _awaited_with_timeout(task: Any) -> Any:
    """The future that a task waits for in the `wait_for` of Python 3.11, or None."""
    frame = next(reversed(_waiting_frames(task)), None)
    if frame and frame.f_code.co_name == "wait_for" and frame.f_globals.get("__name__") == "asyncio.tasks":
        return frame.f_locals["fut"] if "waiter" in frame.f_locals else None
    return None


def name_waiting_threads(on_wait: Callable[[Any], object]) -> None:
    """Has `concurrent.futures.wait` and `as_completed` note which thread calls them, for `waiters_of`.

    `on_wait` gets each of their futures.
    """
    base: Any = sys.modules["concurrent.futures._base"]
    install = base._create_and_install_waiters

    def install_and_name(*arguments: Any) -> Any:
        (waiter := install(*arguments)).thread = threading.get_ident()
        for future in arguments[0]:
            on_wait(future)
        return waiter

    base._create_and_install_waiters = install_and_name


def thread_with_id(ident: int) -> threading.Thread | None:
    found: threading.Thread | None = threading._active.get(ident)  # type: ignore[attr-defined]
    return found


def settled_by(thread: threading.Thread) -> tuple[Any, ...]:
    """The future that `asyncio.run` awaits last, if this is the thread that joins its loop's executor."""
    notes = vars(thread).copy()
    function = getattr(notes.get("_target"), "__func__", None)
    is_joiner = getattr(function, "__qualname__", "") == "BaseEventLoop._do_shutdown"
    return notes.get("_args", ()) if is_joiner else ()


def waiters_of(future: Any) -> list[Any]:
    """The threads, by id, and the other futures that wait for a future of either kind, except in `result`."""
    if not hasattr(future, "get_loop"):
        threads = [vars(each).get("thread") for each in future._waiters[:] if each.event._cond._waiters]
        return list(filter(None, [*threads, *map(asyncio_copy_made_by, future._done_callbacks[:])]))
    if not (thread := getattr(future.get_loop(), "_thread_id", threading.main_thread().ident)):
        return []
    return list(filter(None, (_woken_by(callback, thread) for callback, _ in list(future._callbacks or ()))))


def _woken_by(callback: Any, loops_thread: int) -> Any:
    """For a callback of an asyncio future. Any of asyncio's own that is not known here wakes the loop."""
    is_future, owner = sys.modules["asyncio"].isfuture, getattr(callback, "__self__", None)
    if is_future(owner):
        return owner
    arguments = callback.args if isinstance(callback, functools.partial) else ()
    function = callback.func if arguments else callback
    module, name = (str(getattr(function, each, "")) for each in ("__module__", "__name__"))
    if not module.startswith("asyncio.") or name in _WAKE_NOBODY:
        return None
    if not hasattr(function, "__code__"):
        return loops_thread
    if module == "asyncio.taskgroups":
        return getattr(owner, "_on_completed_fut", None)
    held = list(filter(is_future, arguments))
    for variable, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        if variable in ("outer", "waiter", "destination"):
            with contextlib.suppress(ValueError):  # Its own thread has yet to fill it.
                held.append(cell.cell_contents)
    return held[0] if held else loops_thread


def has_listeners(future: Any) -> bool:
    """Whether settling a `concurrent.futures.Future` would run a callback, or tell a `wait`."""
    return bool(future._done_callbacks or future._waiters)
