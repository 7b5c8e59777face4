"""Finds the caller's asyncio task, without importing `asyncio` or raising where none runs. Both are slow."""

from __future__ import annotations

import sys
from typing import Any


def calling_task() -> Any:
    if (native := sys.modules.get("_asyncio")) and native._get_running_loop():
        return sys.modules["asyncio"].current_task()
    return None
