"""What one generation's restores have learned about hosts that hold parts and do not give them.

Otherwise restores that stand in line would each wait for the same host. Any thread may use it.
"""

from __future__ import annotations

from typing import NamedTuple

from oarlock._io.callers import SILENCE_S

_UNBROKEN_S = 1.0
"""Failures that are further apart say nothing about the time between them."""


class Failing(NamedTuple):
    """A time in which workers got nothing from a host."""

    since_s: float = 0
    last_s: float = 0
    is_slow: bool = False
    """It was waited for. A host that fails at once is worth a try by every restore."""


class SourceRecord:
    def __init__(self) -> None:
        self.failing: dict[str, Failing] = {}
        self.outdated_s = 0.0
        """When a host was last found to have let go of a part. Earlier searches may be out of date too."""

    def add(self, host: str, failing: Failing) -> None:
        """The host must still have had the part. One that was released or moved is no fault of its."""
        earlier = self.failing.get(host, failing)
        if failing.since_s < earlier.last_s + _UNBROKEN_S:
            failing = failing._replace(since_s=min(earlier.since_s, failing.since_s))
        self.failing[host] = failing

    def lately(self, host: str, now_s: float) -> Failing:
        failing = self.failing.get(host, Failing())
        return failing if failing.last_s > now_s - SILENCE_S else Failing()
