"""What a call that is made for a coroutine carries: whether it may block, and whether it was cancelled."""

from __future__ import annotations

import math
import time
from contextvars import ContextVar

from oarlock._compat.tasks import calling_task

may_block: ContextVar[bool] = ContextVar("oarlock_may_block", default=True)


class WouldBlock(Exception):
    """A command was not issued, because its caller could not wait any longer."""


class MustJoinLine(Exception):
    """A call was not issued, because its stream has a line that it cannot be sure to pass."""


class MustPush(Exception):
    """A call whose arguments were left behind cannot be withdrawn after all."""


class TooLate(Exception):
    """A push was given up, because its command's deadline has passed."""


class Ticket:
    """That of a call which a thread makes for a coroutine. It is cancelled under `Exclusive.lock`."""

    is_cancelled = is_pushing = False
    has_waited = False
    """For anything but its thread."""
    expiry_s = math.inf

    def __init__(self) -> None:
        self.task, self.called_s = calling_task(), time.monotonic()

    def check(self) -> None:
        if self.is_cancelled:
            raise WouldBlock
        if self.has_waited and self.expiry_s < time.monotonic():
            raise TooLate


ticket: ContextVar[Ticket | None] = ContextVar("oarlock_ticket", default=None)
