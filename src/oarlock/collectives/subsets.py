"""A meeting of only some of the session's workers. A worker may forget one, and make it again, at any time.

The other members cannot tell: the island's state is in the arena, and its count of collectives in `Counts`.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

from oarlock.collectives.arena import Arena
from oarlock.collectives.links import Links
from oarlock.collectives.meeting import Meeting
from oarlock.membership.standing import Standing

_T = TypeVar("_T")


class Counts:
    """Where each group that the current command has used has got to in its tags."""

    def __init__(self) -> None:
        self.command = -1
        self.bases: dict[int, int] = {}


class SubsetMeeting(Meeting):
    def __init__(
        self, standing: Standing, links: Links, arena: Arena, ranks: tuple[int, ...], counts: Counts
    ) -> None:
        super().__init__(standing, links, arena, ranks)
        self._arena, self._counts = arena, counts
        self._mask = sum(1 << rank for rank in ranks)

    def attend(
        self, what: str, fingerprint: int, run: Callable[[Any, Any], _T], first: Any, second: Any
    ) -> _T:
        result: _T = super().attend(what, fingerprint, self._seated, run, (first, second))
        return result

    def _seated(self, run: Callable[[Any, Any], _T], arrays: tuple[Any, Any]) -> _T:
        self._counts.bases[self._mask] = self._base
        if not self.seat.berthed:
            return run(*arrays)
        self._arena.enter(self.seat, self.tag)
        result = run(*arrays)
        self._arena.leave()
        return result

    def _begin_command(self, what: str) -> None:
        super()._begin_command(what)
        counts = self._counts
        if counts.command != self._command:
            counts.command, counts.bases = self._command, {}
        self._base = counts.bases.get(self._mask, self._base)
