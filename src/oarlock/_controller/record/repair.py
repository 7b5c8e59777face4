"""Which kept updates a session goes without, to prove a change to a record that cannot be served.

Otherwise two broken updates would each keep the other from being replaced. Such a session never serves.
An update is broken if it has lost its function, its files or its saves. One that merely raises is not,
since the change may be the cause.
"""

from __future__ import annotations

from collections.abc import Container
from typing import Any

from oarlock._controller.record.calls import require_functions
from oarlock._controller.record.format import Record
from oarlock._controller.record.serving import Serving
from oarlock._controller.supervision.kept_updates import Update, kept_before
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.waiter import Waiter
from oarlock._controller.transfer.pins import is_unmet_pin
from oarlock.errors import CommandError, Refused, Unavailable


def _is_a_loss(error: BaseException) -> bool:
    raised = error.exception if isinstance(error, CommandError) else error
    return isinstance(raised, FileNotFoundError | Unavailable) or is_unmet_pin(error)


class Repair:
    """For the recorder's thread."""

    def __init__(self, roster: Roster[Any], serving: Serving) -> None:
        self._roster, self._serving = roster, serving
        self._lost: dict[Update, str] = {}
        """With their errors. Each call finds them anew, since files and hosts come back."""
        self._has_lost_set_up = self.is_worth_retrying = False

    def look(self) -> None:
        self._has_lost_set_up &= not self._roster.serving

    def begin_call(self) -> None:
        self._lost.clear()

    def learn_from(self, waiter: Waiter[Any], left_out: Container[Update]) -> None:
        """Of one that has failed. A failure of its own update says nothing of the kept ones."""
        if self._roster.serving or not waiter.last_attempt or waiter.last_attempt[0] is not waiter.error:
            return
        error, update = waiter.last_attempt
        self.is_worth_retrying |= update in left_out  # That attempt had begun earlier.
        # `replace` reads files anew, and hosts may still have the pinned bytes.
        if (waiter.replaces and not self._has_lost_set_up) or not (_is_a_loss if update else is_unmet_pin)(
            error
        ):
            return
        self._serving.give_up_falling_back()
        if not update:
            self._has_lost_set_up = True
        elif update not in self._lost:
            self._lost[update] = f"a kept update has lost its files or saves ({error})"
            self.is_worth_retrying = True

    def left_out(self, record: Record, update: Update | None) -> dict[Update, str]:
        """The broken ones that a call after `update` can replace, with why."""
        kept, broken = self._roster.kept, self._lost.copy()
        entries = {each.serial: each for each in record.updates}
        for each in kept:
            try:
                require_functions(entries[each.serial])
            except Refused as error:
                broken[each] = str(error)
        return {
            each: f"{broken[each]}. No session can serve until update(fn, key={each.key!r}) replaces it"
            for each in (kept_before(kept, update) if update else kept)
            if each in broken
            and each not in kept_before(kept, Update(bool, key=each.key))
            and (not update or update.key)
        }
