"""Gets the main thread out of a command that is about to be killed, so that the worker can exit in order.

Other streams need none of this, since the main thread exits without them.
"""

from __future__ import annotations

import signal
import sys
import threading
import traceback
from types import FrameType

from oarlock._health.status_table import RUNS_ALONE
from oarlock._health.stream_health import StreamHealth
from oarlock._worker.executor import Executor
from oarlock.errors import SessionEnded

INTERRUPT_SIGNAL = signal.SIGRTMIN + 8


class Interrupter:
    def __init__(self, health: StreamHealth) -> None:
        """On the main thread."""
        self._health, self._thread = health, threading.get_ident()
        signal.signal(INTERRUPT_SIGNAL, self._raise_the_ending)

    def interrupt(self) -> None:
        """From any thread, once the generation has ended. A script gets torchrun's signals instead."""
        if not self._health.words[RUNS_ALONE]:
            signal.pthread_kill(self._thread, INTERRUPT_SIGNAL)

    def _raise_the_ending(self, _: int, frame: FrameType | None) -> None:
        """A command that is already handling it may be saving its work, and keeps all of its time."""
        is_in_command = any(each.f_code is Executor.run.__code__ for each, _ in traceback.walk_stack(frame))
        if is_in_command and not isinstance(sys.exception(), SessionEnded):
            self._health.worker.await_lease()
