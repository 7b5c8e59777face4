"""A client's requests in flight. In a session the oldest is an obligation, so no fault delays its error."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

from oarlock._os.silence import Clock, Silence


@dataclass(slots=True)
class _Polls:
    """A run of polls that found nothing, with no step of the client's own between them."""

    since: float
    """The silence's date at the first. No hold before that proves anything."""
    proven_until: float


class Unanswered:
    """`show` gets the longest silence at each change. It takes no lock, which a signal could find held."""

    def __init__(self, clock: Clock, show: Callable[[Silence | None], object] | None = None) -> None:
        self._clock, self._show = clock, show
        self._silences: dict[object, Silence] = {}
        self._polls: dict[object, _Polls] = {}
        self._proven: dict[object, tuple[float, float]] = {}
        """For how long in all polls have found its link silent, and until when."""

    def begin(self, request: object, hold_s: float) -> None:
        """No answer is owed for `hold_s`. It is shown at once, since a pause may come before any look."""
        now, beats = self._clock()
        self._forget_polls(request)
        self._silences[request] = Silence(now + hold_s, now, beats)
        self._publish()

    def look(self, request: object, *, after_poll: bool = False) -> None:
        """A poll that finds nothing proves the link silent until the look before it, holds or not."""
        silence, polls = self._silences[request], self._polls.pop(request, None)
        if after_poll and polls:
            silence, until = silence._replace(since=polls.since), max(silence.looked_at, polls.proven_until)
            self._proven[request] = self._proven.get(request, (0, 0))[0] + until - polls.proven_until, until
            polls.proven_until = until
        self._silences[request] = silence = silence.look(*self._clock())
        if after_poll:
            self._polls[request] = polls or _Polls(silence.since, max(silence.since, silence.looked_at))
        self._publish()

    def step(self, request: object) -> None:
        """The client sends something, so the link owed nothing in any hold since the last look."""
        self._polls.pop(request, None)

    def proven(self) -> tuple[float, float]:
        """The start and the end of the longest silence that polls have shown, with its gaps closed up."""
        silent_s, until = max([(0.0, 0.0), *self._proven.values()])
        return until - silent_s, until

    def _forget_polls(self, request: object) -> None:
        self._polls.pop(request, None)
        self._proven.pop(request, None)

    def end(self, request: object) -> None:
        self._forget_polls(request)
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
