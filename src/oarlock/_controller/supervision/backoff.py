"""Spaces out attempts that fail."""

from __future__ import annotations

import math
import random

_FIRST_BACKOFF_S, _MAX_BACKOFF_S = 0.1, 5.0
_random: random.Random = random.SystemRandom()


class Backoff:
    """No wait after the first failure. Jittered, so that sessions that lost one host do not move in step."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._next_s = self._until = 0.0
        self._failed_at = -math.inf

    def fail(self, now: float, began: float) -> None:
        """What began before the last failure ran beside that, and counts as one with it."""
        if began >= self._failed_at:
            self._failed_at, self._until = now, now + self._next_s * _random.uniform(0.5, 1)
            self._next_s = min(max(2 * self._next_s, _FIRST_BACKOFF_S), _MAX_BACKOFF_S)

    def is_over(self, now: float) -> bool:
        return now >= self._until
