"""Which command a thread or pool job came from, and whether that has failed. No I/O.

A collective is matched by the command that its stream is in. What a failed command left running would thus
meet a later command's, so its collectives are marked, and match only each other. Those of a command that
succeeded are not: ranks may start their lasting threads in different commands, or only one may have any.
"""

from __future__ import annotations

import threading
from dataclasses import dataclass


@dataclass
class Origin:
    """Shared by a command's threads and jobs, and by those that they start."""

    stream: int
    command: int
    has_failed: bool = False


class _Caller(threading.local):
    origin: Origin | None = None
    """None for a command's own code."""


caller = _Caller()


def failed_origin(stream: int, command: int) -> int:
    """The failed command, earlier than `command`, that left the caller running. Otherwise zero."""
    origin = caller.origin
    if origin and origin.has_failed and origin.stream == stream and origin.command < command:
        return origin.command
    return 0
