"""How long a client on the store's host sleeps before it looks for its reply. It reads no clock.

Waking a client costs the store more than serving it. So while requests queue, a client that asks again and
again sleeps for about as long as its turn takes, and the store finds nobody to wake.
"""

from __future__ import annotations

_SHORTEST_S, _LONGEST_S = 0.0001, 0.005
_QUEUED_S = 0.0002
"""A reply that takes longer than this was held up by other clients."""
_PAUSE_S = 0.0002
"""After a longer pause between requests, what the last one met says nothing about the next."""
_GROWTH, _DECAY = 1.2, 0.995
"""Decay compounds, so that about one doze in ten is too short, and dozing ends soon after the queue does."""


class Doze:
    def __init__(self) -> None:
        self._length_s, self._decay = 0.0, 1.0
        self._asked_at = self._answered_at = 0.0

    def begin(self, now: float) -> float:
        """Seconds to sleep, for a request that has just been sent."""
        if now - self._answered_at > _PAUSE_S:
            self._length_s = 0.0
        self._asked_at = now
        return self._length_s

    def end(self, now: float, was_woken: bool) -> None:
        self._answered_at, waited_s = now, now - self._asked_at
        if was_woken and waited_s > _QUEUED_S:
            self._length_s, self._decay = min(self._length_s * _GROWTH or waited_s / 2, _LONGEST_S), 1.0
        elif self._length_s:
            self._decay *= _DECAY
            self._length_s *= self._decay
            if self._length_s < _SHORTEST_S:
                self._length_s = 0.0
