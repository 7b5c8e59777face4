"""A stream's latest failed commands that could have sent or received, and what the program did next."""

from __future__ import annotations

from collections import deque
from types import CodeType

from msgspec import Struct

KEPT_FAILURES = 256


def mark_of(code: CodeType | None) -> int:
    return hash(code) | 1


class FailedCommand(Struct, array_like=True):
    command: int
    root: int
    """The key of the command that raised, which is another if this one used its result."""
    unseen_in: int = 0
    """If a search found no way for it to send or receive, the `mark_of` its function. Otherwise zero."""
    lacked_input: bool = False
    """If so, the search could not look at that, and it may have been the very thing that sends."""
    told_at: int = 0
    """The command before which the program had its error, if only in `on_error`, or zero."""
    raised_at: int = 0
    """The command before which its error was raised to the program, or zero."""
    others: set[int] = set()
    """The ranks that have since been given work without this worker."""


class FailedCommands(deque[FailedCommand]):
    """Oldest first. Only the thread that runs the stream's commands changes it."""

    def __init__(self) -> None:
        super().__init__(maxlen=KEPT_FAILURES)
        self._forgotten: list[FailedCommand] = []
        """The latest that had to make room before its error was raised. Nothing can speak for it any more."""

    def add(self, failure: FailedCommand) -> None:
        if len(self) == KEPT_FAILURES and not self[0].raised_at:
            self._forgotten = [FailedCommand(self[0].command, self[0].root)]
        self.append(failure)

    def note_told(self, root: int, was_raised: bool, command: int) -> None:
        for each in self:
            if each.root == root:
                each.told_at = each.told_at or command
                each.raised_at = each.raised_at or command * was_raised

    def note_work_elsewhere(self, ranks: frozenset[int]) -> None:
        for each in reversed(self):
            if ranks <= each.others:
                break  # The older ones have them too.
            each.others |= ranks

    def since(self, command: int) -> list[FailedCommand]:
        if not self or self[-1].command < command:
            return []
        return [each for each in [*self._forgotten, *self] if each.command >= command]
