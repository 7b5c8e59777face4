"""Lets pushes that run beside steps take turns, so that many together disturb those no more than one."""

from __future__ import annotations

import contextlib
import math
import queue
import time
from collections.abc import Iterator

from oarlock._io.byte_stream import SLICE_S, Watch

_STUCK_S = 0.5
"""A turn that has lasted longer is waiting for its worker or its link, and holds nobody up."""


class Turns:
    """First come, first served. It has no lock, and a race only lets one more through."""

    def __init__(self) -> None:
        self._line: dict[queue.SimpleQueue[None], float] = {}
        """When each began, or infinity while it waits."""

    def _first(self, most: int) -> list[queue.SimpleQueue[None]]:
        recent_s = time.monotonic() - _STUCK_S
        return [each for each, began_s in self._line.copy().items() if began_s > recent_s][:most]

    @contextlib.contextmanager
    def one_of(self, most: int, watch: Watch) -> Iterator[None]:
        own = queue.SimpleQueue[None]()
        try:
            self._line[own] = math.inf
            while own not in self._first(most):
                with contextlib.suppress(queue.Empty):
                    own.get(timeout=5 * SLICE_S)
                watch()
            self._line[own] = time.monotonic()
            yield
        finally:
            self._line.pop(own, None)
            for each in self._first(most):
                each.put(None)
