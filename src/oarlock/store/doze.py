"""How long a client on the store's host sleeps before it looks for its reply. It reads no clock.

Waking a client costs the store more than serving it. So a client that asks again and again, among many
others, sleeps for about as long as its turn takes, and the store finds nobody to wake.
"""

from __future__ import annotations

_CROWD, _RUN, _PAUSE_S = 12, 4, 0.0002
"""It dozes after `_RUN` requests with no pause between, each behind `_CROWD` or more of others'.
One lucky turn does not end that, but two do."""
_SHORTEST_S, _LONGEST_S = 0.0001, 0.005
_GROWTH, _DECAY = 1.2, 0.998
"""Decay compounds, so that few dozes are too short, and one that is far too long does not last."""


class Doze:
    def __init__(self) -> None:
        self._length_s, self._decay, self._answered_at, self._run = _SHORTEST_S, 1.0, 0.0, 0

    def begin(self, now: float) -> float:
        """Seconds to sleep, for a request that has just been sent."""
        if now - self._answered_at > _PAUSE_S:
            self._run = 0
        return self._length_s if self._run >= _RUN else 0.0

    def end(self, now: float, was_woken: bool, ahead: int) -> None:
        """`ahead` is how many replies went to others between this client's last two."""
        if self._run >= _RUN:
            self._decay = 1.0 if was_woken else self._decay * _DECAY
            length_s = self._length_s * (_GROWTH if was_woken else self._decay)
            self._length_s = min(max(length_s, _SHORTEST_S), _LONGEST_S)
        self._answered_at, self._run = (
            now,
            min(self._run + 1, 2 * _RUN) if ahead >= _CROWD else self._run // 2,
        )
