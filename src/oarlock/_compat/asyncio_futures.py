"""How asyncio wraps a future, and which tasks await one."""

from __future__ import annotations

import sys
import types
from typing import Any


def asyncio_copy_made_by(callback: object) -> Any:
    """The future that `asyncio.wrap_future` returns, if this is the callback that settles it. Else None."""
    if type(callback) is types.FunctionType and callback.__qualname__.startswith("_chain_future.<locals>."):
        cells = dict(zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True))
        return cells["destination"].cell_contents
    return None


def is_awaited_in_vain(future: Any) -> bool:
    """Whether tasks await a finished asyncio future, and each was cancelled before it could wake up."""
    tasks = sys.modules["asyncio"].all_tasks(future.get_loop())
    waiters = [task for task in tasks if getattr(task, "_fut_waiter", None) is future]
    return bool(waiters) and all(task._must_cancel for task in waiters)
