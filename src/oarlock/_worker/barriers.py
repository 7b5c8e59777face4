"""Has a stream wait for commands of the same worker's other streams."""

from __future__ import annotations

import time
from collections.abc import Callable

from oarlock._health.stream_health import StreamHealth
from oarlock._io.frames import Frame
from oarlock._protocol.commands import CALL, PUT, unwrap
from oarlock.errors import WorkerStuck


def _next_call(frames: list[Frame], receive: Callable[[], list[Frame]], size: int) -> Frame | None:
    """The next that the program made, as an error should name."""
    frames[:0] = reversed(receive())
    for frame in reversed(frames):
        if unwrap(frame[0], frame[3], size)[0] <= CALL and not frame[1] & PUT:
            return frame
    return None


def wait_for(
    health: StreamHealth,
    commands: list[tuple[int, int]],
    is_barrier: bool,
    frames: list[Frame],
    receive: Callable[[], list[Frame]],
) -> None:
    """Each command comes after its stream. It may add to `frames`, whose last is the next to run.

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
                first = held[2] if (held := _next_call(frames, receive, health.size)) else health.command + 1
                health.fail(
                    f"could not start command {first} of stream {health.stream} for "
                    f"command_timeout_s={limit_s:g}, because {others} did not end. An exclusive() block lies "
                    "between them, or a change to what streams share: a script's class, its methods' "
                    "variables, the directory or sys.path. A mutable variable changes with each command that "
                    "names its class. End a lasting command first, or move the class to a module",
                    WorkerStuck,
                )
        health.moved()
