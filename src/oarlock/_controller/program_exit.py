"""Closes the sessions that a program has left open, and fails the program if that loses work.

Python would only print what an exit handler raises, and exit with status 0.
"""

from __future__ import annotations

import atexit
import contextlib
import os
import sys
import traceback
from collections.abc import Callable
from typing import Any

from oarlock._compat.program import join_threads
from oarlock._native import fail_at_exit


class AtExit:
    def __init__(self, close: Callable[[], object]) -> None:
        self._close = close
        self._finalizer: Any = None

    def register(self) -> None:
        atexit.register(self._run)
        # Its children leave through `os._exit`, with a status that they have already chosen.
        if "multiprocessing" in sys.modules and sys.modules["multiprocessing"].parent_process():
            from multiprocessing.util import Finalize

            self._finalizer = Finalize(None, self._run_in_child, exitpriority=-1000)

    def cancel(self) -> None:
        atexit.unregister(self._run)
        if self._finalizer:
            self._finalizer.cancel()

    def _run_in_child(self) -> None:
        join_threads()
        self._run()

    def _run(self) -> None:
        try:
            self._close()
        except BaseException as error:
            fail_at_exit(1)
            error.add_note("Oarlock closed the session as the program exited, and has failed the program.")
            traceback.print_exception(error)
            if self._finalizer:
                for file in (sys.stdout, sys.stderr):
                    with contextlib.suppress(Exception):
                        file.flush()
                os._exit(1)
