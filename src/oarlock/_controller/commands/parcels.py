"""Starts and stops the thread that writes a busy controller's small batches. See native/parcels.c.

That has its state, so nothing here takes a lock.
"""

from __future__ import annotations

import os
import threading

from oarlock._native import call_deliverer, deliver_parcels, dismiss_deliverer, has_wanted_deliveries
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.threads import start_thread
from oarlock._protocol.timing import PING_S
from oarlock.errors import ResourceExhausted

_latest: list[threading.Thread] = []
os.register_at_fork(after_in_child=_latest.clear)


def start_if_wanted() -> None:
    """Due at every ping. With one core, the thread could only take turns with the callers."""
    if has_wanted_deliveries(int(PING_S * 1e9)) and call_deliverer():
        try:
            if usable_cores() > 1:
                _latest[:] = [start_thread("oarlock-parcels", deliver_parcels)]
                return
        except (OSError, MemoryError, RuntimeError, ResourceExhausted):
            pass
        dismiss_deliverer()
        deliver_parcels()


def stop() -> None:
    """As any session closes, so that the last leaves no thread. Another that is busy starts it again."""
    threads = _latest.copy()  # First, since a later one would not have been dismissed.
    dismiss_deliverer()
    for thread in threads:
        thread.join()
