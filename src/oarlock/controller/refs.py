"""The controller's name for a value that stays on the workers."""

from __future__ import annotations

import operator
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

from oarlock.controller.fetches import NO_OFFER, Fetch, Fetches
from oarlock.controller.ranks import Ranks
from oarlock.controller.results import Need
from oarlock.membership.commands import resolve
from oarlock.wire.values import Handle


class Ref(Handle):
    """One command's result on each worker that ran it. The values are freed when the ref is dropped."""

    __slots__ = ("__weakref__", "_release", "command", "fetches", "holders", "sources")

    def __init__(
        self, fetches: Fetches, freed: deque[int], command: int, holders: Ranks, sources: tuple[Need, ...]
    ) -> None:
        self._release = partial(freed.append, command)
        self.fetches, self.command, self.holders = fetches, command, holders
        self.sources = sources
        """Unconfirmed commands that fed this one and also ran elsewhere, where they may yet fail."""

    # Native, because Ctrl-C can land in a Python function, and would be lost along with the release.
    __del__ = property(operator.attrgetter("_release"))

    def __repr__(self) -> str:
        return f"<Ref to the result of command {self.command}>"

    def __reduce__(self) -> NoReturn:
        raise TypeError("a Ref can be passed to its session's commands, but not copied or saved")

    def recipe(self) -> tuple[Callable[..., Any], tuple[Any, ...]]:
        return resolve, (self.command,)

    def _holder(self, rank: int | None) -> int:
        if rank is None:
            return self.holders.order[0]
        if rank not in self.holders.members:
            raise ValueError(f"rank {rank!r} does not hold the result of command {self.command}")
        return int(rank)

    def get(self, rank: int | None = None, timeout_s: float | None = None) -> Any:
        """Blocks for one worker's value, by default the lowest rank's. The caller owns the copy.

        Raises `CommandError` if the command failed on any worker, `SessionEnded`, or `TimeoutError`.
        """
        if rank is None and not self.sources:
            fetches, command = self.fetches, self.command
            as_trifle = partial(fetches.trifles.append, command)
            if (value := fetches.take_offer(command)) is not NO_OFFER:
                if command != fetches.results.bulky:
                    self._release = as_trifle
                return value
        needs = [*self.sources, (self.command, self.holders)]
        return self.fetches.get(needs, self._holder(rank), timeout_s)[0]

    def gather(self, timeout_s: float | None = None) -> list[Any]:
        """Like `get`, for every worker that holds a value, in rank order."""
        return self.fetches.get([*self.sources, (self.command, self.holders)], None, timeout_s)

    def fetch(self, rank: int | None = None) -> Fetch:
        """Like `get`, but returns a `concurrent.futures.Future` at once, which can also be awaited."""
        return self.fetches.fetch([*self.sources, (self.command, self.holders)], self._holder(rank))
