"""Has a loop look after its process's stalled links, where no native heartbeat does: see native/outages.c."""

from __future__ import annotations

from functools import partial

from oarlock._io.loop import Loop
from oarlock._native import tend_links


def tend_links_on(loop: Loop, period_s: float) -> None:
    """A heartbeat has little time to spare, so its link needs a look twice as often as it beats."""
    period_ms = int(period_s * 1000)

    def tend(left_ms: int) -> None:
        if (next_ms := tend_links(period_ms)) < left_ms:
            loop.after(next_ms / 1000, partial(tend, left_ms - next_ms))

    loop.every(period_s, partial(tend, period_ms))
