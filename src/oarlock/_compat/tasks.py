"""Finds the caller's asyncio task, without importing `asyncio` or raising where none runs. Both are slow."""

from __future__ import annotations

import sys
import threading
from typing import Any


def calling_task() -> Any:
    if (native := sys.modules.get("_asyncio")) and native._get_running_loop():
        return sys.modules["asyncio"].current_task()
    return None


def task_or_thread() -> object:
    return calling_task() or threading.current_thread()


def calling_job() -> object:
    """The job that a `ThreadPoolExecutor` runs on this thread, or else the thread."""
    thread, pools = threading.current_thread(), sys.modules.get("concurrent.futures.thread")
    if pools and getattr(thread, "_target", None) is getattr(pools, "_worker", pools):
        frame, run = sys._getframe().f_back, pools._WorkItem.run.__code__
        while frame and frame.f_code is not run:
            frame = frame.f_back
        return (frame and frame.f_locals.get("self")) or thread
    return thread
