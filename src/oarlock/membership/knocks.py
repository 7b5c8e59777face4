"""How a slow dial tells the monitor that it waits for an agent.

A frozen agent harms nobody until somebody needs it. Only the dialler knows of the need, and only the
agent's relay knows for how long it has been silent, so both tell the monitor.
"""

from __future__ import annotations

from collections.abc import Callable

from oarlock.membership.messages import Knock
from oarlock.membership.timing import PING_S, now_s
from oarlock.wire.streams import Watch


def knocking(rank: int, tell: Callable[[Knock], object], first: Watch) -> Watch:
    """A watch for a dial to `rank` that calls `first`, and knocks after each `PING_S` of waiting."""
    due = now_s() + PING_S

    def watch() -> None:
        nonlocal due
        first()
        if now_s() >= due:
            due = now_s() + PING_S
            tell(Knock(rank))

    return watch
