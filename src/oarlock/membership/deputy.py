"""Gives the monitor's verdict in its place, if the monitor falls silent while one is coming.

The monitor's silence alone is forgiven for nearly 6 s, and that must not come on top of the time that a
stuck worker has had. So it sends each relay and the controller a forecast, which they carry out unless it
is withdrawn: by the monitor, or by the controller, on hearing from the suspect's host that it has stirred.
"""

from __future__ import annotations

from collections.abc import Callable

from oarlock.errors import Cause, HostLost, WorkerFrozen
from oarlock.membership.messages import Forecast, Signs
from oarlock.membership.timing import FORECAST_AFTER_S, PING_S, now_s
from oarlock.wire.loop import Loop

_MISSED_S = 2 * PING_S
_ALERT_S = 0.05


class Deputy:
    """Counts only time in which it runs, so that its own pause, or a held GIL, is held against nobody."""

    def __init__(self) -> None:
        self.silent_s = 0.0
        """Since the monitor last spoke."""
        self.cause: Cause | None = None
        """The verdict that is forecast."""
        self._in_s = 0.0

    @property
    def is_alone(self) -> bool:
        return self.silent_s >= _MISSED_S

    def hear_monitor(self, forecast: Forecast) -> None:
        self.silent_s = 0
        self.adopt(forecast)

    def adopt(self, forecast: Forecast) -> None:
        self.cause, self._in_s = forecast.cause, forecast.in_s

    def is_refuted_by(self, signs: Signs) -> bool:
        """Whether the suspect has stirred since the forecast, or just too late to prevent it."""
        if not self.cause or self.cause.rank is None:
            return False
        needs_life = self.cause.kind in (WorkerFrozen.__name__, HostLost.__name__)
        age_s = (signs.silent_s if needs_life else signs.still_s).get(self.cause.rank)
        return age_s is not None and age_s < self.silent_s + FORECAST_AFTER_S - 2 * PING_S

    def verdict(self, elapsed_s: float) -> Cause | None:
        self.silent_s += elapsed_s
        self._in_s -= elapsed_s
        return self.cause if self._in_s <= 0 and self.is_alone else None

    def serve(self, loop: Loop, end: Callable[[Cause], None]) -> None:
        """Calls `end` from `loop` if the verdict falls to this deputy."""
        began_s, period_s = now_s(), _ALERT_S if self.cause else PING_S

        def tick() -> None:
            if cause := self.verdict(min(now_s() - began_s, period_s + PING_S)):
                end(cause)
            else:
                self.serve(loop, end)

        loop.after(period_s, tick)
