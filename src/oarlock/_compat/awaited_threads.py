"""Reads from the standard library's frames which threads another is waiting for."""

from __future__ import annotations

import threading
import traceback
from collections.abc import Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future
from types import FrameType
from typing import Any

from oarlock._compat.threads import waits_for_a_thread


def _locals(innermost: FrameType, module: str, name: str, *functions: str) -> Iterator[Any]:
    for frame, _ in traceback.walk_stack(innermost):
        if frame.f_globals.get("__name__") == module and frame.f_code.co_name in functions:
            yield frame.f_locals.get(name)


def waits_only_for(waiter: FrameType, others: Mapping[int, FrameType]) -> bool:
    """Whether it joins one of them, or all running jobs that it awaits are theirs. Frames are innermost."""
    needs_only_one = FIRST_COMPLETED in _locals(waiter, "concurrent.futures._base", "return_when", "wait")
    if needs_only_one or not waits_for_a_thread(waiter):
        return False
    joined = _locals(waiter, "threading", "self", "join")
    if any(isinstance(each, threading.Thread) and each.ident in others for each in joined):
        return True
    jobs = set(_locals(waiter, "concurrent.futures._base", "self", "result", "exception"))
    jobs.update(*filter(None, _locals(waiter, "concurrent.futures._base", "fs", "wait", "as_completed")))
    running = {each for each in jobs if isinstance(each, Future) and each.running()}
    items = (
        item for each in others.values() for item in _locals(each, "concurrent.futures.thread", "self", "run")
    )
    return bool(running) and running <= {item.future for item in items if item}
