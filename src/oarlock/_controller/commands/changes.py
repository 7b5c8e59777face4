"""Changes that all their workers must make, or none: loads, and commands inside `exclusive` or an update.

Once a worker has missed one, later results are held back until every worker that got it has missed it too.
If one finishes it instead, the generation ends.

With several streams, a bare call is such a change for all workers. With one, its failure is kept aside until
the program has had the error, in case a second stream opens first.

It does no I/O. Callers hold the results' lock.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

from oarlock._controller.commands.failures import KEPT_ERRORS, Failure, Failures, Fold
from oarlock._health.ledger import EVERYONE, reached
from oarlock._protocol.commands import STALE, Miss, split_key


@dataclass(slots=True)
class _Missed:
    first: Miss
    traceback: str
    error: Failure | Fold | None = None
    """That of a bare call."""
    ranks: int = 0

    def described(self) -> tuple[Miss, str]:
        """A bare call's error may since have given way to the one that caused it."""
        if not self.error:
            return self.first, self.traceback
        raised = (self.error.first if isinstance(self.error, Fold) else self.error).raised
        return self.first._replace(rank=raised.rank), raised.traceback


class Changes:
    def __init__(self, failures: Failures, done: list[list[int]]) -> None:
        self._failures, self._done, self._everyone = failures, done, (1 << len(done[0])) - 1
        self.in_doubt: dict[object, _Missed] = {}
        """Those that some workers have missed, and others have yet to finish."""
        self.missed_by_all: dict[object, int] = {}
        """Their keys, until the workers are told. With one stream, also those of all bare calls."""
        self.stale_classes: set[int] = set()
        """The definitions that brought a change which a worker could not load."""
        self._aside: dict[object, _Missed] = {}
        self._sweep_at = KEPT_ERRORS
        self._done_alone: list[int] = []
        """What the first stream had finished when a second opened."""

    def hear(self, miss: Miss, traceback: str) -> None:
        """Hearing the same twice is harmless."""
        if miss.state.startswith(STALE):
            self.stale_classes.add(miss.key)
        pool = self._aside if miss.is_bare and not self._done_alone else self.in_doubt
        if miss.change not in self.missed_by_all:
            error = self._failures.by_key.get(miss.key) if miss.is_bare else None
            missed = pool.setdefault(miss.change, _Missed(miss, traceback, error))
            missed.ranks |= 1 << miss.rank
            if missed.ranks != (self._everyone if miss.is_bare else miss.targets):
                if pool is self._aside:
                    self.missed_by_all[miss.key] = miss.key
                    if len(pool) > self._sweep_at:
                        self._sweep()
                return
            self.missed_by_all[miss.change] = miss.key
        pool.pop(miss.change, None)

    def _sweep(self) -> None:
        """Of the finished calls, keeps one for each error that the program has yet to get."""
        kept: dict[object, _Missed] = {}
        for change, missed in self._aside.items():
            if not (error := missed.error) or missed.first.key > reached(self._done[0], missed.first.targets):
                kept[change] = missed
            elif self._failures.is_unseen(error):
                missed.error = error if isinstance(error, Fold) else error.folded_into or error
                kept.setdefault(missed.error, missed)
        self._aside = {missed.first.change: missed for missed in kept.values()}
        self._sweep_at = KEPT_ERRORS + 2 * len(kept)

    def add_stream(self) -> list[int]:
        """Before a further stream's first command. Returns what its OPEN carries."""
        if not self._done_alone:
            self._sweep()
            self.in_doubt |= self._aside
            self._aside, self._done_alone = {}, self._done[0].copy()
        return self._done_alone

    def find_partial(self, stream: int) -> tuple[Miss, str] | None:
        """A miss and its traceback, if some rank has made that change, perhaps before the miss was heard."""
        furthest = max(done := self._done[stream])
        for missed in self.in_doubt.values():
            its_stream, command = split_key((miss := missed.first).key)
            if miss.is_bare and miss.targets != EVERYONE:
                return missed.described()
            if its_stream == stream and command <= furthest:
                others = miss.targets & ~missed.ranks
                if any(last >= command and others >> rank & 1 for rank, last in enumerate(done)):
                    return missed.described()
        return None

    def may_precede(self, key: int) -> bool:
        """Whether a change that is in doubt may be ordered before that command.

        The program can order one after a bare call by getting that call's error, which may come early.
        """
        stream = split_key(key)[0]
        return any(
            each.first.key < key
            if split_key(each.first.key)[0] == stream
            else each.first.is_in_block or (each.error and not self._failures.is_unseen(each.error))
            for each in self.in_doubt.values()
        )

    def take_settled(self, is_finished_everywhere: Callable[[int], bool]) -> list[int]:
        """For each stream, any key up to which no worker can have missed anything alone."""
        settled = [change for change, key in self.missed_by_all.items() if is_finished_everywhere(key)]
        return list({split_key(key)[0]: key for key in sorted(map(self.missed_by_all.pop, settled))}.values())
