"""What the scheduler shares with a thread that runs one of the program's functions on one session."""

from __future__ import annotations

import queue
from typing import Literal

from oarlock._controller.supervision.blocks import Gate


class Run:
    """Its thread and the scheduler race for each step, and the first decides."""

    def __init__(self, now: float, args: tuple[object, ...] = ()) -> None:
        self._steps: dict[str, bool] = {}
        self.since = now
        """When its present stage began. Only the scheduler uses this."""
        self.args = args
        """What `prepare` has made for `fn`."""
        self.gate = Gate()
        """Holds the session, if the run goes on beside requests."""
        self.error: BaseException | None = None
        self.news: queue.SimpleQueue[None] = queue.SimpleQueue()
        """Wakes its thread."""
        self.is_closed = self.is_timing_fn = False
        self.awaits_commands = False
        """Whether those that came before it are unfinished, even after it has been called off."""

    @property
    def has_begun(self) -> bool:
        return self._steps.get("begin", False)

    @property
    def has_succeeded(self) -> bool:
        return self._steps.get("succeed", False)

    def try_to(self, step: Literal["begin", "succeed"]) -> bool:
        return self._steps.setdefault(step, True)

    def call_off(self) -> bool:
        """Returns False if it has begun."""
        return not self._steps.setdefault("begin", False)

    def stop(self) -> None:
        """It takes no further step."""
        for step in ("begin", "succeed"):
            self._steps.setdefault(step, False)

    def close(self) -> None:
        """Its thread waits no longer."""
        self.stop()
        self.is_closed = True
        self.gate.end(None)
        self.news.put(None)
