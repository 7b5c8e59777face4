"""Starts and stops the thread that writes a busy controller's small batches. See native/parcels.c."""

from __future__ import annotations

import contextlib
import os
import threading

from oarlock._native import deliver_parcels, expect_deliveries, has_wanted_deliveries
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.threads import start_thread
from oarlock._protocol.timing import PING_S
from oarlock.errors import ResourceExhausted


class _Deliveries:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None

    def start_if_wanted(self) -> None:
        """Due at every ping. With one core, the thread could only take turns with the callers."""
        if not self._thread and has_wanted_deliveries(int(PING_S * 1e9)) and self._lock.acquire(False):
            try:
                with contextlib.suppress(ResourceExhausted, OSError):
                    if not self._thread and usable_cores() > 1:
                        expect_deliveries(True)
                        self._thread = start_thread("oarlock-parcels", deliver_parcels)
            finally:
                self._lock.release()

    def stop(self) -> None:
        """As any session closes, so that the last leaves no thread. Another that is busy starts it again."""
        with self._lock:
            expect_deliveries(False)
            if self._thread:
                self._thread.join()
            self._thread = None


deliveries = _Deliveries()
os.register_at_fork(after_in_child=lambda: _Deliveries.__init__(deliveries))
