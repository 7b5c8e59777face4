"""Failures outside any step that may have left the workers unlike, for the other streams to hear of.

Workers judge their own stream's failures (_health/ledger.py). Another stream meets one at a different command
on each rank, so only the controller can tell it from an error on all. No I/O. Hold the results' lock.
"""

from __future__ import annotations

import heapq
import marshal

from oarlock._controller.commands.failures import KEPT_ERRORS, Failure, Failures
from oarlock._protocol.commands import Told, key_of, split_key, told_key


class Splits:
    def __init__(self, failures: Failures, size: int) -> None:
        self._failures, self._everyone = failures, (1 << size) - 1
        self.in_doubt: dict[tuple[int, int], list[int]] = {}
        """By stream and targets, a heap of the failed commands that some target has yet to finish."""
        self._unseen: dict[int, tuple[Failure, bytes]] = {}
        self._untold: dict[int, dict[int, bytes]] = {}
        """By stream and then by key, the payloads of the commands that will tell it."""
        self._told: dict[int, set[int]] = {}
        """Each stream's `Sequencer.told`."""

    def add_stream(self, stream: int, untold: dict[int, bytes], told: set[int]) -> None:
        """Once that stream hears of every error that the program sees."""
        self._forget_seen()
        untold.update({key: payload for key, (_, payload) in self._unseen.items()})
        self._untold[stream], self._told[stream] = untold, told

    def hear(self, key: int, targets: int) -> None:
        """Hearing the same twice is harmless."""
        stream, command = split_key(key)
        heapq.heappush(self.in_doubt.setdefault((stream, targets), []), command)

    def review(self, stream: int, done: list[int]) -> None:
        for (its_stream, targets), heap in list(self.in_doubt.items()):
            if its_stream == stream:
                reached = min(last for rank, last in enumerate(done) if targets >> rank & 1)
                while heap and heap[0] <= reached:
                    self._judge(key_of(stream, heap[0]), targets)
                    heapq.heappop(heap)
                if not heap:
                    del self.in_doubt[stream, targets]

    def _judge(self, key: int, targets: int) -> None:
        failure, ranks = self._failures.by_key.get(key), self._failures.ranks.get(key)
        if not failure or ranks == self._everyone or not self._failures.is_unseen(failure):
            return
        payload = marshal.dumps((key, failure.raised.root, targets, ranks))
        for stream, untold in self._untold.items():
            if stream != split_key(key)[0]:
                # Word of an earlier error with this root would go out behind this one, and clear it.
                self._told[stream].discard(told_key(failure.raised.root, Told.SEEN))
                untold[key] = payload
        self._unseen[key] = failure, payload
        if len(self._unseen) > 2 * KEPT_ERRORS:
            self._forget_seen()
            for each in list(self._unseen)[1:-KEPT_ERRORS]:  # The oldest stands for these.
                del self._unseen[each]

    def _forget_seen(self) -> None:
        self._unseen = {key: each for key, each in self._unseen.items() if self._failures.is_unseen(each[0])}
