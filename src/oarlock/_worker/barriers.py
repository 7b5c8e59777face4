"""Has a stream wait for commands of the same worker's other streams."""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

from oarlock._health.stream_health import StreamHealth
from oarlock._protocol.commands import BUSY, CALL, IN_BLOCK, IN_STEP, SCATTER, SEND, SUBSET
from oarlock.errors import WorkerStuck

_USERS = SEND, CALL, SCATTER, SUBSET, BUSY, IN_BLOCK, IN_STEP


def wait_for(
    health: StreamHealth, commands: list[tuple[int, int]], is_barrier: bool, later: Callable[[], list[Any]]
) -> None:
    """Each command comes after its stream. `later` takes the frames that follow, only to name one.

    A barrier may hold back the very command that would stop a loop. So there no command may take longer than
    `command_timeout_s`, whatever progress it makes. A backlog may, since it has an end.
    """
    index, limit_s = health.rank - health.table.node.first, health.spec.command_timeout_s
    awaited = [(stream, last, health.table.done(index, stream)) for stream, last in commands]
    running, since = dict[int, int](), 0.0
    for stream, command, done in awaited:
        while not done.sleep_until(command):
            health.behind(stream)
            now = {
                each: at + 1 for each, last, counters in awaited if (at := counters.values()[index]) < last
            }
            if now != running or not now:
                running, since = now, time.monotonic()
            elif is_barrier and time.monotonic() - since > limit_s:
                others = " and ".join(f"command {number} of stream {each}" for each, number in now.items())
                held = min((each[2] for each in later() if each[0] in _USERS), default=health.command + 1)
                health.fail(
                    f"could not start command {held} of stream {health.stream} for "
                    f"command_timeout_s={limit_s:g}, because {others} did not end. An exclusive() block lies "
                    "between them, or a change to what streams share: a script's class, its methods' "
                    "variables, the directory or sys.path. A mutable variable changes with each command that "
                    "names its class. End a lasting command first, or move the class to a module",
                    WorkerStuck,
                )
        health.moved()
