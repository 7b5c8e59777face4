"""How often another process's thread has gone to sleep. One that waits for the GIL does so all the time."""

from __future__ import annotations

import re

_COUNT = re.compile(rb"^voluntary_ctxt_switches:\s*(\d+)", re.MULTILINE)


def count_sleeps(process: int, thread: int) -> int:
    """Zero where /proc does not say."""
    try:
        with open(f"/proc/{process}/task/{thread}/status", "rb") as file:
            found = _COUNT.search(file.read())
    except OSError:
        return 0
    return int(found[1]) if found else 0
