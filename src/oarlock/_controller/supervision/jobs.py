"""The threads on which a supervisor runs the program's code, and when one counts as hung. No I/O."""

from __future__ import annotations

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from oarlock._controller.placement.loan import Loan
from oarlock._controller.session import Session
from oarlock._controller.supervision.kept_updates import Kept, Update
from oarlock._controller.supervision.replica import Replica
from oarlock._protocol.spec import Node
from oarlock.errors import SessionEnded

_T = TypeVar("_T")
_HUNG_S = 5.0
"""The program's code may have hung after this, and twice the longest time that it has taken to succeed."""


def hung_after_s(longest_s: float) -> float:
    return _HUNG_S + 2 * longest_s


@dataclass(eq=False)
class Job:
    """A thread that calls `set_up` or `on_failure`, either of which may never return."""

    thread: threading.Thread | None = None
    in_users_code_since: float = math.inf
    endings: Sequence[SessionEnded] = ()
    """To report."""

    @contextlib.contextmanager
    def in_users_code(self) -> Iterator[None]:
        self.in_users_code_since = time.monotonic()
        try:
            yield
        finally:
            self.in_users_code_since = math.inf


@dataclass(eq=False, kw_only=True)
class Attempt(Job, Generic[_T]):
    """One try at another session. The scheduler reads the last five fields once it is over."""

    version: int
    session: Session | None
    """At first a spent one to restart, if there is any, and then the one that is being set up."""
    avoid: Mapping[str, int]
    is_spare: bool
    """No replica is missing, or waits to be replaced."""
    is_outage: bool
    is_recovery: bool
    """It stands in for a replica that was lost or is to leave, so the service does not grow."""
    can_wait: bool
    """Slots will soon be free, or it is only to better a standby. So it settles for no less than it wants."""
    draining: Session | None
    """To find room for, should a second session not fit. An error may keep this, so it is not the replica."""
    wanted_updates: Callable[[], tuple[Update | None, Kept]]
    """Any that awaits this session, and those to run after `set_up`."""
    began: float
    family: object = None
    """Whose slots it has, unless those are new."""
    lender: Session | None = None
    loan: Loan | None = None
    """These two are for one that shares the slots of a replica."""
    may_borrow: bool = False
    """If it finds no free slots, the next will do that. So it has not failed."""
    starved: frozenset[int] = frozenset()
    layout: Sequence[Node] = ()
    """That of one that is under way, for want of any that has started."""
    nodes: Sequence[Node] | None = None
    """Where its slots are, once it has them. Only one attempt at a time looks for all of them."""
    is_catching_up: bool = False
    """It has asked that. An update that is under way waits for it, or it would be out of date at once."""
    repeating: Update | None = None
    import_limit_s: float = math.inf
    """The scheduler's, for the imports of `preload`."""
    imported_s: float = 0
    is_abandoned: bool = False
    _reporting: threading.Lock = field(default_factory=threading.Lock)
    replica: Replica[_T] | None = None
    has_room_to_move: bool = False
    goes_back: bool = False
    """It has failed to leave a draining host, and the next attempt returns there."""
    error: BaseException | None = None
    gave_up: BaseException | None = None
    """What `on_failure` raised."""

    def claim_report(self) -> bool:
        """True once: for its own thread as it fails, or for the scheduler as that abandons it."""
        return self._reporting.acquire(blocking=False)
