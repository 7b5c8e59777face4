"""Changes that all their workers must make, or none: loads, and commands inside `exclusive` or an update.

Once a worker has missed one, later results are held back until every worker that got it has missed it too.
If one finishes it instead, the generation ends.

It does no I/O. Callers hold the results' lock.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

from oarlock._protocol.commands import Miss, split_key


@dataclass(slots=True)
class _Missed:
    first: Miss
    traceback: str
    ranks: int = 0


class Changes:
    def __init__(self) -> None:
        self.in_doubt: dict[object, _Missed] = {}
        """Those that some workers have missed, and others have yet to finish."""
        self.missed_by_all: dict[object, int] = {}
        """Their keys, until the workers are told."""
        self.heard = 0

    def hear(self, miss: Miss, traceback: str) -> None:
        """Hearing the same twice is harmless."""
        self.heard += 1
        if miss.change not in self.missed_by_all:
            missed = self.in_doubt.setdefault(miss.change, _Missed(miss, traceback))
            missed.ranks |= 1 << miss.rank
            if missed.ranks != miss.targets:
                return
            self.missed_by_all[miss.change] = miss.key
        self.in_doubt.pop(miss.change, None)

    def find_partial(self, stream: int, done: list[int]) -> tuple[Miss, str] | None:
        """A miss and its traceback, if some rank has made that change, perhaps before the miss was heard."""
        furthest = max(done)
        for missed in self.in_doubt.values():
            its_stream, command = split_key(missed.first.key)
            if its_stream == stream and command <= furthest:
                others = missed.first.targets & ~missed.ranks
                if any(last >= command and others >> rank & 1 for rank, last in enumerate(done)):
                    return missed.first, missed.traceback
        return None

    def may_precede(self, key: int) -> bool:
        """Whether a change that is in doubt may be ordered before that command."""
        stream = split_key(key)[0]
        misses = (missed.first for missed in self.in_doubt.values())
        return any(
            each.key < key if split_key(each.key)[0] == stream else each.is_in_block for each in misses
        )

    def take_settled(self, is_finished_everywhere: Callable[[int], bool]) -> list[int]:
        """For each stream, any key up to which no worker can have missed anything alone."""
        settled = [change for change, key in self.missed_by_all.items() if is_finished_everywhere(key)]
        return list({split_key(key)[0]: key for key in sorted(map(self.missed_by_all.pop, settled))}.values())
