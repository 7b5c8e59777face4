"""Spaces out attempts that fail."""

from __future__ import annotations

import random
import time

_FIRST_BACKOFF_S, _MAX_BACKOFF_S = 0.1, 5.0


class Backoff:
    """No wait after the first failure. Jittered, so that sessions that lost one host do not move in step."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._next_s = self._until = 0.0

    def fail(self) -> None:
        self._until = time.monotonic() + self._next_s * random.SystemRandom().uniform(0.5, 1)
        self._next_s = min(max(2 * self._next_s, _FIRST_BACKOFF_S), _MAX_BACKOFF_S)

    @property
    def is_over(self) -> bool:
        return time.monotonic() >= self._until
