"""The commands that switch a worker's trace on and off."""

from __future__ import annotations

import time

from oarlock._collectives.context import current
from oarlock._health.spans import Recorded
from oarlock._protocol.timing import now_ns


def start() -> None:
    current().health.record_spans(True)


def stop() -> Recorded:
    """The host keeps its copy until the controller has every worker's answer."""
    if spans := current().health.spans:
        spans.begin("", 0)  # This command is no part of the trace.
    return time.time_ns() - now_ns(), current().health.record_spans(False, keeps_copy=True)
