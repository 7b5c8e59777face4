"""Gives the monitor's verdict in its place, if the monitor falls silent while one is coming.

The monitor's silence alone is forgiven for nearly 6 s, and that must not come on top of the time that a
stuck worker has had. So it sends each relay and the controller its forecasts, which they carry out unless
those are withdrawn: by the monitor, or by signs from the suspect's host, which the controller passes on.
"""

from __future__ import annotations

from collections.abc import Callable

from msgspec.structs import replace

from oarlock.errors import Cause
from oarlock.membership.messages import Forecast, Signs
from oarlock.membership.timing import FORECAST_AFTER_S, MISSED_S, PING_S, now_s
from oarlock.wire.loop import Loop

_ALERT_S = 0.05


class Deputy:
    """Counts only time in which it runs, so that its own pause, or a held GIL, is held against nobody."""

    def __init__(self) -> None:
        self.silent_s = 0.0
        """Since the monitor last spoke."""
        self.forecasts: list[Forecast] = []

    @property
    def is_alone(self) -> bool:
        return self.silent_s >= MISSED_S

    def hear_monitor(self, forecasts: list[Forecast]) -> None:
        self.silent_s, self.forecasts = 0, forecasts

    def hear_signs(self, signs: Signs) -> list[int]:
        """Drops what they refute, and returns the suspects that moved. The monitor may have missed that."""
        recent_s = self.silent_s + FORECAST_AFTER_S - MISSED_S
        refuted = {each: rank for each in self.forecasts if (rank := signs.clear(each, recent_s)) is not None}
        self.forecasts = [each for each in self.forecasts if each not in refuted]
        return [rank for each, rank in refuted.items() if each.unless == "moves"]

    def verdict(self, elapsed_s: float) -> Cause | None:
        self.silent_s += elapsed_s
        self.forecasts = [replace(each, in_s=each.in_s - elapsed_s) for each in self.forecasts]
        return next((each.cause for each in self.forecasts if each.in_s <= 0 and self.is_alone), None)

    def serve(self, loop: Loop, end: Callable[[Cause], None]) -> None:
        """Calls `end` from `loop` if the verdict falls to this deputy."""
        began_s, period_s = now_s(), _ALERT_S if self.forecasts else PING_S

        def tick() -> None:
            if cause := self.verdict(min(now_s() - began_s, period_s + PING_S)):
                end(cause)
            else:
                self.serve(loop, end)

        loop.after(period_s, tick)
