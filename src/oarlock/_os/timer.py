"""A timer that a thread can sleep on, and that others can set or cancel without waking it."""

from __future__ import annotations

import ctypes
import os
import time

from oarlock._compat.finalizers import Finalizer

_libc = ctypes.PyDLL(None, use_errno=True)  # Python has its own timerfd calls only from 3.13 on.
_Setting = ctypes.c_long * 4
"""`struct itimerspec`: seconds and nanoseconds of the interval, and then of the first expiry."""


class Timer:
    def __init__(self) -> None:
        self._fd = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        if self._fd < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        Finalizer(self, os.close, self._fd)

    def set(self, delay_ns: int) -> None:
        """Replaces any earlier setting. Zero cancels."""
        _libc.timerfd_settime(self._fd, 0, _Setting(0, 0, *divmod(delay_ns, 1_000_000_000)), None)

    def wait(self) -> None:
        """Blocks until the timer has expired."""
        os.read(self._fd, 8)
