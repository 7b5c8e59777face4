"""A client's requests in flight. In a session the oldest is an obligation, so no fault delays its error."""

from __future__ import annotations

from collections.abc import Callable

from oarlock._os.silence import Clock, Silence


class Unanswered:
    """`show` gets the longest silence at each change. It takes no lock, which a signal could find held."""

    def __init__(self, clock: Clock, show: Callable[[Silence | None], object] | None = None) -> None:
        self._clock, self._show = clock, show
        self._silences: dict[object, Silence] = {}

    def begin(self, request: object, hold_s: float) -> None:
        """No answer is owed for `hold_s`. It is shown at once, since a pause may come before any look."""
        now, beats = self._clock()
        self._silences[request] = Silence(now + hold_s, now, beats)
        self._publish()

    def look(self, request: object) -> None:
        self._silences[request] = self._silences[request].look(*self._clock())
        self._publish()

    def end(self, request: object) -> None:
        self._silences.pop(request, None)
        self._publish()

    def longest(self) -> Silence | None:
        if len(silences := [*self._silences.values()]) < 2:
            return silences[0] if silences else None
        now, beats = self._clock()
        return min(each.look(now, beats) for each in silences)

    def _publish(self) -> None:
        """Each writer checks again afterwards, so the last word is the latest."""
        shown = None
        while self._show and shown != self._silences:
            shown = self._silences.copy()
            self._show(self.longest())
